package dev.hopmail.examples.feeder;

import dev.hopmail.api.Agent;
import dev.hopmail.api.HostFilter;
import dev.hopmail.api.Message;
import dev.hopmail.api.PointValue;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import java.time.Duration;
import java.util.List;

/** Hears a feeder's alarms, and creates a {@link Dispatcher} for each lockout. Its first message is the {@link Feeder}. */
public final class Monitor implements Agent {
    /** What the breaker's relay publishes over MQTT. The bridge takes {@code seq} as its position, so none comes twice. */
    public record Alarm(long seq, String event) {}

    private static final Duration FRESH = Duration.ofMinutes(5);
    private static final StateKey<Integer> INCIDENTS = StateKey.of("incidents", Integer.class);

    @Override
    public void onMessage(Turn turn, Message message) {
        if (message.is(Feeder.class)) {
            turn.set(Feeder.KEY, message.as(Feeder.class));
        } else if (message.is(PointValue.class)) {
            PointValue lockout = message.as(PointValue.class);
            // An interrogation only repeats the state. An old lockout, which has waited out a cut line, is for a
            // person.
            if (lockout.on() && !lockout.interrogated() && message.age().compareTo(FRESH) < 0) {
                turn.because("lockout, reported by the station");
                openIncident(turn);
            }
        } else if (!message.is(Alarm.class)) {
            turn.reject("a monitor takes only alarms");
        } else if (message.as(Alarm.class).event().equals("lockout")) {
            turn.because("lockout, in alarm " + message.as(Alarm.class).seq());
            openIncident(turn);
        }
    }

    private static void openIncident(Turn turn) {
        List<String> rooms = turn.hosts(HostFilter.all().withLabel("control-room"));
        int incident = turn.get(INCIDENTS, 0) + 1;
        turn.set(INCIDENTS, incident);
        turn.create(
                turn.self() + "-incident-" + incident,
                "Dispatcher",
                rooms.isEmpty() ? turn.host() : rooms.getFirst(),
                turn.get(Feeder.KEY).orElseThrow());
    }
}
