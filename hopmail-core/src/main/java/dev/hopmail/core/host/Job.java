package dev.hopmail.core.host;

import dev.hopmail.api.Agent;
import dev.hopmail.api.OutboxFullException;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Some of one agent's turns, run in order on whichever thread runs handlers. The host hears each result as a task. */
final class Job {
    private static final int ERROR_CHARS = 500;
    /** After this much it gives way, so that it cannot overrun its host's window by more than a turn. */
    private static final int MOST_WEIGHT = 256 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(Job.class);

    /** Hears how a job goes, on the host's thread. */
    interface Listener {
        void turned(Guest guest, HostFrame.Turned turn);

        /** The job is over. {@code left} did not run, because an outbox is full or the job has done its share. */
        void finished(Job job, List<Step> left, boolean outboxFull);

        void failed(Job job, Input input, String error);
    }

    final Guest guest;
    final List<Step> steps;
    /** As they were when it was planned. */
    final Map<String, DepotFrame.Backlog> backlogs;
    /** Cancelling it interrupts the handler. */
    final FutureTask<Boolean> task = new FutureTask<>(this::run, true);

    private final Workshop workshop;
    private final Listener listener;
    private volatile @Nullable Step running;
    private @Nullable Step lastSeen;
    private long seenAt;

    Job(Guest guest, List<Step> steps, Workshop workshop, Listener listener) {
        this.guest = guest;
        this.steps = steps;
        this.backlogs = guest.backlogs;
        this.workshop = workshop;
        this.listener = listener;
    }

    private void run() {
        HostFrame.Turned unsent = null;
        long weight = 0;
        for (int i = 0; i < steps.size() && !guest.dropped; i++) {
            Step step = steps.get(i);
            if (step instanceof Step.Fire fire
                    && !fire.timer().equals(guest.memory.timer(fire.timer().name()))) {
                continue;
            }
            if (unsent != null) {
                weight += unsent.weight();
                if (weight > MOST_WEIGHT) {
                    finish(unsent, steps.subList(i, steps.size()), false);
                    return;
                }
                // Now, so that it does not wait behind a handler that blocks.
                HostFrame.Turned turn = unsent;
                workshop.env().execute(() -> listener.turned(guest, turn));
                unsent = null;
            }
            running = step;
            LiveTurn turn = new LiveTurn(guest, workshop);
            try {
                unsent = turn.run(instance(), step);
            } catch (Throwable thrown) {
                if (thrown instanceof OutboxFullException && turn.rollBack()) {
                    finish(null, steps.subList(i, steps.size()), true);
                } else {
                    fail(step, thrown);
                }
                return;
            }
        }
        finish(unsent, List.of(), false);
    }

    private Agent instance() {
        long bundle = workshop.code().bundle();
        if (guest.instance == null || guest.bundle != bundle) {
            guest.instance = workshop.code().instantiate(guest.type);
            guest.bundle = bundle;
        }
        return guest.instance;
    }

    private void finish(HostFrame.@Nullable Turned last, List<Step> left, boolean outboxFull) {
        running = null;
        workshop.env().execute(() -> {
            if (last != null) {
                listener.turned(guest, last);
            }
            listener.finished(this, left, outboxFull);
        });
    }

    private void fail(Step step, Throwable thrown) {
        running = null;
        LOG.warn("Agent {} failed on {}", guest.name, step.input().describe(), thrown);
        String message = thrown.toString();
        String error = message.substring(0, Math.min(message.length(), ERROR_CHARS)) + StackTraces.of(thrown);
        workshop.env().execute(() -> listener.failed(this, step.input(), error));
    }

    /** Called now and then on the host's thread. Gives the step that has been running for over the limit, if any. */
    @Nullable
    @SuppressWarnings("ReferenceEquality") // The very same step, not an equal one.
    Step hung(long now, long limitNanos) {
        Step step = running;
        if (step != lastSeen) {
            lastSeen = step;
            seenAt = now;
        }
        return now - seenAt > limitNanos ? step : null;
    }
}
