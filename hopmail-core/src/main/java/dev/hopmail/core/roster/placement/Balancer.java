package dev.hopmail.core.roster.placement;

import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.cluster.ClusterMap.Move;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.roster.Decision;
import dev.hopmail.core.roster.HostChanges;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The moves that the roster's leader makes by itself: to an added server's depot, off a hot leader, and back again. */
public final class Balancer {
    private static final long REST_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long SHUNNED_NANOS = TimeUnit.MINUTES.toNanos(10);
    private static final int RETURNS_AT_ONCE = 4;
    // Each takes a pass over all hosts, and a hundred would keep the leader silent until it was deposed.
    private static final int FILLED_AT_ONCE = 12;

    private final Env env;
    private final DistrictLoads loads;
    /** By host, until when it is left where it is. */
    private final Map<String, Long> resting = new HashMap<>();
    /** By depot, until when it is given no hosts, since one could not move there. */
    private final Map<Integer, Long> shunned = new HashMap<>();

    public Balancer(Env env) {
        this.env = env;
        this.loads = new DistrictLoads(env);
    }

    public static void set(Decision decision, boolean on) {
        if (decision.state.balance.on != on) {
            decision.records.add(new RosterRecord.Balancing(on));
            decision.audit("balance hosts", on ? "on" : "off", "");
        }
    }

    public void heard(int depot, DistrictFrame.Work report) {
        loads.heard(depot, report);
    }

    /** Once a second. It makes one change of the map at most. */
    public void review(Decision decision, Set<String> up) {
        Topology topology = decision.state.topology();
        Stream.of(resting, shunned).forEach(times -> times.values().removeIf(until -> env.nanos() - until > 0));
        topology.movingHosts().forEach(host -> noteMove(host.name(), host.movingFrom(), host.depot()));
        if (decision.state.balance.on) {
            HostChanges changes = new HostChanges(decision, up);
            Shedding shedding = new Shedding(topology, loads, this::rested, this::takesHosts);
            if (!fill(decision, topology, changes) && !shed(decision, topology, shedding, changes)) {
                giveBack(decision, topology, shedding, changes);
            }
        }
    }

    private boolean movable(Host host) {
        // A drained host would cease to be safe to switch off.
        return host.move() == null && !host.draining() && loads.known(host.depot());
    }

    /** Only moves that follow the load could flap. An added server takes its share once, and need not wait. */
    private boolean rested(Host host) {
        return movable(host) && !resting.containsKey(host.name());
    }

    private boolean takesHosts(int depot) {
        return loads.known(depot) && !shunned.containsKey(depot);
    }

    private boolean fill(Decision decision, Topology topology, HostChanges changes) {
        HostShares shares = new HostShares(topology, loads, this::movable);
        List<Integer> ready = new ArrayList<>(decision.state.balance.filling);
        ready.removeIf(depot -> !takesHosts(depot));
        if (ready.size() > FILLED_AT_ONCE) {
            Collections.shuffle(ready, env.random());
        }
        for (int depot : ready.subList(0, Math.min(ready.size(), FILLED_AT_ONCE))) {
            if (shares.step(depot)) {
                decision.records.add(new RosterRecord.Filling(depot, false));
            }
        }
        return begin(changes, shares.moves(), "an added server takes its share");
    }

    private boolean shed(Decision decision, Topology topology, Shedding shedding, HostChanges changes) {
        for (int depot : topology.depots()) {
            Map<Host, Integer> moves = loads.known(depot) && loads.hot(depot) ? shedding.relieve(depot) : Map.of();
            if (!moves.isEmpty()) {
                begin(changes, moves, "the leader was " + loads.busy(depot) + "% busy");
                moves.forEach((host, target) -> {
                    int lender = decision.state.balance.lent.getOrDefault(host.name(), depot);
                    decision.records.add(new RosterRecord.Lent(host.name(), lender == target ? 0 : lender));
                });
                return true;
            }
        }
        return false;
    }

    /** One host for each lender at a time, so that the next is judged by what this one did. */
    private void giveBack(Decision decision, Topology topology, Shedding shedding, HostChanges changes) {
        Map<Host, Integer> moves = new LinkedHashMap<>();
        decision.state.balance.lent.forEach((name, lender) -> {
            Host host = topology.host(name);
            if (host == null) {
                decision.records.add(new RosterRecord.Lent(name, 0));
            } else if (moves.size() < RETURNS_AT_ONCE
                    && !moves.containsValue(lender)
                    && shedding.canReturn(host, lender)) {
                moves.put(host, lender);
            }
        });
        begin(changes, moves, "the load has passed");
    }

    private boolean begin(HostChanges changes, Map<Host, Integer> moves, String why) {
        changes.begin(moves, List.of(), ", since " + why, true);
        moves.forEach((host, target) -> noteMove(host.name(), host.depot(), target));
        return !moves.isEmpty();
    }

    private void noteMove(String host, int from, int to) {
        resting.put(host, env.nanos() + REST_NANOS);
        loads.changing(from);
        loads.changing(to);
    }

    /** Calls off a move that any leader of the roster began, if it cannot go on. An operator's waits, with a note if its host is cut off. */
    public void callOff(Decision decision, Set<String> up, DistrictFrame.Stuck stuck) {
        Host host = decision.state.topology().host(stuck.host());
        Move move = host == null ? null : host.move();
        if (host == null || move == null || move.version() != stuck.version()) {
            return;
        }
        if (move.optional()) {
            shunned.put(host.depot(), env.nanos() + SHUNNED_NANOS);
            new HostChanges(decision, up)
                    .begin(Map.of(host, host.movingFrom()), List.of(), ", since " + stuck.why(), false);
        } else if (!move.cutOff()
                && stuck.why().equals(DistrictFrame.Stuck.CUT_OFF)
                && env.levels().current() >= Move.CUT_OFF_LEVEL) {
            Host marked = host.withMove(new Move(move.from(), move.version(), false, true));
            decision.records.add(RosterRecord.Edited.ofHosts(List.of(marked)));
        }
    }
}
