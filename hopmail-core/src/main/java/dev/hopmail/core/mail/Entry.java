package dev.hopmail.core.mail;

import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.HopFailure;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Undeliverable;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.store.Footprint;
import org.jspecify.annotations.Nullable;

/** Something that waits in a mailbox. Its sender and number identify it there. */
public sealed interface Entry {
    int LETTER = 1;
    int RETURNED = 4;

    String sender();

    long seq();

    /** As {@link Causes} has it. */
    @Nullable
    String cause();

    default int bytes() {
        return 0;
    }

    /** Whether it is the last word of a command or a read. */
    default boolean finishesEffect() {
        return this instanceof ReadEnded
                || (this instanceof EffectEnded ended && ended.outcome().status() != Outcome.Status.UNKNOWN);
    }

    /** As {@link Footprint}. */
    default long footprint() {
        return Footprint.ENTRY + Footprint.ofText(cause());
    }

    /** A message. {@code seq} is its sender's number, or the mailbox's own for an outside sender. */
    @Tag(LETTER)
    record Letter(String sender, long seq, long sentMicros, Content content) implements Entry {
        public Letter(String sender, long seq, long sentMicros, Payload payload, @Nullable String cause) {
            this(sender, seq, sentMicros, new Content(payload, cause));
        }

        public Payload payload() {
            return content.payload();
        }

        @Override
        public @Nullable String cause() {
            return content.cause();
        }

        @Override
        public int bytes() {
            return content.bytes();
        }

        @Override
        public long footprint() {
            return content.footprint();
        }

        public boolean fromOutside() {
            return sender.charAt(0) == '@';
        }
    }

    /** Word from Hopmail itself, numbered by the mailbox. No cap turns it away. */
    sealed interface Notice extends Entry {
        @Override
        default String sender() {
            return "";
        }
    }

    @Tag(2)
    record HopFailed(
            long seq,
            HopFailure failure,
            @Since(5) @Nullable String cause) implements Notice {}

    @Tag(3)
    record EffectEnded(
            long seq, Outcome outcome, @Since(5) @Nullable String cause) implements Notice {}

    /** Its {@link #bytes} are none, since logs were written by that count. Leaders bound it by its footprint. */
    @Tag(RETURNED)
    record Returned(
            long seq,
            Undeliverable undeliverable,
            @Since(5) @Nullable String cause) implements Notice {
        @Override
        public long footprint() {
            return Footprint.ENTRY + Footprint.of(undeliverable.payload()) + Footprint.ofText(cause);
        }
    }

    @Tag(5)
    record ReadEnded(
            long seq,
            DeviceReading reading,
            @Since(5) @Nullable String cause) implements Notice {
        @Override
        public int bytes() {
            return reading.value().bytes().length;
        }

        @Override
        public long footprint() {
            return Footprint.ENTRY + Footprint.of(reading.value()) + Footprint.ofText(cause);
        }
    }
}
