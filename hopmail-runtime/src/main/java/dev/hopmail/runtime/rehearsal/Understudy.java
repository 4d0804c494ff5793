package dev.hopmail.runtime.rehearsal;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.group.Duty;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.OpenFiles;
import dev.hopmail.runtime.server.RunningMembers;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.HashMap;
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
    private static final Duration LONGEST = Duration.ofMinutes(1);
    private static final int TURNS_IN_A_SCENE = 20_000;
    /** A rehearsal opens about 500. */
    private static final int LEAST_OPEN_FILES = 4_096;

    private final Supplier<RunningMembers> members;
    private final Network network;
    private final Tuning tuning;
    private final String server;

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
            Thread.ofPlatform().name("understudy").daemon().start(new Understudy(members, network, tuning)::run);
        }
    }

    private void run() {
        try {
            watch();
        } catch (InterruptedException | RuntimeException | Error e) {
            LOG.warn("{} rehearses no more, and serves as before", server, e);
        } finally {
            members.get().noteWarm(true);
        }
    }

    private void watch() throws InterruptedException {
        Cue cue = null;
        while (cue == null || !cue.warmedByLeading()) {
            Thread.sleep(IDLE_LOOK);
            if (!hasFreeServers(members.get().topology())) {
                continue;
            }
            Cue.Sight sight = look();
            cue = cue == null ? new Cue(tuning.rehearsalTurns(), sight) : cue;
            boolean begins = cue.begins(sight);
            members.get().noteWarm(!cue.busy());
            if (begins) {
                if (OpenFiles.LIMIT < LEAST_OPEN_FILES || rehearse()) {
                    return;
                }
                cue.gaveWay(System.nanoTime());
            }
        }
    }

    /** Otherwise each server soon leads a depot of its own. */
    private static boolean hasFreeServers(@Nullable Topology topology) {
        return topology != null
                && topology.map().servers().size() > topology.depots().size();
    }

    /** False if it gave way. */
    private boolean rehearse() throws InterruptedException {
        LOG.info("{} begins to rehearse leading, since it follows a busy depot", server);
        long began = System.nanoTime();
        long compiledMillis = compilerMillis();
        Rehearsal rehearsal = new Rehearsal(
                new PrivateCluster.Model(
                        network.hooks(), tuning, network.levels().current()),
                TURNS_IN_A_SCENE);
        String objection = "";
        boolean ended;
        long lasted;
        try {
            while (rehearsal.running() && objection.isEmpty() && System.nanoTime() - began < LONGEST.toNanos()) {
                Thread.sleep(CLOSE_LOOK);
                var _ = rehearsal.sandbox().cpuTime();
                objection = Cue.objection(look());
            }
        } finally {
            lasted = System.nanoTime() - began;
            ended = rehearsal.end();
        }
        String cost = "%.1f s, %d turns, %.1f s of CPU and %.1f s of compiling"
                .formatted(
                        lasted / 1e9,
                        rehearsal.count(Counter.TURNS),
                        rehearsal.sandbox().cpuTime().toMillis() / 1e3,
                        (compilerMillis() - compiledMillis) / 1e3);
        Throwable failure = rehearsal.sandbox().failure();
        if (failure != null || !ended) {
            throw new IllegalStateException(
                    "its rehearsal "
                            + (ended
                                    ? "failed"
                                    : "did not end " + rehearsal.sandbox().threads()) + " after " + cost,
                    failure);
        } else if (objection.isEmpty() || rehearsal.finished()) {
            LOG.info("{} has rehearsed leading: {}", server, cost);
            return true;
        }
        LOG.info("{} stops rehearsing, since {}: {}", server, objection, cost);
        return false;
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

    /** Young objects do not count, since the next collection frees nearly all of them. */
    private static long freeHeapBytes() {
        return Runtime.getRuntime().maxMemory()
                - ManagementFactory.getMemoryPoolMXBeans().stream()
                        .filter(pool -> pool.getType() == MemoryType.HEAP
                                && !pool.getName().contains("Eden"))
                        .mapToLong(pool -> pool.getUsage().getUsed())
                        .sum();
    }
}
