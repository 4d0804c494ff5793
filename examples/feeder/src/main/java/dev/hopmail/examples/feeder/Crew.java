package dev.hopmail.examples.feeder;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Effect;
import dev.hopmail.api.HopFailure;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.PointValue;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Takes jobs in order: travels to the switch's host, reads its indicator or operates it, and reports. */
public final class Crew implements Agent {
    public enum Task {
        READ,
        OPEN,
        CLOSE
    }

    /** A late close can be dangerous, so a switch is not operated after the {@code deadline}. */
    public record Job(String dispatcher, Task task, String site, Instant deadline) {}

    public sealed interface Report {
        String site();
    }

    public record Found(String site, boolean faultCurrent) implements Report {}

    public record Operated(String site) implements Report {}

    public record Failed(String site, String reason) implements Report {}

    record Jobs(List<Job> waiting) {}

    private static final StateKey<Jobs> JOBS = StateKey.of("jobs", Jobs.class);
    // The id of the first job's read or effect. It keeps a recovery from beginning that job twice.
    private static final StateKey<String> AWAITED = StateKey.of("awaited", String.class);
    private static final Duration RETRY = Duration.ofSeconds(2);

    @Override
    public void onMessage(Turn turn, Message message) {
        if (!message.is(Job.class)) {
            turn.reject("a crew takes only jobs");
            return;
        }
        turn.set(
                JOBS,
                new Jobs(Stream.concat(jobs(turn).stream(), Stream.of(message.as(Job.class)))
                        .toList()));
        proceed(turn);
    }

    // Wherever it finds itself: a crash may have put it on another host than it asked for.
    @Override
    public void onArrival(Turn turn, Arrival arrival) {
        proceed(turn);
    }

    // Only that host reaches the switch, so the crew waits for it to come back.
    @Override
    public void onHopFailed(Turn turn, HopFailure failure) {
        turn.setTimer("retry", RETRY);
    }

    @Override
    public void onTimer(Turn turn, Timer timer) {
        proceed(turn);
    }

    @Override
    public void onReading(Turn turn, DeviceReading reading) {
        if (reading.answered() && isFlawed(reading)) {
            finish(turn, new Failed(jobs(turn).getFirst().site(), "its indicator cannot be trusted"));
        } else if (reading.answered()) {
            finish(turn, new Found(jobs(turn).getFirst().site(), sawFault(reading)));
        } else {
            tryAgain(turn);
        }
    }

    @Override
    public void onOutcome(Turn turn, Outcome outcome) {
        // An unknown outcome is followed by a second once an operator resolves it, which must not end some later job.
        if (!outcome.id().equals(turn.get(AWAITED, ""))) {
            return;
        }
        String site = outcome.device();
        if (outcome.status() == Outcome.Status.CONFIRMED) {
            finish(turn, new Operated(site));
        } else if (outcome.status() == Outcome.Status.REFUSED
                && !turn.hostOf(site).equals(Optional.of(turn.host()))) {
            // Its host was lost before the command went out. Refused means that it did not act, and never will.
            tryAgain(turn);
        } else {
            finish(turn, new Failed(site, outcome.status() + " " + outcome.detail()));
        }
    }

    private static boolean isFlawed(DeviceReading reading) {
        return reading.value().is(PointValue.class)
                && !reading.as(PointValue.class).flaws().isEmpty();
    }

    /** Modbus gives a bare value, and IEC 104 one with its quality. */
    private static boolean sawFault(DeviceReading reading) {
        return reading.value().is(PointValue.class)
                ? reading.as(PointValue.class).on()
                : reading.as(Boolean.class);
    }

    private static void proceed(Turn turn) {
        if (jobs(turn).isEmpty() || turn.get(AWAITED).isPresent()) {
            return;
        }
        Job job = jobs(turn).getFirst();
        String host = turn.hostOf(job.site()).orElse("");
        if (host.isEmpty() || turn.now().isAfter(job.deadline())) {
            finish(turn, new Failed(job.site(), host.isEmpty() ? "no host has it" : "not reached in time"));
        } else if (!host.equals(turn.host())) {
            turn.hop(host);
        } else if (job.task() == Task.READ) {
            turn.set(AWAITED, turn.read(DeviceRead.at(host, Feeder.CONNECTOR, Feeder.indicatorOf(job.site()))));
        } else {
            Effect operate = Effect.at(host, Feeder.CONNECTOR, job.site(), job.task() == Task.CLOSE);
            turn.set(AWAITED, turn.effect(operate.before(job.deadline())));
        }
    }

    private static void tryAgain(Turn turn) {
        turn.remove(AWAITED);
        turn.setTimer("retry", RETRY);
    }

    private static void finish(Turn turn, Object report) {
        List<Job> jobs = jobs(turn);
        turn.send(jobs.getFirst().dispatcher(), report);
        turn.set(JOBS, new Jobs(List.copyOf(jobs.subList(1, jobs.size()))));
        turn.remove(AWAITED);
        proceed(turn);
    }

    private static List<Job> jobs(Turn turn) {
        return turn.get(JOBS, new Jobs(List.of())).waiting();
    }
}
