package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.broadcast.SystemAgents;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.state.AgentImage;
import dev.hopmail.core.depot.state.DepotItem;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Health;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.roster.protocol.RosterFrame;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A depot's evidence on a canary. Its harm is committed with its cause, and the count of its turns a tick later.
 * Once a canary has ended, the agents that were paused under it are resumed.
 */
public final class CanaryWatch {
    private static final int PARDON_TICKS = 25;
    private static final int PARDONS_AT_ONCE = 1_000;

    /** Longer than a round of the roster's questions, in which the agent's next depot may have answered already. */
    private static final long LEAVER_NANOS = 7_000_000_000L;

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final Uplinks uplinks;
    /** All whose health names a canary, and some whose health did. */
    private final Set<Resident> marked = new LinkedHashSet<>();

    private @Nullable Canary step;
    private long turns;
    private long oldTurns;
    private boolean unproposed;

    /** An agent that has just left while it was failing, or empty. No round is clean meanwhile. */
    private String leaver = "";

    private long leftNanos;
    private long ticks;
    private boolean pardoning;

    public CanaryWatch(GroupContext<DepotRecord> context, DepotState state, Uplinks uplinks) {
        this.context = context;
        this.state = state;
        this.uplinks = uplinks;
        if (context.topology().map().canary() != null) {
            // Only the last leader knew who had just left.
            leaver = "any agent that left depot " + context.group() + " before its election";
            leftNanos = context.env().nanos();
        }
    }

    /** For an agent that is new to this leader, or has failed or announced a turn. */
    public void see(Resident agent) {
        if (agent.health.canary() != 0) {
            marked.add(agent);
        }
    }

    /** The turns ahead of its word may have run the old code. */
    public void trying(Uplinks.Uplink uplink, Canary canary) {
        context.afterCommit(() -> uplink.trying = canary);
    }

    public void turned(Resident agent) {
        if (step != null && step.includes(agent.name) && SystemAgents.ofType(agent.type) == null) {
            Uplinks.Uplink uplink = uplinks.of(agent.host);
            if (uplink != null && step.equals(uplink.trying)) {
                turns++;
            } else {
                oldTurns++;
            }
            unproposed = true;
        }
    }

    /** A deposed leader would not know of the latest failures. */
    public void asked(RosterFrame.AskHealth question) {
        context.confirm(() -> {
            if (question.canary().equals(step)) {
                context.tellMembers(ClusterMap.ROSTER, report(question.canary(), question.round()));
            }
        });
    }

    private RosterFrame.CanaryHealth report(Canary canary, long round) {
        noteLeavers();
        String failing = marked.stream()
                .filter(agent -> !agent.ended && isFailing(agent.name, agent.health))
                .map(agent -> agent.name)
                .findFirst()
                .orElse(leaver);
        DepotItem.Harm harm = state.harm.of(canary.id());
        return new RosterFrame.CanaryHealth(
                canary,
                round,
                context.term(),
                turns,
                harm.rejected(),
                harm.rejection(),
                harm.paused(),
                harm.pause(),
                failing,
                oldTurns);
    }

    /** Whether it is of the share, and may yet be paused. */
    private boolean isFailing(String name, Health health) {
        return step != null && health.canary() == step.id() && !health.isPaused() && step.includes(name);
    }

    private void noteLeavers() {
        if (context.env().nanos() - leftNanos > LEAVER_NANOS) {
            leaver = "";
        }
        for (Resident agent : marked) {
            if (agent.session == null && !agent.ended) {
                noteLeaver(agent.name, agent.health);
            }
        }
        for (Parcel parcel : state.outbound.parcels()) {
            if (parcel.cargo() instanceof AgentImage agent) {
                noteLeaver(agent.name(), agent.health());
            }
        }
    }

    private void noteLeaver(String name, Health health) {
        if (isFailing(name, health)) {
            leaver = name;
            leftNanos = context.env().nanos();
        }
    }

    public void tick() {
        ClusterMap map = context.topology().map();
        if (!Objects.equals(step, map.canary())) {
            step = map.canary();
            turns = step == null ? 0 : state.harm.turnsIn(step).turns();
            oldTurns = step == null ? 0 : state.harm.turnsIn(step).oldTurns();
        }
        if (step != null && unproposed) {
            unproposed = false;
            context.propose(new DepotRecord.Tried(step, turns, oldTurns));
        }
        if (++ticks % PARDON_TICKS == 0 && (step != null || !marked.isEmpty())) {
            noteLeavers();
            marked.removeIf(agent -> agent.session == null || agent.health.canary() == 0);
            if (!pardoning) {
                pardon(map);
            }
        }
    }

    private void pardon(ClusterMap map) {
        List<Resident> due = marked.stream()
                .filter(agent -> agent.health.isPaused() && hasEnded(agent.health.canary(), map))
                .limit(PARDONS_AT_ONCE)
                .toList();
        if (!due.isEmpty()) {
            due.forEach(agent -> context.propose(new DepotRecord.Pardon(agent.name, agent.health.canary())));
            pardoning = true;
            context.afterCommit(() -> pardoning = false);
        }
    }

    /** A host may have a newer map than this leader, with a canary that has only just begun. */
    private static boolean hasEnded(long id, ClusterMap map) {
        return id <= map.version() && (map.canary() == null || map.canary().id() != id);
    }
}
