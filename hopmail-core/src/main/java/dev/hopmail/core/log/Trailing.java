package dev.hopmail.core.log;

/** What a rising number was between one and two periods ago. */
final class Trailing {
    private final long periodMillis;
    private long older;
    private long newer;
    private long nextSampleAt;

    Trailing(long periodMillis, long initial) {
        this.periodMillis = periodMillis;
        this.older = initial;
        this.newer = initial;
    }

    void sample(long now, long current) {
        if (now >= nextSampleAt) {
            nextSampleAt = now + periodMillis;
            older = newer;
            newer = current;
        }
    }

    long value() {
        return older;
    }
}
