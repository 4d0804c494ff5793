package dev.hopmail.runtime.fault;

import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Observer;

/** What a child under test tells its parent. */
public sealed interface Report {
    @Tag(1)
    record Done(SocketBytes bytes) implements Report {}

    @Tag(3)
    record Trapped(long id, Observer.Hop hop) implements Report {}

    @Tag(4)
    record Segments(long count) implements Report {}
}
