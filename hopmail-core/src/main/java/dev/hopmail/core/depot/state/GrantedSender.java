package dev.hopmail.core.depot.state;

import dev.hopmail.core.node.Identity;
import dev.hopmail.core.store.Footprint;
import org.jspecify.annotations.Nullable;

/** A client whose mail was saved under a grant, while its agent was on that host. The grant may be taken back. */
public record GrantedSender(Identity client, String host) {
    /** Notes who sends the letter that is about to be saved. {@code granted} is null if its role allows that. */
    static void note(Resident agent, String client, @Nullable Identity granted) {
        if (agent.mailbox().waiting() == 0) {
            agent.forgetGrantedSenders();
        }
        agent.noteGrantedSender(client, granted == null ? null : new GrantedSender(granted, agent.host));
    }

    static int footprint(@Nullable GrantedSender sender) {
        if (sender == null) {
            return 0;
        }
        Identity client = sender.client();
        long texts = Footprint.ofFailure(client.provider())
                + 2 * Footprint.ofFailure(client.name())
                + client.groups().stream().mapToLong(Footprint::ofFailure).sum();
        return (int) (Footprint.NAME + texts);
    }
}
