package dev.hopmail.core.spool;

import dev.hopmail.core.client.SourceWriters;

/** What a spool needs of its host. */
public interface SpoolHost extends SourceWriters.Carrier {
    /** The time, kept close to the servers'. From any thread. */
    long micros();

    /** Whether servers' clocks bear that out just now. */
    boolean hasCheckedClock();

    boolean inSession();

    /** Whether it has ever had one. */
    boolean hasUplink();
}
