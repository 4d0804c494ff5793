package dev.hopmail.examples.feeder;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.StateMap;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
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

    private static final StateMap<String, Boolean> SAW_FAULT = StateMap.of("saw fault", String.class, Boolean.class);

    // The switches of this stage that have no report yet, each with the crew that was sent there.
    private static final StateMap<String, String> AWAITED = StateMap.of("awaited", String.class, String.class);

    // The fault lies between the switch at this position and the next.
    private static final StateKey<Integer> SECTION = StateKey.of("section", Integer.class);

    private static final Duration STAGE_LIMIT = Duration.ofSeconds(60);

    @Override
    public void onMessage(Turn turn, Message message) {
        if (message.is(Feeder.class) && turn.get(Feeder.KEY).isEmpty()) {
            Feeder feeder = message.as(Feeder.class);
            turn.set(Feeder.KEY, feeder);
            // The tie is open, so it carried no current.
            List<String> closed = feeder.switches().subList(0, feeder.switches().size() - 1);
            dispatch(turn, new Status(Stage.LOCATING, "reading the fault indicators"), Task.READ, closed);
        } else if (message.is(Crew.Report.class) && turn.map(AWAITED).containsValue(message.sender())) {
            // A crew reports once for each job. No other mail says that a switch has moved.
            Crew.Report report = message.as(Crew.Report.class);
            if (turn.map(AWAITED).remove(report.site(), message.sender())) {
                note(turn, report);
            }
        }
    }

    @Override
    public void onTimer(Turn turn, Timer timer) {
        end(turn, Stage.HANDED_OVER, "the crew did not report in time");
    }

    private static void note(Turn turn, Crew.Report report) {
        if (report instanceof Crew.Found found) {
            turn.map(SAW_FAULT).put(found.site(), found.faultCurrent());
        } else if (report instanceof Crew.Failed failed) {
            end(turn, Stage.HANDED_OVER, failed.site() + ": " + failed.reason());
            return;
        }
        if (turn.map(AWAITED).isEmpty()) {
            Status status = turn.get(STATUS).orElseThrow();
            List<String> switches = turn.get(Feeder.KEY).orElseThrow().switches();
            switch (status.stage()) {
                case LOCATING -> isolate(turn, switches);
                case ISOLATING -> restore(turn, switches, status.summary());
                case RESTORING -> end(turn, Stage.RESTORED, status.summary());
                case RESTORED, HANDED_OVER -> throw new IllegalStateException("a job is open after the end");
            }
        }
    }

    // Fault current flows from the substation through every switch up to the fault, and through none beyond it.
    private static void isolate(Turn turn, List<String> switches) {
        List<Boolean> saw = switches.stream()
                .map(site -> turn.map(SAW_FAULT).getOrDefault(site, false))
                .toList();
        int section = saw.lastIndexOf(true);
        if (section < 0 || saw.indexOf(false) < section) {
            end(turn, Stage.HANDED_OVER, "the fault indicators do not point to one section");
            return;
        }
        turn.set(SECTION, section);
        List<String> toOpen = switches.subList(section, section + 2);
        String summary = "fault between " + toOpen.getFirst() + " and " + toOpen.getLast();
        dispatch(turn, new Status(Stage.ISOLATING, summary), Task.OPEN, toOpen);
    }

    // The breaker feeds what lies before the fault and the tie what lies beyond, unless they border on it.
    private static void restore(Turn turn, List<String> switches, String summary) {
        int section = turn.get(SECTION).orElseThrow();
        List<String> toClose = new ArrayList<>(List.of(switches.getFirst(), switches.getLast()));
        toClose.removeAll(switches.subList(section, section + 2));
        if (toClose.isEmpty()) {
            end(turn, Stage.RESTORED, summary);
        } else {
            dispatch(turn, new Status(Stage.RESTORING, summary), Task.CLOSE, toClose);
        }
    }

    private static void dispatch(Turn turn, Status status, Task task, List<String> sites) {
        List<String> crew = turn.get(Feeder.KEY).orElseThrow().crew();
        for (int i = 0; i < sites.size(); i++) {
            Crew.Job job =
                    new Crew.Job(turn.self(), task, sites.get(i), turn.now().plus(STAGE_LIMIT));
            String member = crew.get(i % crew.size());
            turn.send(member, job);
            turn.map(AWAITED).put(job.site(), member);
        }
        announce(turn, status);
        turn.setTimer("stage", STAGE_LIMIT);
    }

    private static void announce(Turn turn, Status status) {
        turn.set(STATUS, status);
        turn.tag("stage", status.stage().name());
        turn.emit("outages", status);
    }

    private static void end(Turn turn, Stage stage, String summary) {
        announce(turn, new Status(stage, summary));
        turn.map(AWAITED).clear();
        turn.cancelTimer("stage");
    }
}
