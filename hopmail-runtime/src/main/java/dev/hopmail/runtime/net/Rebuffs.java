package dev.hopmail.runtime.net;

import java.util.HashMap;
import java.util.Map;

/**
 * The addresses at which a host and a server have refused each other, and when each may be dialled again. Such a refusal lasts
 * until someone acts, and each handshake costs kilobytes of a line that may be paid for by the byte. For any thread.
 */
final class Rebuffs {
    private static final long MOST_GAP_NANOS = 60_000_000_000L;
    /** So that the wait adds no more than a third to the time that it has been refused. */
    private static final int AGE_PER_GAP = 3;
    /** Beyond so many addresses, they share the dials of that many. */
    private static final int FEW_ADDRESSES = 3;

    private record Rebuff(long sinceNanos, long triedNanos) {}

    private final Map<String, Rebuff> byAddress = new HashMap<>();

    synchronized void refused(String address, long nanos) {
        byAddress.putIfAbsent(address, new Rebuff(nanos, nanos));
    }

    /** If that address had refused, the cause has probably passed for all. */
    synchronized void welcomed(String address) {
        if (byAddress.containsKey(address)) {
            byAddress.clear();
        }
    }

    /** Says whether that address may be dialled now, and if so counts that dial. */
    synchronized boolean admits(String address, long nanos) {
        Rebuff last = byAddress.get(address);
        if (last == null) {
            return true;
        }
        long gap = Math.min((last.triedNanos() - last.sinceNanos()) / AGE_PER_GAP, MOST_GAP_NANOS);
        if (nanos - last.triedNanos() < gap * Math.ceilDiv(byAddress.size(), FEW_ADDRESSES)) {
            return false;
        }
        byAddress.put(address, new Rebuff(last.sinceNanos(), nanos));
        return true;
    }

    /** It did not get as far as a refusal, so the server there is down or starting, and the next may be another. */
    synchronized void unreached(String address) {
        byAddress.remove(address);
    }
}
