package dev.hopmail.core.depot.state;

import dev.hopmail.core.depot.state.compat.OldRule;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.uplink.Caution;
import dev.hopmail.core.uplink.Crash;
import dev.hopmail.core.uplink.Input;
import java.util.List;

/** Which deaths of hosts count against an agent, and what clears it. */
final class BlameRules {
    private static final long SAME_LOSS_MICROS = 1_000_000;

    private BlameRules() {}

    /** Before its copy is fenced, and before it is given a new arrival. */
    static void hostLost(Rules rules, Resident agent, long hostAheadMicros) {
        if (rules.follows(OldRule.EVERY_DEATH_COUNTS)) {
            agent.health = agent.health.afterHostLossCountingAnyInput();
            return;
        }
        countInStreaks(agent);
        Suspicion suspicion = agent.attachment == 0 ? null : Suspicion.of(agent, rules.micros, hostAheadMicros);
        if (suspicion == null) {
            lostWhileIdle(rules, agent);
            return;
        }
        if (rules.follows(OldRule.LOSSES_PAUSE)) {
            Health after = rules.follows(OldRule.STRIKES_ACROSS_INPUTS)
                    ? agent.health.afterHostLossCountingAnyInput()
                    : agent.health.afterHostLossWithoutEvidence();
            agent.health = after.suspecting(suspicion);
            rules.state.harm.countIfPaused(rules, agent);
            return;
        }
        Deaths deaths = agent.health.deaths();
        if (deaths.caution() != Caution.NONE && agent.health.starting() == null) {
            // It would have announced any turn, so none was running.
            lostWhileIdle(rules, agent);
            return;
        }
        boolean afresh = !deaths.implicated() && suspicion.hasAnotherCause(agent.health);
        if (agent.health.failed() == null) {
            // What ran at the last loss has passed since.
            deaths = deaths.withoutRelapses();
        }
        deaths = (afresh ? deaths.afterHeadway() : deaths).afterLoss();
        Input running = agent.health.starting();
        agent.health = agent.health.afterLoss(running == null ? deaths.withoutRelapses() : deaths, suspicion);
        if (running != null && deaths.relapsesEndHosts()) {
            agent.health = agent.health
                    .with(deaths.rested())
                    .afterEndingHost(running, "its host was lost each time that it ran, and never while it waited");
            rules.state.harm.countIfPaused(rules, agent);
        }
    }

    private static void countInStreaks(Resident agent) {
        if (agent.effects.size() == 0) {
            return;
        }
        for (Effects.Pending effect : agent.effects.heads()) {
            Holders.Streak streak = effect.attempts().holders().streak();
            if (streak != null) {
                agent.effects.replace(with(effect, streak.afterHostLoss()));
            }
        }
    }

    private static Effects.Pending with(Effects.Pending effect, Holders.Streak streak) {
        Effects.Attempts attempts = effect.attempts();
        return effect.with(effect.released(), attempts.with(attempts.holders().with(streak)));
    }

    /** Its hosts are lost without its help. That clears it, unless another may be a killer too, and end the host while this one waits. */
    private static void lostWhileIdle(Rules rules, Resident agent) {
        Deaths deaths = agent.health.deaths();
        if (deaths.mayBeExcused() && Feature.SHARED_BLAME.existsAt(rules.format) && anotherSuspectRan(rules, agent)) {
            agent.health = agent.health.with(deaths.afterExcusedLoss());
        } else if (deaths.relapses() > 0 || deaths.isKeptApart()) {
            agent.health = agent.health.with(deaths.withoutRelapses().withoutSharedCrashes());
        }
    }

    /** The other's record of the same loss may come before or after. */
    private static boolean anotherSuspectRan(Rules rules, Resident agent) {
        for (Resident other : rules.state.totals.directory.unusual()) {
            Health health = other.health;
            Suspicion last = health.suspicion();
            boolean justCounted =
                    health.deaths().relapses() > 0 && last != null && rules.micros - last.micros() < SAME_LOSS_MICROS;
            if (!other.equals(agent)
                    && other.host.equals(agent.host)
                    && health.restMicros() > 0
                    && (health.starting() != null || justCounted)) {
                return true;
            }
        }
        return false;
    }

    static void endRest(Rules rules, DepotRecord.EndRest end) {
        Resident agent = rules.state.agent(end.agent());
        if (agent != null && agent.health.isResting()) {
            rules.state.edit(agent);
            agent.health = agent.health.with(agent.health.deaths().rested());
            rules.reattach(agent);
            rules.state.recount(agent);
        }
    }

    /** A host has started again, and says that its last process ended itself while this agent was at work. */
    static void crashed(Rules rules, Resident agent, Crash crash) {
        if (agent.ended
                || agent.health.deaths().knows(crash)
                || agent.health.deaths().outdates(crash, rules.micros)) {
            return;
        }
        Input input = crash.input() == null ? null : asSaved(agent, crash.input());
        boolean struck = input != null && crash.singledOut() && agent.has(input);
        Caution before = agent.health.caution();
        Deaths deaths = agent.health
                .deaths()
                .keeping(agent::has)
                .after(crash, struck ? input : null, rules.micros, Feature.SHARED_BLAME.existsAt(rules.format));
        agent.health = agent.health.with(deaths);
        if (input != null && !agent.health.isPaused()) {
            if ((struck && deaths.inputsEndHosts(crash)) || (crash.onlyHandler() && deaths.handlersEndHosts())) {
                agent.health = agent.health
                        .afterEndingHost(input, "its host died again and again, of a halt, a crash or a full heap")
                        .blaming(crash.canary());
                rules.state.harm.countIfPaused(rules, agent);
                rules.detach(agent);
                rules.events.failed(agent);
            }
        }
        if (crash.attempt() && deaths.attemptsEndHosts() && !agent.health.isPaused()) {
            agent.effects
                    .headStream()
                    .filter(effect ->
                            !effect.unknown() && effect.attempts().holders().mayEndHosts())
                    .findFirst()
                    .ifPresent(effect -> pauseFor(rules, agent, effect));
        }
        if (agent.attachment != 0 && before != Caution.APART && agent.health.caution() == Caution.APART) {
            rules.reattach(agent);
        }
    }

    /** A client's message may run before it is saved, under its lane's number negated. Its post is ahead in the log. */
    static Input asSaved(Resident agent, Input input) {
        OutsideLane lane = input.kind() == Input.Kind.ENTRY
                        && input.seq() < 0
                        && !input.key().isEmpty()
                ? agent.outside.get(input.key().substring(1))
                : null;
        OutsideLane.Slot slot = lane == null ? null : lane.slot(-input.seq());
        return slot == null ? input : new Input(Input.Kind.ENTRY, input.key(), slot.entry());
    }

    /** Gives the effect as it is to be tried again. Its agent must not carry it to host after host. */
    static Effects.Pending attemptLost(Rules rules, Resident agent, Holders before, Effects.Pending effect) {
        Effects.Attempts attempts = effect.attempts();
        int lost = attempts.holders().open().size();
        if (!attempts.holders().mayEndHosts() || lost <= before.open().size()) {
            return effect;
        }
        Holders.Streak streak = Holders.Streak.after(attempts.holders().streak(), attempts.made());
        Effects.Pending counted = Feature.SHARED_BLAME.existsAt(rules.format) ? with(effect, streak) : effect;
        if (rules.follows(OldRule.LOSSES_PAUSE)
                || streak.endsHosts()
                || agent.health.deaths().at(rules.micros).attemptsEndHosts()) {
            pauseFor(rules, agent, effect);
            return counted;
        }
        return counted.with(false, counted.attempts().putOff(attempts.error(), rules.micros, Deaths.restMicros(lost)));
    }

    private static void pauseFor(Rules rules, Resident agent, Effects.Pending effect) {
        agent.health = agent.health.pausedFor("its host was lost "
                + effect.attempts().holders().open().size() + " times while "
                + effect.act().connector() + " performed " + effect.act().id(agent.name, effect.number())
                + " on " + effect.act().device() + "; withdraw that, or resume the agent to try it again");
        rules.detach(agent);
        rules.state.recount(agent);
    }

    static void pardon(Rules rules, DepotRecord.Pardon pardon) {
        Resident agent = rules.state.agent(pardon.agent());
        if (agent != null && agent.health.isPaused() && agent.health.canary() == pardon.canary()) {
            rules.state.edit(agent);
            OrderEnd.settle(agent, rules.depot());
            agent.health = agent.health.resumed().closedAt(rules.micros);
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
            Deaths deaths = agent.health
                    .deaths()
                    .at(rules.micros)
                    .keeping(struck -> !struck.equals(input) && agent.has(struck));
            agent.health = agent.health.suspecting(left).afterTurn(input, left == null && suspects.isEmpty());
            deaths = input.kind() == Input.Kind.ENTRY ? deaths.afterMail() : deaths;
            deaths = left == null ? deaths.afterHeadway() : deaths;
            if (!deaths.equals(agent.health.deaths())) {
                agent.health = agent.health.with(deaths);
            }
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
