package dev.hopmail.core.host;

import dev.hopmail.api.HostFilter;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Decides which guests run which turns next. Turns do not wait for each other's commits, as nothing escapes before one. */
final class Scheduler implements Job.Listener {
    private static final int JOB_STEPS = 64;
    private static final int TIMERS_AT_ONCE = 128;
    private static final int RERUNS_PER_CHECK = 8;

    /** The scheduler's view of its host. */
    interface Desk {
        void send(HostFrame frame);

        boolean uplinkBusy();

        void drop(Guest guest);

        @Nullable
        Guest guest(long attachment);
    }

    private final Workshop workshop;
    private final Executor handlers;
    private final Desk host;
    private final TurnWindow window;
    private final long handlerNanos;
    private final Alarms alarms;
    private final ArrayDeque<Guest> runnable = new ArrayDeque<>();
    // Runnable guests whose last turn was heavy. They wait apart, so that the others need not wait behind them.
    private final ArrayDeque<Guest> heavy = new ArrayDeque<>();
    // Guests with a timer due, in the order in which they get room for it.
    private final ArrayDeque<Guest> due = new ArrayDeque<>();
    private final Set<Guest> awaitingCode = new LinkedHashSet<>();
    // Guests whose handler found an outbox full. It runs again when the depot reports a change.
    private final SequencedSet<Guest> awaitingRoom = new LinkedHashSet<>();
    private final List<Step> planned = new ArrayList<>();
    private final RunningJobs jobs = new RunningJobs();
    // Suspected killers take turns, so that a host's death points at one of them. The first has been announced.
    private final ArrayDeque<Job> careful = new ArrayDeque<>();
    // A moving average. A late agent's timer may send much more than a punctual one's.
    private long timerWeight = 4 * HostFrame.Turned.OVERHEAD;

    Scheduler(Workshop workshop, Executor handlers, Desk host, TurnWindow window, Tuning tuning) {
        this.window = window;
        this.workshop = workshop;
        this.handlers = handlers;
        this.host = host;
        this.handlerNanos = tuning.handlerMillis() * 1_000_000L;
        this.alarms = new Alarms(workshop.env(), host::guest);
    }

    /** The guest may have something to do. */
    void wake(Guest guest) {
        if (!guest.queued && !guest.busy) {
            guest.queued = true;
            (TurnWindow.isHeavy(guest.lastWeight) ? heavy : runnable).add(guest);
        }
    }

    void codeReady() {
        awaitingCode.forEach(this::wake);
        awaitingCode.clear();
    }

    private void timerDue(Guest guest) {
        if (guest.timer == Guest.TimerState.ARMED) {
            guest.timer = Guest.TimerState.DUE;
            due.add(guest);
        }
    }

    /** Starts a job for each guest that has work. {@code codePending} holds back those that have not run here yet. */
    void dispatch(boolean codePending) {
        long micros = workshop.env().micros();
        alarms.ring(micros, this::timerDue);
        long timerRoom = due.isEmpty() ? 0 : timersToAdmit();
        long heavyRoom = window.roomForHeavyTurns();
        while (window.open()) {
            if (timerRoom > 0 && !due.isEmpty()) {
                timerRoom--;
                admitTimer(due.remove());
            } else if (heavyRoom > 0 && !heavy.isEmpty()) {
                Guest guest = heavy.remove();
                serve(guest, micros, codePending);
                heavyRoom -= guest.busy ? guest.lastWeight : 0;
            } else if (!runnable.isEmpty()) {
                serve(runnable.remove(), micros, codePending);
            } else {
                break;
            }
        }
        alarms.scheduleWake(micros, !due.isEmpty());
    }

    private void admitTimer(Guest guest) {
        window.timerAdmitted();
        guest.timer = Guest.TimerState.ADMITTED;
        wake(guest);
    }

    private void serve(Guest guest, long micros, boolean codePending) {
        guest.queued = false;
        if (guest.dropped) {
            return;
        }
        if (codePending && guest.instance == null) {
            awaitingCode.add(guest);
        } else {
            start(guest, plan(guest, micros));
        }
    }

    private long timersToAdmit() {
        long room = host.uplinkBusy() ? 0 : Math.ceilDiv(window.roomForTimers(), timerWeight);
        // Jobs under way will take room too, but not all of it, or enough blocked handlers would stop every timer.
        return Math.min(TIMERS_AT_ONCE, room - Math.min(jobs.size(), room * 3 / 4));
    }

    private List<Step> plan(Guest guest, long micros) {
        List<Step> steps = planned;
        steps.clear();
        int limit = guest.careful ? 1 : JOB_STEPS;
        if (guest.arrival != null) {
            steps.add(new Step.Arrive(guest.arrival));
        }
        // Mail goes before the timer. Turns behind a hop are fenced, so an agent that is always due to hop would handle
        // none.
        while (steps.size() < limit && !guest.inbox.isEmpty()) {
            steps.add(new Step.Handle(guest.inbox.remove()));
        }
        if (guest.dueMicros > micros) {
            alarms.set(guest, guest.dueMicros);
            if (guest.timer == Guest.TimerState.ADMITTED) {
                guest.timer = Guest.TimerState.ARMED;
            }
        } else if (guest.timer != Guest.TimerState.ADMITTED) {
            timerDue(guest);
        } else if (guest.backlogs.isEmpty() && !guest.timersHeld && (!guest.careful || steps.isEmpty())) {
            guest.timer = Guest.TimerState.ARMED;
            steps.add(new Step.Fire(Objects.requireNonNull(guest.memory.nextTimer())));
        }
        return steps.size() == 1 ? List.of(steps.getFirst()) : List.copyOf(steps);
    }

    private void start(Guest guest, List<Step> steps) {
        if (steps.isEmpty()) {
            return;
        }
        guest.busy = true;
        Job job = new Job(guest, steps, workshop, this);
        if (!guest.careful) {
            run(job);
        } else if (careful.add(job) && careful.size() == 1) {
            announce();
        }
    }

    private void run(Job job) {
        jobs.add(job);
        handlers.execute(job);
    }

    private void announce() {
        while (!careful.isEmpty() && careful.getFirst().guest.dropped) {
            careful.remove();
        }
        Job job = careful.peek();
        if (job != null) {
            host.send(new HostFrame.Starting(
                    job.guest.attachment, job.steps.getFirst().input()));
        }
    }

    void go(DepotFrame.Go go) {
        Job job = careful.peek();
        if (job != null && job.guest.attachment == go.attachment() && !jobs.contains(job)) {
            job.guest.careful = go.careful();
            run(job);
        }
    }

    void dropped(Guest guest) {
        awaitingCode.remove(guest);
        awaitingRoom.remove(guest);
        Job job = careful.peek();
        if (job != null && job.guest == guest && !jobs.contains(job)) {
            announce();
        }
    }

    @Override
    public void turned(Guest guest, HostFrame.Turned turn) {
        long weight = turn.weight();
        guest.lastWeight = weight;
        if (turn.input().kind() == Input.Kind.TIMER && !TurnWindow.isHeavy(weight)) {
            timerWeight += (weight - timerWeight) / 16;
        }
        if (!guest.dropped) {
            host.send(turn);
        }
    }

    @Override
    public void finished(Job job, List<Step> left, boolean outboxFull) {
        Guest guest = job.guest;
        end(job);
        for (int i = left.size() - 1; i >= 0; i--) {
            if (left.get(i) instanceof Step.Handle handle && !guest.dropped) {
                guest.inbox.addFirst(handle.entry());
            }
        }
        guest.busy = outboxFull && !guest.dropped && job.backlogs.equals(guest.backlogs) && awaitingRoom.add(guest);
        wake(guest);
    }

    @Override
    public void awaitsHosts(Job job, List<Step> left, Collection<HostFilter> filters, boolean intact) {
        end(job);
        workshop.fleet().fetch(filters, () -> {
            if (intact) {
                finished(job, left, false);
            } else if (!job.guest.dropped) {
                // Keeping the means to undo every turn would cost those that never ask.
                host.send(new HostFrame.Reload(job.guest.attachment));
                host.drop(job.guest);
            }
        });
    }

    void backlogChanged(Guest guest) {
        if (awaitingRoom.remove(guest)) {
            guest.busy = false;
        }
        wake(guest);
    }

    @Override
    public void failed(Job job, Input input, String error) {
        if (!job.guest.dropped) {
            host.send(new HostFrame.Failed(job.guest.attachment, input, error));
            host.drop(job.guest);
        }
        end(job);
    }

    private void end(Job job) {
        jobs.remove(job);
        if (careful.peek() == job) {
            careful.remove();
            announce();
        }
    }

    /** Fails the turns of handlers that hang, and interrupts them. */
    void checkHandlers() {
        // With newer code, or at a later time, a handler may do without the full outbox.
        for (int i = 0; i < RERUNS_PER_CHECK && !awaitingRoom.isEmpty(); i++) {
            backlogChanged(awaitingRoom.getFirst());
        }
        long now = workshop.env().nanos();
        for (Job job : jobs.copy()) {
            Step step = job.hung(now, handlerNanos);
            if (step != null) {
                failed(job, step.input(), "the handler ran for over " + handlerNanos / 1_000_000 + " ms");
                job.interrupt();
            }
        }
    }
}
