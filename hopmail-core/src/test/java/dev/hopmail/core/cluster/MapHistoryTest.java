package dev.hopmail.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.cluster.ClusterMap.Server;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MapHistoryTest {
    private final ClusterMap first = Planner.plan(
            "grid",
            IntStream.range(0, 5)
                    .mapToObj(i -> new Server("s" + i, "s" + i + ":7400", "north", "s" + i))
                    .toList(),
            IntStream.range(0, 1_000)
                    .mapToObj(i -> new Host("h" + i, "north", "m" + i, 0, false))
                    .toList(),
            new Layout(100, 3, 1, 0, 0, false),
            List.of());
    private final MapHistory roster = new MapHistory(first);
    private final MapHistory server = new MapHistory(first);

    private static void change(MapHistory maps, List<Group> groups, List<Host> hosts, List<String> revoked) {
        ClusterMap map = maps.topology().map();
        maps.edit(map.withLists(List.of(), groups, hosts, List.of(), revoked).numbered(map.version() + 1));
    }

    private static void drain(MapHistory maps, String host) {
        change(maps, List.of(), List.of(maps.topology().host(host).withDraining(true)), List.of());
    }

    @Test
    void anEditedIndexIsAsOneMadeAfresh() {
        SplittableRandom random = new SplittableRandom(1);
        List<Integer> depots = roster.topology().depots();
        Map<String, Host> expected = new LinkedHashMap<>();
        first.hosts().forEach(host -> expected.put(host.name(), host));
        for (int step = 0; step < 300; step++) {
            Host host = roster.topology().map().hosts().get(random.nextInt(20));
            int depot = depots.get(random.nextInt(depots.size()));
            List<Host> changed = switch (random.nextInt(5)) {
                case 0 -> List.of(host.withDraining(!host.draining()));
                case 1 -> List.of(host.movingTo(depot, step, true));
                case 2 -> List.of(host.inDistrict(host.depot()));
                case 3 -> List.of(new Host("new" + step, "south", "m", depot, false), host.inDistrict(depot));
                default -> List.of();
            };
            changed.forEach(each -> expected.put(each.name(), each));
            if (changed.isEmpty()) {
                expected.remove(host.name());
            }
            Topology before = roster.topology();
            List<Host> hostsBefore = List.copyOf(before.map().hosts());
            change(roster, List.of(), changed, changed.isEmpty() ? List.of("host:" + host.name()) : List.of());

            Topology edited = roster.topology();
            Topology fresh = new Topology(edited.map());
            assertThat(edited.map().hosts()).isEqualTo(List.copyOf(expected.values()));
            assertThat(edited.host(host.name())).isEqualTo(expected.get(host.name()));
            assertThat(edited.stamp()).isEqualTo(fresh.stamp());
            assertThat(edited.footprint()).isEqualTo(fresh.footprint());
            assertThat(edited.movingHosts())
                    .isEqualTo(expected.values().stream()
                            .filter(each -> each.move() != null)
                            .toList());
            assertThat(edited.hostsInService())
                    .isEqualTo(expected.values().stream()
                            .filter(each -> !each.draining())
                            .count());
            depots.forEach(id -> assertThat(edited.district(id))
                    .isEqualTo(expected.values().stream()
                            .filter(each -> each.depot() == id)
                            .toList()));
            for (String region : List.of("north", "south")) {
                SequencedMap<Integer, Integer> sizes = new LinkedHashMap<>();
                expected.values().stream()
                        .filter(each -> each.region().equals(region))
                        .forEach(each -> sizes.putLast(each.depot(), sizes.getOrDefault(each.depot(), 0) + 1));
                assertThat(edited.districtSizes(region)).containsExactlyEntriesOf(sizes);
            }
            assertThat(before.map().hosts()).isEqualTo(hostsBefore);
            assertThat(before.host(host.name())).isEqualTo(host);
        }
    }

    @Test
    void editsThatAreLateRepeatedOrOutOfOrderDoNoHarm() {
        List<MapUpdate> updates = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            MapStamp before = roster.topology().stamp();
            drain(roster, "h" + i);
            updates.add(roster.since(before));
        }

        assertThat(Stream.of(1, 0, 0, 2, 1, 2, 0).map(i -> server.take(updates.get(i))))
                .containsExactly(false, true, false, false, true, true, false);
        assertThat(updates).allMatch(update -> update.whole() == null);
        assertThat(server.topology().map()).isEqualTo(roster.topology().map());
    }

    @Test
    void anotherMapOfTheSameVersionIsReplacedWhole() {
        drain(server, "h1");
        drain(roster, "h2");
        MapStamp base = roster.topology().stamp();
        drain(roster, "h3");

        assertThat(server.take(roster.since(base))).isFalse();
        assertThat(server.take(roster.since(server.topology().stamp()))).isTrue();
        assertThat(server.topology().map()).isEqualTo(roster.topology().map());
    }

    @Test
    void aLongGapIsBridgedByTheWholeMap() {
        IntStream.range(0, 600).forEach(i -> drain(roster, "h" + i));

        assertThat(roster.since(server.topology().stamp()).whole())
                .isEqualTo(roster.topology().map());
    }

    private void allow(String sender) {
        ClusterMap map = roster.topology().map();
        roster.edit(map.withLists(List.of(), List.of(), List.of(), List.of(), List.of())
                .granting(Stream.concat(map.grants().stream(), Stream.of(CreationGrant.ofSource(sender, "relay")))
                        .toList())
                .numbered(map.version() + 1));
    }

    @Test
    void anUpdateHasTheGrantsOnceHoweverManyEditsItHas() {
        IntStream.range(0, 100).forEach(i -> allow("h" + i));
        drain(roster, "h1");
        MapUpdate update = roster.since(server.topology().stamp());

        assertThat(update.edits().stream().flatMap(edit -> edit.changes().grants().stream()))
                .hasSize(100);
        assertThat(server.take(update)).isTrue();
        assertThat(server.topology().map()).isEqualTo(roster.topology().map());
        assertThat(told(first.version())).containsExactly("h1");
    }

    @Test
    void grantsThatAServerHasAreNotSentAgain() {
        allow("h1");
        assertThat(server.take(roster.since(server.topology().stamp()))).isTrue();
        drain(roster, "h1");
        MapUpdate update = roster.since(server.topology().stamp(), true);

        assertThat(update.size()).isZero();
        assertThat(server.take(update)).isTrue();
        assertThat(server.topology().map()).isEqualTo(roster.topology().map());
    }

    @Test
    void aHostHearsOnlyOfWhatConcernsIt() {
        drain(roster, "h1");
        assertThat(told(first.version())).containsExactly("h1");

        Group depot = roster.topology().group(roster.topology().host("h999").depot());
        change(roster, List.of(depot.movingTo(depot.members().reversed())), List.of(), List.of());
        assertThat(told(first.version() + 1)).hasSize(100).contains("h999");

        roster.edit(first.withLists(List.of(), List.of(), List.of(), List.of(), List.of())
                .withCode(List.of("New"), 1)
                .numbered(first.version() + 3));
        assertThat(told(first.version() + 2)).hasSize(1_000);
        assertThat(told(first.version() + 3)).isEmpty();
    }

    @Test
    void aHostsRemovalIsNoNewsToTheOthers() {
        change(roster, List.of(), List.of(), List.of("host:h1"));

        assertThat(told(first.version())).isEmpty();
    }

    private List<String> told(long version) {
        return first.hosts().stream()
                .map(Host::name)
                .filter(name -> roster.topology().hasNewsFor(name, version))
                .toList();
    }
}
