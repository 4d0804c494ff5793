package dev.hopmail.core.log;

import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Frame;

/** What the members of one group say to each other. */
public sealed interface LogFrame extends Frame {
    /** Asks a member to stand for election at once. */
    @Tag(1)
    record TakeOver(long term) implements LogFrame {}
}
