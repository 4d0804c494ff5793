package dev.hopmail.verify;

import static dev.hopmail.verify.check.Promise.AGENT_MAIL;
import static dev.hopmail.verify.check.Promise.CURRENT_READS;
import static dev.hopmail.verify.check.Promise.DEADLINES;
import static dev.hopmail.verify.check.Promise.DEVICE_READS;
import static dev.hopmail.verify.check.Promise.EFFECTS_AT_MOST_ONCE;
import static dev.hopmail.verify.check.Promise.EFFECTS_ONCE;
import static dev.hopmail.verify.check.Promise.FIRST_MESSAGE;
import static dev.hopmail.verify.check.Promise.FLOOD;
import static dev.hopmail.verify.check.Promise.GOODPUT;
import static dev.hopmail.verify.check.Promise.NAMES;
import static dev.hopmail.verify.check.Promise.NEVER_LOSE;
import static dev.hopmail.verify.check.Promise.NOT_SAVED;
import static dev.hopmail.verify.check.Promise.NO_FALSE_RECEIPT;
import static dev.hopmail.verify.check.Promise.ONE_INCARNATION;
import static dev.hopmail.verify.check.Promise.ORDER;
import static dev.hopmail.verify.check.Promise.RECALL;
import static dev.hopmail.verify.check.Promise.RECOVERY;
import static dev.hopmail.verify.check.Promise.ROLES;
import static dev.hopmail.verify.check.Promise.SAVED;
import static dev.hopmail.verify.check.Promise.TIMERS;
import static dev.hopmail.verify.check.Promise.VALUES;
import static dev.hopmail.verify.check.Promise.WHOLE_TURNS;
import static dev.hopmail.verify.evidence.Evidence.Reaction.ACTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.hopmail.client.Receipt.Status;
import dev.hopmail.verify.SampleRun.Asked;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Errand.Task;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Flood.Totals;
import dev.hopmail.verify.agent.Sample;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Step.Cause;
import dev.hopmail.verify.agent.Stock;
import dev.hopmail.verify.agent.Witness;
import dev.hopmail.verify.check.Promise;
import dev.hopmail.verify.check.Verdict;
import dev.hopmail.verify.check.Verdict.Result;
import dev.hopmail.verify.evidence.Evidence;
import dev.hopmail.verify.evidence.Evidence.Flow;
import dev.hopmail.verify.evidence.Evidence.Goodput;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Look;
import dev.hopmail.verify.evidence.Evidence.Operation;
import dev.hopmail.verify.evidence.Evidence.Reaction;
import dev.hopmail.verify.evidence.Evidence.Span;
import dev.hopmail.verify.evidence.Evidence.Stage;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Evidence.Via;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

class VerdictTest {
    private static List<Promise> with(Result result, Evidence evidence) {
        return Verdict.of(evidence).stream()
                .filter(verdict -> verdict.result() == result)
                .map(Verdict::promise)
                .toList();
    }

    private static DynamicTest breaks(Promise promise, String name, Consumer<SampleRun> plant) {
        return dynamicTest(name, () -> {
            SampleRun run = new SampleRun();
            plant.accept(run);
            assertThat(with(Result.BROKEN, run.evidence())).contains(promise);
        });
    }

    @Test
    void aFaultlessRecordKeepsEveryPromise(@TempDir Path folder) {
        Evidence evidence = new SampleRun().evidence();
        evidence.write(folder.resolve("evidence.json"));
        assertThat(Evidence.read(folder.resolve("evidence.json"))).isEqualTo(evidence);
        assertThat(with(Result.HOLDS, evidence)).containsExactly(Promise.values());
    }

    @Test
    void anEmptyRecordChecksNothing() {
        Evidence empty = new Evidence(
                List.of(), List.of(), List.of(), List.of(), Map.of(), Map.of(), List.of(), List.of(), List.of(),
                List.of(), List.of(), List.of(), List.of(), null);
        assertThat(with(Result.UNCHECKED, empty))
                .containsExactlyElementsOf(EnumSet.complementOf(EnumSet.of(FLOOD, GOODPUT, Promise.RESTORE)));
    }

    @TestFactory
    List<DynamicTest> aRestoreThatIsNotWholeIsNoticed() {
        return List.of(
                breaks(
                        Promise.RESTORE,
                        "turns that were read before the backup are gone",
                        run -> run.restored = new Evidence.Restored(Long.MAX_VALUE, Map.of(), run.histories)),
                breaks(
                        Promise.RESTORE,
                        "the agents do not go on from the cut",
                        run -> run.restored = new Evidence.Restored(Long.MAX_VALUE, run.histories, Map.of())),
                breaks(Promise.RESTORE, "acknowledged mail is applied only in the old cluster", run -> {
                    Map<String, List<Step>> before = new TreeMap<>();
                    run.histories.forEach((agent, steps) -> before.put(agent, List.copyOf(steps)));
                    run.apply("a", run.saved());
                    run.restored = new Evidence.Restored(Long.MAX_VALUE, before, before);
                }),
                breaks(Promise.RESTORE, "the cut has a turn that was never taken", run -> {
                    SampleRun other = new SampleRun();
                    other.apply("a", other.saved());
                    run.restored = new Evidence.Restored(0, other.histories, other.histories);
                }));
    }

    @Test
    void aRunInWhichHttpNeverAnsweredIsNotEnough() {
        SampleRun run = new SampleRun();
        run.sightings.removeIf(sighting -> sighting.via() == Via.HTTP);
        assertThat(with(Result.UNCHECKED, run.evidence())).containsExactly(CURRENT_READS);
    }

    private static void createBehindMail(SampleRun run, boolean strangerFirst) {
        String earlier = run.act(Verb.SEND, "c");
        String creation = run.act(Verb.CREATE, "c");
        run.histories.put("c", new ArrayList<>());
        run.endings.put("c", "");
        run.take("c", Cause.ARRIVAL, "", "CREATED");
        if (strangerFirst) {
            run.apply("c", run.send(Via.JAVA, "c", Status.SAVED));
        }
        run.take("c", Cause.MAIL, earlier, "a");
        run.take("c", Cause.MAIL, creation, "a");
    }

    @Test
    void aCreationKeepsItsPlaceBehindItsCreatorsMail() {
        SampleRun run = new SampleRun();
        createBehindMail(run, false);
        assertThat(with(Result.HOLDS, run.evidence())).contains(FIRST_MESSAGE, ORDER);
    }

    @Test
    void anUnknownSendMayBeAppliedOrNot() {
        SampleRun run = new SampleRun();
        run.send(Via.SENDER, "a", Status.UNKNOWN);
        run.apply("a", run.send(Via.SENDER, "a", Status.UNKNOWN));
        assertThat(with(Result.HOLDS, run.evidence())).containsExactly(Promise.values());
    }

    @Test
    void aLateCommandForAnotherHostsDeviceIsNotAheadOfOneHere() {
        SampleRun run = new SampleRun();
        Asked there = run.ask(Verb.OPERATE, "breaker", 0);
        Asked here = run.ask(Verb.OPERATE, "breaker", run.millis + 100);
        run.attempt(here, ACTED);
        run.end(here, "CONFIRMED");
        run.millis += 10_000;
        run.host = "host-2";
        run.attempt(there, ACTED);
        run.end(there, "CONFIRMED");
        assertThat(with(Result.HOLDS, run.evidence())).contains(DEADLINES);
    }

    @TestFactory
    List<DynamicTest> plantedInBytesListingsAndHops() {
        return List.of(
                breaks(Promise.BYTES, "a changed message", run -> run.found(Task.of(Verb.PAD, "9"), "changed")),
                breaks(Promise.BYTES, "a lost write", run -> run.found(Task.of(Verb.STORE, ""), Stock.intactAfter(0))),
                breaks(Promise.BYTES, "a changed value", run -> run.guard(Trial.READ_BYTES, "[1/2] in place of [1/3]")),
                breaks(Promise.BYTES, "a changed reply", run -> run.guard(Trial.REPLIED_BYTES, "changed")),
                breaks(Promise.LISTING, "a missed agent", run -> run.guard(Trial.LISTING, "it lacks [a]")),
                breaks(NO_FALSE_RECEIPT, "a closed lane starts anew", run -> run.guard(Trial.CLOSED_LANE, "1 is next")),
                breaks(Promise.AFTER_HOP, "operated at the last stop", run -> {
                    run.act(Verb.HOP, "host-2");
                    run.effect(Verb.OPERATE, List.of(ACTED), "CONFIRMED");
                }),
                breaks(Promise.AFTER_HOP, "a move cancels a waiting hop", run -> {
                    run.act(Verb.HOP, "host-2");
                    run.move("host-1", true);
                    run.effect(Verb.OPERATE, List.of(ACTED), "CONFIRMED");
                }),
                breaks(Promise.AFTER_HOP, "operated in the turn that heads home", run -> {
                    run.act(Verb.HOP, "host-2");
                    Step step =
                            run.apply("a", run.saved(Task.of(Verb.OPERATE, "breaker"), Task.of(Verb.HOP, "host-1")));
                    run.attempt(new Asked(step.token("a", 0), step.acts().getFirst()), ACTED);
                }),
                breaks(Promise.AFTER_HOP, "a refuge that an old move once named", run -> {
                    run.arrive("host-1", "HOPPED");
                    run.move("host-2", false);
                    run.act(Verb.CANCEL_TIMER, "t");
                    run.arrive("host-2", "RECOVERED");
                    run.effect(Verb.OPERATE, List.of(ACTED), "CONFIRMED");
                }),
                breaks(Promise.AFTER_HOP, "an adoption is forgotten", run -> {
                    run.arrive("host-1", "HOPPED");
                    run.arrive("host-2", "RECOVERED");
                    run.move("host-2", true);
                    Asked asked = run.ask(Verb.OPERATE, "breaker", 0);
                    run.host = "host-1";
                    run.attempt(asked, ACTED);
                }));
    }

    @TestFactory
    List<DynamicTest> plantedInMail() {
        return List.of(
                breaks(SAVED, "lost", run -> run.saved()),
                breaks(SAVED, "given to the wrong agent", run -> run.apply("b", run.saved())),
                breaks(SAVED, "skipped in secret", run -> run.guard(Trial.AUDITED_SKIP, "no entry")),
                breaks(SAVED, "doubled", run -> twice(run, run.saved())),
                breaks(
                        NEVER_LOSE,
                        "refused and applied",
                        run -> run.apply("a", run.send(Via.HTTP, "a", Status.REFUSED))),
                breaks(NEVER_LOSE, "unknown and doubled", run -> twice(run, run.send(Via.HTTP, "a", Status.UNKNOWN))),
                breaks(ORDER, "an unknown send is overtaken", run -> {
                    Errand first = run.send(Via.SENDER, "a", Status.UNKNOWN);
                    run.apply("a", run.saved());
                    run.apply("a", first);
                }),
                breaks(ORDER, "an agent's mail is swapped", run -> {
                    String first = run.act(Verb.SEND, "b");
                    run.take("b", Cause.MAIL, run.act(Verb.SEND, "b"), "a");
                    run.take("b", Cause.MAIL, first, "a");
                }),
                breaks(ORDER, "a creation overtakes its creator's mail", run -> {
                    String first = run.act(Verb.SEND, "b");
                    run.take("b", Cause.MAIL, run.act(Verb.CREATE, "b"), "a");
                    run.take("b", Cause.MAIL, first, "a");
                }),
                breaks(AGENT_MAIL, "lost between agents", run -> run.act(Verb.SEND, "b")),
                breaks(AGENT_MAIL, "applied and returned", run -> {
                    String token = run.act(Verb.SEND, "b");
                    run.take("b", Cause.MAIL, token, "a");
                    run.take("a", Cause.RETURNED, token, "b");
                }),
                breaks(
                        AGENT_MAIL,
                        "returned by a living agent",
                        run -> run.take("a", Cause.RETURNED, run.act(Verb.SEND, "b"), "b")));
    }

    private static void twice(SampleRun run, Errand errand) {
        run.apply("a", errand);
        run.apply("a", errand);
    }

    @TestFactory
    List<DynamicTest> plantedInTurns() {
        return List.of(
                breaks(ONE_INCARNATION, "a fenced copy's mail", run -> run.take("b", Cause.MAIL, "a 2 777 0", "a")),
                breaks(
                        ONE_INCARNATION,
                        "a fenced copy's command",
                        run -> run.operations.add(new Operation(
                                true, "host-1", "a#9", "a", 1, "breaker", "a 2 777 0", ACTED, 0, 0, true))),
                breaks(ONE_INCARNATION, "a fenced copy's state", run -> run.see(Via.JAVA, Look.PEEK, "", 2, 2, 777)),
                breaks(ONE_INCARNATION, "an old incarnation commits", run -> {
                    run.incarnation = 2;
                    run.take("a", Cause.ARRIVAL, "host-1", "RECOVERED");
                    run.incarnation = 1;
                    run.apply("a", run.saved());
                }),
                breaks(ONE_INCARNATION, "one incarnation on two hosts", run -> {
                    run.host = "host-2";
                    run.apply("a", run.saved());
                }),
                breaks(
                        WHOLE_TURNS,
                        "a step is missing",
                        run -> run.histories.get("b").remove(1)),
                breaks(
                        WHOLE_TURNS,
                        "a task is not done",
                        run -> run.take(
                                "a",
                                Cause.MAIL,
                                run.saved(Task.of(Verb.HOP, "host-2")).id(),
                                "@ops")),
                breaks(WHOLE_TURNS, "half a turn is read", run -> run.see(Via.JAVA, Look.PEEK, "", 3, 2, -1)),
                breaks(TIMERS, "a timer never fires", run -> run.act(Verb.SET_TIMER, "t")),
                breaks(TIMERS, "a timer fires twice", run -> {
                    String token = run.act(Verb.SET_TIMER, "t");
                    run.take("a", Cause.TIMER, token, "t");
                    run.take("a", Cause.TIMER, token, "t");
                }),
                breaks(TIMERS, "a cancelled timer fires", run -> {
                    String token = run.act(Verb.SET_TIMER, "t");
                    run.act(Verb.CANCEL_TIMER, "t");
                    run.take("a", Cause.TIMER, token, "t");
                }),
                breaks(RECOVERY, "an agent stays stuck", run -> run.endings.put("a", "it has no host")));
    }

    @TestFactory
    List<DynamicTest> plantedInEffects() {
        return List.of(
                breaks(EFFECTS_ONCE, "acts twice", run -> run.effect(Verb.OPERATE, List.of(ACTED, ACTED), "CONFIRMED")),
                breaks(
                        EFFECTS_ONCE,
                        "confirmed without acting",
                        run -> run.effect(Verb.OPERATE, List.of(), "CONFIRMED")),
                breaks(EFFECTS_ONCE, "at the host that a crash picked", run -> {
                    run.incarnation = 2;
                    run.host = "host-2";
                    run.take("a", Cause.ARRIVAL, "host-1", "RECOVERED");
                    run.effect(Verb.OPERATE, List.of(ACTED), "CONFIRMED");
                }),
                breaks(EFFECTS_ONCE, "given up for a hop", run -> {
                    Asked command = run.ask(Verb.OPERATE, "d", 0);
                    run.incarnation = 2;
                    run.take("a", Cause.ARRIVAL, "host-1", "HOPPED");
                    run.end(command, "REFUSED");
                }),
                breaks(EFFECTS_ONCE, "no outcome", run -> run.effect(Verb.OPERATE, List.of(ACTED))),
                breaks(EFFECTS_ONCE, "given up", run -> run.effect(Verb.OPERATE, List.of(), "UNKNOWN", "REFUSED")),
                breaks(
                        EFFECTS_ONCE,
                        "a fenced answer is believed",
                        run -> run.effect(Verb.OPERATE, List.of(Reaction.FENCED), "REFUSED")),
                breaks(EFFECTS_ONCE, "out of order", run -> {
                    run.effect(Verb.OPERATE, List.of(ACTED), "CONFIRMED");
                    Collections.reverse(run.operations);
                }),
                breaks(
                        EFFECTS_AT_MOST_ONCE,
                        "retried",
                        run -> run.effect(Verb.OPERATE_PLAIN, List.of(Reaction.REFUSED, ACTED), "CONFIRMED")),
                breaks(
                        EFFECTS_AT_MOST_ONCE,
                        "refused but acted",
                        run -> run.effect(Verb.OPERATE_PLAIN, List.of(ACTED), "REFUSED")),
                breaks(
                        EFFECTS_AT_MOST_ONCE,
                        "expired but acted",
                        run -> run.effect(Verb.OPERATE_PLAIN, List.of(ACTED), "EXPIRED")));
    }

    @TestFactory
    List<DynamicTest> plantedInDeadlines() {
        return List.of(
                breaks(
                        DEADLINES,
                        "tried though late from the start",
                        run -> run.attempt(run.ask(Verb.OPERATE, "d", 500), ACTED)),
                breaks(DEADLINES, "tried again after a late attempt", VerdictTest::twoLateAttempts),
                breaks(DEADLINES, "tried after the command ahead outlasted it", run -> {
                    Asked ahead = run.ask(Verb.OPERATE, "d", 0);
                    Asked behind = run.ask(Verb.OPERATE, "d", 1_500);
                    run.millis = 2_000;
                    run.attempt(ahead, ACTED);
                    run.end(ahead, "CONFIRMED");
                    run.attempt(behind, ACTED);
                }),
                breaks(DEADLINES, "the device is not told the deadline", run -> {
                    Asked asked = run.ask(Verb.OPERATE, "d", 1_500);
                    run.attempt(
                            new Asked(
                                    asked.token(),
                                    new Step.Act(Verb.OPERATE, "d", asked.act().effect(), 0, 0)),
                            ACTED);
                }),
                breaks(DEADLINES, "expired early", run -> run.end(run.ask(Verb.OPERATE, "d", 5_000), "EXPIRED")),
                breaks(
                        DEADLINES,
                        "expired without a deadline",
                        run -> run.end(run.ask(Verb.OPERATE, "d", 0), "EXPIRED")),
                breaks(DEADLINES, "tried on after a withdrawal", run -> {
                    Asked asked = run.withdrawn(run.ask(Verb.OPERATE, Witness.STUBBORN, 0));
                    run.attempt(asked, Reaction.BUSY);
                    run.attempt(asked, Reaction.BUSY);
                }));
    }

    private static void twoLateAttempts(SampleRun run) {
        Asked asked = run.ask(Verb.OPERATE, "d", 1_500);
        run.millis = 2_000;
        run.attempt(asked, Reaction.BUSY);
        run.attempt(asked, Reaction.BUSY);
        run.end(asked, "REFUSED");
    }

    @Test
    void onlyACommandThatWaitedThroughABlackoutMayExpireEarly() {
        assertThat(brokenByEarlyExpiry(Verb.OPERATE, new Span(1_200, 1_800))).isEmpty();
        assertThat(brokenByEarlyExpiry(Verb.READ, new Span(1_200, 1_800))).containsExactly(DEADLINES);
        assertThat(brokenByEarlyExpiry(Verb.OPERATE, new Span(200, 800))).containsExactly(DEADLINES);
        assertThat(brokenByEarlyExpiry(Verb.OPERATE, new Span(2_200, 2_800))).containsExactly(DEADLINES);
    }

    @Test
    void anEarlyExpiryMustSayThatItsDepotHasRestarted() {
        assertThat(brokenByEarlyExpiry(Verb.OPERATE, new Span(1_200, 1_800), ""))
                .containsExactly(DEADLINES);
    }

    private static List<Promise> brokenByEarlyExpiry(Verb verb, Span blackout) {
        return brokenByEarlyExpiry(verb, blackout, verb == Verb.READ ? "" : Step.UNTIMED);
    }

    private static List<Promise> brokenByEarlyExpiry(Verb verb, Span blackout, String why) {
        SampleRun run = new SampleRun();
        run.blackouts.add(blackout);
        Asked asked = run.ask(verb, "d", 5_000);
        run.millis = 2_000;
        run.end(asked, "EXPIRED" + why);
        return List.copyOf(with(Result.BROKEN, run.evidence()));
    }

    @Test
    void lateAttemptsAreExcusedOnlyWhileAFaultHasTheClocksWrong() {
        SampleRun run = new SampleRun();
        run.millis = 1_200;
        twoLateAttempts(run);
        run.wrongClocks.add(new Span(2_001, 3_000));
        assertThat(with(Result.BROKEN, run.evidence())).containsExactly(DEADLINES);
        run.wrongClocks.add(new Span(1_900, 3_000));
        assertThat(with(Result.HOLDS, run.evidence())).containsExactly(Promise.values());
    }

    @TestFactory
    List<DynamicTest> plantedInReadings() {
        return List.of(
                breaks(DEVICE_READS, "a read never ends", run -> run.ask(Verb.READ, "d", 2_000)),
                breaks(DEVICE_READS, "a read is unanswered twice", run -> {
                    Asked read = run.ask(Verb.READ, "d", 2_000);
                    run.end(read, "REFUSED");
                    run.end(read, "REFUSED");
                }),
                breaks(DEVICE_READS, "another read's value", run -> {
                    Asked read = run.ask(Verb.READ, "d", 2_000);
                    run.end(read, Integer.toString(run.attempt(read, Reaction.READ) - 1));
                }),
                breaks(DEVICE_READS, "another host's value", run -> {
                    Asked read = run.ask(Verb.READ, "d", 2_000);
                    run.host = "host-2";
                    run.end(read, Integer.toString(run.attempt(read, Reaction.READ)));
                }),
                breaks(DEVICE_READS, "a read passes a command", run -> {
                    Asked command = run.ask(Verb.OPERATE, "d", 0);
                    Asked read = run.ask(Verb.READ, "d", 2_000);
                    run.end(read, Integer.toString(run.attempt(read, Reaction.READ)));
                    run.attempt(command, ACTED);
                    run.end(command, "CONFIRMED");
                }),
                breaks(EFFECTS_ONCE, "not at the host that it names", run -> {
                    Asked command = run.ask(Verb.OPERATE, "d@host-2", 0);
                    run.attempt(command, ACTED);
                    run.end(command, "CONFIRMED");
                }),
                breaks(
                        VALUES,
                        "a value changes",
                        run -> run.take("b", Cause.TIMER, "", "", SampleRun.compared("other"))),
                breaks(
                        VALUES,
                        "a value is gone",
                        run -> run.take("b", Cause.TIMER, "", "", SampleRun.compared(Sample.FIRST))));
    }

    @TestFactory
    List<DynamicTest> plantedInRefusalsAndOverload() {
        return List.of(
                breaks(NOT_SAVED, "not saved, and then applied", run -> {
                    Errand errand = run.send(Via.HTTP, "a", Status.DUPLICATE);
                    run.guards.add(new Guard(Via.HTTP, Trial.NOT_SAVED, errand.id(), "OVERLOADED"));
                    run.apply("a", errand);
                }),
                breaks(
                        SAVED,
                        "a skipped message is called handled",
                        run -> run.guard(Trial.SKIPPED_REPLY, Guard.ACCEPTED)),
                breaks(
                        FIRST_MESSAGE,
                        "a client's comes second",
                        run -> run.apply("a", run.send(Via.CREATION, "a", Status.SAVED))),
                breaks(
                        FIRST_MESSAGE,
                        "an agent's comes second",
                        run -> run.take("a", Cause.MAIL, run.act(Verb.CREATE, "a"), "a")),
                breaks(
                        FIRST_MESSAGE,
                        "a stranger's passes one that is behind its creator's mail",
                        run -> createBehindMail(run, true)),
                breaks(RECALL, "recalled mail is applied", run -> run.take("b", Cause.MAIL, run.recalled(), "a")),
                breaks(RECALL, "recalled mail is dropped", SampleRun::recalled),
                breaks(FLOOD, "a drop is lost", run -> run.flows.add(flow(new Totals(8, 7, 0)))),
                breaks(FLOOD, "a fenced copy's drop", run -> run.flows.add(flow(new Totals(9, 6, 0)))),
                breaks(FLOOD, "drops are swapped", run -> run.flows.add(flow(new Totals(9, 7, 2)))),
                breaks(
                        GOODPUT,
                        "it stays down after the faults",
                        run -> run.goodput.add(new Goodput(Stage.FLOOD_AFTER_FAULTS, 4_999, 0))),
                breaks(
                        GOODPUT,
                        "it stays down after the flood",
                        run -> run.goodput.add(new Goodput(Stage.USUAL_LOAD_AFTER_FLOOD, 4_999, 0))),
                breaks(
                        GOODPUT,
                        "a large agent's hop stalls",
                        run -> run.guard(Trial.LADEN_HOP, "it was seen only on [host-0]")),
                breaks(
                        GOODPUT,
                        "nothing answers after the faults",
                        run -> run.goodput.removeIf(window -> window.stage() == Stage.FLOOD_AFTER_FAULTS)));
    }

    private static Flow flow(Totals applied) {
        return new Flow("another", new Totals(9, 7, 0), applied);
    }

    @Test
    void aFloodThatTheClusterKeptUpWithIsNotEnough() {
        SampleRun run = new SampleRun();
        run.goodput.replaceAll(window -> new Goodput(window.stage(), window.turnsPerSecond(), 10));
        assertThat(with(Result.UNCHECKED, run.evidence())).containsExactly(FLOOD);
    }

    @TestFactory
    List<DynamicTest> plantedInAnswers() {
        return List.of(
                breaks(CURRENT_READS, "a read misses acknowledged mail", run -> {
                    run.apply("a", run.saved());
                    run.read(Via.HTTP, Look.READ, 1);
                }),
                breaks(CURRENT_READS, "a peek goes back", run -> {
                    run.read(Via.JAVA, Look.PEEK, 0);
                    run.read(Via.HTTP, Look.PEEK, 1);
                }),
                breaks(CURRENT_READS, "a location goes back", run -> {
                    run.incarnation = 2;
                    run.locate("");
                    run.incarnation = 1;
                    run.locate("");
                }),
                breaks(CURRENT_READS, "the wrong host", run -> {
                    run.host = "host-2";
                    run.locate("");
                }),
                breaks(CURRENT_READS, "a living agent is unknown", run -> run.locate("UNKNOWN_AGENT")),
                breaks(NO_FALSE_RECEIPT, "a reused number", run -> run.guard(Trial.REUSED_NUMBER, "DUPLICATE")),
                breaks(NO_FALSE_RECEIPT, "an old sender", run -> run.guard(Trial.OLD_SENDER, "SAVED")),
                breaks(NO_FALSE_RECEIPT, "a lane forgets", run -> run.guard(Trial.REOPENING, "1 instead of 5")),
                breaks(NO_FALSE_RECEIPT, "a fenced lane's unanswered mail is applied", run -> {
                    Errand errand = run.send(Via.JAVA, "a", Status.UNKNOWN);
                    run.guards.add(new Guard(Via.JAVA, Trial.OLD_LANE, errand.id(), "TIMEOUT"));
                    run.apply("a", errand);
                }),
                breaks(NO_FALSE_RECEIPT, "a late opening fences", run -> run.guard(Trial.FRESH_LANE, "FENCED")),
                breaks(NO_FALSE_RECEIPT, "one number takes two errands", run -> {
                    String both = run.apply("a", run.saved()).subject() + " "
                            + run.apply("a", run.saved()).subject();
                    run.guards.add(new Guard(Via.JAVA, Trial.RACED_NUMBER, both, ""));
                }),
                breaks(NO_FALSE_RECEIPT, "mail lands behind a new opening", run -> {
                    String late = run.apply("a", run.send(Via.JAVA, "a", Status.UNKNOWN))
                            .subject();
                    run.guards.add(new Guard(Via.JAVA, Trial.RACED_OPENING, late, "0"));
                }),
                breaks(NAMES, "a second creation succeeds", run -> run.send(Via.CREATION, "a", Status.SAVED)),
                breaks(NAMES, "a mortal is born twice", run -> {
                    run.send(Via.CREATION, "b~1", Status.UNKNOWN);
                    Step birth = run.histories.get("b").getFirst();
                    Step copy = new Step(9, 0, 0, 1, "host-1", false, false, Cause.COPY, "", "b~1", List.of(), birth);
                    run.histories.get("b").addAll(List.of(copy, copy));
                }),
                breaks(NAMES, "a retired agent comes back", run -> {
                    run.locate("RETIRED");
                    run.locate("");
                }),
                breaks(ROLES, "a reader sends", run -> run.guard(Trial.READER_SENDS, Guard.ACCEPTED)),
                breaks(
                        ROLES,
                        "the wrong sender's name",
                        run -> run.take("a", Cause.MAIL, run.saved().id(), "@other")));
    }
}
