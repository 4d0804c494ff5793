package dev.hopmail.examples.feeder;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Answer;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Step;
import dev.hopmail.api.Turn;
import dev.hopmail.api.Wait;
import dev.hopmail.examples.feeder.Crew.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs one incident. It is created, with the {@link Feeder} as its first message, when the feeder's breaker has tripped
 * and locked out. It closes nothing until both sides of the fault are confirmed open, and leaves any doubt to a person.
 */
public final class Dispatcher implements Agent {
    public enum Stage {
        LOCATING,
        ISOLATING,
        RESTORING,
        RESTORED,
        HANDED_OVER
    }

    public record Status(Stage stage, String summary) {}

    public static final StateKey<Status> STATUS = StateKey.of("status", Status.class);

    private static final Duration STAGE_LIMIT = Duration.ofSeconds(60);

    @Override
    public void onMessage(Turn turn, Message message) {
        if (message.is(Feeder.class) && turn.get(Feeder.KEY).isEmpty()) {
            turn.set(Feeder.KEY, message.as(Feeder.class));
            announce(turn, Stage.LOCATING, "reading the fault indicators");
            // The tie is open, so it carried no current.
            List<String> switches = switches(turn);
            dispatch(turn, Task.READ, switches.subList(0, switches.size() - 1)).then("located");
        }
    }

    // Fault current flows from the substation through every switch up to the fault, and through none beyond it.
    @Step
    void located(Turn turn, List<Answer> reports) {
        if (handedOver(turn, reports)) {
            return;
        }
        List<Boolean> saw = reports.stream()
                .map(report -> report.as(Crew.Found.class).faultCurrent())
                .toList();
        int section = saw.lastIndexOf(true);
        if (section < 0 || saw.subList(0, section).contains(false)) {
            announce(turn, Stage.HANDED_OVER, "the fault indicators do not point to one section");
            return;
        }
        List<String> borders = List.copyOf(switches(turn).subList(section, section + 2));
        announce(turn, Stage.ISOLATING, faultBetween(borders));
        dispatch(turn, Task.OPEN, borders).then("isolated", borders);
    }

    // The breaker feeds what lies before the fault and the tie what lies beyond, unless they border on it.
    @Step
    void isolated(Turn turn, List<Answer> reports, List<String> borders) {
        if (handedOver(turn, reports)) {
            return;
        }
        List<String> toClose = new ArrayList<>(
                List.of(switches(turn).getFirst(), switches(turn).getLast()));
        toClose.removeAll(borders);
        if (toClose.isEmpty()) {
            announce(turn, Stage.RESTORED, faultBetween(borders));
        } else {
            announce(turn, Stage.RESTORING, faultBetween(borders));
            dispatch(turn, Task.CLOSE, toClose).then("restored", borders);
        }
    }

    @Step
    void restored(Turn turn, List<Answer> reports, List<String> borders) {
        if (!handedOver(turn, reports)) {
            announce(turn, Stage.RESTORED, faultBetween(borders));
        }
    }

    /** Shares those switches out among the crew, who work at the same time. */
    private static Wait dispatch(Turn turn, Task task, List<String> sites) {
        List<String> crew = turn.get(Feeder.KEY).orElseThrow().crew();
        List<Wait> jobs = new ArrayList<>();
        for (int i = 0; i < sites.size(); i++) {
            Crew.Job job = new Crew.Job(task, sites.get(i), turn.now().plus(STAGE_LIMIT));
            jobs.add(turn.ask(crew.get(i % crew.size()), job, STAGE_LIMIT));
        }
        return turn.all(jobs);
    }

    /** Gives the incident to a person unless every job was done, and says whether it did. */
    private static boolean handedOver(Turn turn, List<Answer> reports) {
        List<String> problems = new ArrayList<>();
        for (Answer report : reports) {
            if (!report.ok()) {
                problems.add(report.toString());
            } else if (report.as(Crew.Report.class) instanceof Crew.Failed failed) {
                problems.add(failed.site() + ": " + failed.reason());
            }
        }
        if (!problems.isEmpty()) {
            announce(turn, Stage.HANDED_OVER, String.join("; ", problems));
        }
        return !problems.isEmpty();
    }

    private static void announce(Turn turn, Stage stage, String summary) {
        Status status = new Status(stage, summary);
        turn.set(STATUS, status);
        turn.tag("stage", stage.name());
        turn.emit("outages", status);
    }

    private static String faultBetween(List<String> borders) {
        return "fault between " + borders.getFirst() + " and " + borders.getLast();
    }

    private static List<String> switches(Turn turn) {
        return turn.get(Feeder.KEY).orElseThrow().switches();
    }
}
