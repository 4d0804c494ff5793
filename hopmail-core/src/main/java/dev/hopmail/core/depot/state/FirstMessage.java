package dev.hopmail.core.depot.state;

import dev.hopmail.core.route.Body;
import dev.hopmail.core.store.Name;

/**
 * A creating message that did not come in its agent's parcel, since it must stay behind its creator's earlier mail. Until it is saved
 * or recalled, the agent takes nobody else's mail. That waits with its senders, so it cannot take the room that the creator needs.
 */
public record FirstMessage(String creator, long seq) {
    /** A closed mailbox saves nothing, and so has nothing to keep in order. */
    public static boolean holdsBack(Resident agent, String sender) {
        FirstMessage first = agent.awaitedFirst;
        return first != null
                && !first.creator.equals(sender)
                && !agent.mailbox().closed();
    }

    /** That sender's mail is saved through that number. */
    static void saved(Resident agent, Name sender, long seq) {
        if (agent.awaitedFirst != null) {
            settle(agent, sender.toString(), seq);
        }
    }

    static void barred(Resident agent, Body.Bar bar) {
        settle(agent, bar.sender(), bar.through());
    }

    private static void settle(Resident agent, String sender, long through) {
        FirstMessage first = agent.awaitedFirst;
        if (first != null && first.creator.equals(sender) && through >= first.seq) {
            agent.awaitedFirst = null;
        }
    }
}
