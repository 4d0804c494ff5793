package dev.hopmail.core.cluster;

import dev.hopmail.client.HoldScope;
import java.util.Collection;

/** A set of devices in 64 bits. It may seem to have a name that was never added, but never lacks one that was. */
public final class DeviceMask {
    public static final long NONE = 0;
    public static final long ALL = -1;

    private DeviceMask() {}

    /** The bits that a name picks are stored and sent, so they are part of the level. */
    public static long of(String device) {
        long hash = HoldScope.fold(device).hashCode() * 0x9E3779B97F4A7C15L;
        return 1L << (hash >>> 58) | 1L << ((hash >>> 52) & 63);
    }

    public static long of(Collection<String> devices) {
        return devices.stream().mapToLong(DeviceMask::of).reduce(NONE, (some, more) -> some | more);
    }

    public static boolean mayHave(long mask, String device) {
        long bits = of(device);
        return (mask & bits) == bits;
    }
}
