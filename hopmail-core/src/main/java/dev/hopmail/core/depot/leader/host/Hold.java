package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.depot.state.Resident;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a turn that waits would need.
 *
 * @param timer whether it ran on a timer, so that its agent still handles mail
 * @param state what it adds to its agent's values, timers and effects
 * @param mail what it sends and replies, less the message that it consumes
 * @param opensQueue whether it writes to a receiver for which its agent has no mail waiting
 * @param idleReceivers as {@link IdleMailboxes#writtenBy}
 * @param neighbour the receiver in this depot with the fullest mailbox, which the turn's own commit would add to
 */
public record Hold(
        Resident agent,
        long attachment,
        boolean timer,
        long state,
        long mail,
        boolean opensQueue,
        List<String> idleReceivers,
        @Nullable Resident neighbour,
        long bundle) {
    public Hold withState(long growth) {
        return new Hold(agent, attachment, timer, growth, mail, opensQueue, idleReceivers, neighbour, bundle);
    }
}
