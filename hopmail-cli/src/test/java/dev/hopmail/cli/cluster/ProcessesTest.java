package dev.hopmail.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.roster.protocol.SupervisorCaller;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Launch;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.fault.LocalCluster;
import dev.hopmail.runtime.fault.Puppet;
import dev.hopmail.runtime.files.PrivateFiles;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.NodeLoop;
import dev.hopmail.runtime.operate.DiskTrust;
import dev.hopmail.runtime.operate.Operator;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real servers and hosts, killed, moved and misconfigured. */
@Timeout(300)
class ProcessesTest {
    private static final List<String> HOSTS = List.of("host-0", "host-1", "host-2");
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path temp;

    private ClusterMap plan(Layout layout) throws IOException {
        return Planner.local(List.of(1, 1, 1), Ports.free(layout.leastServers()), layout, List.of("Tally"));
    }

    private Launch<LocalCluster> launch(ClusterMap map) throws IOException {
        return LocalCluster.of(ClusterFolder.create(temp.resolve("cluster"), map))
                .classPath(Tally.listedIn(temp))
                .serverArguments("--http", "off")
                // These servers live for seconds, and start much sooner without the optimising compiler.
                .serverJvm("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
    }

    @Test
    void cuttingThePowerToEverythingLosesNothingAcknowledged() throws Exception {
        try (LocalCluster cluster = launch(plan(Layout.DEFAULT)).testing().build()) {
            cluster.start();
            Load load;
            try (ClientNode client = cluster.connect()) {
                load = new Load(client, HOSTS);
                load.awaitMore(30);
                cluster.processes().stream().map(Puppet::powerCut).toList().forEach(CompletableFuture::join);
                load.stop();
            }
            assertThat(cluster.processes()).noneMatch(Puppet::running);

            cluster.start();

            try (ClientNode client = cluster.connect()) {
                load.check(client);
            }
        }
    }

    @Test
    void everyServerCanBeReplacedUnderLoadAndAWipedOneFindsItsWayBack() throws Exception {
        try (LocalCluster cluster = launch(plan(Layout.DEFAULT)).build()) {
            cluster.start();
            try (ClientNode client = cluster.connect()) {
                Operator operator = new Operator(client);
                Load load = new Load(client, HOSTS);
                cluster.process("server-0").kill();
                for (int i = 0; i < 3; i++) {
                    operator.removeServer("server-" + i, cluster.addServer("region-" + i));
                    operator.awaitRemoved("server-" + i, PATIENCE);
                    cluster.process("server-" + i).kill();
                    load.awaitMore(10);
                }
                assertThat(operator.map().groups())
                        .allSatisfy(
                                group -> assertThat(group.members()).containsOnly("server-3", "server-4", "server-5"));

                // Its cluster file is from before the last move, and it has no map of its own.
                Puppet wiped = cluster.process("server-5");
                wiped.kill();
                PrivateFiles.deleteTree(cluster.folder().data("server-5"));
                wiped.start();
                operator.awaitGroupsHealthy(PATIENCE);
                // None of this host's seeds exists any more.
                Puppet host = cluster.process("host-0");
                host.kill();
                host.start();
                host.ready().join();
                cluster.process("server-3").kill();
                load.awaitMore(10);

                load.awaitStopped();
                load.check(client);
            }
        }
    }

    @Test
    void hostsAndClientsRefuseARemovedServerEvenAfterTheyRestart() throws Exception {
        ClusterMap map = plan(Layout.DEFAULT.withSpares(1));
        try (LocalCluster cluster = launch(map).build()) {
            cluster.start();
            Puppet removed = cluster.process("server-0");
            Puppet host = cluster.process("host-1");
            removed.kill();
            try (ClientNode client = cluster.connect()) {
                Operator operator = new Operator(client);
                operator.removeServer("server-0", "server-3");
                operator.awaitRemoved("server-0", PATIENCE);
            }
            while (!Files.exists(cluster.folder().credentials("host-1").resolve(Credentials.REVOKED_FILE))) {
                Thread.sleep(50);
            }

            // It never heard of its removal, and nobody is left to contradict it.
            cluster.killAll();
            removed.start();
            removed.ready().join();
            host.start();

            assertThatThrownBy(cluster::connect).hasMessageContaining("server-0 has been revoked");
            while (!Files.readString(host.log()).contains("server-0 has been revoked")) {
                Thread.sleep(50);
            }
        }
    }

    @Test
    void aSpareTakesOverByItself() throws Exception {
        try (LocalCluster cluster =
                launch(plan(Layout.DEFAULT.withSpares(1)).replacingAfter(10)).build()) {
            cluster.start();
            try (ClientNode client = cluster.connect()) {
                Operator operator = new Operator(client);
                Load load = new Load(client, HOSTS);
                cluster.process("server-0").kill();

                assertThat(operator.awaitRemoved("server-0", PATIENCE).groups())
                        .allMatch(group -> group.members().contains("server-3"));

                operator.awaitGroupsHealthy(PATIENCE);
                load.awaitStopped();
                load.check(client);
            }
        }
    }

    /** The steps of docs/operating/restore.md. */
    @Test
    void aBackupIsRestoredAsTheManualSays() throws Exception {
        ClusterMap map = plan(Layout.DEFAULT);
        try (LocalCluster cluster = launch(map).testing().build()) {
            Path folder = cluster.folder().path();
            String backup = temp.resolve("backup").toString();
            cluster.start();
            Run.in(folder, "spawn", "copied", "Tally", "--timeout", "2m").succeeded();
            Run.in(folder, "backup", backup).succeeded();
            Run.in(folder, "spawn", "lost", "Tally", "--timeout", "2m").succeeded();

            assertThat(Run.in(folder, "restore", backup, "--timeout", "2m").succeeded())
                    .contains("Restored 1 agents", "hopmail hold release restore");
            assertThat(Run.in(folder, "hold", "list").succeeded()).contains("restore", "everything");
            Run.in(folder, "hold", "release", "restore").succeeded();
            assertThat(Run.in(folder, "hold", "list").succeeded()).contains("Nothing is held");

            assertThat(Run.in(folder, "agents").succeeded()).contains("copied").doesNotContain("lost");
            Run.in(folder, "spawn", "lost", "Tally", "--timeout", "2m").succeeded();
        }
    }

    @Test
    void withAServerDownARestartStallsNothingAndAPowerCutWaitsForTrustDisk() throws Exception {
        ClusterMap map = plan(Layout.DEFAULT);
        try (LocalCluster cluster = launch(map).testing().build()) {
            Path folder = cluster.folder().path();
            cluster.start();
            try (ClientNode client = cluster.connect()) {
                Operator operator = new Operator(client);
                while (client.status().join().stream()
                                .filter(member -> member.log().verified())
                                .count()
                        < 3L * map.groups().size()) {
                    Thread.sleep(100);
                }
                cluster.process("server-2").kill();
                Puppet restarted = cluster.process("server-1");
                restarted.kill();
                restarted.start();
                restarted.ready().join();
                client.create("meanwhile", "Tally").join();

                restarted.powerCut().join();
                restarted.start();
                restarted.ready().join();
                while (!operator.status().groups().stream()
                        .allMatch(group -> group.waitingFor().contains("server-2"))) {
                    Thread.sleep(100);
                }
                Run status = Run.in(folder, "status");
                assertThat(status.status()).isEqualTo(1);
                assertThat(status.out()).contains("STALLED", "server-1 is unverified", "server-2 is down");
                assertThat(Run.in(folder, "trust-disk", "server-1").failed()).contains("--yes", "earlier data folder");
                assertThatThrownBy(() -> operator.trustDisks(List.of("server-1"), DiskTrust.UNCONFIRMED))
                        .hasMessageContaining("loses acknowledged mail");

                Run.in(folder, "trust-disk", "server-1", "--yes").succeeded();

                client.create("after", "Tally").join();
                assertThat(client.audit().join()).extracting(AuditEntry::action).contains("trust disk");
            }
        }
    }

    @Test
    void aHostHandsItsAgentsOverOnSigtermAndTakesAgentsAgainAfterARestart() throws Exception {
        try (LocalCluster cluster = launch(plan(Layout.DEFAULT)).build()) {
            cluster.start();
            try (ClientNode client = cluster.connect()) {
                Operator operator = new Operator(client);
                client.create("resident", "Tally", "host-1", null).join();
                client.sender(ClusterFolder.ADMIN)
                        .ask("resident", new Tally.Next(1, ""))
                        .join();
                Puppet host = cluster.process("host-1");

                host.stop();
                host.exited().join();

                assertThat(Files.readString(host.log())).contains("handing 1 agents", "stopping with 0 agents");
                assertThat(client.read("resident").join().location().host()).isNotEqualTo("host-1");
                cluster.start();
                while (new Topology(operator.map()).host("host-1").draining()) {
                    Thread.sleep(50);
                }
            }
        }
    }

    @Test
    @Timeout(120)
    void aRunningHostEndsTheDrainThatAnotherProcessOfItLeft() throws Exception {
        try (LocalCluster cluster = launch(plan(Layout.DEFAULT)).build()) {
            cluster.start();
            try (ClientNode client = cluster.connect();
                    Network other =
                            new Network(Credentials.load(cluster.folder().credentials("host-1")))) {
                Operator operator = new Operator(client);
                operator.drain(List.of("host-2"), true);
                long before = operator.map().version();
                NodeLoop loop = other.loop("other");
                SupervisorCaller caller =
                        new SupervisorCaller(loop, operator.map().seeds());
                loop.start(caller);

                caller.call(new SupervisorRequest.Stopping(true), PATIENCE).join();

                while (operator.map().version() < before + 2) {
                    Thread.sleep(50);
                }
                assertThat(operator.map().hosts())
                        .extracting(ClusterMap.Host::draining)
                        .containsExactly(false, false, true);
            }
        }
    }

    @Test
    void aProcessThatWasNotStartedForTestingObeysNoFault() throws Exception {
        try (LocalCluster cluster = launch(plan(Layout.DEFAULT)).build()) {
            Puppet server = cluster.process("server-0");
            server.start();
            server.ready().join();

            var _ = server.slowDisk(Duration.ofSeconds(1));

            server.exited().join();
            assertThat(Files.readString(server.log())).contains("started with --testing");
        }
    }

    @Test
    void aPortInUseIsNamed() throws Exception {
        ClusterMap map = plan(Layout.DEFAULT);
        String address = map.servers().getFirst().address();
        try (ServerSocket _ = new ServerSocket(Names.portOf(address), 1, InetAddress.getLoopbackAddress());
                LocalCluster cluster = launch(map).build()) {
            assertThatThrownBy(cluster::start)
                    .hasMessageContaining("server-0 could not start")
                    .hasMessageContaining(address)
                    .hasMessageContaining("in use");
        }
    }

    @Test
    void aDataFolderThatIsHeldOrIsAnotherServersIsRefused() throws Exception {
        try (LocalCluster cluster = launch(plan(Layout.DEFAULT)).build()) {
            Path folder = cluster.folder().path();
            String data = cluster.folder().data("server-0").toString();
            Puppet holder = cluster.process("server-0");
            holder.start();
            holder.ready().join();

            assertThat(Run.in(folder, "server", "server-1", "--data", data).failed())
                    .contains(data, "in use by another server");
            holder.kill();
            assertThat(Run.in(folder, "server", "server-1", "--data", data).failed())
                    .contains("belongs to server-0");
        }
    }
}
