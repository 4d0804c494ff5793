package dev.hopmail.bench.agent;

import dev.hopmail.api.StateKey;
import dev.hopmail.api.StateMap;
import dev.hopmail.api.Turn;
import dev.hopmail.bench.workload.AgentGroup;
import dev.hopmail.client.AgentState;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;

/** A typed agent's state and mail. Each meter's reading follows from one byte of the checker's model, and all its fields change with that. */
final class Readings {
    /** About what one takes as JSON, with its key. */
    static final int BYTES_EACH = 110;

    private static final StateKey<Meters> WHOLE = StateKey.of("state", Meters.class);
    private static final StateMap<String, Reading> APART = StateMap.of("meters", String.class, Reading.class);

    record Reading(String meter, long pulses, double volts, boolean live, Instant at) {
        static Reading of(int meter, byte value) {
            KeyedRandom dice = new KeyedRandom(256L * meter + value);
            return new Reading(
                    name(meter),
                    256L * dice.below(10_000) + Byte.toUnsignedInt(value),
                    (2_200 + dice.below(200)) / 10.0,
                    dice.below(8) > 0,
                    Instant.ofEpochSecond(1_800_000_000L + dice.below(86_400), 1_000L * dice.below(1_000_000)));
        }
    }

    record Meters(Map<String, Reading> meters) {}

    /** A {@link BenchLetter} as a typed message. */
    record Report(Reading reading, byte[] letter) {
        static Report of(byte[] letter) {
            return new Report(Reading.of(0, letter[letter.length - 1]), letter);
        }
    }

    private Readings() {}

    private static String name(int meter) {
        return "meter-" + meter;
    }

    static void write(Turn turn, AgentGroup.Form form, Pages.Smudge smudge) {
        Map<String, Reading> meters = form == AgentGroup.Form.MAP
                ? turn.map(APART)
                : turn.get(WHOLE).map(Meters::meters).orElseGet(LinkedHashMap::new);
        for (int i = 0; i < smudge.bytes().length; i++) {
            Reading reading = Reading.of(smudge.offset() + i, smudge.bytes()[i]);
            meters.put(reading.meter(), reading);
        }
        if (form == AgentGroup.Form.RECORD) {
            turn.set(WHOLE, new Meters(meters));
        }
    }

    /** The bytes that a state's readings follow from, if it has any. */
    static byte[] model(AgentState state) {
        Map<String, Reading> meters = state.get(WHOLE).map(Meters::meters).orElseGet(() -> state.get(APART));
        byte[] model = new byte[meters.size()];
        for (int meter = 0; meter < model.length; meter++) {
            Reading reading = meters.get(name(meter));
            if (reading == null || !reading.equals(Reading.of(meter, (byte) reading.pulses()))) {
                throw new IllegalStateException("its reading of " + name(meter) + " is damaged: " + reading);
            }
            model[meter] = (byte) reading.pulses();
        }
        return model;
    }
}
