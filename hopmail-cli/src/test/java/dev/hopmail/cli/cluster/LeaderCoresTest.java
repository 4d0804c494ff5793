package dev.hopmail.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.runtime.Cores;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.LocalCluster;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.fault.Puppet;
import dev.hopmail.runtime.server.LeaderCores;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LeaderCoresTest {
    @TempDir
    Path folder;

    private List<Integer> allowed;

    @BeforeEach
    void needsTwoCores() {
        assumeTrue(Cores.supported());
        allowed = new Cores().allowed();
        assumeTrue(allowed.size() > 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--leader-cores=", "--depot-cores=2="})
    void whoeverLeadsHasTheReservedCoreToItself(String option) throws Exception {
        int core = allowed.getFirst();
        ClusterMap map = Planner.local(List.of(1), Ports.free(3), new Layout(1, 3, 1, 0, 0), List.of("Diarist"));
        try (LocalCluster cluster = LocalCluster.of(ClusterFolder.create(folder, map))
                .testing()
                .serverArguments("--http", "off", option + core)
                .build()) {
            cluster.start();
            List<Puppet> servers = new ArrayList<>(cluster.servers());
            Puppet first = awaitOneOn(core, servers);

            first.kill();
            servers.remove(first);
            assertThat(awaitOneOn(core, servers)).isIn(servers);
        }
    }

    @Test
    void coresThatCannotBeReservedAreRefusedAndChangeNothing() {
        assertThatThrownBy(() ->
                        LeaderCores.reserve(new LeaderCores.Reserved(List.of(allowed.getFirst()), Map.of(1, 4000))))
                .hasMessageContaining("no core 4000");
        assertThatThrownBy(() -> LeaderCores.reserve(new LeaderCores.Reserved(allowed, Map.of())))
                .hasMessageContaining("at least one core");
        assertThat(new Cores().allowed()).isEqualTo(allowed);
    }

    /** Waits until, of all their threads but the collector's, one depot's alone may use the core, and uses no other. */
    private static Puppet awaitOneOn(int core, List<Puppet> servers) throws InterruptedException {
        for (; ; Thread.sleep(100)) {
            List<String> users = new ArrayList<>();
            Puppet owner = null;
            for (Puppet server : servers) {
                for (File thread : new File("/proc/" + server.pid() + "/task").listFiles()) {
                    String name = field(thread, "Name");
                    String cores = field(thread, "Cpus_allowed_list");
                    if (cores.matches(core + "\\b.*") && !name.startsWith("GC Thread")) {
                        users.add(name + " " + cores);
                        owner = server;
                    }
                }
            }
            if (users.equals(List.of("depot-2 " + core))) {
                return owner;
            }
        }
    }

    private static String field(File thread, String name) {
        try {
            return Files.readString(thread.toPath().resolve("status"))
                    .replaceAll("(?sm).*^" + name + ":\t(.*?)$.*", "$1");
        } catch (IOException ended) {
            return "";
        }
    }
}
