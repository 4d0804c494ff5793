package dev.hopmail.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Server;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReseatingTest {
    private static final List<ClusterMap.Host> HOSTS = IntStream.range(0, 12)
            .mapToObj(i -> new ClusterMap.Host("host-" + i, "region-" + i % 3, "substation-" + i, 0, false))
            .toList();

    private final ClusterMap old = plan(0, 6, Layout.DEFAULT);

    private static ClusterMap plan(int first, int count, Layout layout) {
        List<Server> servers = IntStream.range(first, first + count)
                .mapToObj(i -> new Server("server-" + i, "10.0.0." + (i + 1) + ":7400", "region-" + i % 3, "core-" + i))
                .toList();
        return Planner.plan("grid", servers, HOSTS, layout, List.of());
    }

    private static List<String> namesIn(ClusterMap map, String... regionsOff) {
        return map.servers().stream()
                .filter(server -> !List.of(regionsOff).contains(server.region()))
                .map(Server::name)
                .toList();
    }

    @Test
    void whileEveryServerRunsEachGroupStaysWhereItIsWithNoFounders() {
        ClusterMap map = Reseating.of(old, old, namesIn(old));

        assertThat(map.groups())
                .map(Group::members)
                .isEqualTo(old.groups().stream().map(Group::members).toList());
        assertThat(map.groups()).flatMap(Group::founders).isEmpty();
        assertThat(map.revoked()).isEmpty();
    }

    @Test
    void aLostRegionsServersStayInTheMapWithNoGroups() {
        ClusterMap map = Reseating.of(old, old, namesIn(old, "region-0"));

        assertThat(map.servers()).isEqualTo(old.servers());
        assertThat(map.groups()).flatMap(Group::members).hasSameElementsAs(namesIn(old, "region-0"));
    }

    @Test
    void tooFewServersAreRefused() {
        assertThatThrownBy(() -> Reseating.of(old, old, namesIn(old, "region-0", "region-1")))
                .hasMessageContaining("needs 3 servers");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 9})
    void newServersTakeTheSameGroupsAndLeadThemFromTheirHostsRegions(int count) {
        ClusterMap map = Reseating.onto(old, plan(6, count, Layout.DEFAULT));

        Topology topology = new Topology(map);
        assertThat(map.groups())
                .map(Group::label)
                .isEqualTo(old.groups().stream().map(Group::label).toList());
        assertThat(map.groups()).flatMap(Group::members).hasSameElementsAs(namesIn(map));
        assertThat(map.revokedServers()).isEqualTo(namesIn(old));
        assertThat(map.hosts())
                .isEqualTo(old.hosts())
                .allMatch(host -> topology.server(topology.members(host.depot()).getFirst())
                        .region()
                        .equals(host.region()));
    }

    @Test
    void theNewSitesLayoutCounts() {
        ClusterMap planned = plan(6, 11, new Layout(0, 5, 0, 5, 1));

        ClusterMap map = Reseating.onto(old, planned);

        assertThat(map.groups()).allMatch(group -> group.members().size() == 5);
        assertThat(serversOf(map, ClusterMap.Kind.HOME)).hasSameElementsAs(serversOf(planned, ClusterMap.Kind.HOME));
        assertThat(serversOf(map, ClusterMap.Kind.DEPOT)).hasSameElementsAs(serversOf(planned, ClusterMap.Kind.DEPOT));
    }

    private static List<String> serversOf(ClusterMap map, ClusterMap.Kind kind) {
        return map.groups().stream()
                .filter(group -> group.kind() == kind)
                .flatMap(group -> group.members().stream())
                .toList();
    }
}
