package dev.hopmail.core.host;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.core.step.NextSteps;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Caution;
import dev.hopmail.core.uplink.Memory;
import dev.hopmail.core.uplink.WorkingCopy;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A host's working copy of one agent. While a {@link Job} runs, that job alone touches the fields that turns change. */
final class Guest {
    /** How far its next timer has come toward firing. */
    enum TimerState {
        ARMED,
        DUE,
        ADMITTED
    }

    final long attachment;
    final String name;
    final String type;
    final long incarnation;

    final @Nullable String arrivalCause;

    // Changed by turns.
    final Memory memory;
    long turns;
    String goal;
    boolean hopAsked;
    /** The last turn of this copy that asked for a hop, or 0. */
    long hopTurn;
    /** The last that recorded an effect, or 0. */
    long effectTurn;

    @Nullable
    Arrival arrival;

    long effects;
    int unfinishedEffects;
    boolean retiring;
    /** When its next timer falls due, or {@code Long.MAX_VALUE}. */
    long dueMicros;

    /** Null until a turn of this copy opens or ends a wait. */
    @Nullable
    WaitCounts waits;

    /** The timers of its {@link NextSteps}, some of which may have fired. Null if there are none, as is usual. */
    private @Nullable NavigableSet<String> nextSteps;

    @Nullable
    Agent instance;

    long bundle;
    /** Whether its instance has an {@code onFailure} of its own. */
    boolean hearsFailures;

    // Changed by the host's own thread.
    /** Mail that could not run as it came. Null if there is none, as is usual. */
    @Nullable
    Steps inbox;

    /** Evicted or failed: nothing that it runs will count. */
    volatile boolean dropped;

    /** Its depot has committed this many turns, and not moved it. */
    volatile long turnsStayed;

    /** Its depot does not expect to move it within this many turns, unless one records an effect. */
    volatile long turnsForeseen;

    Caution caution;
    /** It has a job, or waits before repeating one. */
    boolean busy;

    /** A thread has its job, even if that has been failed for hanging. */
    boolean running;

    boolean queued;
    /** Its {@link CodeWaits} have let it run. */
    boolean hasCode;

    /** As {@link AgentLoader} last measured it. */
    long heapBytes;

    /** Of its last turn here, which is taken to foretell the next. */
    long lastWeight;

    boolean timersHeld;
    /** How many may fire although they are held. */
    int timerPasses;

    /** A timer that may fire out of turn, while the earliest waits for room. */
    @Nullable
    String overtaker;

    boolean timerPassedOver;
    TimerState timer = TimerState.ARMED;
    long firedMicros = Long.MIN_VALUE;
    /** Its timer was due again as soon as the last had fired. */
    boolean repeating;

    long alarmMicros = Long.MAX_VALUE;

    Guest(long attachment, WorkingCopy copy) {
        this.attachment = attachment;
        name = copy.name();
        type = copy.type();
        incarnation = copy.incarnation();
        goal = copy.goal();
        hopAsked = copy.hopAsked();
        memory = new Memory(copy.memory());
        turns = copy.turns();
        arrival = copy.arrival();
        arrivalCause = copy.arrivalCause();
        effects = copy.effects();
        unfinishedEffects = copy.unfinishedEffects();
        retiring = copy.retiring();
        caution = copy.caution();
        if (copy.timerFirst()) {
            timer = TimerState.ADMITTED;
            timerPassedOver = true;
        }
        findNextTimer();
        if (memory.timerCount() > 0) {
            memory.timerNames().forEach(this::noteIfStep);
        }
    }

    void noteIfStep(String timer) {
        if (NextSteps.isTimer(timer)) {
            nextSteps = nextSteps == null ? new TreeSet<>() : nextSteps;
            nextSteps.add(timer);
        }
    }

    /** Between turns: the timer of the step that must be its next, or null. */
    Action.@Nullable SetTimer nextStep() {
        for (; nextSteps != null && !nextSteps.isEmpty(); nextSteps.removeFirst()) {
            Action.SetTimer step = memory.timer(nextSteps.first());
            if (step != null) {
                return step;
            }
        }
        nextSteps = null;
        return null;
    }

    /** Leaves the steps that it came with to wait as timers do. */
    void forgoNextSteps() {
        nextSteps = null;
    }

    /** Whether it waits for nothing and has nothing but timers to do, so that a message may run as it comes. */
    boolean atRest() {
        return !busy
                && !queued
                && inbox == null
                && arrival == null
                && instance != null
                && !careful()
                && !awaitsHop()
                && !TurnWindow.isHeavy(lastWeight);
    }

    boolean careful() {
        return caution != Caution.NONE;
    }

    /**
     * Whether it has asked for a hop that may be under way. Its next turns would then be fenced, and one that ended this
     * host would be held against nobody.
     */
    boolean awaitsHop() {
        long stayed = turnsStayed;
        return hopTurn > stayed && (effectTurn > stayed || hopTurn > turnsForeseen);
    }

    void file(Step mail) {
        if (inbox == null) {
            inbox = new Steps();
        }
        inbox.add(mail);
    }

    /** Puts the mail among steps that did not run back in front of its inbox. */
    void putBack(Steps left) {
        Steps later = inbox;
        inbox = null;
        while (!left.isEmpty()) {
            Step step = left.remove();
            if (step.entry != null) {
                file(step);
            }
            timerPassedOver |= step.timer != null;
        }
        while (later != null && !later.isEmpty()) {
            file(later.remove());
        }
    }

    Action.@Nullable SetTimer dueOvertaker(long micros) {
        Action.SetTimer set = overtaker == null || !timersHeld ? null : memory.timer(overtaker);
        return set != null && set.dueMicros() <= micros ? set : null;
    }

    void findNextTimer() {
        Action.SetTimer next = memory.nextTimer();
        dueMicros = next == null ? Long.MAX_VALUE : next.dueMicros();
    }
}
