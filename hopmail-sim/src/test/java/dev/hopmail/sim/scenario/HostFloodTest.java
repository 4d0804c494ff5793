package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.api.Payload;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.Member;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.core.source.Declaration;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimNode;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one host can make its servers hold is bounded, and a host that is merely busy keeps its session. */
class HostFloodTest {
    private static final int MIB = 1 << 20;

    private final Rig rig = new Rig();
    private final int depot = rig.depotOf("host-1");
    private @Nullable SimNode host;
    private @Nullable Link uplink;
    private int sessions;
    private int reloads;
    private long turnBytes;
    private HostFrame.@Nullable Turned lastTurn;

    @BeforeEach
    void findTheUplinkOfOneHost() {
        rig.network.fragments(Frame.FRAGMENT_BYTES);
        rig.network.onHandled((node, link, frame) -> {
            if (frame instanceof DepotFrame.Load && uplink == null) {
                host = node;
                uplink = link;
            }
            sessions += frame instanceof HostFrame.Offer && link.peer().name().equals("host-1") ? 1 : 0;
            reloads += frame instanceof HostFrame.Reload ? 1 : 0;
        });
        rig.network.tap((_, _, frame, _) -> {
            if (frame instanceof HostFrame.Turned turn) {
                lastTurn = turn;
                turnBytes += turn.weight();
            }
            return true;
        });
        rig.create("a", "host-1");
        rig.await(rig.sender.ask("a", "hello"));
        sessions = 0;
    }

    private void flood(int frames, IntFunction<Frame> frame) {
        Objects.requireNonNull(host).execute(() -> {
            for (int i = 0; i < frames; i++) {
                Objects.requireNonNull(uplink).send(frame.apply(i));
            }
        });
    }

    private Runnable stopCommits() {
        return rig.drop(frame ->
                frame instanceof LogFrame.Append append && !append.entries().isEmpty());
    }

    private static long queuedBytes(SimServer server) {
        return Objects.requireNonNull(server.machine().process()).queuedBytes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHostIsReadNoFasterThanItsFramesCommit(boolean election) {
        Runnable mend = stopCommits();
        flood(300_000, _ -> new HostFrame.Reload(1));
        rig.runSeconds(5);

        assertThat(reloads).isBetween(1, 150_000);
        assertThat(sessions).isZero();
        assertThat(rig.alerts()).noneMatch(alert -> alert.contains("host-1"));

        if (election) {
            Member<?> leader = rig.leaderOf(depot).members().get(depot).member();
            Runnable answer = rig.drop(LogFrame.Ack.class::isInstance);
            Runnable object = rig.drop(LogFrame.Reject.class::isInstance);
            rig.until(() -> !leader.leading());
            answer.run();
            object.run();
        }
        mend.run();
        rig.until(() -> reloads == 300_000);
        rig.await(rig.sender.ask("a", "well"));
        assertThat(rig.hostOf("a")).isEqualTo("host-1");
    }

    /** It neither keeps its windows nor asks for room. */
    @ParameterizedTest
    @ValueSource(ints = {1_000_000, 2_000_000})
    void norAreItsTurns(int bytes) {
        HostFrame.Turned last = Objects.requireNonNull(lastTurn);
        List<Action> actions = List.of(new Action.Put("k", new byte[bytes]));
        Runnable mend = stopCommits();
        flood(80_000_000 / bytes, _ -> new HostFrame.Turned(last.attachment(), last.turn(), last.input(), actions));
        rig.runSeconds(2);

        assertThat(turnBytes).isBetween(16L * MIB, 36L * MIB);

        mend.run();
        rig.await(rig.sender.ask("a", "well"));
        assertThat(turnBytes).isGreaterThan(80_000_000);
    }

    @Test
    void eventsForADepotThatTakesNoneDoNotGatherOnTheirWay() {
        SimServer leader = rig.leaderOf(depot);
        String far = rig.leaderOf(rig.depotOf("host-3")).equals(leader) ? "host-5" : "host-3";
        rig.move("a", far);
        var letter = new SourceLetter(1, 0, 0, new Payload("", new byte[10_000]), null);
        var ingest = new AgentRequest.Ingest(
                        "host-1", rig.await(rig.client.era()), SourceMark.NONE, "", false, List.of(letter))
                .as("host-1", Declaration.NEVER_RESTARTS.formerly("host-1"));
        Objects.requireNonNull(rig.leaderOf(rig.depotOf(far)).machine().process())
                .pause(World.SECOND);

        flood(8_000, i -> new CallFrame.Call(1_000 + i, new AgentRequest.ToAgent("a", 0, ingest), null));
        rig.runSeconds(0.5);

        assertThat(queuedBytes(leader)).isBetween(4L * MIB, 24L * MIB);
    }

    @Test
    void aThousandRequestsForOnePieceOfCodeAreNotAllAnswered() {
        new RosterDesk(rig)
                .deploy(
                        new byte[Bundle.PIECE_BYTES],
                        rig.cluster.founding().map().agentTypes().toArray(String[]::new));
        long bundle = new RosterDesk(rig).current().map().bundle();
        rig.runSeconds(3);
        int[] pieces = {0};
        rig.network.tap((_, to, frame, _) -> {
            boolean piece = frame instanceof CallFrame.Return answer && answer.answer() instanceof RosterAnswer.Piece;
            pieces[0] += piece && to.name().equals("host-1") ? 1 : 0;
            return true;
        });
        ClusterMap.Server server = rig.cluster.founding().map().servers().getFirst();
        Env caller = Objects.requireNonNull(host);

        caller.execute(() -> {
            Link link = caller.connect(server.name(), server.address(), Link.SUPERVISOR);
            for (int i = 0; i < 1_000; i++) {
                link.send(new CallFrame.Call(1_000 + i, new SupervisorRequest.FetchPiece(bundle, 0), null));
            }
        });
        rig.runSeconds(3);

        assertThat(pieces[0]).isBetween(1, 130);
    }

    @Test
    void aHostWithManyLargeCommandsOnAThinLineKeepsItsSessionAndItsPace() {
        rig.on("order", (turn, _) -> turn.setTimer("go", Duration.ofSeconds(30)));
        rig.on("timer go", (turn, _) -> turn.effect(Effect.of("breaker", turn.self(), "x".repeat(MIB - 1_000))));
        for (String agent : Rig.numbered("busy-", 80)) {
            rig.create(agent, "host-1");
            rig.await(rig.sender.ask(agent, "order"));
        }
        // The commands gather at the leader, as they would on a line that is thin only toward the host.
        Runnable release = rig.network.hold(frame -> frame instanceof HostFrame.Turned);
        rig.runSeconds(31);
        rig.network.bandwidth(List.of(rig.machine("host-1")), 20_000_000);
        sessions = 0;
        release.run();
        rig.runSeconds(1);
        assertThat(queuedBytes(rig.leaderOf(depot))).isBetween(4L * MIB, 24L * MIB);

        rig.runSeconds(40);

        assertThat(rig.breakerActions.size()).isEqualTo(80);
        assertThat(sessions).isZero();
    }
}
