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
 * Asks the roster for news of holds before an old command is released. A depot that has been down or cut off would
 * otherwise send it just before it hears of a hold. Commands need no roster, so silence delays them only briefly.
 */
public final class BookCheck {
    private static final long FRESH_NANOS = 3_000_000_000L;
    private static final long PATIENCE_NANOS = 1_000_000_000;

    private final GroupContext<DepotRecord> context;
    private final DepotHolds holds;
    private final Consumer<Resident> wake;
    /** Empty unless a question is open. */
    private final Set<Resident> waiting = new LinkedHashSet<>();

    private long freshUntilNanos;
    private long questions;

    public BookCheck(GroupContext<DepotRecord> context, DepotHolds holds, Consumer<Resident> wake) {
        this.context = context;
        this.holds = holds;
        this.wake = wake;
        this.freshUntilNanos = context.env().nanos();
    }

    /** Whether the command must wait. The roster's answer wakes its agent, and its silence does not. */
    boolean delays(Resident agent, Effects.Pending effect) {
        if (holds.version() == 0
                || effect.act().read()
                || context.env().nanos() - freshUntilNanos < 0
                || effect.ageMicros(context.steady()).orElse(Long.MAX_VALUE) < FRESH_NANOS / 1_000) {
            return false;
        }
        if (waiting.isEmpty()) {
            long question = ++questions;
            context.tellRoster(holds.question());
            context.env().schedule(PATIENCE_NANOS, () -> {
                // This leader may have ended since, so it wakes nobody. The dispatcher polls those that wait.
                if (question == questions) {
                    endQuestion();
                }
            });
        }
        waiting.add(agent);
        return true;
    }

    public void heard(HoldFrame.Current word) {
        if (word.version() == holds.version()) {
            List<Resident> woken = List.copyOf(waiting);
            endQuestion();
            woken.stream().filter(agent -> Progress.find(agent) != null).forEach(wake);
        }
    }

    private void endQuestion() {
        if (!waiting.isEmpty()) {
            freshUntilNanos = context.env().nanos() + FRESH_NANOS;
            waiting.clear();
        }
    }
}
