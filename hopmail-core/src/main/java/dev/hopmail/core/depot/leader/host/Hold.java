package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.depot.state.Resident;
import org.jspecify.annotations.Nullable;

/**
 * What a turn that waits would need.
 *
 * @param growth of the whole depot
 * @param consumed the footprint of the message that it ran on
 * @param passedOn the part of that which is mail, and so leaves again, if the turn empties the mailbox too
 * @param forwards whether it makes no more mail than it consumes, so that only its state grows
 * @param addsLittle whether the growth is slight beside the message that it consumes
 * @param relays whether it hands that message on to another agent, and adds at most an eighth of it
 * @param receiver a neighbour whose mailbox has no room for it
 * @param sender whose mail alone waits, while the agent handles the rest; or null
 * @param awaitsQuota whether only its {@link PassQuota} keeps the agent from handling the rest
 */
public record Hold(
        Resident agent,
        long attachment,
        long growth,
        long consumed,
        long passedOn,
        boolean forwards,
        boolean addsLittle,
        boolean relays,
        @Nullable Resident receiver,
        Cause cause,
        @Nullable String sender,
        boolean awaitsQuota,
        long bundle) {
    /** What a turn ran on. */
    public enum Cause {
        MESSAGE,
        TIMER,
        OTHER
    }

    /** The agent still handles its mail. */
    public boolean timer() {
        return cause == Cause.TIMER;
    }

    Hold grownBy(long more) {
        return new Hold(
                agent,
                attachment,
                growth + more,
                consumed,
                passedOn,
                forwards,
                addsLittle,
                relays,
                receiver,
                cause,
                sender,
                awaitsQuota,
                bundle);
    }
}
