package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Large things on lines that take seconds to carry them. */
final class NarrowLineTest {
    private static final long MBIT = 1_000_000;

    private final Rig rig = new Rig();

    /** Gathers every sign that a leader, a host or a link was given up. */
    private List<Frame> watchForTrouble() {
        rig.runSeconds(3);
        List<Frame> trouble = new ArrayList<>();
        rig.network.tap((_, _, frame, _) -> {
            if (frame instanceof LogFrame.Poll
                    || frame instanceof DepotFrame.Welcome
                    || (frame instanceof GroupFrame.Leading leading
                            && !leading.hostsDown().isEmpty())) {
                trouble.add(frame);
            }
            return true;
        });
        return trouble;
    }

    @Test
    void aTurnOf16MiBCommitsAt100MbitWithNoElection() {
        rig.on("grow", (turn, _) -> turn.set(StateKey.of("ballast", byte[].class), new byte[16 << 20]));
        rig.create("a", "host-1");
        rig.network.bandwidth(rig.cluster.machines(), 100 * MBIT);
        List<Frame> trouble = watchForTrouble();
        rig.send("a", "grow");
        rig.runSeconds(6);
        assertThat(rig.inspect("a").stateBytes()).isGreaterThan(16 << 20);
        assertThat(trouble).isEmpty();
    }

    @Test
    void aMessageOf1MiBToAHostAt2MbitFailsNoHostAndSmallMailPassesIt() {
        List<String> handled = new ArrayList<>();
        String large = "x".repeat(1 << 20);
        rig.on(large, (_, _) -> handled.add("large"));
        rig.on("after", (_, _) -> handled.add("after"));
        rig.on("small", (_, _) -> handled.add("small"));
        rig.create("a", "host-1");
        rig.create("b", "host-1");
        rig.send("b", "hello");
        rig.network.bandwidth(rig.cluster.hosts().stream().map(SimHost::machine).toList(), 2 * MBIT);
        List<Frame> trouble = watchForTrouble();
        rig.send("a", large);
        rig.send("a", "after");
        rig.runSeconds(1);
        rig.send("b", "small");
        rig.runSeconds(0.15);
        assertThat(handled).containsExactly("small");
        // The diary makes the turn as large as the message.
        rig.runSeconds(10);
        assertThat(handled).containsExactly("small", "large", "after");
        assertThat(rig.diary("a")).hasSize(2);
        assertThat(trouble).isEmpty();
    }

    @Test
    void aHostWhoseBeatsWaitBehindSmallTurnsKeepsItsLink() {
        rig.on("begin", (turn, _) -> turn.setTimer("read", Duration.ofMillis(200)));
        rig.on("timer read", (turn, _) -> turn.setTimer("read", Duration.ofMillis(200)));
        rig.create("a", "host-1");
        rig.send("a", "begin");
        List<Frame> trouble = watchForTrouble();
        SimMachine leader = rig.leaderOf(rig.depotOf("host-1")).machine();
        // As in a router's buffer, where a beat cannot pass the turns.
        rig.network.tap((from, to, frame, _) ->
                !(frame instanceof HostFrame.Beat && from.name().equals("host-1") && to.equals(leader)));
        rig.runSeconds(10);

        assertThat(trouble).isEmpty();
        assertThat(rig.diary("a")).hasSizeGreaterThan(50);
    }

    @Test
    void betweenDepotsSmallMailPassesALargeLetterOfTheSameSender() {
        List<String> handled = new ArrayList<>();
        String large = "x".repeat(2 << 20);
        rig.on("both", (turn, _) -> {
            turn.send("b", large);
            turn.send("c", "small");
        });
        rig.on(large, (_, _) -> handled.add("large"));
        rig.on("small", (_, _) -> handled.add("small"));
        rig.create("a", "host-1");
        rig.create("b", "host-3");
        rig.create("c", "host-3");
        assertThat(rig.leaderOf(rig.depotOf("host-1"))).isNotSameAs(rig.leaderOf(rig.depotOf("host-3")));
        rig.network.bandwidth(
                rig.cluster.servers().stream().map(SimServer::machine).toList(), 100 * MBIT);
        List<Frame> trouble = watchForTrouble();
        rig.send("a", "both");
        rig.until(() -> handled.size() == 2);
        assertThat(handled).containsExactly("small", "large");
        assertThat(trouble).isEmpty();
    }

    @Test
    void aSlowClientThatAsksForManyLargeStatesFillsNoServerAndGetsThemAll() {
        rig.on("grow", (turn, _) -> turn.set(StateKey.of("ballast", byte[].class), new byte[2 << 20]));
        rig.create("a", "host-1");
        rig.send("a", "grow");
        rig.runSeconds(1);
        Runnable widen = rig.network.bandwidth(rig.cluster.clientMachines(), MBIT);
        List<CompletableFuture<AgentState>> reads =
                Stream.generate(() -> rig.client.peek("a")).limit(40).toList();
        rig.runSeconds(3);
        assertThat(rig.cluster.servers())
                .allSatisfy(server ->
                        assertThat(server.machine().process().queuedBytes()).isLessThan(12 << 20));
        widen.run();
        reads.forEach(read -> assertThat(rig.await(read).get(Rig.COUNT)).contains(1));
    }

    @Test
    void aClientAt1MbitSendsALargeMessageOnlyOnce() {
        rig.create("a", "host-1");
        rig.send("a", "hello");
        rig.network.bandwidth(rig.cluster.clientMachines(), MBIT);
        List<Integer> largeCalls = new ArrayList<>();
        rig.network.tap((from, _, _, bytes) ->
                bytes < 1 << 20 || !rig.cluster.clientMachines().contains(from) || largeCalls.add(bytes));
        CompletableFuture<Receipt> receipt = rig.sender.send("a", "x".repeat(1 << 20));
        assertThat(rig.world.await(receipt, 10 * World.SECOND)).matches(Receipt::acknowledged);
        rig.runSeconds(10);
        assertThat(largeCalls).hasSize(1);
    }

    @Test
    void aTurnWhosePartsComeASecondApartDeposesNoLeader() {
        Rig rig = new Rig(2, 1, Tuning.DEFAULT);
        rig.create("meter", "host-1");
        rig.on("save", (turn, _) -> turn.set(StateKey.bytes("recording"), new byte[300_000]));
        rig.runSeconds(2);
        var _ = rig.network.bandwidth(List.of(rig.machine("host-1")), 96_000);

        var saved = rig.sender.ask("meter", "save");
        rig.runSeconds(29);

        assertThat(saved).isCompleted();
    }
}
