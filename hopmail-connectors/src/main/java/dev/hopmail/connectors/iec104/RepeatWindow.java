package dev.hopmail.connectors.iec104;

import java.util.Arrays;

/** Counts the events in a station's last frames. It can repeat no earlier one, since it stops once its window is full. */
final class RepeatWindow {
    /** The most that fit a frame. */
    private static final int TIMED_EVENTS_A_FRAME = 22;
    /** A station's own {@code k} may be above the setting. Every spool remembers so many full frames. */
    private static final int FRAMES = 46;

    private final int k;
    private final int[] counts = new int[FRAMES];
    private int last;
    private boolean begun;
    private long framesOfConnection;

    RepeatWindow(int k) {
        this.k = k;
        // Those that came before this process may have been full.
        Arrays.fill(counts, TIMED_EVENTS_A_FRAME);
    }

    /** Only frames with events count, since an interrogation's may pass those that the station still owes. */
    void nextFrame() {
        begun = false;
    }

    void connected() {
        framesOfConnection = 0;
    }

    /** Whether this connection has brought more frames than the station can have repeated. */
    boolean isPastRepeats() {
        return framesOfConnection > Math.max(k, FRAMES);
    }

    void addEvent() {
        if (!begun) {
            begun = true;
            framesOfConnection++;
            last = (last + 1) % FRAMES;
            counts[last] = 0;
        }
        counts[last]++;
    }

    /** For a wider window this also tells the spool how many to remember, so it must not shrink. */
    int mostRepeats() {
        return k > FRAMES ? TIMED_EVENTS_A_FRAME * k : Arrays.stream(counts).sum();
    }
}
