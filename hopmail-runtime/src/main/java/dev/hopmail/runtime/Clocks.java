package dev.hopmail.runtime;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A process's clocks, which a test can make wrong. */
public final class Clocks {
    /** From the true time {@code since}, the clocks gain {@code drift} on top of what they had gained. */
    private record Wrong(long since, long gainedBefore, long skewMicros, double drift) {
        long gained(long trueNanos) {
            return (long) ((trueNanos - since) * drift);
        }
    }

    private record Reading(long micros, long nanos) {}

    // Each reading of the wall clock is a call into the JVM, and an object. So it is counted on from for this long.
    private static final long READING_NANOS = 1_000_000;
    private static volatile Reading reading = read();

    private volatile @Nullable Wrong wrong;

    /** The wall clock in microseconds since 1970, whatever the faults. */
    public static long trueMicros() {
        Reading last = reading;
        long age = System.nanoTime() - last.nanos();
        if (age < READING_NANOS) {
            return last.micros() + age / 1_000;
        }
        last = read();
        reading = last;
        return last.micros();
    }

    /** The wall clock first, so that no time that is counted on from it is ahead of the next reading. */
    private static Reading read() {
        Instant now = Instant.now();
        return new Reading(now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000, System.nanoTime());
    }

    public long nanos() {
        Wrong error = wrong;
        long now = System.nanoTime();
        return error == null ? now : now + error.gainedBefore() + error.gained(now);
    }

    public long micros() {
        Wrong error = wrong;
        return trueMicros() + (error == null ? 0 : error.skewMicros() + error.gained(System.nanoTime()) / 1_000);
    }

    /** How long that many of this process's nanoseconds really take. */
    public long realNanos(long nanos) {
        Wrong error = wrong;
        return error == null ? nanos : (long) (nanos / (1 + error.drift()));
    }

    /** The wall clock steps to the true time plus the skew. The monotonic clock only changes its rate. */
    public void set(long skewMicros, double drift) {
        Wrong before = wrong;
        long now = System.nanoTime();
        wrong = new Wrong(now, before == null ? 0 : before.gainedBefore() + before.gained(now), skewMicros, drift);
    }
}
