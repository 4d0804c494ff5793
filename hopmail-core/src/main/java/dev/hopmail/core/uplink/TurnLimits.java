package dev.hopmail.core.uplink;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.core.mail.Causes;
import dev.hopmail.core.mail.Spawn;
import dev.hopmail.core.step.MarkedMail;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The limits of a turn. A host applies them so that the handler hears of a breach, and the depot applies them again
 * because a host's key may be stolen. Each check throws {@link IllegalArgumentException}, naming the limit.
 */
public final class TurnLimits {
    /** No legal turn encodes to more. */
    public static final int FRAME_BYTES = Limits.TURN_BYTES + 4_096 + 3 * Causes.MOST_CHARS;

    /** Below this many actions, a host does not count sends by receiver: so few cannot matter to a cap. */
    public static final int UNCOUNTED_ACTIONS = 64;

    // More than any action's tag, lengths and numbers encode to.
    private static final int ACTION_BYTES = 32;

    // A retirement, a hop and the handler's time are added after the handler has returned, when it is too late to
    // refuse them.
    private static final int CLOSING_BYTES = 3 * ACTION_BYTES + 3 * (Limits.NAME_CHARS + Causes.MOST_CHARS);

    private TurnLimits() {}

    /** Checks one action, and gives what it counts toward its turn: never less than it encodes to. */
    public static long measure(Action action) {
        return switch (action) {
            case Action.Patch patch -> measureWrite(patch.key(), patch.bytes());
            case Action.Send(String receiver, Payload payload, String cause, Spawn spawn) ->
                measureSend(receiver, payload, cause) + (spawn == null ? 0 : measureSpawn(spawn));
            case Action.Put put -> measureWrite(put.key(), put.value());
            case Action.Edit edit -> measureEdit(edit);
            case Action.SetTimer timer -> measureTimer(timer.name(), timer.payload()) + cause(timer.cause());
            case Action.CancelTimer cancel -> measureTimer(cancel.name(), Payload.EMPTY);
            case Action.Remove remove -> ACTION_BYTES + name("a key's", remove.key());
            case Action.Reply reply -> ACTION_BYTES + payload(reply.payload());
            case Action.Hop hop -> ACTION_BYTES + name("a host's", hop.host()) + cause(hop.cause());
            case Action.Reject reject -> measureReject(reject);
            case Action.Emit emit -> measureEmit(emit);
            case Action.Act act ->
                2L * ACTION_BYTES
                        + name("a connector's", act.connector())
                        + name("a device's", act.device())
                        + (act.host().isEmpty() ? 0 : name("a host's", act.host()))
                        + cause(act.cause())
                        + cause(act.input())
                        + payload(act.command());
            case Action.Note note -> measureNote(note.note());
            case Action.Retire _, Action.Stay _, Action.BlameCanary _, Action.Within _, Action.Ran _ -> ACTION_BYTES;
        };
    }

    /** As {@link #measure}, for a put or a patch. */
    public static long measureWrite(String key, byte[] data) {
        return ACTION_BYTES + name("a key's", key) + data.length;
    }

    private static long measureEdit(Action.Edit edit) {
        // Unsigned, so that a negative length is over the limit.
        return ACTION_BYTES
                + name("a key's", edit.key())
                + Math.max(Integer.toUnsignedLong(edit.length()), edit.delta().length);
    }

    private static long measureReject(Action.Reject reject) {
        require(reject.reason().length() <= Limits.DETAIL_CHARS, "the characters of a reason", Limits.DETAIL_CHARS);
        require(
                reject.message().bytes().length <= Limits.EMIT_BYTES,
                "the kept bytes of a rejected message",
                Limits.EMIT_BYTES);
        return ACTION_BYTES + 3L * reject.reason().length() + payload(reject.message()) + cause(reject.cause());
    }

    private static long measureEmit(Action.Emit emit) {
        require(emit.value().bytes().length <= Limits.EMIT_BYTES, "the bytes of an emitted value", Limits.EMIT_BYTES);
        return ACTION_BYTES + name("a topic's", emit.topic()) + payload(emit.value()) + cause(emit.cause());
    }

    public static long measureTimer(String name, Payload payload) {
        return ACTION_BYTES + name("a timer's", name) + payload(payload);
    }

    public static long measureNote(byte[] note) {
        return (long) ACTION_BYTES + note.length;
    }

    public static long measureSend(String receiver, Payload payload, @Nullable String cause) {
        long size = ACTION_BYTES + name("an agent's", receiver) + payload.bytes().length + encoded(payload.kind());
        // A mark is no part of what its sender gave.
        Limits.checkSize(MarkedMail.unmarked(payload));
        if (receiver.charAt(0) == '@') {
            Limits.checkName("an agent's", receiver);
        }
        return size + cause(cause);
    }

    private static long measureSpawn(Spawn spawn) {
        // They name their sender, so a host could forge another agent's mail.
        require(spawn.waiting().isEmpty(), "the letters that a host adds to a creation", 0);
        return name("a type's", spawn.type()) + name("a host's", spawn.host());
    }

    private static long cause(@Nullable String text) {
        if (text == null) {
            return 0;
        }
        require(text.length() <= Causes.MOST_CHARS, "a cause's length", Causes.MOST_CHARS);
        return encoded(text);
    }

    private static long payload(Payload payload) {
        return Limits.checkSize(payload).bytes().length + encoded(payload.kind());
    }

    private static long name(String what, String name) {
        boolean usual = !name.isEmpty() && name.length() <= Limits.NAME_CHARS && printableAscii(name);
        return usual ? name.length() : encoded(Limits.checkText(what, name));
    }

    private static long encoded(String text) {
        return printableAscii(text) ? text.length() : text.getBytes(StandardCharsets.UTF_8).length;
    }

    private static boolean printableAscii(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) < ' ' || text.charAt(i) > '~') {
                return false;
            }
        }
        return true;
    }

    /** Checks the sum of a turn's {@link #measure}s. */
    public static void checkTotal(long bytes) {
        require(bytes <= Limits.TURN_BYTES, "the bytes that one turn writes and sends", Limits.TURN_BYTES);
    }

    /** Checks all that does not depend on the agent's state. */
    public static void check(Actions.Encoded actions) {
        if (!actions.plainAndSmall()) {
            // First, since each action takes many times its bytes once decoded.
            checkTotal((long) ACTION_BYTES * actions.count() - CLOSING_BYTES);
            check(actions.list());
        }
    }

    static void check(List<Action> actions) {
        long bytes = 0;
        for (int i = 0; i < actions.size(); i++) {
            bytes += measure(actions.get(i));
        }
        checkTotal(bytes - CLOSING_BYTES);
        if (actions.size() > Limits.OUTBOX_MESSAGES) {
            Map<String, Integer> sent = new HashMap<>();
            for (Action action : actions.subList(UNCOUNTED_ACTIONS, actions.size())) {
                if (action instanceof Action.Send send) {
                    checkSends(send.receiver(), sent.merge(send.receiver(), 1, Integer::sum));
                }
            }
        }
    }

    public static void checkSends(String receiver, int count) {
        if (count > Limits.OUTBOX_MESSAGES) {
            throw over("one turn's messages to " + receiver, Limits.OUTBOX_MESSAGES);
        }
    }

    /** Whether no turn of so many actions could take the agent past a limit, so that {@link #checkResult} is needless. */
    public static boolean farFromLimits(MemorySizes memory, int effects, int actions) {
        return memory.bytes() <= Limits.STATE_BYTES - FRAME_BYTES
                && memory.timerCount() + actions <= Limits.TIMERS
                && effects + actions <= Limits.EFFECTS;
    }

    /** Checks what a turn that has passed {@link #check} would leave. A depot does not count questions apart, so with
     * {@code uncountedQuestions} it bounds only the timers that one turn adds, and their bytes. */
    public static void checkResult(
            List<Action> actions, Input input, MemorySizes memory, int effects, boolean uncountedQuestions) {
        Change change = Change.of(actions, input, memory);
        checkState(memory, change.bytes);
        require(
                change.timers <= 0 || (uncountedQuestions ? 0 : memory.timerCount()) + change.timers <= Limits.TIMERS,
                "an agent's timers",
                Limits.TIMERS);
        if (change.effects > 0) {
            checkEffects(effects + change.effects);
        }
    }

    public static void checkState(MemorySizes memory, long growth) {
        require(
                growth <= 0 || memory.bytes() + growth <= Limits.STATE_BYTES,
                "the bytes of an agent's state",
                Limits.STATE_BYTES);
    }

    public static void checkEffects(int unfinished) {
        require(unfinished <= Limits.EFFECTS, "an agent's unfinished effects", Limits.EFFECTS);
    }

    public static void require(boolean within, String what, int limit) {
        if (!within) {
            throw over(what, limit);
        }
    }

    private static IllegalArgumentException over(String what, int limit) {
        return new IllegalArgumentException(what + " would be over the limit of " + limit);
    }

    /** What a turn would add to an agent's state, timers and effects, worked out without changing them. */
    public static final class Change {
        private final MemorySizes memory;
        private final Map<String, Long> valueSizes = new HashMap<>();
        private final Map<String, Long> timerSizes = new HashMap<>();
        private long bytes;
        private int values;
        private int timers;
        private int effects;

        private Change(MemorySizes memory) {
            this.memory = memory;
        }

        public static Change of(List<Action> actions, Input input, MemorySizes memory) {
            Change change = new Change(memory);
            if (input.kind() == Input.Kind.TIMER) {
                change.timer(input.key(), null);
            }
            for (Action action : actions) {
                switch (action) {
                    case Action.Put put -> change.value(put.key(), Memory.size(put.key(), put.value()));
                    case Action.Edit edit ->
                        change.value(edit.key(), Memory.size(edit.key().length(), edit.length()));
                    case Action.Remove remove -> change.value(remove.key(), 0);
                    case Action.SetTimer timer -> change.timer(timer.name(), timer);
                    case Action.CancelTimer cancel -> change.timer(cancel.name(), null);
                    case Action.Act _ -> change.effects++;
                    default -> {}
                }
            }
            return change;
        }

        private void value(String key, long size) {
            values += resize(valueSizes, key, memory.valueSize(key), size);
        }

        private void timer(String name, Action.@Nullable SetTimer timer) {
            timers += resize(timerSizes, name, memory.timerSize(name), size(timer));
        }

        private static long size(Action.@Nullable SetTimer timer) {
            return timer == null ? 0 : timer.size();
        }

        /** Gives the change in the count. Only what is absent has the size 0. */
        private int resize(Map<String, Long> sizes, String key, long committed, long size) {
            Long earlier = sizes.put(key, size);
            long old = earlier == null ? committed : earlier;
            bytes += size - old;
            return Long.signum(size) - Long.signum(old);
        }

        public long bytes() {
            return bytes;
        }

        /** Values and timers. */
        public int items() {
            return values + timers;
        }
    }
}
