package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.broadcast.SystemAgents;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.state.AgentImage;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Health;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.parcel.Outbound;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.roster.RosterFrame;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A depot's evidence on a canary. A failure is part of its agent's health, so it outlasts this leader. Turns and rejections are
 * counted afresh, and together. Once a canary has ended, the agents that were paused under it are resumed.
 */
public final class CanaryWatch {
    private static final int PARDON_TICKS = 25;
    private static final int PARDONS_AT_ONCE = 1_000;
    private static final int EXAMPLE_CHARS = 500;
    /** Longer than a round of the roster's questions, in which the agent's next depot may have answered already. */
    private static final long LEAVER_NANOS = 7_000_000_000L;

    private final GroupContext<DepotRecord> context;
    private final Outbound outbound;
    private final Uplinks uplinks;
    /** All whose health names a canary, and some whose health did. */
    private final Set<Resident> marked = new LinkedHashSet<>();

    private @Nullable Canary step;
    private long turns;
    private long rejected;
    private String lastRejection = "";
    /** An agent that failed under a canary and has just left, or empty. No round is clean meanwhile. */
    private String leaver = "";

    private long leftNanos;
    private long ticks;
    private boolean pardoning;

    public CanaryWatch(GroupContext<DepotRecord> context, Outbound outbound, Uplinks uplinks) {
        this.context = context;
        this.outbound = outbound;
        this.uplinks = uplinks;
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
        if (step != null && step.includes(agent.name)) {
            Uplinks.Uplink uplink = uplinks.of(agent.host);
            if (uplink != null && step.equals(uplink.trying) && SystemAgents.ofType(agent.type) == null) {
                turns++;
            }
        }
    }

    public void rejected(Resident agent, String sender, String reason) {
        if (step != null && (step.includes(agent.name) || (!sender.startsWith("@") && step.includes(sender)))) {
            rejected++;
            lastRejection = clip(agent.name + " rejected one from " + sender + ": " + reason);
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
        Map<String, Health> blamed = new LinkedHashMap<>();
        for (Parcel parcel : outbound.parcels()) {
            if (parcel.cargo() instanceof AgentImage agent && agent.health().canary() == canary.id()) {
                blamed.put(agent.name(), agent.health());
            }
        }
        for (Resident agent : marked) {
            if (agent.session != null && !agent.ended && agent.health.canary() == canary.id()) {
                blamed.put(agent.name, agent.health);
            }
        }
        int paused = 0;
        String pause = "";
        noteLeavers();
        String failing = leaver;
        for (Map.Entry<String, Health> agent : blamed.entrySet()) {
            if (!agent.getValue().isPaused()) {
                failing = canary.includes(agent.getKey()) ? agent.getKey() : failing;
            } else if (paused++ == 0) {
                pause = clip(agent.getKey() + ": " + agent.getValue().reason());
            }
        }
        return new RosterFrame.CanaryHealth(
                canary, round, context.term(), turns, rejected, lastRejection, paused, pause, failing);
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
        for (Parcel parcel : outbound.parcels()) {
            if (parcel.cargo() instanceof AgentImage agent) {
                noteLeaver(agent.name(), agent.health());
            }
        }
    }

    private void noteLeaver(String name, Health health) {
        if (step != null && health.canary() == step.id() && (health.isPaused() || step.includes(name))) {
            leaver = name;
            leftNanos = context.env().nanos();
        }
    }

    private static String clip(String text) {
        return text.substring(0, Math.min(text.length(), EXAMPLE_CHARS));
    }

    public void tick() {
        ClusterMap map = context.topology().map();
        if (!Objects.equals(step, map.canary())) {
            step = map.canary();
            turns = 0;
            rejected = 0;
            lastRejection = "";
        }
        if (++ticks % PARDON_TICKS == 0 && (step != null || !marked.isEmpty())) {
            noteLeavers();
            marked.removeIf(agent -> agent.session == null || agent.health.canary() == 0);
            if (!pardoning && context.env().levels().current() >= Canary.LEVEL) {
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
