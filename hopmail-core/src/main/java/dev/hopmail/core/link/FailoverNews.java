package dev.hopmail.core.link;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Canvass;
import dev.hopmail.core.node.FailoverHistory;
import dev.hopmail.core.node.Frame;

/** What a link's two ends say of failovers, which no node sees. A cluster that has had none never sends it. */
public sealed interface FailoverNews extends Frame {
    /** All that its sender knows. It goes ahead of every later frame. */
    @Tag(219)
    @Since(8)
    record Known(FailoverHistory history) implements FailoverNews, Control {}

    /** From a server to a host, once for each link and canvass. */
    @Tag(217)
    @Since(9)
    record Ask(Canvass canvass) implements FailoverNews, Control {}

    /** The host's answer, once any pledge is on its disk. */
    @Tag(218)
    @Since(9)
    record Pledge(Canvass canvass, boolean given) implements FailoverNews, Control {}
}
