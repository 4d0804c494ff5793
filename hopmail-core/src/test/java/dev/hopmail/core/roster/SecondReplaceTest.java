package dev.hopmail.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Machine;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class SecondReplaceTest {
    private final LoneLeader leader = new LoneLeader(Planner.across(
            "grid",
            List.of(
                    new Machine("a", "a", "north", 0, 1),
                    new Machine("b", "b", "east", 0, 1),
                    new Machine("c", "c", "west", 0, 1),
                    new Machine("x", "x", "north", 1, 0)),
            7400,
            Layout.DEFAULT,
            List.of()));

    @Test
    void anotherHeirIsRefusedWithTheOrderThatWorks() {
        for (String spare : List.of("first", "second")) {
            leader.ask(new RosterRequest.AddServer(new Server(spare, spare + ":7400", "north", spare)));
            leader.up(spare);
        }
        replace("server-0", "first");
        leader.down("first");
        replace("server-0", "first");

        assertThat(leader.ask(new RosterRequest.RemoveServer("server-0", "second")))
                .isInstanceOfSatisfying(
                        ServerAnswer.Refused.class,
                        refused -> assertThat(refused.detail()).endsWith("hopmail servers replace first second"));
        replace("first", "second");
        replace("server-0", "second");
        assertThat(leader.map().groups()).allMatch(group -> group.members().contains("second"));
    }

    @Test
    void aServerThatHasLeftHasNothingForASpareOrAStranger() {
        for (String spare : List.of("gone", "spare")) {
            leader.ask(new RosterRequest.AddServer(new Server(spare, spare + ":7400", "north", spare)));
            leader.up(spare);
        }
        replace("gone", "");

        assertThat(List.of("spare", "nobody"))
                .map(heir -> leader.ask(new RosterRequest.RemoveServer("gone", heir)))
                .hasOnlyElementsOfType(ServerAnswer.Refused.class);
    }

    private void replace(String old, String heir) {
        assertThat(leader.ask(new RosterRequest.RemoveServer(old, heir))).isEqualTo(new ServerAnswer.Done());
    }
}
