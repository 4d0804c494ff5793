package dev.hopmail.core.host;

import dev.hopmail.api.HostFilter;
import dev.hopmail.api.Limits;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;

/** Decides which guests run which turns next. Turns do not wait for each other's commits, as nothing escapes before one. */
final class Scheduler implements Job.Listener {
    private static final int JOB_STEPS = 64;
    private static final int TIMERS_AT_ONCE = 128;
    // Then the host writes and reads its links, so that its depot works on these turns while it runs the next.
    private static final int QUEUED_TURNS_AT_ONCE = 256;

    /** The scheduler's view of its host. */
    interface Desk {
        void send(HostFrame frame);

        boolean uplinkBusy();

        /** Whether it lacks the active bundle. */
        boolean fetchesCode();

        /** Whether its last process crashed, and it is still telling of that. */
        boolean crashIsNews();

        void drop(Guest guest);

        /** For one that was dropped while it ran, and whose memory has counted until now. */
        void free(Guest guest);

        /** A job of that guest has ended, and may have changed its size. If it no longer fits, it is dropped. */
        void rested(Guest guest);
    }

    private final HostContext context;
    private final Handlers handlers;
    private final Long2ObjectHashMap<Guest> guests;
    private final Desk host;
    private final TurnWindow window;
    private final long handlerNanos;
    private final Alarms alarms;
    private final ArrayDeque<Guest> runnable = new ArrayDeque<>();
    // Runnable guests whose last turn was heavy. They wait apart, so that the others need not wait behind them.
    private final ArrayDeque<Guest> heavy = new ArrayDeque<>();
    private final DueTimers due = new DueTimers();
    private final CodeWaits codeWaits;
    private final ReadAhead readAhead = new ReadAhead();
    private final RunningJobs jobs = new RunningJobs();
    private final TurnRoom turnRoom;
    private final Suspects suspects;
    private final TimeShares shares;
    private final Reruns reruns;
    // What this burst has brought. Most of it runs at once, and never enters an inbox.
    private Steps mail = new Steps();
    // Whether the last dispatch left guests waiting, whom new mail must not pass.
    private boolean behind;
    // Whether a timer has joined those that are due, which was overdue already when its guest last fired one.
    private boolean timersPiledUp;
    // As of the last dispatch.
    private long micros;

    Scheduler(
            HostContext context,
            Handlers handlers,
            Long2ObjectHashMap<Guest> guests,
            Desk host,
            TurnWindow window,
            Tuning tuning) {
        this.window = window;
        this.context = context;
        this.handlers = handlers;
        this.turnRoom = context.room();
        this.suspects = new Suspects(this::announce, turnRoom::release, host::crashIsNews);
        this.shares = new TimeShares(context.env(), handlers);
        this.codeWaits = new CodeWaits(host::fetchesCode);
        this.guests = guests;
        this.host = host;
        this.handlerNanos = tuning.handlerMillis() * 1_000_000L;
        this.alarms = new Alarms(context.env(), guests);
        this.reruns = new Reruns(context.env(), context.fleet());
    }

    void deliver(long attachment, Entry entry) {
        mail.add(Step.handle(attachment, entry));
    }

    /** A new session's mail starts again from each mailbox's head. */
    void forgetMail() {
        mail = new Steps();
    }

    /** The guest may have something to do. */
    void wake(Guest guest) {
        if (!guest.queued && !guest.busy) {
            guest.queued = true;
            (TurnWindow.isHeavy(guest.lastWeight) ? heavy : runnable).add(guest);
        }
    }

    void codeReady() {
        codeWaits.end(this::wake);
    }

    private void timerDue(Guest guest) {
        if (guest.timer == Guest.TimerState.ARMED) {
            guest.timer = Guest.TimerState.DUE;
            timersPiledUp |= guest.dueMicros < guest.firedMicros;
            due.add(guest, micros);
        }
    }

    /** Starts a job for each guest that has work. */
    void dispatch() {
        micros = context.clock().micros();
        alarms.ring(micros, this::timerDue);
        serveLine();
        if (!due.isEmpty() && window.open()) {
            admitTimers();
        }
        if (!mail.isEmpty()) {
            serveMail();
        }
        serveQueues();
        servePiledTimers();
        alarms.scheduleWake(micros, !due.isEmpty());
    }

    /**
     * A guest fires one timer a round, so a pile of them would take a wake-up each. Further rounds use only what is left
     * over: no mail waits, and every guest whose timer is due takes part in each.
     */
    private void servePiledTimers() {
        for (int left = TIMERS_AT_ONCE; timersPiledUp && !behind && due.size() <= left && window.open(); ) {
            timersPiledUp = false;
            if (!due.isEmpty()) {
                left -= due.size();
                admitTimers();
                serveQueues();
            }
        }
    }

    private void serveLine() {
        while (window.open()) {
            Job job = turnRoom.next();
            if (job == null) {
                return;
            }
            launch(job);
        }
    }

    private void admitTimers() {
        long room = host.uplinkBusy() ? 0 : window.roomForTimers();
        // Jobs under way will take room too, but not all of it, or enough blocked handlers would stop every timer.
        room -= Math.min(4L * HostFrame.Turned.OVERHEAD * jobs.size(), room * 3 / 4);
        if (room <= 0) {
            return;
        }
        Guest[] admitted = new Guest[Math.min(TIMERS_AT_ONCE, due.size())];
        int count = 0;
        for (; count < admitted.length && room > 0; count++) {
            admitted[count] = due.remove(micros);
            room -= due.likelyWeight(admitted[count]);
        }
        admitted = count == admitted.length ? admitted : Arrays.copyOf(admitted, count);
        if (admitted.length >= ReadAhead.FEWEST) {
            readAhead.timers(admitted);
        }
        for (Guest guest : admitted) {
            guest.timer = Guest.TimerState.ADMITTED;
            wake(guest);
        }
    }

    private void serveMail() {
        if (mail.size() >= ReadAhead.FEWEST) {
            readAhead.mail(mail, guests);
        }
        while (!mail.isEmpty()) {
            Step step = mail.remove();
            Guest guest = guests.get(step.attachment);
            if (guest != null && !behind && guest.atRest() && window.open()) {
                Steps steps = new Steps();
                steps.add(step);
                start(guest, steps);
            } else if (guest != null) {
                guest.file(step);
                wake(guest);
            }
        }
        // Storing into an old one costs a memory fence for each message.
        forgetMail();
    }

    private void serveQueues() {
        long heavyRoom = window.roomForHeavyTurns();
        int turns = 0;
        while (window.open()) {
            if (turns >= QUEUED_TURNS_AT_ONCE) {
                context.env().schedule(0, () -> {});
                break;
            } else if (heavyRoom > 0 && !heavy.isEmpty()) {
                Guest guest = heavy.remove();
                long weight = guest.lastWeight;
                int planned = serve(guest);
                heavyRoom -= planned > 0 ? weight : 0;
                turns += planned;
            } else if (!runnable.isEmpty()) {
                turns += serve(runnable.remove());
            } else {
                break;
            }
        }
        behind = !runnable.isEmpty();
        window.setMailWaits(behind);
    }

    /** Gives the number of turns that it planned. */
    private int serve(Guest guest) {
        guest.queued = false;
        if (guest.dropped || guest.awaitsHop() || codeWaits.holds(guest)) {
            return 0;
        }
        Steps steps = plan(guest);
        int planned = steps.size();
        if (planned > 0) {
            start(guest, steps);
        }
        return planned;
    }

    /** As {@link DueTimers#lateMicros}. */
    long timersLateMicros() {
        return due.lateMicros();
    }

    private Steps plan(Guest guest) {
        Steps steps = new Steps();
        int limit = guest.careful() ? 1 : JOB_STEPS;
        if (guest.arrival != null) {
            steps.add(Step.arrive(guest.attachment));
        }
        if (guest.timersHeld && guest.instance == null) {
            // One of them may wait for room, which only its mail would free.
            guest.forgoNextSteps();
        }
        Action.SetTimer next = guest.nextStep();
        if (next != null) {
            // Its job goes on from an arrival to that step by itself.
            if (steps.isEmpty()) {
                steps.add(Step.fire(guest.attachment, next));
            }
            return steps;
        }
        // Mail goes before the timer, or an agent that is always due to hop would handle none. But a timer that mail
        // has
        // crowded out of one job opens the next.
        boolean timerReady = timerReady(guest);
        boolean timerFirst = timerReady && guest.timerPassedOver && steps.size() < limit;
        if (timerFirst) {
            steps.add(fire(guest));
        }
        while (steps.size() < limit && guest.inbox != null) {
            steps.add(guest.inbox.remove());
            if (guest.inbox.isEmpty()) {
                guest.inbox = null;
            }
        }
        if (timerReady && !timerFirst) {
            if (!guest.careful() || steps.isEmpty()) {
                steps.add(fire(guest));
            } else {
                guest.timerPassedOver = true;
            }
        }
        return steps;
    }

    /** If its next timer cannot fire yet, sees to it that the guest is woken when it can. */
    private boolean timerReady(Guest guest) {
        if (guest.dueMicros > micros) {
            alarms.set(guest, guest.dueMicros);
            guest.timerPassedOver = false;
            if (guest.timer == Guest.TimerState.ADMITTED) {
                guest.timer = Guest.TimerState.ARMED;
            }
            return false;
        }
        timerDue(guest);
        return guest.timer == Guest.TimerState.ADMITTED
                && (guest.timerPasses > 0 || !guest.timersHeld || guest.dueOvertaker(micros) != null);
    }

    private Step fire(Guest guest) {
        guest.timer = Guest.TimerState.ARMED;
        guest.timerPassedOver = false;
        guest.firedMicros = micros;
        Action.SetTimer overtaker = guest.dueOvertaker(micros);
        guest.overtaker = null;
        return Step.fire(
                guest.attachment, overtaker != null ? overtaker : Objects.requireNonNull(guest.memory.nextTimer()));
    }

    private void start(Guest guest, Steps steps) {
        guest.busy = true;
        Job job = new Job(guest, steps, context, this);
        if (turnRoom.admit(job)) {
            launch(job);
        }
    }

    private void launch(Job job) {
        if (job.guest.careful()) {
            suspects.add(job);
        } else {
            begin(job);
            job.start(handlers);
        }
    }

    private void announce(Job job) {
        host.send(new HostFrame.Starting(job.guest.attachment, job.steps.first().input(), context.canary()));
    }

    void go(DepotFrame.Go go) {
        Job job = suspects.announced(go.attachment());
        if (job != null && !jobs.contains(job)) {
            job.guest.caution = go.caution();
            begin(job);
            if (job.apart) {
                shares.begins(job);
            }
            job.startApart(handlers);
        }
    }

    /** Its depot has not moved it, so it runs on here. */
    void hopWaits(Guest guest, long turns, long ahead) {
        // In this order, since its job may be running.
        guest.turnsForeseen = turns + ahead;
        guest.turnsStayed = turns;
        wake(guest);
    }

    void dropped(Guest guest) {
        codeWaits.dropped(guest);
        turnRoom.dropped(guest);
        Job job = suspects.announced(guest.attachment);
        if (job != null && !jobs.contains(job)) {
            suspects.end(job);
            turnRoom.release(job);
        }
    }

    @Override
    public void turned(Guest guest, HostFrame.Turned turn) {
        long weight = turn.weight();
        guest.lastWeight = weight;
        if (turn.input().kind() == Input.Kind.TIMER) {
            guest.timerPasses = Math.max(0, guest.timerPasses - 1);
            if (!TurnWindow.isHeavy(weight)) {
                due.fired(guest, weight);
            }
        }
        reruns.ended(guest, turn.input());
        turnRoom.turned(guest, turn.input());
        if (!guest.dropped) {
            host.send(turn);
        }
    }

    @Override
    public void finished(Job job) {
        Guest guest = job.guest;
        end(job);
        if (!guest.dropped) {
            host.rested(guest);
        }
        if (!job.steps.isEmpty() && !guest.dropped) {
            guest.putBack(job.steps);
        }
        guest.busy = false;
        if (guest.atRest() && guest.dueMicros > micros && guest.timer != Guest.TimerState.ADMITTED) {
            alarms.set(guest, guest.dueMicros);
        } else {
            wake(guest);
        }
    }

    @Override
    public void awaitsHosts(Job job, Collection<HostFilter> filters, boolean intact) {
        Input input = job.steps.first().input();
        if (!reruns.add(job.guest, input, filters)) {
            failed(job, input, "its runs asked for over " + Limits.HOST_FILTERS + " different lists of hosts");
            return;
        }
        abandon(job.guest);
        end(job);
        if (!job.guest.dropped) {
            host.rested(job.guest);
        }
        context.fleet().fetch(filters, () -> runAgain(job, intact));
    }

    @Override
    public void lacksRoom(Job job, long bytes, boolean intact) {
        Guest guest = job.guest;
        abandon(guest);
        end(job);
        if (turnRoom.refused(guest, job.steps.first().input(), bytes)) {
            runAgain(job, intact);
        } else if (!guest.dropped) {
            host.send(new HostFrame.NoRoom(guest.attachment));
            host.drop(guest);
        }
    }

    private void runAgain(Job job, boolean intact) {
        if (intact) {
            finished(job);
        } else if (!job.guest.dropped) {
            // Keeping the means to undo every turn would cost those that are never abandoned.
            host.send(new HostFrame.Reload(job.guest.attachment));
            host.drop(job.guest);
        }
    }

    private void abandon(Guest guest) {
        if (!guest.dropped) {
            host.send(new HostFrame.Abandoned(guest.attachment));
        }
    }

    @Override
    public void failed(Job job, Input input, String error) {
        fail(job, new HostFrame.Failed(job.guest.attachment, input, error, false, context.canary()));
    }

    private void fail(Job job, HostFrame.Failed failure) {
        reruns.ended(job.guest, failure.input());
        if (!job.guest.dropped) {
            host.send(failure);
            host.drop(job.guest);
        }
        end(job);
    }

    private void begin(Job job) {
        jobs.add(job);
        job.guest.running = true;
    }

    @Override
    public void left(Job job) {
        job.guest.running = false;
        if (job.guest.dropped) {
            host.free(job.guest);
        }
        turnRoom.release(job);
    }

    private void end(Job job) {
        if (job.apart && jobs.contains(job)) {
            shares.ended(job);
        }
        jobs.remove(job);
        suspects.end(job);
    }

    /** Fails the turn that runs on that thread for good. Gives its attachment, or 0 if there is none to blame. */
    long blame(Thread thread, String error) {
        for (Job job : jobs.copy()) {
            Step step = job.runningOn(thread);
            if (step != null && !job.guest.dropped) {
                fail(job, new HostFrame.Failed(job.guest.attachment, step.input(), error, true, context.canary()));
                return job.guest.attachment;
            }
        }
        return 0;
    }

    /** Fails the turns of handlers that hang, and interrupts them. */
    void checkHandlers() {
        long now = context.env().nanos();
        for (Job job : jobs.copy()) {
            Step running = job.running();
            if (running != null) {
                reruns.running(job.guest, running.input());
            }
            Step step = job.hung(now, handlerNanos, handlers);
            if (step != null) {
                failed(job, step.input(), "the handler ran for over " + handlerNanos / 1_000_000 + " ms");
                job.interrupt();
            }
        }
        reruns.renew();
        turnRoom.forgetOldRefusals();
    }
}
