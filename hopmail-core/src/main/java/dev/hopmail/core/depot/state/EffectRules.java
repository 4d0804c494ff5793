package dev.hopmail.core.depot.state;

import dev.hopmail.api.Outcome;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.HostFrame;

/** Commits effects' releases and outcomes, from the current incarnation only. */
final class EffectRules {
    private final Rules rules;

    EffectRules(Rules rules) {
        this.rules = rules;
    }

    void release(DepotRecord.Release release) {
        Resident agent = rules.state.edit(release.agent(), release.incarnation());
        Effects.Pending effect = agent == null ? null : agent.effects.head(release.effect());
        if (agent != null && effect != null && !effect.released()) {
            Effects.Pending released = new Effects.Pending(effect.number(), effect.act(), true, false);
            agent.effects.replaceHead(released);
            rules.events.released(agent, released);
        }
    }

    void end(HostFrame.Performed outcome) {
        Resident agent = rules.state.edit(outcome.agent(), outcome.incarnation());
        Effects.Pending effect = agent == null ? null : agent.effects.head(outcome.number());
        if (agent == null || effect == null || effect.unknown()) {
            return;
        }
        // "Expired" promises that the device never saw it.
        if (outcome.status() != Outcome.Status.EXPIRED || effect.needsRelease()) {
            finish(agent, effect, outcome.status(), outcome.detail());
        }
    }

    /** Ends an effect whose outcome is unknown, and says whether there was one with that id. */
    boolean resolve(Resident agent, String id, boolean acted, String operator) {
        for (Effects.Pending effect : agent.effects.heads()) {
            if (effect.unknown() && Action.Act.id(agent.name, effect.number()).equals(id)) {
                finish(
                        agent,
                        effect,
                        acted ? Outcome.Status.CONFIRMED : Outcome.Status.REFUSED,
                        "resolved by " + operator);
                return true;
            }
        }
        return false;
    }

    private void finish(Resident agent, Effects.Pending effect, Outcome.Status status, String detail) {
        if (status == Outcome.Status.UNKNOWN) {
            agent.effects.replaceHead(new Effects.Pending(effect.number(), effect.act(), true, true));
        } else {
            agent.effects.removeHead(effect);
        }
        Outcome outcome = new Outcome(
                Action.Act.id(agent.name, effect.number()), effect.act().device(), status, detail);
        rules.save(agent, new Entry.EffectEnded(agent.mailbox.nextNumber(), outcome));
        rules.events.effectEnded(agent, effect.number());
    }
}
