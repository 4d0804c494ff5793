package dev.hopmail.runtime.rehearsal;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.group.Duty;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.OpenFiles;
import dev.hopmail.runtime.server.RunningMembers;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches a server until its code for leading is compiled, and has it run a {@link Rehearsal} when its {@link Cue} says so. */
public final class Understudy {
    private static final Logger LOG = LoggerFactory.getLogger(Understudy.class);
    private static final Duration IDLE_LOOK = Duration.ofSeconds(1);
    private static final Duration CLOSE_LOOK = Duration.ofMillis(50);
    private static final long ANSWER_MILLIS = 500;
    private static final int MOST_LOOKS = 1_000;
    private static final Duration CLOSING_PATIENCE = Duration.ofSeconds(30);
    private static final int TURNS_IN_A_SCENE = 15_000;
    /** A rehearsal opens about 350. */
    private static final int LEAST_OPEN_FILES = 4_096;

    private final Supplier<RunningMembers> members;
    private final Network network;
    private final Tuning tuning;
    private final String server;
    private final long startedNanos = System.nanoTime()
            - TimeUnit.MILLISECONDS.toNanos(ManagementFactory.getRuntimeMXBean().getUptime());
    /** All of the heap but young objects, since the next collection frees nearly all of those. */
    private final List<MemoryPoolMXBean> lasting = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
            .toList();

    private Understudy(Supplier<RunningMembers> members, Network network, Tuning tuning) {
        this.members = members;
        this.network = network;
        this.tuning = tuning;
        this.server = network.credentials().identity().name();
    }

    /** Does nothing if rehearsals are off, or could never fit. */
    public static void standBy(Supplier<RunningMembers> members, Network network, Tuning tuning) {
        Runtime jvm = Runtime.getRuntime();
        if (tuning.rehearsalTurns() > 0 && jvm.maxMemory() > Cue.STARTING_HEAP_BYTES && jvm.availableProcessors() > 1) {
            Thread.ofPlatform().name("understudy").daemon().start(() -> new Understudy(members, network, tuning).run());
        }
    }

    private void run() {
        try {
            watch();
        } catch (InterruptedException | RuntimeException | Error e) {
            LOG.warn("{} rehearses no more, and serves as before", server, e);
        }
    }

    private void watch() throws InterruptedException {
        Cue cue = new Cue(tuning.rehearsalTurns(), startedNanos);
        while (!cue.warm()) {
            Thread.sleep(IDLE_LOOK);
            if (hasFreeServers(members.get().topology()) && cue.begins(look())) {
                if (OpenFiles.LIMIT < LEAST_OPEN_FILES) {
                    return;
                }
                rehearse(cue);
            }
        }
    }

    /** Otherwise each server soon leads a depot of its own. */
    private static boolean hasFreeServers(@Nullable Topology topology) {
        return topology != null
                && topology.map().servers().size() > topology.depots().size();
    }

    private void rehearse(Cue cue) throws InterruptedException {
        LOG.info("{} begins to rehearse leading, since it follows a busy depot", server);
        long began = System.nanoTime();
        long compiledMillis = compilerMillis();
        Rehearsal rehearsal = new Rehearsal(
                new PrivateCluster.Model(
                        network.hooks(), tuning, network.levels().current()),
                TURNS_IN_A_SCENE);
        String objection = attend(rehearsal);
        long turns = rehearsal.count(Counter.TURNS);
        String cost = "%.1f s, %d turns, %.1f s of CPU, and %.1f s in the compilers"
                .formatted(
                        (System.nanoTime() - began) / 1e9,
                        turns,
                        rehearsal.sandbox().cpuTime().toMillis() / 1e3,
                        (compilerMillis() - compiledMillis) / 1e3);
        boolean ended = rehearsal.awaitEnd(CLOSING_PATIENCE);
        Throwable failure = rehearsal.sandbox().failure();
        if (failure != null || !ended) {
            throw new IllegalStateException(
                    "its rehearsal failed after " + cost + ", leaving "
                            + rehearsal.sandbox().threads(),
                    failure);
        } else if (rehearsal.finished()) {
            LOG.info("{} has rehearsed leading: {}", server, cost);
            cue.rehearsed();
        } else {
            LOG.info("{} stops rehearsing, since {}: {}", server, objection, cost);
            cue.gaveWay(System.nanoTime(), turns);
        }
    }

    /** Stays until it is over, or stops it and says why. */
    private String attend(Rehearsal rehearsal) throws InterruptedException {
        RunningMembers running = members.get();
        running.noteRehearsing(true);
        try {
            for (int looks = 0; looks < MOST_LOOKS; looks++) {
                Thread.sleep(CLOSE_LOOK);
                String objection = Cue.objection(look());
                if (!objection.isEmpty() || !rehearsal.running()) {
                    return objection;
                } else if (looks % 5 == 0) {
                    // Some of its threads end early.
                    var _ = rehearsal.sandbox().cpuTime();
                }
            }
            return "it has taken too long";
        } finally {
            rehearsal.stop();
            running.noteRehearsing(false);
        }
    }

    private static long compilerMillis() {
        var compiler = ManagementFactory.getCompilationMXBean();
        return compiler != null && compiler.isCompilationTimeMonitoringSupported()
                ? compiler.getTotalCompilationTime()
                : 0;
    }

    private Cue.Sight look() {
        RunningMembers running = members.get();
        Topology topology = running.topology();
        Map<Integer, CompletableFuture<@Nullable Duty>> asked = new HashMap<>();
        for (int group : running.groups()) {
            CompletableFuture<@Nullable Duty> answer = new CompletableFuture<>();
            // A member that does not answer is in a long step, such as the load of a snapshot.
            asked.put(group, answer.completeOnTimeout(null, ANSWER_MILLIS, TimeUnit.MILLISECONDS));
            running.visit(group, member -> answer.complete(member.duty()));
        }
        Map<Integer, Duty> depots = new HashMap<>();
        asked.forEach((group, answer) -> depots.compute(group, (_, _) -> answer.join()));
        boolean settled = depots.size() == asked.size()
                && !depots.isEmpty()
                && depots.values().stream().allMatch(Duty::settled);
        depots.keySet().removeIf(group -> topology == null || !topology.depots().contains(group));
        return new Cue.Sight(System.nanoTime(), depots, settled, running.stallNanos(), freeHeapBytes());
    }

    private long freeHeapBytes() {
        return Runtime.getRuntime().maxMemory()
                - lasting.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    }
}
