package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a change of leader costs in frames. */
class FailoverTest {
    private static List<Frame> watch(Rig rig, Predicate<Frame> which) {
        List<Frame> seen = new ArrayList<>();
        rig.network.tap((_, _, frame, _) -> !which.test(frame) || seen.add(frame));
        return seen;
    }

    @Test
    void anHeirAsksEachOtherGroupsLeaderAndItsOtherMembersOnlyAfterSilence() {
        Rig rig = new Rig();
        int pairsOfGroups = 4 * 3;
        rig.runSeconds(20);
        List<Frame> questions = watch(rig, GroupFrame.Scouting.class::isInstance);
        rig.runSeconds(3);
        assertThat(questions).hasSize(pairsOfGroups);

        rig.drop(GroupFrame.Scouting.class::isInstance);
        rig.runSeconds(3);
        questions.clear();
        rig.runSeconds(3);
        assertThat(questions).hasSize(3 * pairsOfGroups);
    }

    @Test
    void newLeadersOfOtherGroupsBringNoRepeatAndNoProbe() {
        Rig rig = new Rig(48, 1, Tuning.DEFAULT);
        rig.create("sender", "host-1");
        rig.create("receiver", "host-2");
        rig.on("go", (turn, _) -> turn.send("receiver", "once"));
        rig.runSeconds(15);
        List<Frame> transmissions =
                watch(rig, frame -> Rig.carries(frame, Body.Mail.class) || Rig.carries(frame, Body.Probe.class));
        Runnable mend = rig.drop(frame -> Rig.carries(frame, Body.Mail.class));
        rig.send("sender", "go");
        rig.runSeconds(0.1);

        List<SimServer> bystanders = new ArrayList<>(rig.cluster.servers());
        bystanders.removeAll(List.of(rig.leaderOf(rig.depotOf("host-1")), rig.leaderOf(rig.home())));
        transmissions.clear();
        bystanders.getFirst().machine().kill();
        rig.runSeconds(0.8);
        assertThat(transmissions).isEmpty();

        mend.run();
        assertThat(rig.awaitDiary("receiver", 1)).containsExactly("once");
    }

    @Test
    void mailThatAHomePassedOnIsSentAgainAsSoonAsItsDepotHasANewLeader() {
        Rig rig = new Rig();
        rig.runSeconds(15);
        List<SimServer> leaders = List.of(rig.leaderOf(rig.home()), rig.leaderOf(rig.depotOf("host-1")));
        String host = Stream.of("host-3", "host-5")
                .filter(each -> !leaders.contains(rig.leaderOf(rig.depotOf(each))))
                .findFirst()
                .orElseThrow();
        rig.create("sender", "host-1");
        rig.create("receiver", host);
        rig.on("go", (turn, _) -> turn.send("receiver", "once"));
        List<Frame> lost =
                watch(rig, frame -> frame instanceof Envelope envelope && envelope.via() == Envelope.Via.HOME);
        Runnable mend = rig.drop(frame -> frame instanceof Envelope envelope && envelope.via() == Envelope.Via.HOME);
        rig.send("sender", "go");
        rig.runSeconds(0.2);
        mend.run();
        assertThat(lost).hasSize(1);

        rig.leaderOf(rig.depotOf(host)).machine().kill();

        assertThat(rig.awaitDiary("receiver", 1)).containsExactly("once");
        assertThat(rig.count(Counter.MAIL_PROBES)).isZero();
    }

    @Test
    void mailDoesNotBounceBetweenAHomeAndAPointerToADepotOutOfReach() {
        Rig rig = new Rig();
        rig.create("sender", "host-5");
        rig.create("receiver", "host-1");
        rig.on("go", (turn, _) -> turn.send("receiver", "once"));
        Runnable mend = rig.drop(RouteFrame.Report.class::isInstance);
        rig.move("receiver", "host-3");
        rig.onDisksOf(rig.depotOf("host-3"), disk -> disk.fail("input/output error"));
        rig.runSeconds(4);

        List<Frame> legs = watch(rig, frame -> Rig.carries(frame, Body.Mail.class));
        rig.send("sender", "go");
        rig.runSeconds(0.5);
        assertThat(legs).map(frame -> ((Envelope) frame).legs()).containsExactly(1, 2);

        mend.run();
        rig.onDisksOf(rig.depotOf("host-3"), disk -> disk.fail(""));
        assertThat(rig.awaitDiary("receiver", 1)).containsExactly("once");
    }
}
