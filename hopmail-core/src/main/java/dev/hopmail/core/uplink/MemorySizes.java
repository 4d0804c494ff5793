package dev.hopmail.core.uplink;

/** What an agent's values and timers count toward its limits, in a host's copy or in its depot's. */
public interface MemorySizes {
    long bytes();

    int timerCount();

    /** As {@link Memory#size}: 0 if there is none. */
    long valueSize(String key);

    /** The same for a timer. */
    long timerSize(String name);
}
