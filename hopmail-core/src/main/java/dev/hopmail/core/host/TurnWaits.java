package dev.hopmail.core.host;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Answer;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Wait;
import dev.hopmail.client.AgentFilter;
import dev.hopmail.core.mail.RawValues;
import dev.hopmail.core.step.StepMethod;
import dev.hopmail.core.step.StoredWait;
import dev.hopmail.core.step.WaitNames;
import dev.hopmail.core.step.WatchedAgent;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Memory;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The waits that one turn opens and ends. A turn with none has no such object.
 *
 * <p>A step runs once because the turn that runs it also removes its wait from the agent's memory, and the two commit
 * together. Whatever comes second finds no wait.
 */
final class TurnWaits {
    private static final byte[] TAG_VALUE = ('"' + AgentFilter.STEP_TAG_VALUE + '"').getBytes(StandardCharsets.UTF_8);

    private final LiveTurn turn;
    private final Guest guest;
    private final Memory memory;
    private final Agent agent;
    private final WaitCounts counts;
    private final String nonce;
    private final List<Unnamed> begun = new ArrayList<>(2);
    // Those whose tags may have to change. That is left to the end, so that a step which waits again writes none.
    private final Set<String> touchedSteps = new TreeSet<>();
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
                touchedSteps.add(WaitNames.stepOf(key));
            } else if (WaitNames.isOfGroup(key) && !found.hasGroup(WaitNames.groupOf(key))) {
                turn.erase(key);
            }
        }
        return found;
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

    /** A question has a {@code due} time. A command or a read has none, since its depot always says how it ended. */
    Wait begin(String id, String from, @Nullable Instant due) {
        return add(new Single(id, from, due));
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

    /** Ends a command's or a read's wait. */
    void answer(String key, Answer answer) {
        StoredWait wait = StoredWait.decode(value(key));
        turn.erase(key);
        goOn(wait, answer);
    }

    private void goOn(StoredWait wait, Answer answer) {
        count(wait, -1);
        if (wait.group().isEmpty()) {
            run(wait.step(), answer, wait.context());
        } else if (counts.hasGroup(wait.group())) {
            turn.writeRaw(WaitNames.ofAnswer(wait.group(), wait.index()), StoredWait.encodeAnswer(answer));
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

    private void count(StoredWait wait, int change) {
        counts.add(wait, change);
        touchedSteps.add(wait.step());
    }

    /** Once the handler has returned. */
    void finish() {
        for (Unnamed wait : begun) {
            if (!wait.taken) {
                var forgotten = new IllegalStateException("no step was named for " + wait + "; call then(step) on it");
                tellWatcher(forgotten);
                throw forgotten;
            }
        }
        for (String step : touchedSteps) {
            String tag = WaitNames.ofTag(step);
            if (!counts.hasStep(step)) {
                turn.erase(tag);
            } else if (memory.value(tag) == null) {
                turn.write(tag, TAG_VALUE);
            }
        }
    }

    private abstract class Unnamed implements Wait {
        /** It has its step, or is in a group. */
        boolean taken;

        // If a limit stops a group halfway, a second try must not store its first members again.
        private boolean tried;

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
            if (taken || tried) {
                throw new IllegalStateException(this + " has been given a step already, or been passed to turn.all");
            }
            StepMethod method = StepMethod.find(agent, step, this instanceof Group, context != null);
            byte[] encoded = context == null ? null : method.encodeContext(context);
            tried = true;
            store(step, encoded);
            taken = true;
        }

        abstract void store(String step, byte @Nullable [] context);

        @SuppressWarnings("ReferenceEquality") // The very same turn.
        boolean isFreeIn(TurnWaits waits) {
            return !taken && waits == TurnWaits.this;
        }
    }

    private final class Single extends Unnamed {
        private final String id;
        private final String from;
        private final @Nullable Instant due;

        Single(String id, String from, @Nullable Instant due) {
            this.id = id;
            this.from = from;
            this.due = due;
        }

        @Override
        void store(String step, byte @Nullable [] context) {
            store(new StoredWait(step, from, "", 0, 0, context));
        }

        void store(StoredWait wait) {
            if (due == null) {
                turn.writeRaw(WaitNames.ofWait(id), wait.encode());
                count(wait, 1);
            } else if (!guest.retiring) {
                turn.putTimer(WaitNames.ofWait(id), due, new Payload("", wait.encode()));
                count(wait, 1);
            }
        }

        @Override
        public String toString() {
            return "the wait for " + from;
        }
    }

    private final class Group extends Unnamed {
        private final List<Single> members;

        Group(List<Single> members) {
            this.members = members;
        }

        @Override
        void store(String step, byte @Nullable [] context) {
            String group = newId();
            if (context != null) {
                turn.writeRaw(WaitNames.ofContext(group), context);
            }
            for (int i = 0; i < members.size(); i++) {
                Single member = members.get(i);
                member.store(new StoredWait(step, member.from, group, i, members.size(), null));
            }
            if (members.isEmpty()) {
                // Its step still needs a turn of its own.
                new Single(group, "", turn.now()).store(new StoredWait(step, "", group, 0, 0, null));
            }
        }

        @Override
        public String toString() {
            return "turn.all";
        }
    }
}
