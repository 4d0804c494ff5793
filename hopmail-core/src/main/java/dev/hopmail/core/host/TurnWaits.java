package dev.hopmail.core.host;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Answer;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Wait;
import dev.hopmail.client.AgentFilter;
import dev.hopmail.core.mail.RawValues;
import dev.hopmail.core.step.NextSteps;
import dev.hopmail.core.step.StepMethod;
import dev.hopmail.core.step.StoredWait;
import dev.hopmail.core.step.WaitNames;
import dev.hopmail.core.step.WatchedAgent;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Memory;
import dev.hopmail.core.uplink.TurnLimits;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The waits that one turn opens and ends. A turn with none has no such object.
 *
 * <p>A step runs once because the turn that runs it also removes its wait from the agent's memory, and the two commit
 * together. Whatever comes second finds no wait.
 */
final class TurnWaits {
    private static final byte[] TAG_VALUE = ('"' + AgentFilter.STEP_TAG_VALUE + '"').getBytes(StandardCharsets.UTF_8);
    // Left by readings for the refusals of the rest of their group.
    private static final int SPARE_BYTES = 1 << 20;

    private final LiveTurn turn;
    private final Guest guest;
    private final Memory memory;
    private final Agent agent;
    private final WaitCounts counts;
    private final String nonce;
    private final List<Unnamed> begun = new ArrayList<>(2);
    // Those whose tags may have to go. That is left to the end, so that a step which waits again writes none.
    private final Set<String> endedSteps = new TreeSet<>();
    // For removing those tags, which no limit may refuse once the handler has returned.
    private long reservedBytes;
    // Questions that have no timer yet.
    private int timersOwed;
    private int ids;

    /** Before the turn has opened or ended any. */
    TurnWaits(LiveTurn turn, Guest guest, Agent agent, long nonce) {
        this.turn = turn;
        this.guest = guest;
        this.memory = guest.memory;
        this.agent = agent;
        this.nonce = Integer.toHexString(Long.hashCode(nonce));
        this.counts = guest.waits == null ? countAndTidy() : guest.waits;
        guest.waits = counts;
    }

    /** Also removes what a skipped or cancelled timer has left behind. */
    private WaitCounts countAndTidy() {
        WaitCounts found = new WaitCounts();
        for (String name : memory.timerNames()) {
            if (WaitNames.isWait(name)) {
                found.add(ofTimer(Objects.requireNonNull(memory.timer(name))), 1);
            }
        }
        List<String> keys =
                memory.keys().stream().filter(WaitNames::isReserved).sorted().toList();
        keys.stream().filter(WaitNames::isWait).forEach(key -> found.add(StoredWait.decode(value(key)), 1));
        for (String key : keys) {
            if (WaitNames.isTag(key)) {
                mayEnd(WaitNames.stepOf(key));
            } else if (WaitNames.isOfGroup(key) && !found.hasGroup(WaitNames.groupOf(key))) {
                turn.erase(key);
            } else if (WaitNames.isAnswer(key)) {
                noteIfUnknown(found, key, StoredWait.decodeAnswer(value(key)));
            }
        }
        return found;
    }

    private static void noteIfUnknown(WaitCounts counts, String key, Answer answer) {
        if (answer.status() == Answer.Status.UNKNOWN) {
            counts.unknown.put(answer.id(), key);
        }
    }

    private void mayEnd(String step) {
        if (endedSteps.add(step)) {
            long measure = TurnLimits.measure(new Action.Remove(WaitNames.ofTag(step)));
            turn.reserve(measure);
            reservedBytes += measure;
        }
    }

    private byte[] value(String key) {
        return RawValues.plain(Objects.requireNonNull(memory.value(key)));
    }

    private static StoredWait ofTimer(Action.SetTimer timer) {
        return StoredWait.decode(timer.payload().bytes());
    }

    /** No two committed turns have one number. The nonce is for a question that was kept outside through a restore. */
    String newId() {
        return (guest.turns + 1) + "." + ids++ + "-" + nonce;
    }

    /**
     * A question has a {@code due} time. A command or a read has none, since its depot always says how it ended.
     *
     * @param request records the question, command or read, and gives its id
     */
    Wait begin(String from, @Nullable Instant due, Supplier<String> request) {
        if (due != null) {
            turn.requireRoomForTimer(timersOwed);
        }
        Single single = new Single(from, due, request);
        single.record();
        timersOwed += single.timers();
        return add(single);
    }

    Wait all(List<Wait> waits) {
        List<Single> members = new ArrayList<>(waits.size());
        for (Wait wait : waits) {
            if (!(wait instanceof Single single && single.isFreeIn(this))) {
                throw new IllegalArgumentException(
                        "turn.all takes only what this turn's ask and command gave, before any step is named for it");
            }
            members.add(single);
        }
        if (new HashSet<>(members).size() < members.size()) {
            throw new IllegalArgumentException("turn.all was given the same wait twice");
        }
        members.forEach(member -> member.taken = true);
        return add(new Group(members));
    }

    private Wait add(Unnamed wait) {
        begun.add(wait);
        return wait;
    }

    /** The timer is still set. */
    void timeOut(Action.SetTimer timer) {
        StoredWait wait = ofTimer(timer);
        turn.consume(timer);
        String id = WaitNames.idOf(timer.name());
        goOn(wait, new Answer(id, wait.from(), Answer.Status.TIMED_OUT, Payload.EMPTY, "no answer in time"));
    }

    /** Ends the question that this timer limits. {@code answer} is given the agent that was asked. */
    void answer(Action.SetTimer timer, Function<String, Answer> answer) {
        StoredWait wait = ofTimer(timer);
        turn.unsetTimer(timer.name());
        goOn(wait, answer.apply(wait.from()));
    }

    /** Ends a read's wait. A reading that its group cannot keep is refused, or nothing would end that group. */
    void reading(String key, Answer answer) {
        StoredWait wait = StoredWait.decode(value(key));
        long bytes = Memory.size(WaitNames.ofAnswer(wait.group(), wait.index()), StoredWait.encodeAnswer(answer));
        boolean fits = !counts.hasOthersInGroup(wait) || memory.bytes() + bytes <= Limits.STATE_BYTES - SPARE_BYTES;
        String detail = "with this reading, the agent's state would be over the limit of " + Limits.STATE_BYTES;
        answer(
                key,
                fits || answer.value().bytes().length <= detail.length()
                        ? answer
                        : new Answer(answer.id(), answer.from(), Answer.Status.REFUSED, Payload.EMPTY, detail));
    }

    /** Says whether a group still keeps that command's unknown outcome. If so, its step gets this answer instead. */
    boolean replaceUnknown(Answer resolution) {
        String key = counts.unknown.remove(resolution.id());
        if (key != null) {
            keep(key, resolution);
        }
        return key != null;
    }

    private void keep(String key, Answer answer) {
        turn.writeRaw(key, StoredWait.encodeAnswer(answer));
        noteIfUnknown(counts, key, answer);
    }

    /** Ends a command's or a read's wait. */
    void answer(String key, Answer answer) {
        StoredWait wait = StoredWait.decode(value(key));
        turn.erase(key);
        goOn(wait, answer);
    }

    private void goOn(StoredWait wait, Answer answer) {
        counts.add(wait, -1);
        mayEnd(wait.step());
        if (wait.group().isEmpty()) {
            run(wait.step(), answer, wait.context());
        } else if (counts.hasGroup(wait.group())) {
            keep(WaitNames.ofAnswer(wait.group(), wait.index()), answer);
        } else {
            endGroup(wait, answer);
        }
    }

    private void endGroup(StoredWait last, Answer answer) {
        List<Answer> answers = new ArrayList<>(last.size());
        for (int i = 0; i < last.size(); i++) {
            byte[] stored = take(WaitNames.ofAnswer(last.group(), i));
            if (i == last.index()) {
                answers.add(answer);
            } else if (stored != null) {
                answers.add(StoredWait.decodeAnswer(stored));
            }
        }
        answers.forEach(each -> counts.unknown.remove(each.id()));
        byte[] context = take(WaitNames.ofContext(last.group()));
        // It lacks one if a retirement or a skip has dropped a question's timer, which calls the step off.
        if (answers.size() == last.size()) {
            run(last.step(), List.copyOf(answers), context);
        }
    }

    private byte @Nullable [] take(String key) {
        byte[] stored = memory.value(key) == null ? null : value(key);
        turn.erase(key);
        return stored;
    }

    private void run(String step, Object answers, byte @Nullable [] context) {
        try {
            StepMethod.find(agent, step, answers instanceof List, context != null)
                    .run(agent, turn, answers, context);
        } catch (RuntimeException | Error thrown) {
            tellWatcher(thrown);
            throw thrown;
        }
    }

    private void tellWatcher(Throwable thrown) {
        if (agent instanceof WatchedAgent watched) {
            watched.failed(turn, thrown);
        }
    }

    /** Once the handler has returned. */
    void finish() {
        for (Unnamed wait : begun) {
            if (!wait.taken && !wait.withdrawn) {
                var forgotten = new IllegalStateException("no step was named for " + wait
                        + (wait.refusal == null ? "; call then(step) on it" : ", since " + wait.refusal));
                tellWatcher(forgotten);
                throw forgotten;
            }
        }
        turn.reserve(-reservedBytes);
        endedSteps.stream().filter(step -> !counts.hasStep(step)).forEach(step -> turn.erase(WaitNames.ofTag(step)));
    }

    private abstract class Unnamed implements Wait {
        /** It has its step, or is in a group. */
        boolean taken;

        /** A limit has refused its step, and what it waits for has been taken out of the turn. */
        boolean withdrawn;

        @Nullable
        String refusal;

        @Override
        public void then(String step) {
            name(step, null);
        }

        @Override
        public void then(String step, Object context) {
            name(step, Objects.requireNonNull(context, "a step's context cannot be null"));
        }

        private void name(String step, @Nullable Object context) {
            turn.checkLive();
            if (taken) {
                throw new IllegalStateException(this + " has been given a step already, or been passed to turn.all");
            }
            StepMethod method = StepMethod.find(agent, step, this instanceof Group, context != null);
            byte[] encoded = context == null ? null : method.encodeContext(context);
            List<StoredWait> stored = new ArrayList<>(1);
            try {
                turn.allOrNothing(() -> {
                    if (withdrawn) {
                        singles().forEach(Single::record);
                    }
                    store(step, encoded, stored);
                    if (!stored.isEmpty() && memory.value(WaitNames.ofTag(step)) == null) {
                        turn.write(WaitNames.ofTag(step), TAG_VALUE);
                    }
                });
            } catch (IllegalArgumentException limit) {
                refusal = limit.getMessage();
                withdrawIfLast();
                throw limit;
            }
            stored.forEach(wait -> counts.add(wait, 1));
            oweNoTimers();
            taken = true;
        }

        /** Whatever was recorded later may count on it, as a command's id does. */
        private void withdrawIfLast() {
            LiveTurn.Point start = turn.point();
            List<Single> latestFirst = singles().stream()
                    .sorted(Comparator.comparingInt(
                            single -> -single.after.end().count()))
                    .toList();
            for (Single single : latestFirst) {
                if (withdrawn || !single.after.equals(start)) {
                    return;
                }
                start = single.before;
            }
            turn.backTo(start);
            oweNoTimers();
            withdrawn = true;
        }

        private void oweNoTimers() {
            timersOwed -=
                    withdrawn ? 0 : singles().stream().mapToInt(Single::timers).sum();
        }

        abstract List<Single> singles();

        /** Adds each wait that it has stored to the list. */
        abstract void store(String step, byte @Nullable [] context, List<StoredWait> stored);

        @SuppressWarnings("ReferenceEquality") // The very same turn.
        boolean isFreeIn(TurnWaits waits) {
            return !taken && !withdrawn && waits == TurnWaits.this;
        }
    }

    private final class Single extends Unnamed {
        private final String from;
        private final @Nullable Instant due;
        private final Supplier<String> request;
        private String id = "";
        // The turn around its request.
        private LiveTurn.Point before = turn.point();
        private LiveTurn.Point after = before;

        Single(String from, @Nullable Instant due, Supplier<String> request) {
            this.from = from;
            this.due = due;
            this.request = request;
        }

        void record() {
            before = turn.point();
            id = request.get();
            after = turn.point();
        }

        int timers() {
            return due == null ? 0 : 1;
        }

        @Override
        List<Single> singles() {
            return List.of(this);
        }

        @Override
        void store(String step, byte @Nullable [] context, List<StoredWait> stored) {
            write(id, due, new StoredWait(step, from, "", 0, 0, context), stored);
        }

        @Override
        public String toString() {
            return "the wait for " + from;
        }
    }

    private void write(String id, @Nullable Instant due, StoredWait wait, List<StoredWait> stored) {
        if (due == null) {
            turn.writeRaw(WaitNames.ofWait(id), wait.encode());
            stored.add(wait);
        } else if (!guest.retiring || NextSteps.isTimer(WaitNames.ofWait(id))) {
            turn.putTimer(WaitNames.ofWait(id), due, new Payload("", wait.encode()));
            stored.add(wait);
        }
    }

    private final class Group extends Unnamed {
        private final List<Single> members;

        Group(List<Single> members) {
            this.members = members;
        }

        @Override
        List<Single> singles() {
            return members;
        }

        @Override
        void store(String step, byte @Nullable [] context, List<StoredWait> stored) {
            String group = newId();
            if (context != null) {
                turn.writeRaw(WaitNames.ofContext(group), context);
            }
            for (int i = 0; i < members.size(); i++) {
                Single member = members.get(i);
                write(member.id, member.due, new StoredWait(step, member.from, group, i, members.size(), null), stored);
            }
            if (members.isEmpty()) {
                // Its step still needs a turn of its own.
                String id = NextSteps.idOf(group, turn.firing());
                write(id, turn.now(), new StoredWait(step, "", group, 0, 0, null), stored);
                guest.noteIfStep(WaitNames.ofWait(id));
            }
        }

        @Override
        public String toString() {
            return "turn.all";
        }
    }
}
