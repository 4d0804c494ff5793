package dev.hopmail.core.depot.state;

import dev.hopmail.core.depot.state.compat.OldRule;
import dev.hopmail.core.uplink.Input;
import java.util.List;

/** Which deaths of hosts count against an agent, and what clears it. */
final class BlameRules {
    private BlameRules() {}

    /** Before its copy is fenced, and before it is given a new arrival. */
    static void hostLost(Rules rules, Resident agent, long hostAheadMicros) {
        if (rules.follows(OldRule.EVERY_DEATH_COUNTS)) {
            agent.health = agent.health.afterHostLossCountingAnyInput();
            return;
        }
        Suspicion suspicion = agent.attachment == 0 ? null : Suspicion.of(agent, rules.micros, hostAheadMicros);
        if (suspicion != null) {
            Health after = rules.follows(OldRule.STRIKES_ACROSS_INPUTS)
                    ? agent.health.afterHostLossCountingAnyInput()
                    : agent.health.afterHostLoss();
            agent.health = after.suspecting(suspicion);
            rules.state.harm.countIfPaused(rules, agent);
        }
    }

    /** Before the effect is tried again. Its agent would otherwise carry it to host after host. */
    static void attemptLost(Rules rules, Resident agent, Holders before, Effects.Pending effect) {
        Holders holders = effect.attempts().holders();
        if (holders.mayEndHosts() && holders.open().size() > before.open().size()) {
            agent.health = agent.health.pausedFor("its host was lost "
                    + holders.open().size() + " times while "
                    + effect.act().connector() + " performed " + effect.act().id(agent.name, effect.number())
                    + " on " + effect.act().device() + "; withdraw that, or resume the agent to try it again");
            rules.detach(agent);
            rules.state.recount(agent);
        }
    }

    static void pardon(Rules rules, DepotRecord.Pardon pardon) {
        Resident agent = rules.state.agent(pardon.agent());
        if (agent != null && agent.health.isPaused() && agent.health.canary() == pardon.canary()) {
            rules.state.edit(agent);
            OrderEnd.settle(agent, rules.depot());
            agent.health = agent.health.resumed();
            rules.reattach(agent);
            rules.state.recount(agent);
            rules.events.pardoned(agent);
        }
    }

    /** Its announced turn, if it has one, no longer runs. */
    static void turnStopped(DepotState state, Resident agent) {
        if (agent.health.starting() != null) {
            agent.health = agent.health.afterStarting(null);
            state.recount(agent);
        }
    }

    /** A turn has passed, of an agent that has failed or lost a host. */
    static void turnPassed(Rules rules, Resident agent, Input input) {
        List<Input> suspects = rules.follows(OldRule.STRIKES_ACROSS_INPUTS)
                ? List.of()
                : agent.health.suspects().stream()
                        .filter(other -> !other.equals(input) && agent.has(other))
                        .toList();
        if (rules.follows(OldRule.EVERY_DEATH_COUNTS)) {
            boolean idle = agent.mailbox().size() == 0
                    && (input.kind() == Input.Kind.TIMER || agent.memory().timerCount() == 0);
            agent.health = agent.health.afterTurn(input, input.kind() == Input.Kind.ENTRY || idle);
        } else {
            Input awaited = agent.health.awaited();
            if (awaited != null && (awaited.equals(input) || !agent.has(awaited))) {
                agent.health = agent.health.awaiting(null);
            }
            Suspicion before = agent.health.suspicion();
            Suspicion left = before == null ? null : before.afterTurn(agent, input, rules.micros);
            agent.health = agent.health.suspecting(left).afterTurn(input, left == null && suspects.isEmpty());
        }
        // A timer that failed may since have been cancelled by another turn.
        Input failed = agent.health.failed();
        if (failed != null && !agent.has(failed)) {
            agent.health = agent.health.withoutFailure();
        }
        if (!rules.follows(OldRule.STRIKES_ACROSS_INPUTS) && !agent.health.fine()) {
            agent.health = agent.health.withSuspects(suspects);
        }
    }
}
