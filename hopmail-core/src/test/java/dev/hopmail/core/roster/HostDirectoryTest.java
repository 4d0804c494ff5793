package dev.hopmail.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.HostFilter;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.RosterChunks;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.roster.state.RosterState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HostDirectoryTest {
    private static final int HOSTS = 5_000;

    private final RosterState state = new RosterState();

    @BeforeEach
    void describeAFleet() {
        List<ClusterMap.Host> hosts = IntStream.range(0, HOSTS)
                .mapToObj(i -> new ClusterMap.Host("h" + i, "r" + i % 10, "h" + i, 1, false))
                .toList();
        state.apply(new RosterRecord.Founded(new ClusterMap("c", 1, List.of(), List.of(), hosts, List.of(), 0)), 0);
        IntStream.range(0, HOSTS).forEach(i -> describe("h" + i, "s" + i));
    }

    @Test
    void itLeavesTheMapAloneAndSurvivesASnapshot() {
        Codec<RosterRecord> codec = Codec.of(RosterRecord.class);
        RosterState restored = new RosterState();
        state.asRecords().forEach(record -> restored.apply(codec.decode(codec.encode(record)), 0));

        assertThat(restored.version()).isOne();
        assertThat(hostsWith(restored, "s4321")).containsExactly("h4321");
    }

    @Test
    void aDeviceFollowsItsHostsLatestReportAndLeavesWithIt() {
        describe("h1", "other");
        describe("h2", "s1");
        assertThat(hostsWith(state, "s1")).containsExactly("h2");

        state.apply(RosterRecord.Edited.ofRevoked(List.of(RosterState.revocationOfHost("h2"))), 0);
        assertThat(hostsWith(state, "s1")).isEmpty();
        assertThat(state.directory.profile("h2")).isEqualTo(HostProfile.NONE);
    }

    @Test
    void aLongAnswerLeavesOutWholeListsAndCutsNone() {
        assertThat(state.directory.find(Collections.nCopies(256, HostFilter.all()), state.map()))
                .map(found -> found.hosts().size())
                .containsExactly(HOSTS, HOSTS);
    }

    @Test
    void theRegisterSurvivesASnapshotAndLosesTheDevicesOfARemovedHost() {
        state.apply(new RosterRecord.Assigned("h1", List.of("a", "b", "c")), 0);
        state.apply(new RosterRecord.Assigned("h2", List.of("b")), 0);
        state.apply(new RosterRecord.Assigned("", List.of("c")), 0);
        state.apply(new RosterRecord.RegisterOpened(), 0);
        RosterState restored = new RosterState();
        state.asRecords().forEach(record -> restored.apply(RosterChunks.decode(RosterChunks.encode(record)), 0));

        assertThat(restored.register.opened()).isTrue();
        assertThat(List.of("a", "b", "c")).map(restored.register::hostOf).containsExactly("h1", "h2", "");
        assertThat(restored.register.countOf("h1")).isOne();

        restored.apply(RosterRecord.Edited.ofRevoked(List.of(RosterState.revocationOfHost("h2"))), 0);
        assertThat(restored.register.devices()).containsExactly("a");
    }

    @Test
    void pagesOfTheListingHoldEachDeviceOnce() {
        state.apply(new RosterRecord.Assigned("h1", List.of("s1", "s2000-unreported")), 0);
        List<String> names = new ArrayList<>(List.of(""));
        RosterAnswer.Devices page;
        do {
            page = state.directory.list(new RosterRequest.ListDevices(names.getLast(), 999), state.map());
            page.devices().forEach(device -> names.add(device.name()));
        } while (page.more());

        assertThat(names).hasSize(HOSTS + 2).isSorted().doesNotHaveDuplicates();
    }

    private void describe(String host, String device) {
        state.apply(new RosterRecord.Described(host, new HostProfile(List.of("substation"), List.of(device))), 0);
    }

    private static List<String> hostsWith(RosterState roster, String device) {
        return roster.directory
                .find(List.of(HostFilter.all().withDevice(device)), roster.map())
                .getFirst()
                .hosts();
    }
}
