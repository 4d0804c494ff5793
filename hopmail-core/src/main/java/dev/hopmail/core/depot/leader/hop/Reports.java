package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.api.Arrival;
import dev.hopmail.client.Location;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.state.DepotItem;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.route.LastLane;
import dev.hopmail.core.route.RouteFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Selective update: tells an agent's home when it has rested, its chain is at the limit, mail has missed it, or its
 * host failed. Until then pointers are enough, and a pointer goes only once the home knows at least as much.
 */
public final class Reports {
    // A backstop: a home's new leader is told again at once.
    private static final long RETRY_NANOS = 2_000_000_000;
    private static final int RETRIES_PER_TICK = 16;
    private static final int REPORTS_PER_TICK = 256;
    // Homes know of nearly all of these already, and mail that misses one has it reported at once.
    private static final int INHERITED_PER_TICK = 32;
    // From all depots together, to a home's new leader, which has mail to route first.
    private static final int RETOLD_PER_TICK = 256;
    private static final int LOOKS_PER_TICK = 1_000;

    private record Resting(Resident agent, long incarnation, long due) {}

    private record Sent(Location location, long retryAt) {}

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final long inheritedDue;
    private final ArrayDeque<Resting> resting = new ArrayDeque<>();
    private final Set<Integer> homesToTell = new HashSet<>();
    /** Those of these that are {@link #inDoubt} are reported at leisure: a leader here or at their home may have lost a report. */
    private Iterator<Resident> unreviewed;

    private Predicate<Resident> inDoubt = _ -> true;
    private int doubtedPerTick = INHERITED_PER_TICK;

    /** Unacknowledged, one for each agent, in the order of their retries. */
    private final Map<String, Sent> sent = new LinkedHashMap<>();
    // The newest departure whose pointer may have expired. An earlier leader may have let any go.
    private long forgottenThrough;

    public Reports(GroupContext<DepotRecord> context, DepotState state) {
        this.context = context;
        this.state = state;
        this.unreviewed = state.totals.directory.iterator();
        this.forgottenThrough = state.outbound.departures();
        this.inheritedDue = context.env().nanos() + context.tuning().restMillis() * 1_000_000L;
    }

    public void seated(Resident agent) {
        if (agent.incarnation == 1) {
            HopState.of(agent).homeKnows = true;
        } else if (atChainLimit(agent) || agent.lastCause() == Arrival.Cause.RECOVERED) {
            report(agent);
        } else {
            rest(agent);
        }
    }

    /** Reports the agent if it is still on this host after a rest. */
    private void rest(Resident agent) {
        resting.add(new Resting(
                agent,
                agent.incarnation,
                context.env().nanos() + context.tuning().restMillis() * 1_000_000L));
    }

    boolean atChainLimit(Resident agent) {
        return agent.chain >= context.tuning().chainLimit() && !HopState.of(agent).homeKnows;
    }

    /** Reports the agent unless its home has been told of this stay. */
    public void ensure(Resident agent) {
        if (HopState.of(agent).homeKnows) {
            return;
        }
        Sent earlier = sent.get(agent.name);
        if (earlier == null || earlier.location().incarnation() < AgentSession.of(agent).firstIncarnation) {
            report(agent);
        }
    }

    private void report(Resident agent) {
        Departures.observe(context, Observer.HopStep.BEFORE_HOME_TOLD, agent);
        send(agent.name, new Location(agent.host, context.group(), agent.incarnation));
    }

    private void send(String agent, Location location) {
        sent.remove(agent);
        sent.put(agent, new Sent(location, context.env().nanos() + RETRY_NANOS));
        int home = context.topology().homeOf(agent);
        if (context.connected(home)) {
            context.send(home, new RouteFrame.Report(agent, location));
        }
    }

    /** Whether pointers still name every agent that has left since that count of departures, and has not come back. */
    public boolean remembersSince(long departures) {
        return forgottenThrough <= departures;
    }

    public void retired(Resident agent) {
        List<LastLane> lanes = new ArrayList<>();
        agent.outside.forEach(
                (sender, lane) -> lanes.add(new LastLane(sender, agent.name, lane.epoch(), lane.last(), null)));
        agent.sources.forEach((source, mark) -> lanes.add(
                new LastLane(source, agent.name, 0, mark.current().latest().last(), mark)));
        context.send(context.topology().homeOf(agent.name), new RouteFrame.Retired(agent.name, lanes));
    }

    /** Takes a home's acknowledgment, and gives the resident that it concerns, if any. */
    public @Nullable Resident recorded(RouteFrame.Recorded recorded) {
        String name = recorded.agent();
        Sent report = sent.get(name);
        if (report != null && report.location().incarnation() <= recorded.incarnation()) {
            sent.remove(name);
        }
        DepotItem.Pointer pointer = state.pointers.get(name);
        if (pointer != null && pointer.next().incarnation() <= recorded.incarnation() && expired(pointer)) {

            forgottenThrough = Math.max(forgottenThrough, pointer.departure());
            context.proposeLazily(new DepotRecord.Expire(name, pointer.next().incarnation()));
        }
        Resident agent = state.agent(name);
        if (agent != null && recorded.incarnation() == RouteFrame.Recorded.RETIRED) {
            context.proposeLazily(new DepotRecord.Bury(name));
        } else if (agent != null && recorded.incarnation() >= AgentSession.of(agent).firstIncarnation) {
            HopState.of(agent).homeKnows = true;
        }
        return agent;
    }

    /** Also true of a pointer from the far future, which a clock that jumped would otherwise leave for ever. */
    private boolean expired(DepotItem.Pointer pointer) {
        return Math.abs(context.env().micros() - pointer.micros())
                >= context.tuning().pointerTtlMillis() * 1000L;
    }

    public void leaderChanged(int home) {
        if (context.justChanged(home) && context.topology().homes().contains(home)) {
            // Nothing shows whether it has gone back, and lost reports that it had acknowledged.
            homesToTell.add(home);
        }
        sent.forEach((agent, report) -> {
            if (context.topology().homeOf(agent) == home) {
                context.send(home, new RouteFrame.Report(agent, report.location()));
            }
        });
    }

    public void tick() {
        long now = context.env().nanos();
        for (int i = 0;
                i < REPORTS_PER_TICK
                        && !resting.isEmpty()
                        && now - resting.getFirst().due() >= 0;
                i++) {
            Resting rested = resting.remove();
            if (rested.agent().session != null && rested.agent().incarnation == rested.incarnation()) {
                report(rested.agent());
            }
        }
        if (!unreviewed.hasNext() && !homesToTell.isEmpty()) {
            Set<Integer> homes = Set.copyOf(homesToTell);
            homesToTell.clear();
            doubtedPerTick = Math.clamp(
                    (long) RETOLD_PER_TICK
                            * homes.size()
                            / context.topology().depots().size(),
                    1,
                    INHERITED_PER_TICK);
            unreviewed = state.totals.directory.iterator();
            inDoubt = agent -> homes.contains(context.topology().homeOf(agent.name));
        }
        for (int looks = 0, told = 0;
                looks < LOOKS_PER_TICK && told < doubtedPerTick && unreviewed.hasNext() && now - inheritedDue >= 0;
                looks++) {
            Resident agent = unreviewed.next();
            if (!agent.ended && inDoubt.test(agent)) {
                report(agent);
                told++;
            }
        }
        for (int i = 0; i < RETRIES_PER_TICK && !sent.isEmpty(); i++) {
            Map.Entry<String, Sent> oldest = sent.entrySet().iterator().next();
            if (now - oldest.getValue().retryAt() < 0) {
                break;
            }
            send(oldest.getKey(), oldest.getValue().location());
        }
    }

    /** Asks the homes to confirm the oldest pointers. Slower than a commit, so that none is asked about twice. */
    public void reviewPointers(int limit) {
        int reviewed = 0;
        for (DepotItem.Pointer pointer : state.pointers.values()) {
            if (reviewed++ == limit || !expired(pointer)) {
                break;
            }
            if (!sent.containsKey(pointer.agent())) {
                send(pointer.agent(), pointer.next());
            }
        }
    }
}
