package dev.hopmail.runtime.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Exposure;
import dev.hopmail.core.cluster.Placement;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Reseating;
import dev.hopmail.core.cluster.Sites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TwoSitesLayoutTest {
    private static final String LAYOUT = "layout = \"two-sites\"\n";

    @TempDir
    private Path folder;

    /** Each place is a region, with perhaps a slash and a site, and then a colon and its number of servers. */
    private ClusterFile plan(String settings, String places) throws IOException {
        StringBuilder text = new StringBuilder(settings + "\n");
        int number = 0;
        for (String place : places.split(" ", -1)) {
            String[] where = place.substring(0, place.indexOf(':')).split("/", -1);
            for (int left = Integer.parseInt(place.substring(place.indexOf(':') + 1)); left > 0; left--) {
                text.append("[[machine]]\nname = \"core-%d\"\nregion = \"%s\"\n".formatted(number++, where[0]));
                text.append(where.length > 1 ? "site = \"" + where[1] + "\"\n" : "");
            }
            text.append("[[machine]]\nname = \"yard-%d\"\nregion = \"%s\"\nhosts = 90\n".formatted(number, where[0]));
        }
        return MachinesFile.plan(Files.writeString(folder.resolve("machines.toml"), text), List.of());
    }

    @ParameterizedTest
    @CsvSource({
        "'', east:2 west:2",
        "'', east:5 west:2",
        "'', east:20 west:2",
        "'', east:100 west:100",
        "'', east/a:3 east/b:1 west/a:2",
        "'', city/a:2 city/b:2",
        "'', city/a:9 city/b:9",
        "'', city/a:20 city/b:3",
        "spares = 2, east:3 west:3",
        "spares = 1, east:2 west:3",
        "home_servers = 4, city/a:4 city/b:4",
        "district_size = 7, east:11 west:9"
    })
    void everyGroupHasTwoMembersAtEachSite(String settings, String places) throws IOException {
        ClusterFile file = plan(LAYOUT + settings, places);

        ClusterMap map = ClusterFile.parse(folder, file.toToml()).map();
        Sites sites = Sites.of(map);
        assertThat(sites.names()).hasSize(2);
        for (ClusterMap.Group group : map.groups()) {
            sites.names()
                    .forEach(site -> assertThat(sites.at(site, group.members())).hasSize(2));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "'', east:4, '4 with no site'",
        "'', east:3 west:1, '3 at east, 1 at west'",
        "'', east:2 west:2 third:1, exactly two regions",
        "group_size = 5, east:3 west:3, leave out group_size",
        "spares = 1, east:2 west:2, at least 5 servers"
    })
    void otherMachinesAreRefused(String settings, String places, String cause) {
        assertThatThrownBy(() -> plan(LAYOUT + settings, places)).hasMessageContaining(cause);
    }

    @Test
    void laterChangesCannotEndIt() throws IOException {
        ClusterMap map = plan(LAYOUT, "east:3 west:2").map();
        ClusterMap.Group lopsided =
                map.groups().getFirst().movingTo(List.of("server-0", "server-1", "server-2", "server-3"));

        assertThatThrownBy(() -> Placement.check(map, List.of(lopsided), map.groups(), Set.of("west")))
                .hasMessageContaining("two members of every group at east and two at west");
        assertThatThrownBy(() -> Planner.checkResize(map, 5, Set.of())).hasMessageContaining("cannot have groups of 5");
        assertThatThrownBy(() -> Planner.nearRegions(map, List.of(), Set.of())).hasMessageContaining("near quorums");
        assertThatThrownBy(() -> Sites.of(map).checkNewcomer(map, new ClusterMap.Server("s", "s:1", "third", "s")))
                .hasMessageContaining("a third site");
    }

    @Test
    void aRestoreTakesTheLayoutOfItsNewMachines() throws IOException {
        ClusterFile twoSites = plan(LAYOUT, "east:3 west:3");
        ClusterFile usual = plan("group_size = 4", "east:3 west:3");
        Path file = folder.resolve("machines.toml");

        assertThat(MachinesFile.like(file, twoSites, 6, false).map().twoSites()).isFalse();
        assertThat(Reseating.onto(twoSites.map(), usual.map()).twoSites()).isFalse();
        assertThat(Sites.of(Reseating.onto(usual.map(), twoSites.map())).exist())
                .isTrue();
    }

    @Test
    void seedsAlternateBetweenTheSites() throws IOException {
        assertThat(plan(LAYOUT, "east:3 west:2").seeds())
                .containsExactly("core-0:7400", "core-3:7400", "core-1:7400", "core-4:7400", "core-2:7400");
    }

    @Test
    void aSmallThirdSiteNeedsNoFailover() throws IOException {
        ClusterMap map = plan("group_size = 5", "east:6 west:6 third:1").map();

        assertThat(Sites.of(map).exist()).isFalse();
        assertThat(Exposure.of(map)).noneMatch(failure -> failure.contains("the loss of"));
    }
}
