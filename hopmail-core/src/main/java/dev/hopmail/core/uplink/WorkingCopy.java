package dev.hopmail.core.uplink;

import dev.hopmail.api.Arrival;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Labelled;
import dev.hopmail.core.codec.Slice;
import org.jspecify.annotations.Nullable;

/**
 * What a host needs to run an agent. Its mail follows separately.
 *
 * @param effects how many it has ever recorded
 * @param goal where its effects on local connectors are bound, unless they name a host
 * @param hopAsked it has asked to hop to that host, and has not arrived
 * @param timerFirst its next timer was put off, and goes ahead of its mail
 */
public record WorkingCopy(
        String name,
        String type,
        long incarnation,
        long turns,
        Memory.Image memory,
        @Nullable Arrival arrival,
        long effects,
        int unfinishedEffects,
        boolean retiring,
        Caution caution,
        String goal,
        boolean hopAsked,
        boolean timerFirst,
        @Nullable String arrivalCause) {
    /** How an encoded copy begins. */
    public record Head(String name, String type, long incarnation, long turns, int values) {}

    /** What {@link Memory#items} will be at most for an encoded copy, without decoding it. */
    public static long items(Slice encoded) {
        In in = Labelled.open(encoded);
        int values = Codec.of(Head.class).read(in).values();
        for (int value = 0; value < values; value++) {
            in.skipBytes();
            in.skipBytes();
        }
        return values + (long) Memory.TIMER_ITEMS * in.readCount();
    }
}
