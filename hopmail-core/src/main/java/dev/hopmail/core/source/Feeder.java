package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The host whose spool has last fed an agent with a device's events. That spool may hold more when the device or the host
 * leaves, and may bring them after a later host's.
 *
 * @param host empty once the agent has heard that it was removed
 * @param standby it reports by a grant, and so beside another host and not after it
 * @param beside the hosts that have fed it too, and whose turn has ended with no gap
 * @param takenMicros when a spool took the last event that the agent got
 * @param aheadMicros {@link Sighting#aheadMicros} of the last that had a time
 * @param inherited that event came from an earlier host
 * @param moves that host's last {@link Declaration#moves}
 * @param shared whether the device had a standby then
 */
@Since(9)
public record Feeder(
        String host,
        boolean standby,
        List<String> beside,
        long takenMicros,
        long aheadMicros,
        boolean inherited,
        long moves,
        boolean shared) {
    public static final Feeder NONE = new Feeder("", false, List.of(), 0, 0, false, 0, false);

    /** Hosts keep their time close to the servers'. */
    private static final long SKEW_MICROS = 1_000_000;

    /** Whether the device has come to that host from another, whose spool may have events that will never arrive. */
    public boolean handsOverTo(String next, boolean itsStandby) {
        return !host.isEmpty() && !host.equals(next) && !standby && !itsStandby;
    }

    /** Whether the device has been away from its host, or has lost its standby. That other host may have kept what it took. */
    public boolean mayHaveBeenAway(String next, Declaration now) {
        return (shared && !now.hasStandby())
                || (host.equals(next) && !standby && !now.standby() && now.moves() != moves);
    }

    /** From the first record that the host brings. */
    public Feeder fedBy(String next, Declaration now) {
        boolean itsStandby = now.standby();
        if (host.equals(next) && standby == itsStandby) {
            return new Feeder(
                    host, standby, beside, takenMicros, aheadMicros, inherited, now.moves(), now.hasStandby());
        }
        List<String> rest = new ArrayList<>(handsOverTo(next, itsStandby) ? beside : hosts());
        rest.remove(next);
        return new Feeder(
                next,
                itsStandby,
                List.copyOf(rest),
                takenMicros,
                aheadMicros,
                !standby && !itsStandby,
                now.moves(),
                now.hasStandby());
    }

    /** Those of whose removal the agent must hear. */
    public List<String> hosts() {
        return host.isEmpty()
                ? beside
                : Stream.concat(beside.stream(), Stream.of(host)).toList();
    }

    /** Whether an earlier host has delivered what came after that event. */
    public boolean hasOvertaken(Sighting event, long nowMicros) {
        return inherited && event.earliestMicros(aheadMicros) < takenMicros - SKEW_MICROS && takenMicros <= nowMicros;
    }

    /** A spool keeps its order, so none of its later events can have been overtaken. */
    public Feeder delivered(Sighting event, long nowMicros) {
        long ahead = event.timed() ? event.aheadMicros() : aheadMicros;
        return new Feeder(host, standby, beside, Math.min(event.takenMicros(), nowMicros), ahead, false, moves, shared);
    }

    public Feeder removed(String gone) {
        List<String> rest = beside.stream().filter(each -> !each.equals(gone)).toList();
        return new Feeder(
                host.equals(gone) ? "" : host, standby, rest, takenMicros, aheadMicros, inherited, moves, shared);
    }

    long bytes() {
        return 80
                + 3L * host.length()
                + beside.stream().mapToLong(each -> 48 + 3L * each.length()).sum();
    }
}
