package dev.hopmail.bench.agent;

import dev.hopmail.bench.workload.Range;
import dev.hopmail.bench.workload.Timing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** Random draws that depend on nothing but their seed (SplitMix64). */
public final class KeyedRandom {
    private static final long STEP = 0x9E3779B97F4A7C15L;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Keeps the draws for different ends apart. */
    public enum Purpose {
        STATE,
        SEND,
        HOP_TIME,
        HOP_PLACE,
        START,
        EXTERNAL,
        EVENT,
        LOCATE
    }

    private long state;

    public KeyedRandom(long seed) {
        state = seed;
    }

    /** Starts again, as a new one with that seed would. */
    KeyedRandom seeded(long seed) {
        state = seed;
        return this;
    }

    /** The first {@link #share} of a new one with that seed. */
    static double firstShare(long seed) {
        return share(scramble(seed + STEP));
    }

    static long seed(long seed, Purpose purpose, long who, long when) {
        return fold(fold(fold(seed, purpose.ordinal()), who), when);
    }

    public static KeyedRandom of(long seed, Purpose purpose, long who, long when) {
        return new KeyedRandom(seed(seed, purpose, who, when));
    }

    /** One step of a running hash, which depends on the order of its values. */
    public static long fold(long hash, long value) {
        return scramble(scramble(hash + STEP) ^ value);
    }

    private static long scramble(long value) {
        long z = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
        return z ^ (z >>> 31);
    }

    public long next() {
        state += STEP;
        return scramble(state);
    }

    /** Uniform from 0, and below 1. */
    public double share() {
        return share(next());
    }

    private static double share(long bits) {
        return (bits >>> 11) * 0x1p-53;
    }

    public int below(int bound) {
        return (int) Math.unsignedMultiplyHigh(next(), bound);
    }

    public int in(Range range) {
        return range.start() + below(range.size());
    }

    /** The next gap of a Poisson process, in whole microseconds. */
    public long gap(double perSecond) {
        return (long) Math.min(-Math.log(1 - share()) * 1e6 / perSecond + 0.5, (double) Timing.ENDLESS);
    }

    /** Fills the array from that position on with incompressible bytes. */
    public byte[] fill(byte[] bytes, int from) {
        int at = from;
        for (; at + Long.BYTES <= bytes.length; at += Long.BYTES) {
            LONGS.set(bytes, at, next());
        }
        for (long rest = next(); at < bytes.length; rest >>>= 8) {
            bytes[at++] = (byte) rest;
        }
        return bytes;
    }

    public <T> List<T> shuffled(Collection<T> items) {
        List<T> list = new ArrayList<>(items);
        Collections.shuffle(list, new SplittableRandom(next()));
        return list;
    }
}
