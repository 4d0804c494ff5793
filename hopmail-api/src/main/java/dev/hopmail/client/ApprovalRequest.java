package dev.hopmail.client;

import dev.hopmail.api.Payload;
import java.time.Instant;
import java.util.List;

/**
 * A command that waits because its device requires approval.
 *
 * @param effect its id, which {@link Client#approve} takes
 * @param host the one that will send it, or empty if its connector is shared
 * @param requester the client or person on whose message the agent recorded it, or empty if that was anything else
 * @param cause what the agent was handling then, in words
 * @param missing how many approvals it still needs
 */
public record ApprovalRequest(
        String agent,
        String effect,
        String host,
        String connector,
        String device,
        Payload command,
        Instant deadline,
        String requester,
        String cause,
        List<String> approvers,
        int missing) {}
