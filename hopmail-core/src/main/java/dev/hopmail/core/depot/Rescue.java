package dev.hopmail.core.depot;

import dev.hopmail.api.Arrival;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.Seat;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Declares hosts down, and moves agents off those that are down or draining at a rate that the rest can bear. A wrong
 * suspicion costs only time, since each departure fences the copy that it leaves behind.
 */
final class Rescue {
    private static final int MOVES_PER_TICK = 128;
    private static final int CLOSED_TICKS = 3;
    // A new leader's hosts get time to find it.
    private static final int RECONNECT_TICKS = 50;
    // Since this member started. After a power cut its hosts need time to boot.
    private static final int UNHEARD_TICKS = 1_000;
    private static final int MISSING_TICKS = 150;
    private static final int HOST_DRAWS = 16;

    private final Seat<DepotRecord> seat;
    private final Uplinks uplinks;
    private final Seating seating;
    private final Departures departures;
    private final Outage outage = new Outage();
    private List<String> hostsDown = List.of();
    private long ticks;

    Rescue(Seat<DepotRecord> seat, Uplinks uplinks, Seating seating, Departures departures) {
        this.seat = seat;
        this.uplinks = uplinks;
        this.seating = seating;
        this.departures = departures;
    }

    List<String> hostsDown() {
        return hostsDown;
    }

    void tick() {
        ticks++;
        List<ClusterMap.Host> district = seat.topology().district(seat.group());
        // When most fall silent together the fault is likelier this member's, and another may be about to take over.
        boolean mostSilent = district.size() > 1 && 2 * uplinks.heardLately() <= district.size();
        List<ClusterMap.Host> live = new ArrayList<>();
        for (ClusterMap.Host host : district) {
            if (seating.berth(host.name()).inSession() && !host.draining()) {
                live.add(host);
            }
        }
        boolean roomHere = 2 * live.size() >= district.size();
        if (roomHere && !outage.unsettled()) {
            outage.over();
        } else {
            List<ClusterMap.Host> fleet = seat.topology().map().hosts();
            outage.observe((int) fleet.stream().filter(departures::isDown).count(), fleet.size());
        }
        List<String> down = new ArrayList<>();
        int moves = MOVES_PER_TICK;
        for (Berth berth : List.copyOf(seating.berths())) {
            if (!berth.down && hasFailed(uplinks.of(berth.host), mostSilent)) {
                declareDown(berth);
            }
            ClusterMap.Host host = seat.topology().host(berth.host);
            berth.missing = uplinks.of(berth.host) == null && uplinks.ticks() > MISSING_TICKS;
            if (berth.shunned() && host != null) {
                down.add(berth.host);
            }
            boolean everyone = (berth.down && !outage.unsettled()) || host == null || host.draining();
            if ((everyone || berth.missing) && !berth.agents.isEmpty()) {
                moves -= evacuate(
                        berth, everyone, berth.down ? moves : Math.min(moves, drainMoves(berth)), live, roomHere);
            } else {
                berth.drainPace = null;
            }
        }
        hostsDown = down;
    }

    private int drainMoves(Berth berth) {
        if (berth.drainPace == null) {
            berth.drainPace = new DrainPace(seat.env(), berth.agents);
        }
        return berth.drainPace.moves();
    }

    private boolean hasFailed(Uplinks.@Nullable Uplink uplink, boolean mostSilent) {
        if (uplink == null) {
            return uplinks.ticks() > UNHEARD_TICKS && ticks > RECONNECT_TICKS;
        }
        if (!uplink.open) {
            return uplink.silentTicks > CLOSED_TICKS && ticks > RECONNECT_TICKS;
        }
        long least = seat.tuning().hostSilenceMillis() * 1_000_000L / Seat.TICK_NANOS;
        long most = least * 3 / 2;
        return uplink.silentTicks > (mostSilent ? most : Math.clamp(3L * uplink.longestSilence, least, most))
                && ticks > RECONNECT_TICKS;
    }

    private void declareDown(Berth berth) {
        seat.count(Counter.HOSTS_FAILED);
        berth.down = true;
        Uplinks.Uplink uplink = uplinks.of(berth.host);
        if (uplink != null) {
            uplinks.close(uplink);
        }
    }

    /** Moves {@code everyone}, or else only those that have hopped here and never run. */
    private int evacuate(Berth berth, boolean everyone, int limit, List<ClusterMap.Host> live, boolean roomHere) {
        int tried = 0;
        for (Resident agent : berth.agents) {
            if (tried == limit) {
                break;
            }
            if (agent.duty().leaving
                    || (!berth.down && agent.effects.awaitsItsHost())
                    || !(everyone || justHopped(agent))) {
                continue;
            }
            tried++;
            ClusterMap.Host host = roomHere && !live.isEmpty() ? null : elsewhere(agent);
            if (host == null
                    && !live.isEmpty()
                    && (roomHere || berth.down || seat.topology().depots().size() == 1 || ticks % 100 == 0)) {
                host = lessLoaded(live);
            }
            if (host != null) {
                departures.depart(agent, host, cause(agent, berth));
            }
        }
        return tried;
    }

    private static boolean justHopped(Resident agent) {
        return agent.arrival != null && agent.arrival.cause() == Arrival.Cause.HOPPED;
    }

    private static Arrival.Cause cause(Resident agent, Berth berth) {
        if (justHopped(agent)) {
            return Arrival.Cause.DIVERTED;
        }
        return berth.down ? Arrival.Cause.RECOVERED : Arrival.Cause.DRAINED;
    }

    private ClusterMap.Host lessLoaded(List<ClusterMap.Host> live) {
        ClusterMap.Host one = live.get(seat.env().random().nextInt(live.size()));
        ClusterMap.Host other = live.get(seat.env().random().nextInt(live.size()));
        return seating.berth(one.name()).agents.size()
                        <= seating.berth(other.name()).agents.size()
                ? one
                : other;
    }

    /** Any host of the fleet that seems fit, and whose depot has credit. */
    private ClusterMap.@Nullable Host elsewhere(Resident agent) {
        List<ClusterMap.Host> hosts = seat.topology().map().hosts();
        for (int draw = 0; draw < HOST_DRAWS && !hosts.isEmpty(); draw++) {
            ClusterMap.Host host = hosts.get(seat.env().random().nextInt(hosts.size()));
            boolean here = host.depot() == seat.group();
            if ((!here || seating.berth(host.name()).inSession())
                    && departures.obstacle(host) == null
                    && departures.hasCredit(agent, host)) {
                return host;
            }
        }
        return null;
    }
}
