package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.codec.Out;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.route.EnvelopeBytes;
import dev.hopmail.core.uplink.DepotFrame;

/** Feeds saved mail to one host's agents, within windows that bound what the host holds and what its link queues. */
public final class Deliveries {
    private static final int AGENT_ENTRIES = 256;
    private static final int AGENT_BYTES = 1 << 20;
    private static final int HOST_BYTES = 8 << 20;
    /** The rest is for agents that have nothing, so that a few blocked handlers delay no other. */
    private static final int HOST_BYTES_FOR_IDLE = 32 << 20;

    private static final int LINK_BYTES = 256 << 10;

    private Deliveries() {}

    /** Whether the host may be sent more than each agent's next small message. */
    static boolean hasRoom(HostSession host) {
        return host.window.bytes < HOST_BYTES && host.backlogBytes() < LINK_BYTES;
    }

    /** Starts from the head of the mailbox. */
    static void begin(HostSession host, Resident agent) {
        end(host, agent);
        agent.mailbox().rewind();
        feed(host, agent);
    }

    /** The host has dropped all that the agent was sent. */
    static void end(HostSession host, Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        host.window.bytes -= stay.deliveredBytes;
        stay.deliveredBytes = 0;
        stay.delivered = 0;

        if (!host.window.hungry.isEmpty()) {
            host.window.hungry.remove(agent);
        }
    }

    /** Sends mail that is not saved yet, and so is in none of these windows. */
    static void sendEarly(HostSession host, Resident agent, EnvelopeBytes mail) {
        Out out = beginDelivery(host, agent);
        out.writeByte(Entry.LETTER);
        mail.writeLetter(out);
        host.sendLetter();
    }

    /** Writes a {@link DepotFrame.Deliver} up to its entry. */
    private static Out beginDelivery(HostSession host, Resident agent) {
        Out out = host.delivery.begin(DepotFrame.DELIVER, agent.attachment);
        out.writeLong(agent.attachment);
        return out;
    }

    /** Counts an entry that the host has. */
    static void sent(HostSession host, Resident agent, StoredEntry entry) {
        AgentSession stay = AgentSession.of(agent);
        agent.mailbox().markSent(entry);
        stay.delivered++;
        stay.deliveredBytes += bytes(entry);
        host.window.bytes += bytes(entry);
    }

    private static int bytes(StoredEntry entry) {
        return entry.isReturned() ? entry.footprint() : entry.bytes();
    }

    static void consumed(HostSession host, Resident agent, StoredEntry entry) {
        AgentSession stay = AgentSession.of(agent);
        stay.delivered--;
        stay.deliveredBytes -= bytes(entry);
        host.window.bytes -= bytes(entry);
        MailboxRoom.consumed(stay, entry);
        // In this order, or a few agents with steady large mail would keep all the room.
        feedHungry(host);
        feed(host, agent);
    }

    static void tick(HostSession host) {
        feedHungry(host);
    }

    private static void feedHungry(HostSession host) {
        for (int left = host.window.hungry.size(); left > 0 && hasRoomForIdle(host); left--) {
            feed(host, host.window.hungry.removeFirst());
        }
    }

    private static boolean hasRoomForIdle(HostSession host) {
        return host.window.bytes < HOST_BYTES_FOR_IDLE && host.backlogBytes() < LINK_BYTES;
    }

    static void feed(HostSession host, Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        if (stay.holds != null && stay.holds.pass != null) {
            return;
        }
        while (stay.delivered < AGENT_ENTRIES && stay.deliveredBytes < AGENT_BYTES) {
            if (stay.delivered > 0 && !hasRoom(host)) {
                // Its next commit brings it back here.
                return;
            }
            // Only now, since it may have to be read from disk.
            StoredEntry next = agent.mailbox().nextUnsent();
            if (next == null) {
                return;
            }
            if (bytes(next) > Frame.FRAGMENT_BYTES && !hasRoomForIdle(host)) {
                host.window.hungry.add(agent);
                host.wake();
                return;
            }
            send(host, agent, next);
        }
    }

    static void send(HostSession host, Resident agent, StoredEntry entry) {
        sent(host, agent, entry);
        entry.writeTo(beginDelivery(host, agent));
        if (entry.isLetter() && !entry.fromOutside()) {
            host.sendLetter();
        } else {
            host.send(host.delivery);
        }
    }
}
