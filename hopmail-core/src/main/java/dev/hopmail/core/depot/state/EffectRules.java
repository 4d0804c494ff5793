package dev.hopmail.core.depot.state;

import dev.hopmail.api.AttemptException.Reach;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Outcome.Status;
import dev.hopmail.api.Payload;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.depot.state.compat.OldRule;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.route.Ticket;
import dev.hopmail.core.uplink.HostFrame;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Commits each attempt at an effect before it is made, and then its end, from the current incarnation only. */
final class EffectRules {
    private final Rules rules;

    EffectRules(Rules rules) {
        this.rules = rules;
    }

    void release(DepotRecord.Release release) {
        Resident agent = rules.state.edit(release.agent(), release.incarnation());
        Effects.Pending effect = open(agent, release.effect());
        if (agent != null && effect != null && !effect.released()) {
            Effects.Attempts attempts = rules.follows(OldRule.ATTEMPTS_UNCOUNTED)
                    ? effect.attempts()
                    : effect.attempts().next();
            if (!rules.follows(OldRule.ATTEMPTS_WITHOUT_HOLDERS)) {
                attempts = attempts.with(attempts.holders().givenTo(new Holders.Holder(agent.host, release.boot())));
            }
            Effects.Pending released = effect.with(true, attempts);
            agent.effects.replace(released);
            if (!rules.follows(OldRule.ATTEMPTS_WITHOUT_HOLDERS)) {
                agent.effects.noteRelease(agent.arrivedAs);
            }
            rules.events.released(agent, released);
        }
    }

    private static Effects.@Nullable Pending open(@Nullable Resident agent, long number) {
        Effects.Pending effect = agent == null ? null : agent.effects.get(number);
        return effect == null || effect.unknown() ? null : effect;
    }

    void end(DepotRecord.EndEffect end) {
        Resident agent = rules.state.edit(end.agent(), end.incarnation());
        Effects.Pending effect = open(agent, end.effect());
        if (agent != null && effect != null && (end.status() != Status.EXPIRED || !effect.released())) {
            finish(agent, effect, end.status(), end.detail());
        }
    }

    void endAttempt(DepotRecord.EndAttempt end) {
        HostFrame.Performed attempt = end.attempt();
        Resident agent = rules.state.agent(attempt.agent());
        Effects.Pending effect = open(agent, attempt.number());
        // Word that an earlier attempt was not sent says nothing about the one under way.
        if (agent == null
                || agent.arrivedAs != attempt.incarnation()
                || effect == null
                || !effect.released()
                || effect.attempts().made() != attempt.attempt()) {
            return;
        }
        rules.state.edit(agent);
        String detail = attempt.detail();
        Effects.Attempts before = effect.attempts();
        Effects.Pending answered =
                effect.with(false, before.with(before.holders().answered()));
        switch (attempt.result()) {
            case ACTED -> finish(agent, effect, Status.CONFIRMED, detail, attempt.value());
            case REFUSED -> refused(agent, answered, detail);
            case LATE -> abandon(agent, answered, Status.EXPIRED, withLastError(detail, effect));
            case LOST -> {
                Effects.Pending lost = effect.with(false, lost(effect, detail));
                if (attempt.repeatable() && before.withdrawnBy().isEmpty()) {
                    lost = BlameRules.attemptLost(rules, agent, before.holders(), lost);
                }
                retryOrEnd(agent, lost, attempt);
            }
            case PUT_OFF ->
                retryOrEnd(agent, effect.with(false, before.putOff(detail, rules.micros, end.waitMicros())), attempt);
            case FAILED -> {
                retryOrEnd(
                        agent,
                        effect.with(false, before.failure(attempt.reach(), detail, rules.micros, end.waitMicros())),
                        attempt);
            }
        }
    }

    /** An earlier attempt may be running at the gateway, or held up on its way, and need not meet the same refusal. */
    private void refused(Resident agent, Effects.Pending effect, String detail) {
        if (!rules.follows(OldRule.ATTEMPTS_WITHOUT_HOLDERS) && effect.uncertain()) {
            abandon(agent, effect, Status.REFUSED, "a retry was refused, but an earlier attempt may act: " + detail);
        } else {
            finish(agent, effect, Status.REFUSED, detail);
        }
    }

    private void retryOrEnd(Resident agent, Effects.Pending effect, HostFrame.Performed attempt) {
        if (!attempt.repeatable()) {
            abandon(agent, effect, Status.REFUSED, attempt.detail());
        } else if (!effect.attempts().withdrawnBy().isEmpty()) {
            withdrawn(agent, effect, effect.attempts().withdrawnBy());
        } else {
            agent.effects.replace(effect);
            rules.state.recount(agent);
            rules.events.attemptEnded(agent, effect.number());
        }
    }

    void abandon(DepotRecord.Abandon abandon) {
        Resident agent = rules.state.edit(abandon.agent(), abandon.incarnation());
        Effects.Pending effect = open(agent, abandon.effect());
        if (agent != null && effect != null) {
            abandon(
                    agent,
                    effect,
                    abandon.expired() ? Status.EXPIRED : Status.REFUSED,
                    withLastError(abandon.reason(), effect));
        }
    }

    /** Ends it without the device's word. "Refused" promises that no attempt acted, and "expired" that none arrived. */
    private void abandon(Resident agent, Effects.Pending effect, Status untouched, String reason) {
        if (effect.mayHaveActed()) {
            endUnknown(agent, effect, reason);
        } else {
            boolean arrived = !effect.act().read() && effect.attempts().reach() != Reach.NOT_SENT;
            finish(agent, effect, arrived ? Status.REFUSED : untouched, reason);
        }
    }

    void endUnknown(Resident agent, Effects.Pending effect, String reason) {
        finish(agent, effect.with(true, lost(effect, reason)), Status.UNKNOWN, reason);
    }

    private Effects.Attempts lost(Effects.Pending effect, String why) {
        Effects.Attempts lost = effect.attempts().lost(why);
        boolean firstDoubt = !rules.follows(OldRule.PATHS_UNDOUBTED)
                && !effect.uncertain()
                && effect.attempts().holders().latest() != null;
        return firstDoubt ? lost.with(lost.holders().withTraced(true)) : lost;
    }

    private static String withLastError(String reason, Effects.Pending effect) {
        return effect.attempts().error().isEmpty()
                ? reason
                : reason + "; the last attempt: " + effect.attempts().error();
    }

    /** Counts one approval, or says why it cannot. Only the leader knows whether the device requires any. */
    @Nullable
    String approve(Resident agent, String id, Ticket ticket) {
        Effects.Pending effect = agent.effects.withId(agent.name, id);
        if (effect == null || effect.unknown() || effect.act().read()) {
            return agent.name + " has no command " + id + " that waits; it may have ended already";
        }
        String objection = effect.backing()
                .objectionTo(
                        ticket.caller(),
                        rules.follows(OldRule.NAMESAKES_APPROVE) ? String::equals : Identity::areNamesakes);
        if (objection == null) {
            boolean kept = Feature.ONE_VERDICT.existsAt(rules.format);
            agent.effects.replace(effect.approvedBy(ticket.caller(), kept ? ticket.granted() : null));
        }
        return objection;
    }

    /** Stops all further attempts, or says why it cannot. One that is under way still gets its true outcome. */
    @Nullable
    String withdraw(Resident agent, String id, String operator) {
        Effects.Pending effect = agent.effects.withId(agent.name, id);
        if (effect == null) {
            return agent.name + " has no unfinished effect " + id + "; it may have ended already";
        } else if (effect.unknown()) {
            return id + " may have acted, and is no longer tried; look at the device and resolve it";
        }
        withdraw(agent, effect, operator);
        return null;
    }

    void withdraw(DepotRecord.Withdraw order) {
        Resident agent = rules.state.edit(order.agent(), order.incarnation());
        Effects.Pending effect = open(agent, order.effect());
        if (agent != null && effect != null) {
            withdraw(agent, effect, order.by());
        }
    }

    private void withdraw(Resident agent, Effects.Pending effect, String by) {
        if (effect.released()) {
            agent.effects.replace(effect.with(true, effect.attempts().withdrawal(by)));
            rules.events.withdrawn(agent);
        } else {
            withdrawn(agent, effect, by);
        }
    }

    private void withdrawn(Resident agent, Effects.Pending effect, String operator) {
        abandon(agent, effect, Status.REFUSED, withLastError("withdrawn by " + operator, effect));
    }

    void close(DepotRecord.CloseAttempts close) {
        Resident agent = rules.state.agent(close.agent());
        Effects.Pending effect = agent == null ? null : agent.effects.get(close.effect());
        if (agent != null && effect != null && effect.unknown()) {
            rules.state.edit(agent);
            Effects.Attempts attempts = effect.attempts();
            agent.effects.replace(effect.with(
                    true, attempts.with(attempts.holders().closed(close.holder(), close.acted(), close.settled()))));
        }
    }

    /** Ends an effect whose outcome is unknown, as that order to resolve it says, or says why it cannot. */
    @Nullable
    String resolve(Resident agent, String id, AgentRequest.Verb verb, String operator) {
        Effects.Pending effect = agent.effects.withId(agent.name, id);
        if (effect == null || !effect.unknown()) {
            return agent.name + " has no effect " + id + " with an unknown outcome";
        }
        boolean acted = verb == AgentRequest.Verb.RESOLVE_ACTED;
        Holders holders = effect.attempts().holders();
        if (!acted && !holders.confirmedTo().isEmpty()) {
            return id + " has acted, since " + holders.doubt() + "; resolve it as acted";
        } else if (verb.withoutPath() == AgentRequest.Verb.RESOLVE_NOT_ACTED
                && holders.open().contains(Holders.UNRECORDED)) {
            return id + " may yet act, since " + holders.doubt() + ". Make sure that each host which reaches the device"
                    + " is off or has been restarted since, look at the device, and add --host-is-off";
        } else if (verb.withoutPath() == AgentRequest.Verb.RESOLVE_NOT_ACTED
                && !holders.open().isEmpty()) {
            return id + " may yet act, since " + holders.doubt() + ". Once the process that was given it has ended its"
                    + " attempt, or been restarted on its own data folder, look at the device again. Or make sure that"
                    + " its machine is off or has been rebooted, look, and add --host-is-off";
        }
        if (!acted && !verb.vouchesForPath() && !holders.pathIsClear() && !rules.follows(OldRule.PATHS_UNDOUBTED)) {
            return id + " may have been sent and got no final answer, so it may still wait in a proxy or gateway."
                    + " Clear or restart those, look at the device, and add --path-is-clear";
        }
        finish(agent, effect, acted ? Status.CONFIRMED : Status.REFUSED, "resolved by " + operator);
        return null;
    }

    private void finish(Resident agent, Effects.Pending effect, Status status, String detail) {
        finish(agent, effect, status, detail, Payload.EMPTY);
    }

    private void finish(Resident agent, Effects.Pending effect, Status status, String detail, Payload value) {
        if (status == Status.UNKNOWN) {
            agent.effects.replace(effect.asUnknown());
        } else {
            agent.effects.remove(effect);
        }
        if (Feature.HOLDS.existsAt(rules.format) && status == Status.UNKNOWN) {
            rules.state.unknownOutcomes.add(UnknownOutcomes.of(agent, effect), rules.events);
        } else if (Feature.HOLDS.existsAt(rules.format) && effect.unknown()) {
            UnknownOutcome resolved = UnknownOutcomes.of(agent, effect);
            rules.events.outcomeResolved(
                    Objects.requireNonNullElse(rules.state.unknownOutcomes.remove(resolved.id()), resolved));
        }
        String id = effect.act().id(agent.name, effect.number());
        String device = effect.act().device();
        long seq = agent.mailbox().nextNumber();
        String cause = rules.carried(effect.act().cause());
        if (effect.act().read()) {
            rules.save(
                    agent,
                    new Entry.ReadEnded(seq, new DeviceReading(id, device, ofRead(status), value, detail), cause));
        } else {
            Outcome outcome = new Outcome(id, device, status, rules.restores.detailOf(effect, status, detail));
            rules.save(agent, new Entry.EffectEnded(seq, outcome, cause));
            HistoryRules.ended(rules, agent, effect, outcome);
        }
        rules.state.recount(agent);
        rules.events.effectEnded(agent, effect.number());
    }

    private static DeviceReading.Status ofRead(Status status) {
        return switch (status) {
            case CONFIRMED -> DeviceReading.Status.ANSWERED;
            case EXPIRED -> DeviceReading.Status.EXPIRED;
            case REFUSED, UNKNOWN -> DeviceReading.Status.REFUSED;
        };
    }
}
