package dev.hopmail.api;

/**
 * An agent's code: a public class with a public no-argument constructor. Its simple name is its type.
 *
 * <p>Each call is one <em>turn</em>. Everything asked of the {@link Turn} commits together with the consumption of
 * what caused the turn, or not at all. A call may be run again after a crash or a hop, so it must touch the world only
 * through the turn. Fields are not state: they neither travel nor survive. Calls for one agent never overlap.
 */
public interface Agent {
    /** Handles one message. One sender's messages come in the order they were sent. */
    void onMessage(Turn turn, Message message);

    /**
     * Hears that {@link #onMessage} threw, on a new instance and in a new turn that has none of the failed one's work. If
     * it calls {@link Turn#reject}, this turn commits and the agent goes on. Otherwise nothing of it counts, and the failure
     * stands: after three the agent is paused.
     */
    @NeedsLevel(6)
    default void onFailure(Turn turn, Message message, Exception error) {}

    /** Runs first on a new host: after creation, a hop, a drain or the loss of the last host. */
    default void onArrival(Turn turn, Arrival arrival) {}

    /** Handles a timer that has fallen due. It is no longer set, unless this turn sets it again. */
    default void onTimer(Turn turn, Timer timer) {}

    /**
     * Hears that a hop did not happen. This can come before earlier messages. Unless the agent has moved since, it is where it was, but local effects that name no host are still for the
     * hop's, and so are refused. {@code turn.hop(turn.host())} chooses this one, from the next turn on.
     */
    default void onHopFailed(Turn turn, HopFailure failure) {}

    /** Hears how an effect ended. */
    default void onOutcome(Turn turn, Outcome outcome) {}

    /** Hears how a read of a device ended. */
    default void onReading(Turn turn, DeviceReading reading) {}

    /** Gets back a message whose receiver has retired, or whose {@link Turn#create} failed. */
    default void onUndeliverable(Turn turn, Undeliverable undeliverable) {}
}
