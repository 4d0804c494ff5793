package dev.hopmail.core.uplink;

import dev.hopmail.api.Arrival;
import dev.hopmail.core.codec.Codec;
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

    /** How many values an encoded copy has, without decoding them. */
    public static int valueCount(Slice encoded) {
        return Codec.of(Head.class).read(Labelled.open(encoded)).values();
    }
}
