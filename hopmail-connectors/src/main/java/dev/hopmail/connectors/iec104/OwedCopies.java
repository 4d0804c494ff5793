package dev.hopmail.connectors.iec104;

import dev.hopmail.api.PointValue;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Counts, by what they said, the changes that {@link Echoes} dropped before their copies came. A count lasts five minutes after it grew. */
final class OwedCopies {
    private static final int MOST_VALUES = 16_384;
    private static final long OWED_NANOS = 300_000_000_000L;

    /** With no value, it stands for those of the point's values for which there was no room. */
    private record Said(String point, @Nullable PointValue value) {
        static Said by(PointValue report) {
            return new Said(
                    report.point(), new PointValue(report.point(), report.value(), report.flaws(), null, false));
        }

        Said anyValue() {
            return new Said(point, null);
        }
    }

    private record Owed(long copies, long nanos) {}

    /** Oldest first. */
    private final SequencedMap<Said, Owed> owed = new LinkedHashMap<>();

    void add(PointValue change, long nanos) {
        expire(nanos);
        Said exact = Said.by(change);
        Said said = owed.size() < MOST_VALUES || owed.containsKey(exact) ? exact : exact.anyValue();
        Owed old = owed.get(said);
        owed.putLast(said, new Owed(old == null ? 1 : old.copies + 1, nanos));
    }

    /** Whether the report may be one of the copies, which is then no longer owed. */
    boolean settle(PointValue report, long nanos) {
        expire(nanos);
        Said exact = Said.by(report);
        Said said = owed.containsKey(exact) ? exact : exact.anyValue();
        boolean wasOwed = owed.containsKey(said);
        owed.computeIfPresent(said, (_, old) -> old.copies == 1 ? null : new Owed(old.copies - 1, old.nanos));
        return wasOwed;
    }

    void postpone(long byNanos) {
        owed.replaceAll((_, old) -> new Owed(old.copies, old.nanos + byNanos));
    }

    private void expire(long nanos) {
        while (!owed.isEmpty() && nanos - owed.firstEntry().getValue().nanos > OWED_NANOS) {
            owed.pollFirstEntry();
        }
    }
}
