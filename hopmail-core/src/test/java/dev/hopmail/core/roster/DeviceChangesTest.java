package dev.hopmail.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeviceChangesTest {
    private static LoneLeader leaderOf(String machine) {
        List<ClusterMap.Host> hosts = Stream.of("mill", "school")
                .map(name -> new ClusterMap.Host(name, "north", machine, 1, false))
                .toList();
        List<ClusterMap.Server> servers = List.of(new ClusterMap.Server("server-0", "core:7400", "north", "core"));
        return new LoneLeader(new ClusterMap("c", 1, servers, List.of(), hosts, List.of(), 0));
    }

    private static void report(LoneLeader leader, String host, String... devices) {
        leader.roster.apply(new RosterRecord.Described(host, new HostProfile(List.of(), List.of(devices))), 0);
    }

    private static List<String> listing(LoneLeader leader) {
        return ((RosterAnswer.Devices) leader.ask(new RosterRequest.ListDevices("", 10)))
                .devices().stream()
                        .map(device -> device.name() + "@" + device.host())
                        .toList();
    }

    @Test
    void anUpgradeAssignsEachDeviceThatOneHostReportedAndNoLaterOne() {
        LoneLeader leader = leaderOf("substation");
        ClusterMap map = leader.map();
        leader.roster.clear();
        leader.roster.apply(new RosterRecord.Founded(map), 0);
        report(leader, "mill", "battery", "s1");
        report(leader, "school", "battery", "s2");

        leader.roster.lead();
        assertThat(listing(leader)).containsExactly("battery@", "s1@mill", "s2@school");

        report(leader, "school", "s1", "s2", "s3");
        leader.roster.lead();
        assertThat(listing(leader)).containsExactly("battery@", "s1@mill", "s2@school", "s3@");
    }

    @Test
    void aTrialClusterNeedsNoAssignmentForADeviceThatOneHostReports() {
        LoneLeader leader = leaderOf("core");
        report(leader, "mill", "battery", "s1");
        report(leader, "school", "battery");

        assertThat(listing(leader)).containsExactly("battery@", "s1@mill");
    }
}
