package dev.hopmail.core.host;

import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.lock.Clearance;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Moment;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Where a host keeps its record of commands. Writes are made in order, off the caller's thread. */
public interface CommandStore {
    /** For a host that has no folder. Its record begins with each start. */
    CommandStore NONE = new CommandStore() {
        @Override
        public List<Line> load() {
            return List.of();
        }

        @Override
        public CompletableFuture<?> write(List<Line> lines, boolean replacing) {
            return CompletableFuture.completedFuture(lines);
        }
    };

    /** One line of the record. */
    sealed interface Line {}

    /** The record has every command that came after this. A record without such a line vouches for nothing. */
    @Tag(1)
    record Since(Moment moment) implements Line {}

    /** A command was about to be handed to its connector. */
    @Tag(2)
    record Sent(Moment moment, CommandNote command) implements Line {}

    /** The roster's latest word, so that a host that starts again does not need the roster. */
    @Tag(3)
    record Cleared(Clearance clearance) implements Line {}

    /** Every line that can be read, once all earlier writes have ended. No {@link Since} if any may be missing. */
    List<Line> load();

    /**
     * Completes, on any thread, once the lines are synced. If it fails, the store has tried to void its {@link Since}.
     *
     * @param replacing whether they take the place of all others, at one stroke
     */
    CompletableFuture<?> write(List<Line> lines, boolean replacing);
}
