package dev.hopmail.core.depot.state;

import dev.hopmail.api.Outcome;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.parcel.LastRestore;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Input;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replays what format 4 did after a restore. Later formats have no such rules, since {@link DepotRewrite} runs offline. */
final class RestoreRules {
    private static final String REPEATED =
            "it was not sent, since the same work may have sent it after the backup that was restored";
    /** Ends an outcome's detail, which travels with its agent. */
    private static final String OLD_WORK = " (it may have acted before the restore)";

    private final Rules rules;
    private final EffectRules effects;

    RestoreRules(Rules rules) {
        this.rules = rules;
        this.effects = new EffectRules(rules);
    }

    void restored(DepotRecord.Restored restored) {
        DepotState state = rules.state;
        adopt(new LastRestore(restored.stamp(), restored.stamp() + restored.quietMicros()));
        for (Resident agent : List.copyOf(state.agents())) {
            state.edit(agent);
            rules.detach(agent);
            DepotRewrite.fenceLanes(agent, nextEpoch(agent));
            DepotRewrite.doubtCommands(effects, agent, Long.MAX_VALUE);
        }
    }

    /** Null for an entry of a later format. */
    private DepotItem.@Nullable Restore inForce() {
        return rules.format < 5 ? rules.state.restore : null;
    }

    /** A depot that is founded after a restore learns of it from its first parcel. */
    void adopt(@Nullable LastRestore restore) {
        DepotItem.Restore known = rules.state.restore;
        if (restore != null && (known == null || known.stamp() < restore.stamp())) {
            rules.state.restore = new DepotItem.Restore(restore.stamp(), restore.quietUntilMicros());
            rules.state.skipAttachments(restore.stamp());
        }
    }

    /** Above those of the lost future, which may also have had an agent of the same name. */
    long nextEpoch(Resident agent) {
        DepotItem.Restore restore = inForce();
        return Math.max(agent.epochs + 1, restore == null ? 0 : restore.stamp());
    }

    /** Now, unless it waited at its home in the copy: its first message must not pass for new mail then. */
    long birthMicros(Newborn newborn) {
        DepotItem.Restore restore = inForce();
        return restore != null && newborn.createdMicros() < restore.stamp()
                ? Math.min(rules.micros, restore.stamp() - 1)
                : rules.micros;
    }

    /** It may have been in a parcel when the copy was made. */
    void landed(Resident agent) {
        DepotItem.Restore restore = inForce();
        if (restore == null) {
            return;
        }
        if (agent.epochs < restore.stamp()) {
            DepotRewrite.fenceLanes(agent, nextEpoch(agent));
        }
        DepotRewrite.doubtCommands(effects, agent, restore.stamp());
    }

    /** If it acted in the lost future, so may whatever its outcome sets off, however late that outcome comes. */
    String detailOf(Effects.Pending effect, Outcome.Status status, String detail) {
        DepotItem.Restore restore = inForce();
        boolean old = restore != null
                && status == Outcome.Status.CONFIRMED
                && (effect.act().recordedMicros() < restore.stamp()
                        || effect.attempts().holders().open().contains(Holders.UNRECORDED));
        return old ? detail + OLD_WORK : detail;
    }

    /** Whether that turn may have run in the lost future too, or follows from one that did. Before its input is consumed. */
    boolean mayRepeat(Resident agent, ParsedRecord turn) {
        DepotItem.Restore restore = inForce();
        if (restore == null || turn.plain) {
            return false;
        }
        boolean quiet = rules.micros < restore.quietUntilMicros();
        String key = turn.key().toString();
        if (turn.inputKind() == Input.Kind.TIMER) {
            Action.SetTimer timer = agent.memory().timer(key);
            return quiet || (timer != null && timer.dueMicros() < restore.stamp());
        }
        if (turn.inputKind() == Input.Kind.ARRIVAL) {
            return quiet;
        }
        StoredEntry saved = agent.mailbox().oldestFrom(turn.key());
        if (key.isEmpty()) {
            return quiet
                    || (saved != null
                            && saved.toEntry() instanceof Entry.EffectEnded ended
                            && ended.outcome().detail().endsWith(OLD_WORK));
        }
        if (saved != null && saved.fromOutside()) {
            return saved.sentMicros() < restore.stamp();
        }
        // An agent numbers its mail by its depot's clock.
        return quiet || turn.seq < restore.stamp();
    }

    /** Ends the commands that the agent has recorded after that many. They have new ids, so no device would know them. */
    void withhold(Resident agent, long recordedEarlier) {
        for (Effects.Pending effect : DepotRewrite.commands(agent)) {
            if (effect.number() > recordedEarlier) {
                effects.endUnknown(agent, DepotRewrite.maybeHeld(effect), REPEATED);
            }
        }
    }
}
