package dev.hopmail.core.group;

import dev.hopmail.core.codec.Out;

/** The log entry that a leader is filling, for a record that it writes as its {@link RecordLayout} would. */
public interface OpenEntry {
    Out out();

    /** The entry's clock. */
    long micros();
}
