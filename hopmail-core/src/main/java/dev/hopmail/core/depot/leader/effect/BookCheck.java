package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.core.depot.state.DepotHolds;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.HoldFrame;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Lets an old command go only on the roster's word that this depot knows of every hold. A depot that has been down or cut
 * off would otherwise send it just before it hears of one. New commands need no roster.
 */
public final class BookCheck {
    private static final long FRESH_NANOS = 3_000_000_000L;
    private static final long ASK_AGAIN_NANOS = 1_000_000_000;
    private static final long PATIENCE_NANOS = 5_000_000_000L;

    static final Verdict.Refuse UNCHECKED = Verdict.Refuse.because(
            "it has waited, and holds could not be checked, since the roster does not answer. A new command needs no check");

    private final GroupContext<DepotRecord> context;
    private final DepotHolds holds;
    private final Consumer<Resident> wake;
    /** Empty unless a question is open. */
    private final Set<Resident> waiting = new LinkedHashSet<>();

    private long freshUntilNanos;
    private long openedNanos;
    private long openedVersion;
    private long askedNanos;
    private long deafUntilNanos;

    public BookCheck(GroupContext<DepotRecord> context, DepotHolds holds, Consumer<Resident> wake) {
        this.context = context;
        this.holds = holds;
        this.wake = wake;
        this.freshUntilNanos = context.env().nanos();
        this.deafUntilNanos = freshUntilNanos;
    }

    /** The roster's answer wakes the agent. Its silence does not, so the dispatcher polls those that wait. */
    Verdict verdict(Resident agent, Effects.Pending effect) {
        long now = context.env().nanos();
        if (holds.version() == 0
                || effect.act().read()
                || now - freshUntilNanos < 0
                || effect.ageMicros(context.steady()).orElse(Long.MAX_VALUE) < FRESH_NANOS / 1_000) {
            return Verdict.GO;
        }
        if (now - askedNanos > 2 * ASK_AGAIN_NANOS) {
            // Nobody has asked meanwhile, so that silence was not the roster's.
            waiting.clear();
        }
        // While holds change fast, each answer is a newer book. That is no silence.
        if (waiting.isEmpty() || holds.version() != openedVersion) {
            openedNanos = now;
            openedVersion = holds.version();
        }
        if (waiting.isEmpty() || now - askedNanos >= ASK_AGAIN_NANOS) {
            askedNanos = now;
            context.tellRoster(holds.question());
        }
        waiting.add(agent);
        // A refusal would make an outcome unknown that a retry can still settle.
        boolean patient = effect.uncertain() && !effect.released();
        return patient || now - openedNanos < PATIENCE_NANOS ? Verdict.WAIT : UNCHECKED;
    }

    public void heard(HoldFrame.Current word) {
        long now = context.env().nanos();
        if (waiting.isEmpty() || word.version() != holds.version() || now - deafUntilNanos < 0) {
            return;
        } else if (now - openedNanos > PATIENCE_NANOS) {
            // It may have been held up on its way since before a hold, and so may those right behind it.
            openedNanos = now;
            deafUntilNanos = now + ASK_AGAIN_NANOS;
            return;
        }
        freshUntilNanos = now + FRESH_NANOS;
        List<Resident> woken = List.copyOf(waiting);
        waiting.clear();
        woken.stream().filter(agent -> Progress.find(agent) != null).forEach(wake);
    }
}
