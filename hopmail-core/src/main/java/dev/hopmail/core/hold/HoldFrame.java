package dev.hopmail.core.hold;

import dev.hopmail.client.Hold;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.node.Frame;
import java.util.List;
import java.util.Map;

/** What the roster's and the depots' leaders say to each other about holds. Each may be lost, repeated or late. */
public sealed interface HoldFrame extends Frame {
    /**
     * From a depot to the roster, which takes the holds that are new to it and answers with a {@link Book}, or with
     * {@link Current} if the depot lacks nothing.
     *
     * @param version that of the last book that the depot has committed, or 0
     * @param digest that of the holds which that book had
     * @param unlisted its other holds
     */
    @Tag(200)
    @Since(8)
    record Ask(long version, long digest, List<Hold> unlisted) implements HoldFrame {}

    /**
     * All the roster's holds.
     *
     * @param released the latest ids, and any that the depot has asked about
     * @param past those that were released after the version that the depot has
     */
    @Tag(201)
    @Since(8)
    record Book(long version, List<Hold> holds, List<String> released, PastHolds.Image past) implements HoldFrame {}

    /** From the roster, until the depot has asked with the present version. */
    @Tag(202)
    @Since(8)
    record Changed() implements HoldFrame, Control {}

    /** From a depot to the others, with each emergency stop, and the holds that the roster has not taken. */
    @Tag(203)
    @Since(8)
    record Spread(List<Hold> holds) implements HoldFrame {}

    /** From their agents' depot, to each that may release another command to one of their devices. */
    @Tag(204)
    @Since(8)
    record Unknown(List<UnknownOutcome> outcomes) implements HoldFrame {}

    /** The command with that id has a known outcome now. */
    @Tag(205)
    @Since(8)
    record Resolved(String id) implements HoldFrame, Control {}

    /** From the roster: that is the version of its book. */
    @Tag(206)
    @Since(8)
    record Current(long version) implements HoldFrame, Control {}

    /** From a depot to the roster, with unknown outcomes at hosts that have lost devices. */
    @Tag(207)
    @Since(8)
    record Locate(long mapVersion, List<UnknownOutcome> outcomes) implements HoldFrame {}

    /** Its answer, by each outcome's id: the host that the register has given its device to, or empty for no new one. */
    @Tag(208)
    @Since(8)
    record Rewired(long mapVersion, Map<String, String> hosts) implements HoldFrame {}

    /** From a restored depot to the roster, with devices and shared connectors. */
    @Tag(212)
    @Since(9)
    record AskLocks(List<Target> targets) implements HoldFrame {}

    /** Its answer. One counts as locked until every host that may have commanded it has reported. */
    @Tag(213)
    @Since(9)
    record Locks(List<Target> locked, List<Target> free) implements HoldFrame {}
}
