package dev.hopmail.core.hold;

import dev.hopmail.client.Hold;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Frame;
import java.util.List;
import java.util.Map;

/** What the roster asks depots before it changes which host has a device. Each may be lost, repeated or late. */
public sealed interface PollFrame extends Frame {
    /**
     * From the roster.
     *
     * @param number drawn at random, so that only an answer from after the question counts
     * @param inherited unknown outcomes that the depot commits before it answers
     * @param mapVersion that of a map, which it then knows of though its own may be older, or 0
     */
    @Tag(166)
    @Since(9)
    record Question(long number, List<String> devices, List<UnknownOutcome> inherited, long mapVersion)
            implements PollFrame {}

    /**
     * From a leader that a majority has confirmed since.
     *
     * @param unlisted its holds that the roster's book may lack
     * @param unknown the outcomes that it knows at devices of those names
     * @param spools by host, the {@link dev.hopmail.core.cluster.DeviceMask} of the devices whose events wait in its spool
     * @param underWay the attempts at local devices of those names
     */
    @Tag(167)
    @Since(9)
    record Word(
            long number,
            List<Hold> unlisted,
            List<UnknownOutcome> unknown,
            Map<String, Long> spools,
            List<Attempt> underWay)
            implements PollFrame {}

    /** A command that has been released, and has no outcome yet. Its host is empty behind a shared connector, and its device's name is folded. */
    record Attempt(String agent, String host, String device) {}
}
