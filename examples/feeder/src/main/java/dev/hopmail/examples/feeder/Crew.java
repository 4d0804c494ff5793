package dev.hopmail.examples.feeder;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.Effect;
import dev.hopmail.api.HopFailure;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** Takes jobs in order: travels to the switch, reads or operates it, and reports. */
public final class Crew implements Agent {
    public enum Task {
        READ,
        OPEN,
        CLOSE
    }

    /** A late close can be dangerous, so a switch is not operated after the {@code deadline}. */
    public record Job(String dispatcher, Task task, Feeder.Switch site, Instant deadline) {}

    public record Found(Job job, boolean faultCurrent) {}

    public record Operated(Job job, Outcome outcome) {}

    /** The command for the switchgear's gateway. */
    public record Operate(boolean closed) {}

    /** While {@code travelling}, the first job has not begun. That keeps a recovery from beginning it twice. */
    record Work(List<Job> jobs, boolean travelling) {}

    static final StateKey<Work> WORK = StateKey.of("work", Work.class);
    static final StateKey<String> AWAITED_EFFECT = StateKey.of("awaited effect", String.class);

    @Override
    public void onMessage(Turn turn, Message message) {
        Work work = work(turn);
        if (message.is(Indicator.Reading.class)) {
            finish(
                    turn,
                    new Found(
                            work.jobs().getFirst(),
                            message.as(Indicator.Reading.class).faultCurrent()));
            return;
        }
        List<Job> jobs = Stream.concat(work.jobs().stream(), Stream.of(message.as(Job.class)))
                .toList();
        if (work.jobs().isEmpty()) {
            setOut(turn, jobs);
        } else {
            turn.set(WORK, new Work(jobs, work.travelling()));
        }
    }

    @Override
    public void onArrival(Turn turn, Arrival arrival) {
        begin(turn);
    }

    // The gateway can be reached from any host, so a dead host at the switch does not stop the repair.
    @Override
    public void onHopFailed(Turn turn, HopFailure failure) {
        begin(turn);
    }

    // An unknown outcome is followed by a second once an operator resolves it, which must not end some later job.
    @Override
    public void onOutcome(Turn turn, Outcome outcome) {
        if (outcome.id().equals(turn.get(AWAITED_EFFECT, ""))) {
            turn.remove(AWAITED_EFFECT);
            finish(turn, new Operated(work(turn).jobs().getFirst(), outcome));
        }
    }

    private static void setOut(Turn turn, List<Job> jobs) {
        turn.set(WORK, new Work(jobs, !jobs.isEmpty()));
        if (jobs.isEmpty() || jobs.getFirst().site().host().equals(turn.host())) {
            begin(turn);
        } else {
            turn.hop(jobs.getFirst().site().host());
        }
    }

    private static void begin(Turn turn) {
        Work work = work(turn);
        if (!work.travelling()) {
            return;
        }
        turn.set(WORK, new Work(work.jobs(), false));
        Job job = work.jobs().getFirst();
        if (job.task() == Task.READ) {
            turn.send(job.site().name(), new Indicator.Read());
        } else {
            Operate command = new Operate(job.task() == Task.CLOSE);
            String id = turn.effect(
                    Effect.of("switchgear", job.site().name(), command).before(job.deadline()));
            turn.set(AWAITED_EFFECT, id);
        }
    }

    private static void finish(Turn turn, Object report) {
        List<Job> jobs = work(turn).jobs();
        turn.send(jobs.getFirst().dispatcher(), report);
        setOut(turn, jobs.subList(1, jobs.size()));
    }

    private static Work work(Turn turn) {
        return turn.get(WORK, new Work(List.of(), false));
    }
}
