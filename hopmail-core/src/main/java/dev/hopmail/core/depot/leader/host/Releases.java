package dev.hopmail.core.depot.leader.host;

import dev.hopmail.api.Outcome;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.depot.leader.AgentSession;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;

/** Hands committed effects to their agent's host, one at a time for each device, until each has an outcome. */
public final class Releases {
    private static final long RETRY_NANOS = 250_000_000;

    private final GroupContext<DepotRecord> context;

    public Releases(GroupContext<DepotRecord> context) {
        this.context = context;
    }

    /** Starts over, for a new host or a new session. */
    public void restart(Resident agent) {
        AgentSession.of(agent).performing.clear();
        review(agent);
    }

    /** After a turn, which matters only if it recorded an effect. */
    public void turned(Resident agent) {
        if (agent.effects.recorded() != AgentSession.of(agent).effectsSeen) {
            review(agent);
        }
    }

    private void review(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        stay.effectsSeen = agent.effects.recorded();
        if (agent.effects.size() == 0 || stay.host == null || !stay.host.inSession()) {
            return;
        }
        for (Effects.Pending effect : agent.effects.heads()) {
            if (effect.unknown() || !stay.performing.add(effect.number())) {
                continue;
            }
            long deadline = effect.act().deadlineMicros();
            if (!effect.needsRelease()) {
                perform(agent, effect, effect.act().atMostOnce());
            } else if (deadline != 0 && context.env().micros() > deadline) {
                context.propose(new DepotRecord.EndEffect(new HostFrame.Performed(
                        agent.name,
                        agent.incarnation,
                        effect.number(),
                        Outcome.Status.EXPIRED,
                        "its deadline passed")));
            } else {
                context.propose(new DepotRecord.Release(agent.name, agent.incarnation, effect.number()));
            }
        }
    }

    /** For an effect that must not be retried, only its release's commit leads here without {@code recall}. */
    public void perform(Resident agent, Effects.Pending effect, boolean recall) {
        HostSessions.tell(
                agent, new DepotFrame.Perform(agent.name, agent.incarnation, effect.number(), effect.act(), recall));
    }

    public void performed(Resident agent, HostFrame.Performed attempt) {
        Effects.Pending effect = agent.effects.head(attempt.number());
        if (effect == null || attempt.incarnation() != agent.incarnation) {
            return;
        }
        if (attempt.status() != Outcome.Status.UNKNOWN || effect.act().atMostOnce()) {
            context.propose(new DepotRecord.EndEffect(attempt));
            return;
        }
        context.env().schedule(RETRY_NANOS, () -> {
            if (agent.session != null && AgentSession.of(agent).performing.remove(attempt.number())) {
                review(agent);
            }
        });
    }

    public void ended(Resident agent, long number) {
        context.count(Counter.EFFECTS_FINISHED);
        AgentSession.of(agent).performing.remove(number);
        review(agent);
    }
}
