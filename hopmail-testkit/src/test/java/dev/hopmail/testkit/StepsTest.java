package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Answer;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Payload;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Step;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.api.Undeliverable;
import dev.hopmail.api.UnreadableMessage;
import dev.hopmail.api.Wait;
import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.Failure;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.Sender;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StepsTest {
    private static final Duration LIMIT = Duration.ofSeconds(30);
    private static final StateKey<Integer> MANY = StateKey.of("many", Integer.class);

    record Ping(int number) {}

    /** Steps may be inherited. */
    public abstract static class Logging<P> implements Agent {
        @Step
        void listed(Turn turn, Answer answer, List<P> context) {
            turn.emit("log", context.toString());
        }

        @Step
        void heard(Turn turn, Answer answer) {
            turn.emit("log", answer.status() + (answer.is(Integer.class) ? " " + answer.as(Integer.class) : ""));
        }
    }

    public static final class Asker extends Logging<Ping> {
        @Override
        public void onMessage(Turn turn, Message message) {
            Effect open = Effect.at("host-1", "rtu", "s1", false);
            switch (message.is(String.class) ? message.as(String.class) : "log") {
                case "ask" -> ping(turn, 1).then("heard");
                case "ask badly" -> turn.ask("peer", "nonsense", LIMIT).then("heard");
                case "command" -> turn.command(open).then("heard");
                case "mixed" ->
                    turn.all(ping(turn, 5), turn.ask(DeviceRead.at("host-1", "rtu", "volts")), turn.command(open))
                            .then("joined", 9);
                case "none" -> turn.all().then("joined", 0);
                case "none, with a large write" -> {
                    turn.set(StateKey.bytes("plan"), noise(300_000));
                    turn.all().then("joined", 0);
                }
                case "none twice" -> {
                    turn.all().then("joined", 0);
                    turn.all().then("joined", 0);
                }
                case "none, after an old timer" -> {
                    turn.setTimer("old", turn.now().minus(LIMIT), 0);
                    turn.hop("host-2");
                    turn.all().then("joined", 0);
                }
                case "none, and retire" -> {
                    turn.all().then("joined", 0);
                    turn.retire();
                }
                case "none, 100 times" -> turn.all().then("looped", 100);
                case "both" -> turn.all(ping(turn, 5), turn.command(open)).then("joined", 2);
                case "huge context" -> {
                    Wait wait = ping(turn, 1);
                    assertThatThrownBy(() -> wait.then("recalled", new byte[Limits.MESSAGE_BYTES]))
                            .hasMessageContaining("over the limit");
                }
                case "smaller context" -> {
                    Wait wait = ping(turn, 2);
                    assertThatThrownBy(() -> wait.then("recalled", new byte[Limits.MESSAGE_BYTES]))
                            .hasMessageContaining("over the limit");
                    wait.then("recalled", new byte[1]);
                }
                case "generic" -> ping(turn, 1).then("listed", List.of(new Ping(4)));
                case "long kind" ->
                    turn.ask("peer", new Payload("k".repeat(Limits.NAME_CHARS), new byte[0]), LIMIT)
                            .then("heard");
                case "many" ->
                    IntStream.range(0, 2_000).forEach(i -> ping(turn, i).then("counted"));
                case "fragile" -> ping(turn, 1).then("fragile");
                case "look up" -> ping(turn, 1).then("lookUp");
                case "clear" -> turn.emit("log", "keys " + turn.keys());
                case "retire" -> turn.retire();
                case "forgotten" -> ping(turn, 1);
                case "misspelt" -> ping(turn, 1).then("haerd");
                case "malformed" -> ping(turn, 1).then("malformed");
                case "patch" -> turn.patch(StateKey.of("@wait/1", byte[].class), 0, new byte[1]);
                case "no context" -> turn.all().then("joined");
                case "wrong context" -> turn.all().then("joined", "nine");
                case "no list" -> turn.all().then("heard");
                case "nested" -> turn.all(turn.all());
                case "no time" -> turn.ask("peer", "", Duration.ZERO);
                case "reserved" -> turn.setTimer("@wait/1", LIMIT);
                case "twice" -> {
                    Wait wait = ping(turn, 1);
                    wait.then("heard");
                    wait.then("heard");
                }
                default -> turn.emit("log", "mail " + message.payload().kind());
            }
        }

        private static byte[] noise(int length) {
            byte[] bytes = new byte[length];
            new Random(1).nextBytes(bytes);
            return bytes;
        }

        @Step
        void looped(Turn turn, List<Answer> answers, int left) {
            turn.emit("log", "looped");
            if (left > 1) {
                turn.all().then("looped", left - 1);
            }
        }

        @Override
        public void onTimer(Turn turn, Timer timer) {}

        private static Wait ping(Turn turn, int number) {
            return turn.ask("peer", new Ping(number), LIMIT);
        }

        @Step
        void joined(Turn turn, List<Answer> answers, int context) {
            answers.forEach(answer -> heard(turn, answer));
            turn.emit("log", "joined " + context);
        }

        @Step
        void recalled(Turn turn, Answer answer, byte[] context) {
            heard(turn, answer);
        }

        @Step
        void counted(Turn turn, Answer answer) {
            turn.set(MANY, turn.get(MANY, 0) + answer.as(Integer.class));
        }

        @Step
        void fragile(Turn turn, Answer answer) {
            if (!answer.didNotAct()) {
                throw new IllegalStateException("cannot take " + answer.status());
            }
        }

        // Only a wait that names it may fail, since other agents already wait for the sound steps.
        @Step
        void malformed(Answer answer) {}

        @Step
        void lookUp(Turn turn, Answer answer) {
            turn.emit("log", turn.hostOf("s1").orElseThrow());
        }

        @Override
        public void onOutcome(Turn turn, Outcome outcome) {
            turn.emit("log", "outcome " + outcome.status());
        }

        @Override
        public void onUndeliverable(Turn turn, Undeliverable mail) {
            turn.emit("log", "returned");
        }
    }

    public static final class Peer implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            if (message.fromOutside()) {
                turn.send("asker", message.payload());
            } else {
                turn.reply(message.as(Ping.class).number());
            }
        }

        @Override
        public void onFailure(Turn turn, Message message, Exception error) {
            if (error instanceof UnreadableMessage) {
                turn.reject("unreadable " + message.payload().kind());
            }
        }

        @Override
        public void onUndeliverable(Turn turn, Undeliverable mail) {
            turn.emit("log", "answer returned");
        }
    }

    private final FakeDevice rtu = FakeDevice.withoutIds();

    private TestCluster.Builder builder() {
        return TestCluster.builder()
                .agents(Asker.class, Peer.class)
                .connector("rtu", rtu)
                .devices("host-1", "s1");
    }

    private static TestCluster start(TestCluster.Builder builder) {
        TestCluster cluster = builder.start();
        cluster.create("asker", Asker.class, "host-1");
        cluster.create("peer", Peer.class, "host-3");
        return cluster;
    }

    private static TestCluster withSilentPeer(TestCluster.Builder builder) {
        TestCluster cluster = start(builder);
        cluster.await(cluster.client().pause("peer"));
        return cluster;
    }

    private static void wakePeer(TestCluster cluster) {
        cluster.await(cluster.client().resume("peer"));
        cluster.settle();
    }

    private static List<String> log(TestCluster cluster) {
        return cluster.emitted("log", String.class);
    }

    @Test
    void anAnswerCancelsItsTimeLimitAndLeavesNothingBehind() {
        TestCluster cluster = start(builder());
        cluster.send("asker", "ask");
        cluster.skip(LIMIT);

        assertThat(log(cluster)).containsExactly("OK 1");
        assertThat(cluster.read("asker").values()).isEmpty();
    }

    @Test
    void aWaitIsFoundAfterAHopAndACrashAndItsLateAnswerReachesNobody() {
        TestCluster cluster = withSilentPeer(builder());
        cluster.send("asker", "ask");
        cluster.move("asker", "host-5");
        cluster.crash("host-5");
        cluster.send("asker", "clear");
        assertThat(cluster.find(AgentFilter.all().waitingFor("heard"))).containsExactly("asker");

        cluster.skip(LIMIT);
        wakePeer(cluster);

        assertThat(log(cluster)).containsExactly("keys []", "TIMED_OUT");
        assertThat(cluster.awaitedSteps("asker")).isEmpty();
    }

    @Test
    void aRejectedQuestionAndOneToARetiredAgentEndAtOnce() {
        TestCluster cluster = start(builder());
        cluster.send("asker", "ask badly");
        assertThat(cluster.rejected().getFirst().as(String.class)).isEqualTo("nonsense");
        cluster.await(cluster.client().retire("peer"));
        cluster.send("asker", "ask");
        cluster.skip(LIMIT);

        assertThat(log(cluster)).containsExactly("REJECTED", "RETURNED");
    }

    @Test
    void anAnswerToAnAskerThatHasRetiredIsDropped() {
        TestCluster cluster = withSilentPeer(builder());
        cluster.send("asker", "ask");
        cluster.send("asker", "retire");
        wakePeer(cluster);

        assertThat(log(cluster)).isEmpty();
    }

    @Test
    void aRetirementCallsOffAGroupThatStillWaitsForAnAgent() {
        TestCluster cluster = withSilentPeer(builder());
        rtu.setValue("volts", 230);
        rtu.setReachable(false);
        cluster.send("asker", "mixed");
        cluster.send("asker", "command");
        cluster.send("asker", "retire");
        rtu.setReachable(true);
        wakePeer(cluster);
        cluster.advance(LIMIT);

        assertThat(rtu.actions()).hasSize(2);
        assertThat(log(cluster)).containsExactly("OK");
    }

    @Test
    void anAnswerThatCameInTimeIsNotLostToAPause() {
        TestCluster cluster = withSilentPeer(builder());
        cluster.send("asker", "ask");
        cluster.await(cluster.client().pause("asker"));
        wakePeer(cluster);
        cluster.skip(LIMIT.multipliedBy(2));
        cluster.await(cluster.client().resume("asker"));
        cluster.settle();

        assertThat(log(cluster)).containsExactly("OK 1");
    }

    @ParameterizedTest
    @CsvSource({"ask, OK 1", "ask badly, REJECTED", "long kind, REJECTED"})
    void anAnswerThatCameInTimeIsNotLostBehindABacklog(String order, String heard) {
        TestCluster cluster = withSilentPeer(builder());
        cluster.send("asker", order);
        cluster.await(cluster.client().pause("asker"));
        Sender bulk = cluster.client().sender("ops/bulk");
        IntStream.range(0, 300).forEach(i -> cluster.await(bulk.send("asker", i)));
        wakePeer(cluster);
        cluster.skip(LIMIT.multipliedBy(2));
        cluster.await(cluster.client().resume("asker"));
        cluster.settle();

        assertThat(log(cluster)).hasSize(301).endsWith(heard);
    }

    @Test
    void anInheritedStepGetsItsContextAsItsAgentDeclaresIt() {
        TestCluster cluster = start(builder());
        cluster.send("asker", "generic");

        assertThat(log(cluster)).containsExactly("[Ping[number=4]]");
    }

    @Test
    void aPurgedAnswerLeavesItsTimeLimit() {
        TestCluster cluster = withSilentPeer(builder());
        cluster.send("asker", "ask");
        cluster.await(cluster.client().pause("asker"));
        wakePeer(cluster);
        cluster.await(cluster.client().purge("asker"));
        cluster.await(cluster.client().resume("asker"));
        cluster.skip(LIMIT);

        assertThat(log(cluster)).containsExactly("TIMED_OUT");
    }

    @Test
    void aStepThatALimitRefusesTakesItsQuestionBackAndMayBeNamedAgain() {
        TestCluster cluster = withSilentPeer(builder());
        cluster.send("asker", "huge context");
        assertThat(cluster.read("asker").values()).isEmpty();
        cluster.send("asker", "smaller context");
        assertThat(cluster.await(cluster.client().inspect("peer")).mailbox()).isEqualTo(1);
        wakePeer(cluster);

        assertThat(log(cluster)).containsExactly("OK 2");
    }

    @Test
    void aResolutionTakesThePlaceOfAnOutcomeThatWaitsForItsGroup() {
        TestCluster cluster = withSilentPeer(builder());
        rtu.loseNextAnswer();
        cluster.send("asker", "both");
        cluster.advance(Duration.ofSeconds(5));
        cluster.crash("host-1");
        cluster.restart("host-1");
        cluster.await(cluster.client().resolve("asker", rtu.actions().getFirst().id(), true));
        wakePeer(cluster);

        assertThat(log(cluster)).containsExactly("OK 5", "OK", "joined 2");
    }

    /** Both wait in the asker's mailbox before it handles the first. */
    private TestCluster sendTogether(Object first, Object second) {
        TestCluster cluster = start(builder());
        cluster.await(cluster.client().pause("asker"));
        cluster.send("asker", first);
        cluster.send("asker", second);
        cluster.await(cluster.client().resume("asker"));
        cluster.settle();
        return cluster;
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "none, with a large write", "none, after an old timer", "none, and retire"})
    void theStepOfAnEmptyGroupGoesBeforeWaitingMail(String order) {
        assertThat(log(sendTogether(order, 1))).containsExactly("joined 0", "mail Integer");
    }

    @Test
    void soDoesEachOfSeveral() {
        assertThat(log(sendTogether("none twice", 1))).containsExactly("joined 0", "joined 0", "mail Integer");
    }

    @Test
    void mailPassesALoopOfThemAfter64() {
        List<String> log = log(sendTogether("none, 100 times", 1));

        assertThat(log).hasSize(101);
        assertThat(log.indexOf("mail Integer")).isEqualTo(64);
    }

    @Test
    void aRetiringAgentEndsAfterThoseButLoopsNoFurther() {
        TestCluster cluster = sendTogether("retire", "none, 100 times");
        cluster.advance(Duration.ofSeconds(5));

        assertThat(log(cluster)).hasSize(64);
        assertThatThrownBy(() -> cluster.send("asker", 1)).hasMessageContaining("retired");
    }

    @Test
    void aDiscardedQuestionTimesOutAndARecalledOneComesBack() {
        TestCluster cluster = builder().start();
        cluster.create("asker", Asker.class, "host-1", "ask");
        cluster.await(cluster.client().recall("asker", "peer", true));
        cluster.skip(LIMIT);
        cluster.send("asker", "ask");
        cluster.await(cluster.client().recall("asker", "peer", false));
        cluster.settle();

        assertThat(log(cluster)).containsExactly("TIMED_OUT", "RETURNED");
    }

    @Test
    void mailThatAnAgentPassesOnCannotPoseAsAnAnswer() {
        TestCluster cluster = start(builder());
        Payload posing = new Payload("@answer 2.0-a Integer", new byte[] {'7'});
        cluster.send("peer", posing);
        cluster.send("asker", posing);

        assertThat(log(cluster)).containsExactly("mail " + posing.kind(), "mail " + posing.kind());
    }

    @Test
    void anUnknownOutcomeIsNotRetriedAndItsResolutionRunsNoSecondStep() {
        TestCluster cluster = start(builder());
        rtu.loseNextAnswer();
        cluster.send("asker", "command");
        cluster.skip(Duration.ofMinutes(2));
        cluster.await(cluster.client().resolve("asker", rtu.actions().getFirst().id(), true));
        cluster.settle();

        assertThat(log(cluster)).containsExactly("UNKNOWN", "outcome CONFIRMED");
        assertThat(rtu.actions()).hasSize(1);
    }

    @Test
    void aHoldRefusesACommandAndAMissingApprovalLetsItExpire() {
        TestCluster cluster = start(builder());
        cluster.requireApproval("s1");
        cluster.send("asker", "command");
        assertThat(cluster.awaitedSteps("asker")).containsExactly("heard");
        cluster.advance(Effect.PATIENCE);
        cluster.hold(HoldScope.ofDevice("s1"), "permit 4711");
        cluster.send("asker", "command");

        assertThat(log(cluster)).containsExactly("EXPIRED", "REFUSED");
        assertThat(rtu.actions()).isEmpty();
    }

    @Test
    void aGroupGivesItsAnswersInOrderOnceTheLastHasCome() {
        TestCluster cluster = withSilentPeer(builder());
        rtu.setValue("volts", 230);
        cluster.send("asker", "none");
        cluster.send("asker", "mixed");
        cluster.crash("host-1");
        assertThat(log(cluster)).containsExactly("joined 0");
        wakePeer(cluster);

        assertThat(log(cluster)).containsExactly("joined 0", "OK 5", "OK 230", "OK", "joined 9");
        assertThat(cluster.read("asker").values()).isEmpty();
    }

    @Test
    void thousandsOfWaitsEachGetTheirOwnAnswer() {
        TestCluster cluster = start(builder());
        cluster.send("asker", "many");

        assertThat(cluster.get("asker", MANY))
                .contains(IntStream.range(0, 2_000).sum());
        assertThat(cluster.awaitedSteps("asker")).isEmpty();
    }

    @Test
    void aStepThatMustFetchHostsRunsAgainWithItsWait() {
        TestCluster cluster = start(builder());
        cluster.send("asker", "look up");

        assertThat(log(cluster)).containsExactly("host-1");
        assertThat(cluster.awaitedSteps("asker")).isEmpty();
    }

    @Test
    void skippingAnAnswerLeavesItsTimeLimitAndSkippingThatEndsTheWait() {
        TestCluster cluster = start(builder().allowPauses());
        cluster.send("asker", "fragile");
        skipFailure(cluster, "cannot take OK");
        cluster.skip(LIMIT);
        skipFailure(cluster, "cannot take TIMED_OUT");
        cluster.send("asker", "ask");

        assertThat(log(cluster)).containsExactly("OK 1");
        assertThat(cluster.read("asker").values()).isEmpty();
    }

    private static void skipFailure(TestCluster cluster, String error) {
        Failure failure = Objects.requireNonNull(
                cluster.await(cluster.client().diagnose("asker")).failure());
        assertThat(failure.error()).contains(error);
        cluster.await(cluster.client().skip("asker", failure.id()));
    }

    @ParameterizedTest
    @CsvSource({
        "fragile, cannot take OK",
        "forgotten, no step was named for the wait for peer",
        "misspelt, Asker has no step named haerd",
        "malformed, must take a Turn",
        "patch, is kept for an agent's waits",
        "no context, needs a context",
        "wrong context, takes a context of the type Integer",
        "no list, must take a List<Answer>",
        "nested, turn.all takes only",
        "no time, must be above zero",
        "reserved, is kept for an agent's waits",
        "twice, has been given a step already"
    })
    void aMistakeFailsTheTestWithItsCause(String order, String cause) {
        TestCluster cluster = start(builder());

        assertThatThrownBy(() -> cluster.send("asker", order))
                .hasMessageContaining("asker is paused")
                .cause()
                .hasMessageContaining(cause);
    }
}
