package dev.hopmail.examples.feeder;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Answer;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.Effect;
import dev.hopmail.api.HopFailure;
import dev.hopmail.api.Message;
import dev.hopmail.api.PointValue;
import dev.hopmail.api.Question;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Step;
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
    public record Job(Task task, String site, Instant deadline) {}

    public sealed interface Report {
        String site();
    }

    public record Found(String site, boolean faultCurrent) implements Report {}

    public record Operated(String site) implements Report {}

    public record Failed(String site, String reason) implements Report {}

    record Order(Job job, Question question) {}

    record Jobs(List<Order> waiting) {}

    private static final StateKey<Jobs> JOBS = StateKey.of("jobs", Jobs.class);
    // The first job's read or command is under way. It keeps a recovery from beginning that job twice.
    private static final StateKey<Boolean> BUSY = StateKey.of("busy", Boolean.class);
    private static final Duration RETRY = Duration.ofSeconds(2);

    @Override
    public void onMessage(Turn turn, Message message) {
        if (!message.is(Job.class) || turn.question().isEmpty()) {
            turn.reject("a crew takes only jobs that a dispatcher asks of it");
            return;
        }
        Order order = new Order(message.as(Job.class), turn.question().orElseThrow());
        turn.set(
                JOBS,
                new Jobs(Stream.concat(jobs(turn).stream(), Stream.of(order)).toList()));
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

    @Step
    void indicatorRead(Turn turn, Answer reading, String site) {
        if (!reading.ok()) {
            tryAgain(turn);
        } else if (!reading.is(PointValue.class)) {
            // Modbus gives a bare value, and IEC 104 one with its quality.
            finish(turn, new Found(site, reading.as(Boolean.class)));
        } else if (reading.as(PointValue.class).flaws().isEmpty()) {
            finish(turn, new Found(site, reading.as(PointValue.class).on()));
        } else {
            finish(turn, new Failed(site, "its indicator cannot be trusted"));
        }
    }

    @Step
    void operated(Turn turn, Answer outcome) {
        String site = outcome.from();
        if (outcome.ok()) {
            finish(turn, new Operated(site));
        } else if (outcome.status() == Answer.Status.REFUSED
                && !turn.hostOf(site).equals(Optional.of(turn.host()))) {
            // Its host was lost before the command went out. Refused means that it did not act, and never will.
            tryAgain(turn);
        } else {
            finish(turn, new Failed(site, outcome.status() + " " + outcome.detail()));
        }
    }

    private static void proceed(Turn turn) {
        if (jobs(turn).isEmpty() || turn.get(BUSY, false)) {
            return;
        }
        Job job = jobs(turn).getFirst().job();
        String host = turn.hostOf(job.site()).orElse("");
        if (host.isEmpty() || turn.now().isAfter(job.deadline())) {
            finish(turn, new Failed(job.site(), host.isEmpty() ? "no host has it" : "not reached in time"));
        } else if (!host.equals(turn.host())) {
            turn.hop(host);
        } else if (job.task() == Task.READ) {
            turn.set(BUSY, true);
            turn.ask(DeviceRead.at(host, Feeder.CONNECTOR, Feeder.indicatorOf(job.site())))
                    .then("indicatorRead", job.site());
        } else {
            turn.set(BUSY, true);
            Effect operate = Effect.at(host, Feeder.CONNECTOR, job.site(), job.task() == Task.CLOSE);
            turn.command(operate.before(job.deadline())).then("operated");
        }
    }

    private static void tryAgain(Turn turn) {
        turn.remove(BUSY);
        turn.setTimer("retry", RETRY);
    }

    private static void finish(Turn turn, Report report) {
        List<Order> jobs = jobs(turn);
        turn.answer(jobs.getFirst().question(), report);
        turn.set(JOBS, new Jobs(List.copyOf(jobs.subList(1, jobs.size()))));
        turn.remove(BUSY);
        proceed(turn);
    }

    private static List<Order> jobs(Turn turn) {
        return turn.get(JOBS, new Jobs(List.of())).waiting();
    }
}
