package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.codec.Out;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.route.EnvelopeBytes;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Feeds saved mail to one host's agents, within windows that bound what the host holds and what its link queues. */
public final class Deliveries {
    private static final int AGENT_ENTRIES = 256;
    private static final int AGENT_BYTES = 1 << 20;
    private static final int HOST_BYTES = 8 << 20;
    /** The rest is for agents that have nothing, so that a few blocked handlers delay no other. */
    private static final int HOST_BYTES_FOR_IDLE = 32 << 20;

    private static final int LINK_BYTES = 256 << 10;
    private static final long REVIEW_NANOS = 250_000_000;
    private static final long RETRY_NANOS = 10_000_000_000L;
    private static final Name NO_SENDER = Name.of("");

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
        host.send(host.delivery);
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
        // In this order, or a few agents with steady large mail would keep all the room.
        feedHungry(host);
        feed(host, agent);
    }

    static void tick(HostSession host, GroupContext<?> context) {
        feedHungry(host);
        long now = context.env().nanos();
        if (host.window.hungry.isEmpty() && host.window.displaced.isEmpty()) {
            host.window.reviewedAt = now;
            host.window.retriedAt = now;
        } else if (now - host.window.reviewedAt >= REVIEW_NANOS) {
            host.window.reviewedAt = now;
            reviewDisplaced(host, now);
            if (!host.window.hungry.isEmpty() && host.window.bytes >= HOST_BYTES_FOR_IDLE) {
                displaceBlocked(host, context);
            }
        }
    }

    /** One of them tries again now and then, since with newer code or at a later time it may need no room. */
    private static void reviewDisplaced(HostSession host, long now) {
        for (Resident agent : List.copyOf(host.window.displaced)) {
            boolean retry = now - host.window.retriedAt >= RETRY_NANOS;
            host.window.retriedAt = retry ? now : host.window.retriedAt;
            if (!host.agents.contains(agent)) {
                host.window.displaced.remove(agent);
            } else if (retry || hasRoom(host) || !agent.outbox().backlogged()) {
                host.window.displaced.remove(agent);
                if (AgentSession.of(agent).loaded) {
                    host.window.hungry.add(agent);
                }
            }
        }
    }

    /** Loading an agent again makes its host drop the mail that it has for it. */
    private static void displaceBlocked(HostSession host, GroupContext<?> context) {
        List<Resident> blocked = host.agents.stream()
                .filter(agent -> AgentSession.of(agent).deliveredBytes > Frame.FRAGMENT_BYTES
                        && !host.window.displaced.contains(agent)
                        && Stall.of(agent).blocked(context))
                .sorted(Comparator.comparingLong(agent -> -AgentSession.of(agent).deliveredBytes))
                .limit(host.window.hungry.size())
                .toList();
        for (Resident agent : blocked) {
            host.window.displaced.add(agent);
            host.reloads.add(new DepotRecord.Attach(agent.name, agent.incarnation, agent.attachment, false));
        }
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
        while (stay.delivered < AGENT_ENTRIES && stay.deliveredBytes < AGENT_BYTES) {
            StoredEntry next = next(agent);
            if (next == null) {
                return;
            }
            if (stay.delivered > 0 && !hasRoom(host)) {
                // Its next commit brings it back here.
                return;
            }
            if (bytes(next) > Frame.FRAGMENT_BYTES && host.window.displaced.contains(agent)) {
                return;
            }
            if (bytes(next) > Frame.FRAGMENT_BYTES && !hasRoomForIdle(host)) {
                host.window.hungry.add(agent);
                return;
            }
            sent(host, agent, next);
            stay.returnsAhead -= stay.returnsAhead > 0 && next.isReturned() ? next.footprint() : 0;
            next.writeTo(beginDelivery(host, agent));
            host.send(host.delivery);
        }
    }

    /** Each sender's mail keeps its order, and so do notices. No other order is promised. */
    private static @Nullable StoredEntry next(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        if (stay.returnsAhead > 0) {
            StoredEntry notice = agent.mailbox().nextUnsentFrom(NO_SENDER);
            if (notice != null) {
                return notice;
            }
            stay.returnsAhead = 0;
        }
        return isChoosy(agent)
                ? agent.mailbox().nextUnsentFrom(sender -> takesFrom(agent, sender))
                : agent.mailbox().nextUnsent();
    }

    private static boolean isChoosy(Resident agent) {
        return inRing(agent) || !AgentSession.of(agent).passedOver().isEmpty();
    }

    private static boolean inRing(Resident agent) {
        return agent.ring != null && mayReorder(agent);
    }

    /** Rings can cross, so a member also takes the mail of whoever its own mail waits for. */
    private static boolean takesFrom(Resident agent, String sender) {
        return !AgentSession.of(agent).passedOver().containsKey(sender)
                && (!inRing(agent) || agent.followsInRing(sender) || agent.waitsFor(sender));
    }

    /** Whether it runs and has only mail that it does not take for now, so that it would handle that sender's at once. */
    public static boolean idleFor(Resident agent, String sender) {
        AgentSession stay = AgentSession.of(agent);
        return isChoosy(agent) && takesFrom(agent, sender) && stay.loaded && stay.delivered == 0 && next(agent) == null;
    }

    /** Whether it has had its arrivals and the message that created it, which nothing may pass. */
    public static boolean mayReorder(Resident agent) {
        return !agent.firstMayWait() && agent.turns > agent.incarnation;
    }
}
