package dev.hopmail.core.spool;

import dev.hopmail.core.client.SourceWriters;
import java.util.OptionalLong;

/** What a spool needs of its host. */
public interface SpoolHost extends SourceWriters.Carrier {
    /** The time, kept close to the servers'. From any thread. */
    long micros();

    /** What waits to leave on its uplink. It is empty while there is none. */
    OptionalLong backlogBytes();
}
