package dev.hopmail.core.depot;

import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.depot.leader.host.Uplinks;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a successor how long each silent host has been so. A follower hears its hosts seldom, so a handover would
 * otherwise put their rescue off by up to 2 s.
 *
 * <pre>piece = (host, ticks)*</pre>
 */
final class Silences {
    /** Longer than a handover takes. After one that was called off, those hosts may have come back. */
    private static final int KEEP_TICKS = 200;

    private final Uplinks uplinks;
    private final Map<String, Long> told = new LinkedHashMap<>();
    private long toldAt;

    Silences(Uplinks uplinks) {
        this.uplinks = uplinks;
    }

    Iterator<byte[]> pieces() {
        Out out = new Out(64);
        for (Uplinks.Uplink uplink : uplinks.all()) {
            if (!uplink.isHeard()) {
                out.writeString(uplink.host);
                out.writeLong(uplink.silentTicks());
            }
        }
        return (out.size() == 0 ? List.<byte[]>of() : List.of(out.toBytes())).iterator();
    }

    void take(byte[] piece) {
        told.clear();
        toldAt = uplinks.ticks();
        for (In in = new In(piece); in.hasMore(); ) {
            told.put(in.readString(), in.readLong());
        }
    }

    /** This member is about to lead. */
    void inherit() {
        long age = uplinks.ticks() - toldAt;
        if (age <= KEEP_TICKS) {
            told.forEach((host, ticks) -> uplinks.silentFor(host, ticks + age));
        }
        told.clear();
    }
}
