package dev.hopmail.core.flow;

/** How much a source is getting done, against what it did before anything held it back. */
final class Throughput {
    private static final double LATELY_NANOS = 300e6;
    private static final double USUALLY_NANOS = 1e9;
    private static final double SURGE = 1.25;

    /** An exponentially weighted rate, which is true from its first sample on. */
    private static final class Rate {
        private final double memoryNanos;
        private double amount;
        private double nanos;

        Rate(double memoryNanos) {
            this.memoryNanos = memoryNanos;
        }

        void add(long more, long tookNanos) {
            double kept = Math.exp(-tookNanos / memoryNanos);
            amount = amount * kept + more;
            nanos = nanos * kept + tookNanos;
        }

        boolean isBelow(double times, Rate other) {
            return amount * other.nanos < times * other.amount * nanos;
        }
    }

    private final Rate lately = new Rate(LATELY_NANOS);
    private final Rate usually = new Rate(USUALLY_NANOS);
    private long begun;
    private long reviewedAt;

    Throughput(long now) {
        reviewedAt = now;
    }

    void begun(long amount) {
        begun += amount;
    }

    /** Ends an interval. */
    void review(long now, boolean heldBack) {
        lately.add(begun, now - reviewedAt);
        if (!heldBack) {
            usually.add(begun, now - reviewedAt);
        }
        begun = 0;
        reviewedAt = now;
    }

    /** Under overload a source gets more done than usual, however far it is held back. */
    boolean belowUsual() {
        return lately.isBelow(1, usually);
    }

    /** Whether it gets so much more done than usual that an overload may be its own doing. */
    boolean surging() {
        return !lately.isBelow(SURGE, usually);
    }
}
