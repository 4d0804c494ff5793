package dev.hopmail.core.spool;

import dev.hopmail.api.EventGap;
import dev.hopmail.api.Payload;
import dev.hopmail.api.PointValue;
import dev.hopmail.core.source.Change;
import dev.hopmail.core.source.Sighting;
import dev.hopmail.core.source.Sighting.Sort;
import dev.hopmail.core.spool.SpooledEvent.Kind;
import dev.hopmail.core.spool.SpooledEvent.Stamp;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Says what a depot must know of a record to compare it with other spools'. */
final class Sightings {
    private Sightings() {}

    /** It is {@code own} if this process wrote it. */
    static @Nullable Sighting of(SpooledEvent record, boolean own, SpoolContext context) {
        Sort sort = sortOf(record);
        if (sort == null || sort == Sort.REFUSAL) {
            return sort == null ? null : Sighting.OF_REFUSAL;
        }
        boolean timed = record.kind().isTimed() || sort == Sort.UNIQUE;
        Stamp stamp = record.stamp();
        // Level 8 keeps only the device's time for such an event.
        boolean correctable = own && (stamp != null || !timed);
        if (stamp == null) {
            stamp = new Stamp(changeOfLevel8(record, own ? context.process() : record.boot()), false, false);
        }
        OptionalLong correction = stamp.checked()
                ? OptionalLong.of(0)
                : correctable ? context.clock().correctionMicros() : OptionalLong.empty();
        long taken = record.takenMicros() + correction.orElse(0);
        return new Sighting(
                timed ? record.digest() : 0,
                taken,
                sort,
                timed ? record.micros() - taken : 0,
                stamp.change(),
                stamp.opens(),
                correction.isPresent());
    }

    private static @Nullable Sort sortOf(SpooledEvent record) {
        return switch (record.kind()) {
            case EVENT -> Sort.PLAIN;
            case UNIQUE_EVENT -> Sort.UNIQUE;
            case TIMED_EVENT -> Sort.TIMED;
            case UNTIMED_EVENT -> Sort.UNTIMED;
            case EARLY_UNTIMED_EVENT -> Sort.UNTIMED_AT_START;
            case LAGGING_UNTIMED_EVENT -> Sort.UNTIMED_LAGGING;
            case EARLY_TIMED_EVENT -> Sort.TIMED_AT_START;
            case GAP -> record.payload().as(EventGap.class).missed() > 0 ? Sort.REFUSAL : null;
            case DOUBT, REBOOT -> null;
        };
    }

    /** A new disk's first events are stored at level 8. Only for a station's is it known how they look without their time. */
    private static long changeOfLevel8(SpooledEvent record, long process) {
        Kind kind = record.kind();
        if (kind.isUntimed()) {
            return Change.of(record.digest(), process, true, false);
        }
        long digest = kind.isTimed() ? digestWithoutTime(record.payload()) : Change.UNKNOWN;
        // Or a long cut's events would all be in doubt.
        boolean matters = digest != Change.UNKNOWN || record.position() < Repeats.LEAST_KEPT;
        return kind.isTimed() && matters ? Change.of(digest, process, true, true) : Change.NONE;
    }

    private static long digestWithoutTime(Payload payload) {
        if (!payload.is(PointValue.class)) {
            return Change.UNKNOWN;
        }
        try {
            PointValue timed = payload.as(PointValue.class);
            PointValue untimed =
                    new PointValue(timed.point(), timed.value(), timed.flaws(), null, timed.interrogated());
            return SpooledEvent.digestOf(0, Payload.of(untimed));
        } catch (RuntimeException _) {
            // A connector's bytes must not stop the spool.
            return Change.UNKNOWN;
        }
    }
}
