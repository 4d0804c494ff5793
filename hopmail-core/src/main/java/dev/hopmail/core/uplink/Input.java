package dev.hopmail.core.uplink;

import dev.hopmail.core.mail.Entry;
import org.jspecify.annotations.Nullable;

/** What a turn consumes: a mailbox entry by sender and number, a timer by name, or the arrival. */
public record Input(Kind kind, String key, long seq) {
    public static final Input ARRIVAL = new Input(Kind.ARRIVAL, "", 0);

    /** The order is part of the disk format. */
    public enum Kind {
        ENTRY,
        TIMER,
        ARRIVAL
    }

    public static Input of(Entry entry) {
        return new Input(Kind.ENTRY, entry.sender(), entry.seq());
    }

    public static Input timer(String name) {
        return new Input(Kind.TIMER, name, 0);
    }

    public boolean is(@Nullable Entry entry) {
        return kind == Kind.ENTRY
                && entry != null
                && entry.seq() == seq
                && entry.sender().equals(key);
    }

    public String describe() {
        return switch (kind) {
            case ENTRY -> key.isEmpty() ? "a notice" : "a message from " + key;
            case TIMER -> "the timer " + key;
            case ARRIVAL -> "its arrival";
        };
    }
}
