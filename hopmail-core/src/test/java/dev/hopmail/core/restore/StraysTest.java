package dev.hopmail.core.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StraysTest {
    private static ClusterMap onServersFrom(int first) {
        List<ClusterMap.Server> servers = IntStream.range(first, first + 3)
                .mapToObj(n -> new ClusterMap.Server("server-" + n, "m" + n + ":7400", "north", "m" + n))
                .toList();
        return new ClusterMap("grid", 1, servers, List.of(), List.of(), List.of(), 0);
    }

    @Test
    void aGroupThatIsGrowingMayStillGoByAMajorityOfItsOldMembers() {
        var growing = new ClusterMap.Group(0, ClusterMap.Kind.ROSTER, List.of("a", "b", "c"))
                .movingTo(List.of("a", "b", "c", "d", "e"));
        var map = new ClusterMap("grid", 9, List.of(), List.of(growing), List.of(), List.of(), 0);

        assertThat(Strays.mayServe(2, map)).isTrue();
        assertThat(Strays.mayServe(1, map)).isFalse();
    }

    @Test
    void newServersThatTakeOverLeaveAllTheOldOnesBehind() {
        assertThat(Strays.takeOver(onServersFrom(0), onServersFrom(3))).isTrue();
    }

    @Test
    void aDrillDoesNotNorTheSameClusterHoweverManyServersItHasReplaced() {
        assertThat(List.of(
                        onServersFrom(3).asDrill(true),
                        onServersFrom(1),
                        onServersFrom(3).numbered(20)))
                .noneMatch(site -> Strays.takeOver(onServersFrom(0), site));
    }
}
