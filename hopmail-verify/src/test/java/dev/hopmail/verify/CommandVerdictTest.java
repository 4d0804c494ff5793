package dev.hopmail.verify;

import static dev.hopmail.verify.evidence.Evidence.Reaction.ACTED;
import static dev.hopmail.verify.evidence.Evidence.Reaction.REFUSED;
import static dev.hopmail.verify.evidence.Evidence.Reaction.REPEATED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.hopmail.verify.SampleRun.Asked;
import dev.hopmail.verify.agent.Errand.Task;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Step.Cause;
import dev.hopmail.verify.check.Promise;
import dev.hopmail.verify.check.Verdict;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Move;
import dev.hopmail.verify.evidence.Evidence.Reaction;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Evidence.Via;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Where a command may act and when it may be given up: wrong records, and the right ones that are most like them. */
class CommandVerdictTest {
    private static List<Promise> broken(Consumer<SampleRun> story) {
        SampleRun run = new SampleRun();
        run.arrive("host-1", "HOPPED");
        story.accept(run);
        return Verdict.of(run.evidence()).stream()
                .filter(verdict -> verdict.result() == Verdict.Result.BROKEN)
                .map(Verdict::promise)
                .toList();
    }

    private static DynamicTest wrong(String name, Consumer<SampleRun> story) {
        return dynamicTest(name, () -> assertThat(broken(story)).contains(Promise.EFFECTS_ONCE));
    }

    private static DynamicTest right(String name, Consumer<SampleRun> story) {
        return dynamicTest(name, () -> assertThat(broken(story)).isEmpty());
    }

    private static Asked commandBehindHop(SampleRun run) {
        run.act(Verb.HOP, "host-2");
        return run.ask(Verb.OPERATE, "breaker", 0);
    }

    private static void endUnknown(SampleRun run, Asked command) {
        run.guards.add(new Guard(Via.JAVA, Trial.UNKNOWN_OUTCOME, command.act().effect(), "2"));
        run.end(command, "UNKNOWN");
        run.end(command, "REFUSED");
    }

    @Test
    void aReadMayPassACommandForAnotherHostsDevice() {
        assertThat(broken(run -> {
                    Asked command = commandBehindHop(run);
                    run.take("a", Cause.HOP_FAILED, "host-2", "");
                    run.act(Verb.HOP, "host-3");
                    run.arrive("host-3", "HOPPED");
                    Asked read = run.ask(Verb.READ, "breaker", 2_000);
                    run.end(read, Integer.toString(run.attempt(read, Reaction.READ)));
                    run.act(Verb.HOP, "host-2");
                    run.arrive("host-2", "HOPPED");
                    run.attempt(command, Reaction.ACTED);
                    run.end(command, "CONFIRMED");
                }))
                .doesNotContain(Promise.DEVICE_READS);
    }

    @TestFactory
    List<DynamicTest> givenUpBehindAHop() {
        return List.of(
                wrong("refused, though the hop succeeds", run -> {
                    run.end(commandBehindHop(run), "REFUSED");
                    run.arrive("host-2", "HOPPED");
                }),
                wrong("refused on arrival", run -> {
                    Asked command = commandBehindHop(run);
                    run.arrive("host-2", "HOPPED");
                    run.end(command, "REFUSED");
                }),
                wrong("unknown, though the hop succeeds", run -> {
                    endUnknown(run, commandBehindHop(run));
                    run.arrive("host-2", "HOPPED");
                }),
                wrong("unknown, though the agent never got there", run -> {
                    Asked command = commandBehindHop(run);
                    run.take("a", Cause.HOP_FAILED, "host-2", "");
                    endUnknown(run, command);
                }),
                wrong("refused for a later hop, which had to be put off", run -> {
                    Asked command = commandBehindHop(run);
                    run.act(Verb.HOP, "host-3");
                    run.end(command, "REFUSED");
                }),
                right("the hop fails", run -> {
                    Asked command = commandBehindHop(run);
                    run.take("a", Cause.HOP_FAILED, "host-2", "");
                    run.end(command, "REFUSED");
                }),
                right("the hop had failed", run -> {
                    run.act(Verb.HOP, "host-2");
                    run.take("a", Cause.HOP_FAILED, "host-2", "");
                    run.effect(Verb.OPERATE, List.of(), "REFUSED");
                }),
                right("the host is lost before the arrival runs", run -> {
                    Asked command = commandBehindHop(run);
                    run.incarnation++;
                    run.arrive("host-3", "DIVERTED");
                    endUnknown(run, command);
                }),
                right("a hop from an arrival does not put a later hop off again", run -> {
                    run.incarnation++;
                    run.take("a", Cause.ARRIVAL, "host-1", "HOPPED", new Step.Act(Verb.HOP, "host-2", "", 0, 0));
                    Asked command = run.ask(Verb.OPERATE, "breaker", 0);
                    run.act(Verb.HOP, "host-3");
                    run.end(command, "REFUSED");
                }),
                right("its own turn heads elsewhere", run -> {
                    run.act(Verb.HOP, "host-2");
                    Step step = run.apply(
                            "a", run.saved(Task.of(Verb.OPERATE, "breaker@host-2"), Task.of(Verb.HOP, "host-3")));
                    run.end(new Asked(step.token("a", 0), step.acts().getFirst()), "REFUSED");
                }));
    }

    @TestFactory
    List<DynamicTest> movesThatCannotHaveActed() {
        return List.of(
                wrong("one that was refused, though a later hop there fails", run -> {
                    run.act(Verb.HOP, "host-2");
                    run.move("host-1", false);
                    run.effect(Verb.OPERATE, List.of(ACTED), "CONFIRMED");
                    run.arrive("host-2", "HOPPED");
                    run.act(Verb.HOP, "host-1");
                    run.arrive("host-1", "HOPPED");
                    run.act(Verb.HOP, "host-2");
                    run.take("a", Cause.HOP_FAILED, "host-2", "");
                }),
                right("one that follows a failure of which the agent has yet to hear", run -> {
                    run.act(Verb.HOP, "host-2");
                    run.move("host-1", true);
                    Asked command = run.ask(Verb.OPERATE, "breaker", 0);
                    run.attempt(command, ACTED);
                    run.take("a", Cause.HOP_FAILED, "host-2", "");
                    run.end(command, "CONFIRMED");
                }),
                wrong("one that timed out, before a later one was done", run -> atRefugeOfAnOpenMove(run, true)),
                right("one that timed out, and may still wait", run -> atRefugeOfAnOpenMove(run, false)));
    }

    private static void atRefugeOfAnOpenMove(SampleRun run, boolean laterIsDone) {
        run.moves.add(new Move("a", "host-2", 0, Long.MAX_VALUE, false));
        run.millis += 3_600_000;
        run.move("host-1", laterIsDone);
        run.act(Verb.CANCEL_TIMER, "t");
        run.arrive("host-2", "RECOVERED");
        run.effect(Verb.OPERATE, List.of(ACTED), "CONFIRMED");
    }

    @TestFactory
    List<DynamicTest> unknownAfterARefusal() {
        return List.of(
                wrong("with only Hopmail's word for an earlier attempt", run -> refusedAfter(run, () -> {})),
                right("an election may have lost one", run -> refusedAfter(run, run.calm::clear)),
                right("so may a stall", run -> refusedAfter(run, () -> run.millis += 2_000)),
                wrong("the first call was answered", run -> refusedTwice(run, true)),
                right("the device hung up", run -> refusedTwice(run, false)));
    }

    private static void refusedAfter(SampleRun run, Runnable meanwhile) {
        Asked command = run.ask(Verb.OPERATE, "breaker", 0);
        meanwhile.run();
        run.attempt(command, REFUSED);
        endUnknown(run, command);
    }

    private static void refusedTwice(SampleRun run, boolean firstIsAnswered) {
        Asked command = run.ask(Verb.OPERATE, "breaker", 0);
        run.attempt(command, REFUSED, firstIsAnswered);
        run.attempt(command, REPEATED);
        endUnknown(run, command);
    }
}
