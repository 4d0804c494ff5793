package timed;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;

/** Starts a chain of ten messages each second. Each message changes one of the 36 readings, 4 KiB in all, that its receiver keeps. */
public abstract class Relay implements Agent {
    private static final int AGENTS = 2000;
    private static final int METERS = 36;
    private static final StateKey<Long> UNTIL = StateKey.of("until", Long.class);
    private static final StateKey<Long> COUNT = StateKey.of("count", Long.class);

    public record Reading(String meter, long pulses, double volts, boolean live, Instant at) {
        static Reading of(long meter, Instant at) {
            int micros = at.getNano() / 1000;
            return new Reading("meter-" + meter % METERS, micros, 220 + micros % 200 / 10.0, true, at);
        }
    }

    public record Report(int left, String feeder, Reading first, Reading second) {}

    abstract void keep(Turn turn, Reading reading);

    private static int number(Turn turn) {
        return Integer.parseInt(turn.self().substring(turn.self().indexOf('-') + 1));
    }

    private static void pass(Turn turn, Report report) {
        String prefix = turn.self().substring(0, turn.self().indexOf('-') + 1);
        turn.send(prefix + (number(turn) * 7 + report.left()) % AGENTS, report);
    }

    @Override
    public void onTimer(Turn turn, Timer timer) {
        long now = turn.now().toEpochMilli();
        if (now < turn.get(UNTIL, 0L)) {
            turn.setTimer("t", Instant.ofEpochMilli(now + 1000 - Math.floorMod(now - number(turn), 1000)));
        }
        pass(turn, new Report(9, "F12", Reading.of(now, turn.now()), Reading.of(1, turn.now())));
    }

    @Override
    public void onMessage(Turn turn, Message message) {
        if (message.sender().startsWith("@")) {
            turn.set(UNTIL, message.as(Long.class));
            for (int meter = 0; meter < METERS; meter++) {
                keep(turn, Reading.of(meter, turn.now()));
            }
            turn.setTimer("t", turn.now().plusMillis(1000 + number(turn) % 1000));
            return;
        }
        Report report = message.as(Report.class);
        turn.set(COUNT, turn.get(COUNT, 0L) + 1);
        keep(turn, report.first());
        if (report.left() > 0) {
            pass(turn, new Report(report.left() - 1, report.feeder(), report.first(), report.second()));
        }
    }

    /** The floor for typed mail: it patches raw bytes. */
    public static class Raw extends Relay {
        private static final StateKey<byte[]> STATE = StateKey.bytes("state");

        @Override
        public void onArrival(Turn turn, dev.hopmail.api.Arrival arrival) {
            turn.set(STATE, new byte[4096]);
        }

        @Override
        void keep(Turn turn, Reading reading) {
            turn.patch(STATE, (int) reading.pulses() % 4000, new byte[64]);
        }
    }

    public static class Whole extends Relay {
        public record Meters(Map<String, Reading> meters) {}

        private static final StateKey<Meters> STATE = StateKey.of("state", Meters.class);

        @Override
        void keep(Turn turn, Reading reading) {
            Meters state = turn.get(STATE).orElseGet(() -> new Meters(new LinkedHashMap<>()));
            state.meters().put(reading.meter(), reading);
            turn.set(STATE, state);
        }
    }
}
