package dev.hopmail.core.node;

/**
 * Timeouts and sizes. No promise rests on any of them, so the simulator shrinks them to reach rare paths.
 *
 * @param laneIdleMillis how long a lane is idle before a sweep asks for its sender's mark
 * @param restMillis how long an agent stays before its home is told
 * @param chainLimit the depots that an agent may pass before its home must be told
 * @param hostSilenceMillis the least silence after which a host has failed
 * @param handlerMillis how long a handler may run
 * @param pieceBytes the size of the pieces in which parcels and loads travel
 * @param batchMicros the time between a leader's batches, and between its reads once it is busy
 * @param returnMillis how long a host is fit again before the agents that were moved off it go back
 * @param returnAgents how many such agents a depot has before it sends any back
 * @param gatherMillis the most that a message waits, on all its links together, to share packets
 * @param gatherPackets how many packets of mail a leader sends each second, to its hosts and again to other groups, before any waits
 * @param addressDepots from how many depots on they ask each other who lives there, or 0 for never
 * @param relayMillis the gap between packets on links to relays, or 0 to use no relays. On the grid they took 28% off a leader's
 *     packets with servers and 7 ms off the median, but cost 6% more CPU in all. So they are off, and suit a cluster of
 *     a hundred depots whose leaders are short of packets and whose other servers are quick: see journal/relays.md
 * @param relayServers from how many servers on relays are used
 * @param rehearsalTurns from how many turns a second in a depot that it follows a server that leads none rehearses leading, or 0
 *     for never: see journal/rehearsal.md
 * @param leastGapPercent how far gaps may shrink while a leader has time to spare, or 100 for not at all: see
 *     journal/shrinking-gaps.md
 */
public record Tuning(
        long pointerTtlMillis,
        int laneIdleMillis,
        int restMillis,
        int chainLimit,
        int hostSilenceMillis,
        int handlerMillis,
        int pieceBytes,
        int batchMicros,
        int returnMillis,
        int returnAgents,
        int gatherMillis,
        int gatherPackets,
        int addressDepots,
        int relayMillis,
        int relayServers,
        int rehearsalTurns,
        int leastGapPercent) {
    public static final Tuning DEFAULT = new Tuning(
            120_000, 20_000, 1_000, 2, 1_500, 30_000, 128 << 10, 1_000, 10_000, 32, 80, 3_000, 16, 0, 64, 2_000, 33);

    /** With more, a channel's window would take the gaps for a queue. */
    public static final int MOST_GATHER_MILLIS = 250;

    public Tuning withGathering(int millis, int packets) {
        return withGathering(millis, packets, leastGapPercent);
    }

    public Tuning withGathering(int millis, int packets, int leastPercent) {
        return new Tuning(
                pointerTtlMillis,
                laneIdleMillis,
                restMillis,
                chainLimit,
                hostSilenceMillis,
                handlerMillis,
                pieceBytes,
                batchMicros,
                returnMillis,
                returnAgents,
                millis,
                packets,
                addressDepots,
                relayMillis,
                relayServers,
                rehearsalTurns,
                leastPercent);
    }

    public Tuning withRouting(int leastDepotsForAddresses, int relayGapMillis, int leastServersForRelays) {
        return new Tuning(
                pointerTtlMillis,
                laneIdleMillis,
                restMillis,
                chainLimit,
                hostSilenceMillis,
                handlerMillis,
                pieceBytes,
                batchMicros,
                returnMillis,
                returnAgents,
                gatherMillis,
                gatherPackets,
                leastDepotsForAddresses,
                relayGapMillis,
                leastServersForRelays,
                rehearsalTurns,
                leastGapPercent);
    }

    /** Whether a host reads the component of that name. Servers read them all. */
    public static boolean hostsRead(String key) {
        return key.equals("handlerMillis");
    }
}
