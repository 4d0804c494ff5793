package dev.hopmail.examples.feeder;

import dev.hopmail.api.Agent;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.HostFilter;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import java.time.Duration;
import java.util.List;

/**
 * Stays beside a feeder's breaker, and creates a {@link Dispatcher} each time that it locks out. Create it on the
 * breaker's host, with the {@link Feeder} as its first message.
 */
public final class Monitor implements Agent {
    private static final StateKey<Boolean> LOCKED_OUT = StateKey.of("locked out", Boolean.class);
    private static final StateKey<Integer> INCIDENTS = StateKey.of("incidents", Integer.class);
    private static final Duration POLL = Duration.ofSeconds(1);

    @Override
    public void onMessage(Turn turn, Message message) {
        turn.stay();
        turn.set(Feeder.KEY, message.as(Feeder.class));
        turn.setTimer("poll", POLL);
    }

    @Override
    public void onTimer(Turn turn, Timer timer) {
        turn.read(DeviceRead.of(
                Feeder.CONNECTOR, turn.get(Feeder.KEY).orElseThrow().lockout()));
    }

    @Override
    public void onReading(Turn turn, DeviceReading reading) {
        boolean before = turn.get(LOCKED_OUT, false);
        boolean now = reading.answered() ? reading.as(Boolean.class) : before;
        if (now && !before) {
            List<String> rooms = turn.hosts(HostFilter.all().withLabel("control-room"));
            int incident = turn.get(INCIDENTS, 0) + 1;
            turn.set(INCIDENTS, incident);
            turn.create(
                    turn.self() + "-incident-" + incident,
                    "Dispatcher",
                    rooms.isEmpty() ? turn.host() : rooms.getFirst(),
                    turn.get(Feeder.KEY).orElseThrow());
        }
        turn.set(LOCKED_OUT, now);
        turn.setTimer("poll", POLL);
    }
}
