package dev.hopmail.sim.world;

import java.util.Arrays;
import java.util.function.Consumer;

/** A hash of what has happened in one world. Two runs of a story are the same if their fingerprints are. */
public final class Fingerprint {
    private static volatile Consumer<Fingerprint> collector = _ -> {};

    private long hash;

    private Fingerprint() {}

    static Fingerprint ofNewWorld() {
        Fingerprint fingerprint = new Fingerprint();
        collector.accept(fingerprint);
        return fingerprint;
    }

    /** Hands over the fingerprint of each world that any thread makes from now on. */
    public static void collect(Consumer<Fingerprint> each) {
        collector = each;
    }

    void event(long at) {
        hash = hash * 31 + at;
    }

    void frame(byte[] bytes) {
        hash = hash * 31 + Arrays.hashCode(bytes);
    }

    public long value() {
        return hash;
    }
}
