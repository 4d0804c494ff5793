package dev.hopmail.bench.check;

import java.util.List;

/**
 * What the checker must know about a run, and what it is to measure.
 *
 * @param quiet whether every queue was empty before states were read. Only then is a missing message lost, not late.
 * @param settledBy when {@code settle} ended. What commits later is infinitely late.
 * @param readAt when the reading of states began
 * @param outages when hosts were stopped or cut off
 * @param drains when hosts were drained
 * @param depots that of each district
 * @param districtOfHost for each host, its first district's place in {@code depots}
 */
public record Inquiry(
        boolean quiet,
        long settledBy,
        long readAt,
        List<Window> windows,
        List<Spell> outages,
        List<Spell> drains,
        List<Integer> depots,
        List<Integer> districtOfHost) {
    /** Any stream, or any group. */
    public static final int ANY = -1;

    /**
     * The messages and hops due in a period.
     *
     * @param group the receivers, or the agents that hop
     * @param hit the bits of the agents whose messages do not count
     * @param detailed whether it is also measured by district, and beside the network's floor
     */
    public record Window(long from, long to, int stream, int group, byte[] hit, boolean detailed) {
        boolean has(int itsStream, int itsGroup, int sender, int receiver, long due) {
            return due >= from
                    && due < to
                    && (stream == ANY || stream == itsStream)
                    && (group == ANY || group == itsGroup)
                    && !Inquiry.has(hit, sender)
                    && !Inquiry.has(hit, receiver);
        }
    }

    /** An occurrence's hold on some hosts, given as bits. */
    public record Spell(int occurrence, long from, long to, byte[] hosts) {
        boolean on(int host) {
            return has(hosts, host);
        }
    }

    /** That of a district in a window, for {@link Figure#DISTRICT_LATENCY}. */
    public int indexOf(int window, int district) {
        return window * depots.size() + district;
    }

    /** Reads what {@link BitSet#toByteArray} wrote. */
    static boolean has(byte[] bits, int index) {
        return index >= 0 && index >> 3 < bits.length && (bits[index >> 3] >> (index & 7) & 1) != 0;
    }
}
