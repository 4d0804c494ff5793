package dev.hopmail.api;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps a device's events on its host's disk, and forwards each once and in order. Safe for any thread. */
public interface Spool {
    /**
     * Completes once the event is numbered and synced, so that the device may forget it. It fails with an {@link
     * java.io.IOException} if the spool is full or cannot be written, and the agent then gets an {@link EventGap}. It fails with an
     * {@link IllegalStateException} if the host stops first or could not even report the loss, and then the
     * device should keep the event.
     *
     * @param time the device's own, or null for the host's
     */
    CompletableFuture<Void> append(String agent, @Nullable Instant time, Object event);

    /**
     * The same, for an event that no other equals in time and content. If it equals one of that agent's last 1,024, it is a
     * repeat, and left out. A device repeats events whose acknowledgment it has not had, as when its host crashes.
     */
    CompletableFuture<Void> appendOnce(String agent, Instant time, Object event);

    /** The same spool, whose events create their agents with that type. That needs a grant. */
    Spool creating(String type);

    /**
     * For a device whose events can be equal, or have no time. Call it for each new connection to the device.
     *
     * @param mostRepeats how many unacknowledged events the device may send again. The spool remembers as many, but at least
     *     1,024 and at most 16,384. Only this many are looked for behind a newer event
     */
    default Connection connection(int mostRepeats) {
        throw new UnsupportedOperationException("this spool knows no connections");
    }

    /** One connection to a device, which may repeat the end of what it sent before, in order. Urgent events may come first. */
    interface Connection {
        /**
         * As {@link Spool#append}, but such repeats are left out. Where a repeat and a new event cannot be told apart, the agent gets
         * an {@link EventGap} in its place. Do not wait for one future before you hand in the next event.
         */
        CompletableFuture<Void> append(String agent, @Nullable Instant time, Object event);

        /**
         * The same, for a change that the device may report both with and without its time. The connector leaves out the second
         * report itself, but forgets the first when its host restarts. The spool then gives an {@link EventGap} for the second.
         *
         * @param reportAt gives the event as it is with that time, or with none. It must be quick, and safe for any thread
         */
        default CompletableFuture<Void> appendChange(
                String agent, @Nullable Instant time, Function<@Nullable Instant, Object> reportAt) {
            return append(agent, time, reportAt.apply(time));
        }

        /** As {@link Spool#append}, for an {@link EventGap} that stands for an event which the connector cannot read. */
        CompletableFuture<Void> missed(String agent, String cause);

        /**
         * Says that the device is there, and will repeat nothing from before the last call of this. Then fewer events without a time
         * are in doubt, and a standby whose device was idle at a call can take them over.
         */
        void stillUp();

        /** Says that the device has sent as much on this connection as it can repeat, though that was under {@code mostRepeats} events. */
        default void pastRepeats() {}
    }
}
