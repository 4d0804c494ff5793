package dev.hopmail.core.host;

import dev.hopmail.client.Hold;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.lock.Clearance;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Moment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where one process keeps its record of commands, across eras. Writes are made in order, off the caller's thread. */
public abstract class CommandStore {
    private @Nullable CommandHistory history;

    /** For a host that has no folder. */
    public static CommandStore inMemory() {
        return new CommandStore() {
            @Override
            public List<Line> load() {
                return List.of();
            }

            @Override
            public CompletableFuture<?> write(List<Line> lines, boolean replacing) {
                return CompletableFuture.completedFuture(lines);
            }
        };
    }

    /** One line of the record. */
    public sealed interface Line {}

    /** Files that 0.5.0 wrote have it. It is passed over. */
    @Tag(1)
    public record Since(Moment moment) implements Line {}

    /** A command was about to be handed to its connector. */
    @Tag(2)
    public record Sent(Moment moment, CommandNote command) implements Line {}

    /** The roster's latest word, so that a host that starts again does not need the roster. */
    @Tag(3)
    public record Cleared(Clearance clearance) implements Line {}

    /**
     * The holds that covered the host when it last heard from a depot, in that era. A host that is off during the way back must
     * still find them with 0.7.0. So none is stored as confined, and those that are confined are listed twice.
     */
    @Tag(4)
    @dev.hopmail.core.codec.Since(8)
    public record Held(long era, List<Hold> holds) implements Line {
        static Held of(long era, List<Hold> holds) {
            return new Held(
                    era,
                    Stream.concat(holds.stream(), holds.stream().filter(Hold::confined))
                            .map(hold -> with(hold, false))
                            .toList());
        }

        /** As they were given to {@link #of}. */
        List<Hold> recalled() {
            Map<String, Hold> byId = new LinkedHashMap<>();
            holds.forEach(hold -> byId.merge(hold.id(), hold, (first, _) -> with(first, true)));
            return List.copyOf(byId.values());
        }

        private static Hold with(Hold hold, boolean confined) {
            return new Hold(
                    hold.id(), hold.scope(), hold.person(), hold.reason(), hold.caller(), hold.placed(), confined);
        }
    }

    /** The same one for the process's host of each era. Its token is the first one's boot. */
    final synchronized CommandHistory history(String host, long boot) {
        if (history == null) {
            history = new CommandHistory(host, load(), boot);
        }
        return history;
    }

    /** Every line that earlier processes have left, as far as it can be read. */
    public abstract List<Line> load();

    /**
     * Completes, on any thread, once the lines are synced.
     *
     * @param replacing whether they take the place of all others, at one stroke
     */
    public abstract CompletableFuture<?> write(List<Line> lines, boolean replacing);
}
