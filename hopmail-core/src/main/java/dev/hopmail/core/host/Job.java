package dev.hopmail.core.host;

import dev.hopmail.api.Agent;
import dev.hopmail.api.HostFilter;
import dev.hopmail.api.Message;
import dev.hopmail.api.Turn;
import dev.hopmail.core.broadcast.SystemAgents;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Actions;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Some of one agent's turns, in order. While handlers are quick they run on the host's thread, which hears each result at
 * once. From any other thread, it hears each as a task.
 */
final class Job implements Handlers.Task {
    private static final int ERROR_CHARS = 500;
    /** After this much it gives way, so that it cannot overrun its host's window by more than a turn. */
    private static final int MOST_WEIGHT = 256 << 10;

    private static final long NO_BUNDLE = -1;
    // Not null, which marks a copy that has had no turn.
    private static final Agent RELEASED = (_, _) -> {};

    private static final Logger LOG = LoggerFactory.getLogger(Job.class);

    private static final ClassValue<Boolean> HEARS_FAILURES = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            try {
                return type.getMethod("onFailure", Turn.class, Message.class, Exception.class)
                                .getDeclaringClass()
                        != Agent.class;
            } catch (NoSuchMethodException | LinkageError e) {
                // Another of its methods names a class that is missing. Calling the default does no harm.
                return true;
            }
        }
    };

    /** Hears how a job goes, on the host's thread. */
    interface Listener {
        /** The frame is valid only during the call. */
        void turned(Guest guest, HostFrame.Turned turn);

        /** The job is over. Its remaining steps did not run, because it has done its share. */
        void finished(Job job);

        /** The job is over, and its next step needs those lists. If not {@code intact}, that step spoiled the copy. */
        void awaitsHosts(Job job, Collection<HostFilter> filters, boolean intact);

        /** The job is over, since its next turn had no room to grow to that size. {@code intact} is as above. */
        void lacksRoom(Job job, long bytes, boolean intact);

        void failed(Job job, Input input, String error);

        /** Follows the job's end, once no thread has the job any more. */
        void left(Job job);
    }

    final Guest guest;
    /** Those that have yet to succeed. */
    final Steps steps;
    /** Its place among the {@link RunningJobs}. */
    int slot = RunningJobs.NONE;
    /** How large its {@link TurnRoom} lets its turns be. Guarded by that while the job runs. */
    long claim;
    /** Whether it was given room before it started. */
    boolean expected;

    /** Whether it runs alone among the {@link Suspects}. */
    boolean alone;

    /** Whether it does so to have its {@link TimeShares} measured. */
    boolean apart;

    /** Whether its turns keep the means to be undone. */
    final boolean undoable;

    private final HostContext context;
    private final Listener listener;
    private Actions.@Nullable Draft draft;
    private @Nullable LiveTurn unsent;
    /** Tells the host why it ended early. */
    private @Nullable Runnable mishap;

    private long weight;
    // Guarded by this job, except on the host's thread, which is the only one to look.
    private @Nullable Step running;
    private @Nullable Thread thread;
    private @Nullable Step lastSeen;
    private long seenAt;
    private long withoutCoreThen;
    // Guarded by this job, and used only if it runs apart.
    private BlackBox.Share share = BlackBox.Share.UNMEASURED;
    private int notedAt = BlackBox.UNNOTED;

    Job(Guest guest, Steps steps, HostContext context, Listener listener) {
        this.guest = guest;
        this.steps = steps;
        this.undoable = context.room().dearToReload(guest);
        this.context = context;
        this.listener = listener;
    }

    /** On the host's thread, and only where {@link Handlers#tryHere} may be called. */
    void start(Handlers handlers) {
        while (hasTurn()) {
            begin(context.drafts().takeHere());
            if (!handlers.tryHere(this)) {
                running = null;
                context.drafts().giveBackHere();
                startApart(handlers);
                return;
            }
            running = null;
            if (unsent != null) {
                listener.turned(guest, unsent.frame());
                context.drafts().giveBackHere();
                unsent = null;
            }
        }
        end();
    }

    void startApart(Handlers handlers) {
        handlers.execute(this::carryOn);
    }

    @Override
    public void carryOn() {
        while (hasTurn()) {
            // Now, so that it does not wait behind a handler that blocks.
            LiveTurn done = unsent;
            if (done != null) {
                context.env().execute(() -> hand(done));
                unsent = null;
            }
            Actions.Draft next = context.drafts().take();
            synchronized (this) {
                begin(next);
            }
            run();
        }
        // Synchronized with interrupt, which must not reach whatever this thread does next.
        synchronized (this) {
            running = null;
        }
        context.env().execute(() -> {
            if (unsent != null) {
                hand(unsent);
            }
            end();
        });
    }

    private boolean hasTurn() {
        return !steps.isEmpty() && mishap == null && weight <= MOST_WEIGHT && !guest.dropped && !guest.awaitsHop();
    }

    private void begin(Actions.Draft next) {
        draft = next;
        running = steps.first();
        thread = Thread.currentThread();
    }

    /** Runs its next turn. */
    @Override
    public void run() {
        Step step = steps.first();
        LiveTurn turn = new LiveTurn(this, step, context, Objects.requireNonNull(draft));
        int noted = context.box()
                .handlerBegins(
                        context.salt(),
                        turn.beganMicros(),
                        guest.name,
                        step.input(),
                        alone,
                        context.choice().blamed());
        if (apart) {
            noteShareAt(noted);
        }
        try {
            try {
                turn.run(instance());
            } catch (Exception error) {
                if (guest.dropped || !turn.mayRecover() || !turn.rollBack()) {
                    throw error;
                }
                turn.actions.clear();
                turn = new LiveTurn(this, step, context, turn.actions);
                if (!turn.recover(newInstance(), error)) {
                    throw error;
                }
            }
        } catch (Throwable thrown) {
            mishap = mishap(turn, step, thrown);
            return;
        } finally {
            if (apart) {
                noteShareAt(BlackBox.UNNOTED);
            }
            context.box().ended(noted);
            context.code().leave();
        }
        unsent = turn;
        weight += HostFrame.Turned.OVERHEAD + Math.max(turn.actions.weight(), turn.roomBytes());
        steps.remove();
        Action.SetTimer timer = steps.isEmpty() ? null : steps.first().timer;
        if (timer != null && !timer.equals(guest.memory.timer(timer.name()))) {
            steps.remove();
        }
        Action.SetTimer next = guest.nextStep();
        // A careful guest announces each turn, so its step waits for the next job.
        if (next != null && !guest.careful()) {
            steps.addFirst(Step.fire(guest.attachment, next));
        }
    }

    synchronized void noteShare(BlackBox.Share now) {
        share = now;
        context.box().note(notedAt, share);
    }

    private synchronized void noteShareAt(int at) {
        notedAt = at;
        noteShare(share);
    }

    private Runnable mishap(LiveTurn turn, Step step, Throwable thrown) {
        Collection<HostFilter> filters = turn.awaitedHosts();
        long refused = turn.refusedBytes();
        if (!filters.isEmpty() || refused > 0) {
            boolean intact = turn.untouched() || turn.rollBack();
            return refused > 0
                    ? () -> listener.lacksRoom(this, refused, intact)
                    : () -> listener.awaitsHosts(this, filters, intact);
        }
        // An exception's methods are the agent's code too, so they may throw or hang.
        String error = report(step, thrown);
        return () -> listener.failed(this, step.input(), error);
    }

    private void hand(LiveTurn turn) {
        listener.turned(guest, turn.frame());
        context.drafts().giveBack(turn.actions);
    }

    private void end() {
        if (mishap == null) {
            listener.finished(this);
        } else {
            mishap.run();
        }
        draft = null;
        unsent = null;
        context.drafts().shed();
        listener.left(this);
    }

    /** An idle agent's instance would keep a replaced bundle in memory. Its next turn makes a new one. */
    static void releaseInstance(Guest guest) {
        if (!guest.busy && guest.instance != null) {
            guest.instance = RELEASED;
            guest.bundle = NO_BUNDLE;
        }
    }

    /** A failed handler may have left its fields half changed. */
    private Agent newInstance() {
        context.code().leave();
        guest.bundle = NO_BUNDLE;
        return instance();
    }

    private Agent instance() {
        long bundle = context.choice().bundleOf(guest.name);
        if (guest.instance == null || guest.bundle != bundle) {
            Agent own = SystemAgents.ofType(guest.type);
            guest.instance = own != null ? own : context.code().instantiate(guest.type, bundle);
            guest.bundle = bundle;
            guest.hearsFailures = HEARS_FAILURES.get(guest.instance.getClass());
        }
        context.code().enter(guest.instance);
        return guest.instance;
    }

    synchronized @Nullable Step running() {
        return running;
    }

    synchronized @Nullable Step runningOn(Thread which) {
        return which.equals(thread) ? running : null;
    }

    private synchronized long nanosWithoutCore(Handlers handlers) {
        return handlers.nanosWithoutCore(Objects.requireNonNull(thread));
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
            String error = StackTraces.unprintable(thrown, second);
            LOG.warn("Agent {} failed on {}: {}", guest.name, step.input().describe(), error);
            return error;
        }
    }

    /**
     * Called now and then on the host's thread. Gives the step that has run for over the limit, which ends the job. Time
     * in which others had the cores is not its fault, and does not count.
     */
    @Nullable
    @SuppressWarnings("ReferenceEquality") // The very same step, not an equal one.
    Step hung(long now, long limitNanos, Handlers handlers) {
        Step step = running();
        if (step != lastSeen) {
            lastSeen = step;
            seenAt = now;
            withoutCoreThen = step == null ? 0 : nanosWithoutCore(handlers);
        }
        if (step == null
                || now - seenAt <= limitNanos
                || now - seenAt - (nanosWithoutCore(handlers) - withoutCoreThen) <= limitNanos) {
            return null;
        }
        // By then the agent has had its other two attempts, so one restart frees all three threads.
        context.env().schedule(limitNanos * 9 / 4, () -> {
            if (running() != null) {
                context.code().runaway(guest.name);
            }
        });
        return step;
    }
}
