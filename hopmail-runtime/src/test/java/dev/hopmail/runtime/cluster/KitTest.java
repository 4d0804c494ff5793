package dev.hopmail.runtime.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A machine that has joined already joins again. */
class KitTest {
    private static final Map<String, String> FLEETS =
            Map.of("gear.url", "http://gateway/", "gear.stores_ids", "true", "meter.url", "http://meter/");

    private ClusterFolder office;
    private ClusterFolder machine;

    private static ClusterMap at(int port) throws IOException {
        return Planner.local(List.of(1), Ports.from(port, 3), Layout.DEFAULT, List.of());
    }

    @BeforeEach
    void joinOnce(@TempDir Path temp) throws IOException {
        office = ClusterFolder.create(temp.resolve("office"), at(7400), FLEETS);
        machine = ClusterFolder.open(temp.resolve("machine"));
        join();
    }

    private void join() throws IOException {
        Kit.pack(office, office.read(), List.of("host-0")).unpack(machine);
    }

    @Test
    void noSettingOrConnectorThatItHasDeletedComesBack() throws IOException {
        machine.write(new ClusterFile(machine.map(), Map.of("gear.url", "http://own/")));

        join();

        assertThat(machine.read().connectors()).isEqualTo(Map.of("gear.url", "http://own/"));
    }

    @Test
    void aServerOfTheLargestFleetHasAKitThatFitsAToken() throws IOException {
        ClusterMap fleet = Planner.local(List.of(20_000), Ports.from(7400, 3), Layout.DEFAULT, List.of());
        Kit kit = Kit.pack(office, new ClusterFile(fleet, FLEETS), List.of("server-0"));

        byte[] bytes = kit.toBytes();

        assertThat(bytes.length).isLessThan(1_000_000);
        assertThat(Kit.fromBytes(bytes).clusterFile().equals(kit.clusterFile())).isTrue();
    }

    @Test
    void aSmallKitIsAsTheReleaseBeforeReadsIt() throws IOException {
        Kit kit = Kit.pack(office, office.read(), List.of("server-0"));

        assertThat(kit.toBytes()).isEqualTo(Codec.of(Kit.class).encode(kit));
        assertThat(Kit.fromBytes(kit.toBytes()).clusterFile()).isEqualTo(kit.clusterFile());
    }

    @Test
    void aFolderDoesNotTakeADrillsServers() throws IOException {
        ClusterMap before = office.map();

        office.refresh(at(7500).asDrill(true));

        assertThat(office.map()).isEqualTo(before);
    }

    @Test
    void itsHostsAreToldOfNewServers() throws IOException {
        office.refresh(at(7500));

        join();

        assertThat(new KnownServers(at(7400).seeds(), machine.data("host-0").resolve("servers")).addresses())
                .containsAll(at(7500).seeds());
    }

    @Test
    void onlyAKitFromANewerMapBringsARevokedServerBackEvenForARunningHost() throws IOException {
        Identity server = new Identity(Identity.Role.SERVER, "server-0");
        try (Network running = new Network(Credentials.load(machine.credentials("host-0")))) {
            running.distrust(7, List.of(server.name()));

            joinAt(6);
            assertThat(running.isRevoked(server)).isTrue();
            assertThat(machine.credentials("host-0").resolve(Credentials.REVOKED_FILE))
                    .content()
                    .contains(server.name());

            joinAt(1_800_000_000_000_000L);
            assertThat(running.isRevoked(server)).isFalse();
        }
        assertThat(machine.credentials("host-0").resolve(Credentials.REVOKED_FILE))
                .content()
                .doesNotContain(server.name());
    }

    private void joinAt(long mapVersion) throws IOException {
        Kit.pack(office, new ClusterFile(office.map().numbered(mapVersion), FLEETS), List.of("host-0"))
                .unpack(machine);
    }

    @Test
    void aHostWhoseDistrictARestoreTookBackLeavesItsFile() throws IOException {
        ClusterMap old = office.map();
        ClusterMap.Host kept = old.hosts().getFirst();
        List<ClusterMap.Group> groups = new ArrayList<>(old.groups());
        groups.add(
                new ClusterMap.Group(90, ClusterMap.Kind.DEPOT, groups.getLast().members()));
        List<ClusterMap.Host> hosts =
                List.of(kept, new ClusterMap.Host("lost", kept.region(), kept.machine(), 90, false));
        machine.refresh(new ClusterMap(old.cluster(), 1, old.servers(), groups, hosts, List.of(), 0));

        join();

        assertThat(machine.map().hosts()).containsExactly(kept);
    }

    @Test
    void aHostThatWasRemovedLeavesItsFile() throws IOException {
        ClusterMap old = office.map();
        ClusterMap.Host gone = old.hosts().getFirst();
        ClusterMap.Host heir = new ClusterMap.Host("heir", gone.region(), gone.machine(), gone.depot(), false);
        List<String> revoked = List.of(ClusterMap.revocationOf(new Identity(Identity.Role.HOST, gone.name())));
        ClusterMap now = new ClusterMap(
                old.cluster(), 2, old.servers(), old.groups(), List.of(heir), List.of(), 0, List.of(), revoked, 0);
        office.issue(new Identity(Identity.Role.HOST, "heir"));

        Kit.pack(office, new ClusterFile(now, FLEETS), List.of("heir")).unpack(machine);

        assertThat(machine.map().hosts()).containsExactly(heir);
    }
}
