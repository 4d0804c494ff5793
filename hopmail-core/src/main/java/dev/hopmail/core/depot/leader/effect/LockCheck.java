package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.api.AttemptException.Reach;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.uplink.HostFrame;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a restore has locked the device of a command that is to end without reaching its host. Such a command may
 * repeat one that acted in the lost future, so its agent must not hear that nothing happened.
 */
final class LockCheck {
    private static final long ASK_AGAIN_NANOS = 1_000_000_000;
    private static final long PATIENCE_NANOS = 5_000_000_000L;
    private static final int MOST_KNOWN = 16_384;
    private static final int MOST_A_TICK = 256;

    static final String MAY_REPEAT = "it may repeat a command that the backup lacks, since a restore has locked its"
            + " device, or may have. See: hopmail locks. It was not sent: ";

    enum Standing {
        FREE,
        /** Or the roster has not answered in time. */
        LOCKED,
        UNHEARD
    }

    /** Within an era no device that is free is locked again, but a lock may end at any time. */
    private static final class Word {
        Standing standing = Standing.UNHEARD;
        long sinceNanos;
        long askedNanos;
    }

    private final GroupContext<DepotRecord> context;
    private final SequencedMap<Target, Word> known = new LinkedHashMap<>();
    private final SequencedSet<Target> toAsk = new LinkedHashSet<>();

    LockCheck(GroupContext<DepotRecord> context) {
        this.context = context;
    }

    /** Null if no lock can matter to it. */
    private @Nullable Target targetOf(Resident agent, Effects.Pending effect) {
        if (!context.topology().map().statedEra().restored()
                || effect.act().read()
                || effect.uncertain()
                || !context.env().levels().has(Feature.ONE_VERDICT)) {
            return null;
        }
        String host = Binding.hostOf(agent, effect);
        return host.isEmpty()
                ? Target.shared(effect.act().connector())
                : Target.oneDevice(host, effect.act().device());
    }

    /** Asks ahead for a new command, so that a free device needs no roster when its command ends. */
    void prepare(Resident agent, Effects.Pending effect) {
        Target target = targetOf(agent, effect);
        if (target != null && !known.containsKey(target)) {
            open(target);
        }
    }

    /** The caller polls while it is {@code UNHEARD}. */
    Standing standing(Resident agent, Effects.Pending effect) {
        Target target = targetOf(agent, effect);
        Word word = target == null ? null : known.get(target);
        long now = context.env().nanos();
        if (target == null || (word != null && word.standing == Standing.FREE)) {
            return Standing.FREE;
        } else if (word == null || now - word.askedNanos > PATIENCE_NANOS) {
            open(target);
            return Standing.UNHEARD;
        } else if (word.standing == Standing.UNHEARD && now - word.askedNanos >= ASK_AGAIN_NANOS) {
            word.askedNanos = now;
            toAsk.add(target);
        }
        return now - word.sinceNanos > PATIENCE_NANOS ? Standing.LOCKED : word.standing;
    }

    /** For an attempt that was too late to meet its host's locks. It ends as one that they withheld, or waits for the roster. */
    static HostFrame.Performed inPlaceOf(HostFrame.Performed late, Standing standing) {
        boolean locked = standing == Standing.LOCKED;
        return new HostFrame.Performed(
                late.agent(),
                late.incarnation(),
                late.number(),
                late.attempt(),
                locked ? HostFrame.Performed.Result.FAILED : HostFrame.Performed.Result.PUT_OFF,
                locked ? Reach.UNCERTAIN : Reach.NOT_SENT,
                !locked,
                0,
                locked ? MAY_REPEAT + late.detail() : late.detail(),
                late.value());
    }

    private void open(Target target) {
        Word word = new Word();
        word.sinceNanos = context.env().nanos();
        word.askedNanos = word.sinceNanos;
        known.putLast(target, word);
        toAsk.add(target);
        if (known.size() > MOST_KNOWN) {
            toAsk.remove(known.pollFirstEntry().getKey());
        }
    }

    void tick() {
        if (!toAsk.isEmpty()) {
            List<Target> some = new ArrayList<>();
            while (some.size() < MOST_A_TICK && !toAsk.isEmpty()) {
                some.add(toAsk.removeFirst());
            }
            context.tellRoster(new HoldFrame.AskLocks(some));
        }
    }

    void heard(HoldFrame.Locks answer) {
        answer.locked().forEach(target -> note(target, Standing.LOCKED));
        answer.free().forEach(target -> note(target, Standing.FREE));
    }

    private void note(Target target, Standing standing) {
        Word word = known.get(target);
        if (word != null && word.standing != Standing.FREE) {
            word.standing = standing;
        }
    }
}
