package dev.hopmail.core.host;

import dev.hopmail.client.Hold;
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
            kept.holds().forEach(this::add);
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

    HostFrame.Offer offer(long term, long[] pairs, long ownEra) {
        if (era != ownEra) {
            present.remove(Hold.RESTORE);
            present.all().forEach(earlier::add);
            present.clear();
            era = ownEra;
        }
        return new HostFrame.Offer(term, pairs, digest(), earlier.all());
    }

    /** Takes the depot's answer to the offer, which is null if the host has just those that it needs. */
    void begin(@Nullable List<Hold> holds) {
        earlier.clear();
        if (holds != null) {
            present.clear();
            holds.forEach(this::add);
        }
    }

    void change(DepotFrame.HoldsChanged change) {
        change.released().forEach(present::remove);
        change.placed().forEach(this::add);
    }

    /** A restore may go back a level, and must still be able to take it. Only depots go by what that leaves out. */
    private void add(Hold hold) {
        present.add(HoldSet.unconfined(hold));
    }

    /** Runs that, with their digest, once the disk has the present holds or has failed. */
    void sync(LongConsumer then) {
        long digest = digest();
        if (earlier.isEmpty()) {
            log.keep(present.isEmpty() ? null : new CommandStore.Held(era, present.all()), () -> then.accept(digest));
        }
    }
}
