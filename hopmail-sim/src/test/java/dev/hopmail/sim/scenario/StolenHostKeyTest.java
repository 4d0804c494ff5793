package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.sun.management.ThreadMXBean;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.mail.Causes;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Spawn;
import dev.hopmail.core.node.FeedAddress;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Actions;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.TurnLimits;
import dev.hopmail.sim.world.World;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The depot keeps a turn's limits by itself, whatever a host sends. */
class StolenHostKeyTest {
    private static final int MIB = 1 << 20;
    private static final String LONG_NAME = "n".repeat(5_000);

    private final Rig rig = new Rig();
    private List<Action> forged = List.of();

    @BeforeEach
    void forgeTheTurnsOfOneHost() {
        rig.create("victim", "host-1");
        rig.create("neighbour", "host-2");
        rig.network.forge((from, frame) -> {
            if (frame instanceof HostFrame.Turned turn && from.name().equals("host-1")) {
                List<Action> actions = new ArrayList<>(turn.actions().list());
                actions.addAll(forged);
                return new HostFrame.Turned(
                        turn.attachment(),
                        turn.turn(),
                        turn.input(),
                        Actions.of(actions).encoded());
            }
            return frame;
        });
    }

    static Stream<Arguments> breaches() {
        Payload none = Payload.EMPTY;
        return Stream.of(
                breach("a key's name", new Action.Put(LONG_NAME, new byte[1])),
                breach("unprintable", new Action.Put("a\nb", new byte[1])),
                breach("a timer's name", new Action.SetTimer(LONG_NAME, 1, none)),
                breach("a host's name", new Action.Hop(LONG_NAME, null)),
                breach("an agent's name", new Action.Send(LONG_NAME, none, null, null)),
                breach("must not start with @", new Action.Send("@ops", none, null, null)),
                breach("a type's name", new Action.Send("new", none, null, new Spawn(LONG_NAME, "host-1"))),
                breach("a cause's length", new Action.Send("neighbour", none, "c".repeat(Causes.MOST_CHARS + 1), null)),
                breach(
                        "an emitted value",
                        new Action.Emit("topic", new Payload("", new byte[Limits.EMIT_BYTES + 1]), null)),
                breach("must not start with @", new Action.Send(FeedAddress.of("neighbour"), none, null, null)),
                breach("kind", new Action.Reply(new Payload(LONG_NAME, new byte[0]))),
                breach("a message of", new Action.Reply(new Payload("", new byte[Limits.MESSAGE_BYTES + 1]))),
                arguments("one turn writes", Collections.nCopies(25, new Action.Put("k", new byte[MIB]))),
                arguments("messages to x", Collections.nCopies(21_000, new Action.Send("x", none, null, null))));
    }

    private static Arguments breach(String reason, Action action) {
        return arguments(reason, List.of(action));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("breaches")
    void aTurnPastALimitNeverReachesTheLog(String reason, List<Action> actions) {
        long logged = rig.count(Counter.LOG_BYTES);
        expectRefusal(reason, actions);
        assertThat(rig.count(Counter.LOG_BYTES) - logged).isLessThan(LONG_NAME.length());
    }

    @Test
    void turnsDoNotAddUpToMoreStateThanTheLimit() {
        for (String key : List.of("a", "b", "c")) {
            forged = List.of(new Action.Put(key, new byte[21 * MIB]));
            rig.await(rig.sender.ask("victim", "fits"));
        }
        expectRefusal("an agent's state", List.of(new Action.Put("d", new byte[2 * MIB])));

        forged = List.of(new Action.Put("d", new byte[2 * MIB]), new Action.Remove("a"));
        rig.await(rig.client.resume("victim"));
        assertThat(rig.await(rig.client.read("victim")).values()).containsKey("d");
    }

    @Test
    void norToMoreTimers() {
        expectRefusal(
                "an agent's timers",
                many(Limits.TIMERS + 1, i -> new Action.SetTimer("t" + i, Long.MAX_VALUE, Payload.EMPTY)));
    }

    @Test
    void norToMoreEffects() {
        rig.breakerDelay = Long.MAX_VALUE / 4;
        List<Action> recorded = new ArrayList<>();
        Runnable stop = rig.drop(frame -> {
            if (frame instanceof HostFrame.Turned turn && recorded.isEmpty()) {
                turn.actions().list().stream()
                        .filter(Action.Act.class::isInstance)
                        .forEach(recorded::add);
            }
            return false;
        });
        rig.on("trip", (turn, _) -> turn.effect(Effect.of("breaker", "b", "open")));
        rig.await(rig.sender.ask("victim", "trip"));
        stop.run();

        expectRefusal("unfinished effects", Collections.nCopies(Limits.EFFECTS, recorded.getFirst()));
    }

    @Test
    void aTurnOfMillionsOfActionsIsRefusedBeforeTheyAreDecoded() {
        Actions.Encoded tiny =
                Actions.of(Collections.nCopies(2_000_000, new Action.Retire())).encoded();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        assertThatThrownBy(() -> TurnLimits.check(tiny)).hasMessageContaining("one turn writes");
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(16L * MIB);
    }

    @Test
    void aCreationWithThousandsOfLettersIsMalformed() {
        List<Entry.Letter> letters = Collections.nCopies(5_000, new Entry.Letter("a", 1, 1, Payload.EMPTY, null));
        Actions forgery =
                Actions.of(List.of(new Action.Send("new", Payload.EMPTY, null, new Spawn("T", "host-1", letters, 0))));

        assertThatThrownBy(forgery::encoded).isInstanceOf(MalformedException.class);
    }

    /** Its host counts them as tiny, so it neither keeps its windows nor asks for room. An edit is heavy, but cheap to simulate. */
    @ParameterizedTest
    @ValueSource(ints = {1_000_000, 2_000_000})
    void turnsThatComeFasterThanTheyCommitEachTakeEffectOnce(int bytes) {
        rig.on("begin", (turn, _) -> Rig.numbered("", 240).forEach(_ -> turn.send("victim", "go")));
        Runnable deliver = rig.network.hold(frame -> frame instanceof DepotFrame.Deliver mail
                && mail.entry().sender().equals("neighbour"));
        rig.await(rig.sender.ask("neighbour", "begin"));
        int[] turns = {0};
        rig.network.tap((_, _, frame, _) -> {
            if (frame instanceof HostFrame.Turned && ++turns[0] == 55) {
                forged = List.of(new Action.Edit("k", bytes, new byte[0]));
            }
            return true;
        });
        rig.onDisksOf(rig.depotOf("host-1"), disk -> disk.syncDelay(900 * World.MILLI, 901 * World.MILLI));
        forged = List.of(new Action.Note(new byte[1_000_000]));
        deliver.run();
        rig.runSeconds(0.8);
        rig.onDisksOf(rig.depotOf("host-1"), disk -> disk.syncDelay(World.MILLI, 2 * World.MILLI));

        assertThat(rig.awaitDiary("victim", 240)).hasSize(240);
    }

    private static List<Action> many(int count, IntFunction<Action> action) {
        return IntStream.range(0, count).mapToObj(action).toList();
    }

    private void expectRefusal(String reason, List<Action> actions) {
        AgentInfo before = rig.inspect("victim");
        forged = actions;
        rig.send("victim", "go");
        rig.until(() -> rig.inspect("victim").phase() == AgentInfo.Phase.PAUSED);

        AgentInfo after = rig.inspect("victim");
        assertThat(after.problem()).contains("its depot refused the turn", reason);
        assertThat(after.turns()).isEqualTo(before.turns());
        assertThat(after.stateBytes()).isEqualTo(before.stateBytes());
        assertThat(after.mailbox()).isEqualTo(1);
        rig.await(rig.sender.ask("neighbour", "well"));
    }

    /** Kinds and names count as the bytes that they encode to. */
    @Test
    void theLargestTurnThatAHandlerCanMakeFitsAFrame() {
        Payload longKind = new Payload("€".repeat(Limits.NAME_CHARS), new byte[0]);
        List<String> refusals = new ArrayList<>();
        rig.on("fat", (turn, _) -> {
            try {
                for (int i = 0; i < 200_000; i++) {
                    turn.setTimer("t", turn.now().plusSeconds(3_600), longKind);
                }
            } catch (IllegalArgumentException limit) {
                refusals.add(limit.getMessage());
            }
        });
        int[] largest = {0};
        rig.network.tap((_, _, frame, bytes) -> {
            largest[0] = Math.max(largest[0], frame instanceof HostFrame.Turned ? bytes : 0);
            return true;
        });
        rig.await(rig.sender.ask("neighbour", "fat"));

        assertThat(refusals).singleElement().asString().contains(String.valueOf(Limits.TURN_BYTES));
        assertThat(largest[0]).isBetween(20 * MIB, TurnLimits.FRAME_BYTES);
    }
}
