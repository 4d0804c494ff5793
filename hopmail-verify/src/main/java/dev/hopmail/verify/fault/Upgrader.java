package dev.hopmail.verify.fault;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.node.Release;
import dev.hopmail.runtime.fault.LocalCluster;
import dev.hopmail.runtime.fault.Puppet;
import dev.hopmail.runtime.operate.Operator;
import dev.hopmail.runtime.operate.Upgrades;
import dev.hopmail.verify.evidence.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Takes a cluster of the previous release to this one, a stage at a time, so that faults come between the stages. */
final class Upgrader {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final LocalCluster cluster;
    private final Operator operator;
    private final Recorder recorder;
    private final Installations installations;

    Upgrader(LocalCluster cluster, Operator operator, Recorder recorder, Installations installations) {
        this.cluster = cluster;
        this.operator = operator;
        this.recorder = recorder;
        this.installations = installations;
    }

    List<Runnable> stages() {
        if (!installations.mixed()) {
            return List.of();
        }
        return List.of(
                () -> {
                    // Two releases may share a level.
                    boolean lower = new Upgrades(operator).progress().level() < Release.CURRENT.newest();
                    install(half(), false);
                    if (lower && finalised()) {
                        recorder.stuck("the upgrade", "it was finalised while half ran the previous release");
                    }
                },
                () -> install(half(), true),
                () -> install(cluster.processes(), false),
                () -> {
                    recorder.fault("finalise the upgrade");
                    Nemesis.await("the upgrade cannot be finalised", this::finalised);
                });
    }

    private List<Puppet> half() {
        return Stream.of(cluster.servers(), cluster.hosts())
                .flatMap(tier -> tier.stream().limit(Math.ceilDiv(tier.size(), 2)))
                .toList();
    }

    /** One server at a time, each with its share of the hosts. */
    private void install(List<Puppet> processes, boolean old) {
        List<Puppet> servers =
                processes.stream().filter(cluster.servers()::contains).toList();
        List<Puppet> hosts =
                processes.stream().filter(cluster.hosts()::contains).toList();
        for (Puppet server : servers) {
            Stream<Puppet> share =
                    hosts.stream().filter(host -> hosts.indexOf(host) % servers.size() == servers.indexOf(server));
            for (Puppet process : Stream.concat(share, Stream.of(server)).toList()) {
                recorder.fault((old ? "take back " : "upgrade ") + process.name());
                installations.install(process.name(), old);
                process.kill();
                process.start();
            }
            Nemesis.await(
                    server.name() + " does not start on the other release",
                    () -> server.ready().isDone());
            operator.awaitGroupsHealthy(PATIENCE);
        }
    }

    private boolean finalised() {
        operator.awaitGroupsHealthy(PATIENCE);
        try {
            int level = Release.CURRENT.newest();
            return new Upgrades(operator).finalise(level, List.of()).level() == level;
        } catch (HopmailException e) {
            if (e.problem() != Problem.CONFLICT) {
                throw e;
            }
            return false;
        }
    }
}
