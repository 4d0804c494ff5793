package dev.hopmail.verify.fault;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Quorums;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.runtime.fault.LocalCluster;
import dev.hopmail.runtime.fault.NetworkFaults;
import dev.hopmail.runtime.fault.Puppet;
import dev.hopmail.runtime.files.PrivateFiles;
import dev.hopmail.runtime.operate.ClusterStatus;
import dev.hopmail.runtime.operate.Operator;
import dev.hopmail.verify.evidence.Recorder;
import dev.hopmail.verify.load.Crew;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Deals seeded faults to a local cluster whose servers are all in every group. Each episode ends with all its faults undone. */
public final class Nemesis {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final LocalCluster cluster;
    private final ClientNode client;
    private final Operator operator;
    private final Recorder recorder;
    private final Random random;
    private final List<Runnable> stages;
    private final NetworkFaults network = new NetworkFaults();

    public Nemesis(LocalCluster cluster, ClientNode client, Recorder recorder, Installations installations, long seed) {
        this.cluster = cluster;
        this.client = client;
        operator = new Operator(client);
        this.recorder = recorder;
        random = new Random(seed);
        stages = new Upgrader(cluster, operator, recorder, installations).stages();
        cluster.processes().forEach(process -> network.add(process.name(), process));
    }

    /** Deals each fault once in a shuffled order, and goes on dealing while less than that time has passed. An upgrade's stages share the first round. */
    public void run(List<Fault> faults, Duration atLeast) {
        long end = System.nanoTime() + atLeast.toNanos();
        List<Fault> deck = shuffled(faults);
        try {
            int perStage = Math.ceilDiv(deck.size(), Math.max(1, stages.size()));
            for (int dealt = 0;
                    dealt < Math.max(deck.size(), perStage * stages.size()) || System.nanoTime() - end < 0;
                    dealt++) {
                rest(1_000, 2_500);
                noteDeaths();
                if (dealt % perStage == 0 && dealt / perStage < stages.size()) {
                    stages.get(dealt / perStage).run();
                }
                episode(deck.get(dealt % deck.size()));
            }
            operator.awaitGroupsHealthy(PATIENCE);
        } catch (HopmailException e) {
            // The evidence so far is still worth judging.
            recorder.stuck("the groups", String.valueOf(e.getMessage()));
        }
        rest(1_000, 2_500);
        noteDeaths();
    }

    /** Between episodes every process runs, unless it has crashed by itself. */
    private void noteDeaths() {
        for (Puppet process : cluster.processes()) {
            if (!process.running()) {
                recorder.stuck(
                        process.name(),
                        "it ended by itself, with status " + process.exited().join() + "; see " + process.log());
                process.start();
            }
        }
    }

    private void episode(Fault fault) {
        List<Puppet> servers = shuffled(cluster.servers());
        List<Puppet> hosts = shuffled(cluster.hosts());
        Puppet first = servers.getFirst();
        List<Puppet> others = servers.subList(1, servers.size());
        recorder.fault(fault.name().toLowerCase(Locale.ROOT).replace('_', ' ') + ", drawing "
                + servers.stream().map(Puppet::name).collect(Collectors.joining(", ")));
        Runnable healHosts = fault == Fault.KILL_EVERYTHING || fault == Fault.POWER_CUT_EVERYTHING
                ? () -> {}
                : strikeHosts(hosts.subList(0, 1 + random.nextInt(2)));
        rest(0, 1_200);
        Runnable healServers = switch (fault) {
            case KILL -> kill(List.of(first));
            case PAUSE -> pause(List.of(first));
            case POWER_CUT -> cutPower(List.of(first));
            case ISOLATE -> {
                List<Puppet> far = new ArrayList<>(others);
                far.addAll(hosts.subList(0, random.nextInt(hosts.size() + 1)));
                yield network.partition(Set.of(first.name()), names(far));
            }
            case DEPOSE -> depose(servers);
            case BRIDGE -> network.partition(Set.of(first.name()), names(others.subList(0, 1)));
            case ONE_WAY -> network.oneWay(names(others), Set.of(first.name()));
            case KILL_MAJORITY -> kill(others);
            case EMPTY_DISK, OLD_DISK -> forget(servers, fault == Fault.OLD_DISK);
            case CLOCK_JUMP -> jumpClocks(first, hosts.getLast());
            case DRAIN -> drain(hosts.subList(hosts.size() / 2, hosts.size()), first);
            case ADD_SERVER -> addServer(first);
            case DEPLOY -> {
                operator.awaitGroupsHealthy(PATIENCE);
                deploy();
                Runnable restart = kill(List.of(first));
                deploy();
                yield restart;
            }
            case KILL_EVERYTHING -> blackout(kill(cluster.processes()));
            case POWER_CUT_EVERYTHING -> blackout(cutAllPower(first));
        };
        rest(2_000, 3_500);
        healServers.run();
        healHosts.run();
    }

    private Runnable blackout(Runnable restart) {
        long from = System.currentTimeMillis();
        return () -> {
            recorder.allServersWereStopped(from, System.currentTimeMillis());
            restart.run();
        };
    }

    private Runnable strikeHosts(List<Puppet> hosts) {
        int draw = random.nextInt(4);
        recorder.fault("  " + List.of("kill", "pause", "cut off", "power cut").get(draw) + " " + names(hosts));
        return switch (draw) {
            case 0 -> kill(hosts);
            case 1 -> pause(hosts);
            case 2 -> network.partition(names(hosts), names(cluster.servers()));
            default -> cutPower(hosts);
        };
    }

    private Runnable kill(List<Puppet> victims) {
        victims.parallelStream().forEach(Puppet::kill);
        return () -> restart(victims);
    }

    private static Runnable pause(List<Puppet> victims) {
        victims.forEach(Puppet::pause);
        return () -> victims.forEach(Puppet::resume);
    }

    /** Groups of an even size must go on before the last server is back. */
    private Runnable cutAllPower(Puppet last) {
        if (cluster.servers().size() % 2 == 1) {
            return cutPower(cluster.processes());
        }
        operator.awaitGroupsHealthy(PATIENCE);
        Runnable restartTheRest = cutPower(cluster.processes(), List.of(last));
        return () -> {
            restartTheRest.run();
            recorder.fault("  " + last.name() + " stays off until every group has a leader");
            await(
                    "groups wait for " + last.name(),
                    () -> operator.status().groups().stream().noneMatch(ClusterStatus.Group::stalled));
            rest(1_000, 2_000);
            restart(List.of(last));
        };
    }

    private Runnable cutPower(List<Puppet> victims) {
        return cutPower(victims, List.of());
    }

    private Runnable cutPower(List<Puppet> victims, List<Puppet> stayOff) {
        // A slow disk leaves more to lose.
        all(victims.stream()
                .map(victim -> victim.slowDisk(Duration.ofMillis(100)))
                .toList());
        rest(200, 400);
        Runnable speak = network.silence(names(victims));
        all(victims.stream().map(Puppet::powerCut).toList());
        return () -> {
            all(victims.stream().map(victim -> victim.slowDisk(Duration.ZERO)).toList());
            speak.run();
            restart(victims.stream().filter(victim -> !stayOff.contains(victim)).toList());
        };
    }

    private Runnable drain(List<Puppet> hosts, Puppet server) {
        List<String> leaving = List.copyOf(names(hosts));
        operator.awaitGroupsHealthy(PATIENCE);
        operator.drain(leaving, true);
        rest(0, 200);
        Runnable restart = kill(List.of(server));
        return () -> {
            restart.run();
            operator.drain(leaving, false);
        };
    }

    private Runnable depose(List<Puppet> servers) {
        operator.awaitGroupsHealthy(PATIENCE);
        Puppet leader = cluster.process(
                Collections.max(operator.status().servers(), Comparator.comparingInt(ClusterStatus.Server::leads))
                        .name());
        recorder.fault("  depose " + leader.name());
        all(List.of(leader.clock(Duration.ZERO, -0.9)));
        Runnable rejoin = network.partition(
                Set.of(leader.name()),
                names(servers.stream().filter(server -> !server.equals(leader)).toList()));
        return () -> {
            rejoin.run();
            all(List.of(leader.clock(Duration.ZERO, 0)));
        };
    }

    private Runnable addServer(Puppet donor) {
        operator.awaitGroupsHealthy(PATIENCE);
        String region = Objects.requireNonNull(new Topology(operator.map()).server(donor.name()))
                .region();
        String name = io(() -> cluster.addServer(region));
        operator.addServer(Objects.requireNonNull(new Topology(operator.map()).server(name)), false);
        await(name + " was given no member", () -> membersOn(name) > 0);
        rest(0, 300);
        Puppet victim = random.nextBoolean() ? donor : cluster.process(name);
        recorder.fault("  kill " + victim.name() + " while " + name + " takes its share");
        Runnable restart = kill(List.of(victim));
        return () -> {
            restart.run();
            await(name + " did not take its share", () -> hasTakenShare(name));
            recorder.fault("  remove " + name + ", which has " + membersOn(name) + " members");
            operator.removeServer(name, "");
            ClusterMap map = operator.awaitRemoved(name, PATIENCE);
            var _ = io(() -> {
                cluster.folder().refresh(map);
                return cluster.reread();
            });
        };
    }

    private long membersOn(String server) {
        return operator.map().groups().stream()
                .filter(group -> group.runsOn(server))
                .count();
    }

    private boolean hasTakenShare(String server) {
        return client.audit().exceptionally(_ -> List.of()).join().stream()
                .anyMatch(entry ->
                        entry.action().equals("share taken") && entry.subject().equals(server));
    }

    static void await(String otherwise, BooleanSupplier done) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!done.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                throw new HopmailException(Problem.TIMEOUT, otherwise);
            }
            Crew.sleep(Duration.ofMillis(100));
        }
    }

    private void deploy() {
        var _ = io(() -> WitnessJar.deploy(client, random.nextLong()));
    }

    private interface Io<T> {
        T get() throws IOException;
    }

    private static <T> T io(Io<T> work) {
        try {
            return work.get();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Runnable jumpClocks(Puppet server, Puppet host) {
        int serverSeconds = random.nextInt(-3_600, 3_600);
        int hostSeconds = random.nextInt(-3_600, 3_600);
        long from = System.currentTimeMillis();
        all(List.of(jumpClock(server, serverSeconds), jumpClock(host, hostSeconds)));
        return () -> {
            all(List.of(server.clock(Duration.ZERO, 0), host.clock(Duration.ZERO, 0)));
            recorder.clocksWereWrong(from, System.currentTimeMillis());
        };
    }

    private CompletableFuture<Void> jumpClock(Puppet victim, int seconds) {
        recorder.fault("  the clock of %s jumps by %+d s".formatted(victim.name(), seconds));
        return victim.clock(Duration.ofSeconds(seconds), 0);
    }

    /**
     * A bare majority commits without the rest. Then one of them loses those commits, and the others are out of reach. If the
     * forgetful and the ignorant made a quorum, acknowledged mail would be lost.
     */
    private Runnable forget(List<Puppet> servers, boolean keepOldDisk) {
        Puppet forgetful = servers.get(0);
        List<Puppet> ignorant = servers.subList(1, 1 + Quorums.minority(servers.size()));
        List<Puppet> knowing = servers.subList(1 + ignorant.size(), servers.size());
        Path disk = cluster.folder().data(forgetful.name());
        Path copy = cluster.folder().path().resolve("old-disk");
        if (keepOldDisk) {
            forgetful.kill();
            replace(copy, disk);
            restart(List.of(forgetful));
        }
        // Only a minority may have a bad disk at once.
        operator.awaitGroupsHealthy(PATIENCE);
        Runnable rejoin = network.partition(
                names(ignorant),
                names(servers.stream()
                        .filter(server -> !ignorant.contains(server))
                        .toList()));
        rest(2_500, 3_500);
        Runnable resume = pause(knowing);
        forgetful.kill();
        replace(disk, keepOldDisk ? copy : null);
        rejoin.run();
        restart(List.of(forgetful));
        return () -> {
            resume.run();
            operator.awaitGroupsHealthy(PATIENCE);
        };
    }

    /** Deletes a folder, and copies another into its place if one is given. */
    private static void replace(Path folder, @Nullable Path source) {
        try {
            if (Files.exists(folder)) {
                PrivateFiles.deleteTree(folder);
            }
            try (Stream<Path> paths = source == null ? Stream.empty() : Files.walk(source)) {
                for (Path path : paths.toList()) {
                    Path copy = folder.resolve(Objects.requireNonNull(source).relativize(path));
                    Files.copy(path, copy, StandardCopyOption.COPY_ATTRIBUTES);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A host is ready only once it has joined its depot, so hosts are not waited for. */
    private void restart(List<Puppet> victims) {
        victims.forEach(Puppet::start);
        all(victims.stream()
                .filter(cluster.servers()::contains)
                .map(Puppet::ready)
                .toList());
    }

    private static void all(List<CompletableFuture<Void>> orders) {
        CompletableFuture.allOf(orders.toArray(CompletableFuture<?>[]::new))
                .orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .join();
    }

    private static Set<String> names(List<Puppet> processes) {
        return processes.stream().map(Puppet::name).collect(Collectors.toSet());
    }

    private <T> List<T> shuffled(List<T> items) {
        List<T> shuffled = new ArrayList<>(items);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }

    private void rest(int leastMillis, int mostMillis) {
        Crew.sleep(Duration.ofMillis(random.nextInt(leastMillis, mostMillis)));
    }
}
