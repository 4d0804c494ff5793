package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host beats seldom to its depot's followers, and no failure is found later for that. */
class QuietHostTest {
    private static final int HOSTS = 30;

    private final Rig rig = new Rig(4, 4, HOSTS, HOSTS, Tuning.DEFAULT);
    private final int depot = rig.depotOf("host-1");
    private final List<SimMachine> aThird = IntStream.rangeClosed(1, HOSTS / 3)
            .mapToObj(i -> rig.machine("host-" + i))
            .toList();

    @BeforeEach
    void settle() {
        rig.runSeconds(20);
    }

    @Test
    void anIdleHostsLinksCarryFewFrames() {
        List<Frame> frames = new ArrayList<>();
        rig.network.tap((from, to, frame, _) ->
                !(from.name().startsWith("host") || to.name().startsWith("host")) || frames.add(frame));
        rig.runSeconds(20);

        assertThat(frames.size() / 20.0 / HOSTS).isBetween(5.0, 9.0);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.35})
    void aLeaderThatLosesAThirdOfItsHostsHandsOverBeforeItGivesUpAny(double phase) {
        rig.runSeconds(phase);
        SimServer deaf = rig.leaderOf(depot);
        rig.network.partition(List.of(deaf.machine()), aThird, true);
        rig.runSeconds(1.5);

        assertThat(rig.leaderOf(depot)).isNotEqualTo(deaf);
        rig.runSeconds(5);
        assertThat(rig.count(Counter.HOSTS_FAILED)).isZero();
    }

    @Test
    void hostsThatFallSilentAreFoundInTimeAndTheFollowersDoNotOutbidTheLeader() {
        long term = term();
        aThird.forEach(rig::isolate);
        rig.runSeconds(1.6);

        assertThat(rig.count(Counter.HOSTS_FAILED)).isEqualTo(aThird.size());
        rig.runSeconds(10);
        assertThat(term()).isEqualTo(term);
    }

    @Test
    void aNewLeaderFindsJustTheHostsThatFellSilentWithTheOldOneInTime() {
        SimServer old = rig.leaderOf(depot);
        rig.isolate(old.machine());
        aThird.forEach(rig::isolate);
        rig.runSeconds(1.6);

        assertThat(rig.count(Counter.HOSTS_FAILED)).isEqualTo(aThird.size());
        rig.runSeconds(10);
        assertThat(rig.count(Counter.HOSTS_FAILED)).isEqualTo(aThird.size());
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.45, 0.9, 1.35, 1.8, 2.25, 2.7, 3.15})
    void distantHostsThatTheOldLeaderAnsweredThroughALongElectionAreNotGivenUp(double phase) {
        aThird.forEach(host -> rig.network.lengthen(host, 300 * World.MILLI));
        rig.runSeconds(10 + phase);
        SimServer old = rig.leaderOf(depot);
        List<SimMachine> others = rig.cluster.servers().stream()
                .filter(server -> !server.equals(old))
                .map(SimServer::machine)
                .toList();

        rig.network.partition(List.of(old.machine()), others, true);
        Runnable heal = rig.network.partition(others.subList(0, 1), others.subList(1, 3), true);
        rig.runSeconds(1.2);
        heal.run();

        rig.runSeconds(10);
        assertThat(rig.leaderOf(depot)).isNotEqualTo(old);
        assertThat(rig.count(Counter.HOSTS_FAILED)).isZero();
    }

    @Test
    void starvedServersMissSilentHostsInTimeAndNoOthers() {
        rig.cluster
                .servers()
                .forEach(server ->
                        Objects.requireNonNull(server.machine().process()).starve(0.8));
        rig.runSeconds(20);
        assertThat(rig.count(Counter.HOSTS_FAILED)).isZero();

        aThird.forEach(rig::isolate);

        rig.runSeconds(3);
        assertThat(rig.count(Counter.HOSTS_FAILED)).isEqualTo(aThird.size());
    }

    @Test
    void otherLeadersAreToldOnceWhichHostsAreDownThoughTheFirstWordIsLost() {
        Runnable mend = rig.drop(frame ->
                frame instanceof GroupFrame.Leading word && !word.hostsDown().isEmpty());
        aThird.forEach(rig::isolate);
        rig.runSeconds(2);
        mend.run();
        rig.runSeconds(3);
        List<GroupFrame.Leading> words = new ArrayList<>();
        rig.network.tap((_, _, frame, _) -> !(frame instanceof GroupFrame.Leading word) || words.add(word));
        rig.runSeconds(3);

        assertThat(words).isNotEmpty().allMatch(word -> word.hostsDown().isEmpty());
        assertThat(rig.leaderOf(rig.home()).members().get(rig.home()).member().reportedDown())
                .isEqualTo(aThird.size());
    }

    private long term() {
        return rig.leaderOf(depot).members().get(depot).member().term();
    }

    @Test
    void aHostWithARoundTripOfASecondOutlastsALongElection() {
        Rig four = new Rig(4, 4, 9, 9, Tuning.DEFAULT);
        List.of("host-1", "host-2", "host-3")
                .forEach(host -> four.network.lengthen(four.machine(host), 500 * World.MILLI));
        four.runSeconds(30);
        long before = four.count(Counter.HOSTS_FAILED);
        assertThat(before).isZero();
        SimServer old = four.leaderOf(four.depotOf("host-1"));
        List<SimMachine> others = four.cluster.servers().stream()
                .filter(server -> !server.equals(old))
                .map(SimServer::machine)
                .toList();

        four.network.partition(List.of(old.machine()), others, true);
        Runnable heal = four.network.partition(others.subList(0, 1), others.subList(1, 3), true);
        four.runSeconds(1.2);
        heal.run();
        four.runSeconds(10);

        assertThat(four.count(Counter.HOSTS_FAILED)).isZero();
    }
}
