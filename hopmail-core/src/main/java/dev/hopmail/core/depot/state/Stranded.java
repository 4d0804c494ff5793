package dev.hopmail.core.depot.state;

import dev.hopmail.core.depot.state.compat.OldRule;
import dev.hopmail.core.uplink.Action;
import org.jspecify.annotations.Nullable;

/**
 * Effects for a host that their agent will not reach by choice. The leader refuses them by records of their own. A hop or
 * a move can commit ahead of those, and so notes the reason in each: once stranded, an effect never acts. It leaves a
 * command's end to the leader, since only that can ask whether a restore has locked the device.
 */
public final class Stranded {
    private static final String FORGOTTEN = "it names no host, and an earlier release did not keep which one its agent"
            + " means; give it one with: hopmail move";
    private static final String AMBIGUOUS = "it names no host, and its handler looked at the one that its agent had"
            + " asked to leave, by a hop that waited or had failed; to mean that host, write at(turn.host())";

    private Stranded() {}

    /** The reason for its refusal, or null if it is not stranded. */
    public static @Nullable String why(Resident agent, Effects.Pending effect) {
        String host = Binding.hostOf(agent, effect);
        if (!effect.attempts().stranded().isEmpty()) {
            return effect.attempts().stranded();
        } else if (!Binding.awaitsOtherHost(agent, effect)) {
            return followsFailedHop(agent, effect)
                    ? "it is bound to " + host
                            + ", but the hop failed, and only a crash or a drain took its agent there"
                    : null;
        } else if (host.equals(agent.wantedHost)) {
            return null;
        } else if (host.equals(Binding.UNDECIDED)) {
            return "it names no host, and its agent has chosen none since a hop failed";
        } else if (host.equals(Binding.FORGOTTEN)) {
            return FORGOTTEN;
        } else if (host.equals(Action.Act.AMBIGUOUS)) {
            return AMBIGUOUS;
        } else if (host.equals(Binding.chosenHost(agent))) {
            return null;
        }
        String why = host.equals(Binding.goal(agent)) ? ", but the hop failed" : "";
        return "it is bound to " + host + why + ", and its agent is on " + agent.host;
    }

    private static boolean followsFailedHop(Resident agent, Effects.Pending effect) {
        HopRequest request = agent.hopRequest;
        return request != null
                && request.failed()
                && !effect.released()
                && effect.act().hostImplied()
                && effect.act().host().equals(request.host());
    }

    /** Before its agent's host or destination changes. Effects after number {@code through} belong to that change. */
    static void refuse(Rules rules, Resident agent, long through) {
        if (agent.effects.size() == 0 || rules.follows(OldRule.HOPS_OVERTAKE_REFUSALS)) {
            return;
        }
        for (Effects.Pending effect : agent.effects.all().toList()) {
            String why = effect.number() <= through ? why(agent, effect) : null;
            if (why != null) {
                refuse(rules, agent, effect, why);
            }
        }
    }

    private static void refuse(Rules rules, Resident agent, Effects.Pending effect, String why) {
        if (effect.act().read() || effect.mayHaveActed() || rules.follows(OldRule.HOPS_PASS_LOCKS)) {
            new EffectRules(rules)
                    .abandon(new DepotRecord.Abandon(agent.name, agent.incarnation, effect.number(), false, why));
        } else {
            agent.effects.replace(effect.with(false, effect.attempts().stranding(why)));
        }
    }
}
