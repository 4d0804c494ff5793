package dev.hopmail.core.host;

import dev.hopmail.client.Hold;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.hold.HoldSet;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The holds that cover this host. Each session begins with its depot's word on them, so the disk's copy matters only to a
 * restore: those of an earlier era go on stopping commands until a depot of this one has taken them.
 */
final class HostHolds {
    private final CommandLog log;
    private final HoldSet present = new HoldSet();
    private final HoldSet earlier = new HoldSet();
    private long era;

    HostHolds(CommandLog log, CommandStore.@Nullable Held kept) {
        this.log = log;
        if (kept != null) {
            era = kept.era();
            kept.recalled().forEach(present::add);
        }
    }

    /** The first that covers that device, or null. From the host's thread. */
    @Nullable
    Hold on(String device) {
        return present.isEmpty() && earlier.isEmpty()
                ? null
                : Stream.concat(present.on(device), earlier.on(device))
                        .findFirst()
                        .orElse(null);
    }

    long digest() {
        return present.digest();
    }

    /** A restore may have gone back to that {@code level}. */
    HostFrame.Offer offer(long term, long[] pairs, long ownEra, int level) {
        if (era != ownEra) {
            present.remove(Hold.RESTORE);
            present.all().forEach(earlier::add);
            present.clear();
            era = ownEra;
        }
        List<Hold> offered = earlier.all().stream()
                .map(hold -> Codec.of(Hold.class).fitted(hold, level))
                .toList();
        return new HostFrame.Offer(term, pairs, digest(), offered);
    }

    /** Takes the depot's answer to the offer, which is null if the host has just those that it needs. */
    void begin(@Nullable List<Hold> holds) {
        earlier.clear();
        if (holds != null) {
            present.clear();
            holds.forEach(present::add);
        }
    }

    void change(DepotFrame.HoldsChanged change) {
        change.released().forEach(present::remove);
        change.placed().forEach(present::add);
    }

    /** Runs that, with their digest, once the disk has the present holds or has failed. */
    void sync(LongConsumer then) {
        long digest = digest();
        if (earlier.isEmpty()) {
            log.keep(present.isEmpty() ? null : CommandStore.Held.of(era, present.all()), () -> then.accept(digest));
        }
    }
}
