package dev.hopmail.core.host;

import dev.hopmail.api.Agent;
import dev.hopmail.api.HostFilter;
import dev.hopmail.api.OutboxFullException;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Some of one agent's turns, run in order on whichever thread runs handlers. The host hears each result as a task. */
final class Job implements Runnable {
    private static final int ERROR_CHARS = 500;
    /** After this much it gives way, so that it cannot overrun its host's window by more than a turn. */
    private static final int MOST_WEIGHT = 256 << 10;

    private static final long NO_BUNDLE = -1;
    // Not null, since an agent that has run here need not wait for the next bundle.
    private static final Agent RELEASED = (_, _) -> {};

    private static final Logger LOG = LoggerFactory.getLogger(Job.class);

    /** Hears how a job goes, on the host's thread. */
    interface Listener {
        /** The frame is valid only during the call. */
        void turned(Guest guest, HostFrame.Turned turn);

        /** The job is over. {@code left} did not run, because an outbox is full or the job has done its share. */
        void finished(Job job, List<Step> left, boolean outboxFull);

        /** The job is over, and the first of {@code left} needs those lists. If not {@code intact}, it spoiled the copy. */
        void awaitsHosts(Job job, List<Step> left, Collection<HostFilter> filters, boolean intact);

        void failed(Job job, Input input, String error);
    }

    final Guest guest;
    final List<Step> steps;
    /** As they were when it was planned. */
    final Map<String, DepotFrame.Backlog> backlogs;
    /** Its place among the {@link RunningJobs}. */
    int slot = RunningJobs.NONE;

    private final Workshop workshop;
    private final Listener listener;
    private volatile @Nullable Step running;
    private @Nullable Thread thread;
    private @Nullable Step lastSeen;
    private long seenAt;

    Job(Guest guest, List<Step> steps, Workshop workshop, Listener listener) {
        this.guest = guest;
        this.steps = steps;
        this.backlogs = guest.backlogs;
        this.workshop = workshop;
        this.listener = listener;
    }

    @Override
    public void run() {
        thread = Thread.currentThread();
        LiveTurn unsent = null;
        long weight = 0;
        for (int i = 0; i < steps.size() && !guest.dropped; i++) {
            Step step = steps.get(i);
            if (step instanceof Step.Fire fire
                    && !fire.timer().equals(guest.memory.timer(fire.timer().name()))) {
                continue;
            }
            if (unsent != null) {
                weight += unsent.frame().weight();
                if (weight > MOST_WEIGHT) {
                    finish(unsent, steps.subList(i, steps.size()), false);
                    return;
                }
                // Now, so that it does not wait behind a handler that blocks.
                LiveTurn done = unsent;
                workshop.env().execute(() -> hand(done));
                unsent = null;
            }
            running = step;
            LiveTurn turn = new LiveTurn(guest, step, workshop);
            try {
                turn.run(instance());
                unsent = turn;
            } catch (Throwable thrown) {
                if (!turn.awaitedHosts().isEmpty()) {
                    awaitHosts(turn, steps.subList(i, steps.size()));
                } else if (thrown instanceof OutboxFullException && turn.rollBack()) {
                    finish(null, steps.subList(i, steps.size()), true);
                } else {
                    fail(step, thrown);
                }
                return;
            } finally {
                workshop.code().leave();
            }
        }
        finish(unsent, List.of(), false);
    }

    /** An idle agent's instance would keep a replaced bundle in memory. Its next turn makes a new one. */
    static void releaseInstance(Guest guest) {
        if (!guest.busy && guest.instance != null) {
            guest.instance = RELEASED;
            guest.bundle = NO_BUNDLE;
        }
    }

    private Agent instance() {
        long bundle = workshop.code().bundle();
        if (guest.instance == null || guest.bundle != bundle) {
            guest.instance = workshop.code().instantiate(guest.type);
            guest.bundle = bundle;
        }
        workshop.code().enter(guest.instance);
        return guest.instance;
    }

    private void hand(LiveTurn turn) {
        listener.turned(guest, turn.frame());
        turn.release();
    }

    private void finish(@Nullable LiveTurn last, List<Step> left, boolean outboxFull) {
        stop();
        workshop.env().execute(() -> {
            if (last != null) {
                hand(last);
            }
            listener.finished(this, left, outboxFull);
        });
    }

    private void awaitHosts(LiveTurn turn, List<Step> left) {
        Collection<HostFilter> filters = turn.awaitedHosts();
        boolean intact = turn.untouched() || turn.rollBack();
        stop();
        workshop.env().execute(() -> listener.awaitsHosts(this, left, filters, intact));
    }

    private void fail(Step step, Throwable thrown) {
        // An exception's methods are the agent's code too, so they may throw or hang.
        String error = report(step, thrown);
        stop();
        workshop.env().execute(() -> listener.failed(this, step.input(), error));
    }

    // Synchronized with interrupt, which must not reach whatever this thread does next.
    private synchronized void stop() {
        running = null;
    }

    /** Interrupts the handler, if one is running. */
    synchronized void interrupt() {
        if (running != null) {
            Objects.requireNonNull(thread).interrupt();
        }
    }

    private String report(Step step, Throwable thrown) {
        try {
            String message = thrown.toString();
            LOG.warn("Agent {} failed on {}", guest.name, step.input().describe(), thrown);
            return message.substring(0, Math.min(message.length(), ERROR_CHARS)) + StackTraces.of(thrown);
        } catch (Throwable second) {
            String error = thrown.getClass().getName() + ", which threw "
                    + second.getClass().getName() + " when asked for its message";
            LOG.warn("Agent {} failed on {}: {}", guest.name, step.input().describe(), error);
            return error;
        }
    }

    /** Called now and then on the host's thread. Gives the step that has run for over the limit, which ends the job. */
    @Nullable
    @SuppressWarnings("ReferenceEquality") // The very same step, not an equal one.
    Step hung(long now, long limitNanos) {
        Step step = running;
        if (step != lastSeen) {
            lastSeen = step;
            seenAt = now;
        }
        if (step == null || now - seenAt <= limitNanos) {
            return null;
        }
        // By then the agent has had its other two attempts, so one restart frees all three threads.
        workshop.env().schedule(limitNanos * 9 / 4, () -> {
            if (running != null) {
                workshop.code().runaway(guest.name);
            }
        });
        return step;
    }
}
