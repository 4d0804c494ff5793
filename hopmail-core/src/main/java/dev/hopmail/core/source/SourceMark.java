package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an agent stores of one source. From level 8 that is its {@code progress} and a spool's {@code tail} and {@code feeder}, and all else is empty. A mark from before has
 * only the other components, which {@code compat.Format7Mark} explains, until its source next writes it.
 */
public record SourceMark(
        byte[] kept,
        boolean gapped,
        long newestMicros,
        boolean reused,
        @Since(7) long lastMicros,
        @Since(7) long era,
        @Since(7) long[] holes,
        @Since(7) long forgottenMicros,
        @Since(7) byte[] stretches,
        @Since(7) long oldestMicros,
        @Since(7) @Nullable DeviceTrace trace,
        @Since(8) @Nullable Progress progress,
        @Since(9) @Nullable EventTail tail,
        @Since(9) @Nullable Feeder feeder) {
    /** Below every position. */
    public static final long NONE = -1;

    /** Every mark is counted with at least so many samples, which is part of the format of a parcel. */
    private static final int LEAST_COUNTED_BYTES = 24 * Samples.ENTRY_BYTES;

    private static final int OBJECT_BYTES = 160;

    public static SourceMark of(Progress progress) {
        return of(progress, null, null);
    }

    public static SourceMark of(Progress progress, @Nullable EventTail tail, @Nullable Feeder feeder) {
        return new SourceMark(
                Samples.NONE.entries(),
                false,
                0,
                false,
                0,
                0,
                Holes.NONE,
                0,
                Stretches.NONE,
                0,
                null,
                progress,
                tail,
                feeder);
    }

    /** Its progress. That of a mark from before level 8 is the one epoch of a source that names none. */
    public Progress current() {
        if (progress != null) {
            return progress;
        }
        Samples samples = new Samples(kept, gapped);
        List<EpochMark> epochs = samples.size() == 0
                ? List.of()
                : List.of(new EpochMark(
                        Epoch.ONLY,
                        samples.position(0),
                        samples.last(),
                        era,
                        Omissions.of(holes),
                        reused,
                        oldestMicros,
                        newestMicros,
                        samples,
                        stretches));
        return new Progress(epochs, -1, forgottenMicros, 0, List.of(), false);
    }

    /** The heap that any mark is counted with under that name. */
    public static long footprint(String source) {
        return OBJECT_BYTES + LEAST_COUNTED_BYTES + 3L * source.length();
    }

    /** The heap that this one takes beyond that. */
    public long extraBytes() {
        return Math.max(0L, (progress == null ? kept.length : progress.bytes()) - LEAST_COUNTED_BYTES)
                + (tail == null ? 0 : tail.bytes())
                + (feeder == null ? 0 : feeder.bytes())
                + stretches.length
                + (trace == null ? 0 : trace.bytes())
                + (long) Long.BYTES * holes.length;
    }
}
