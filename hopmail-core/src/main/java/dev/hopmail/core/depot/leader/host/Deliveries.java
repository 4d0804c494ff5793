package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.codec.Out;
import dev.hopmail.core.depot.leader.AgentSession;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.FrameDraft;
import dev.hopmail.core.route.EnvelopeBytes;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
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

    private final HostSession host;
    /** Shared with the other hosts'. */
    private final FrameDraft delivery;
    /** Agents that have nothing, and whose next message is too large for now. */
    private final SequencedSet<Resident> hungry = new LinkedHashSet<>();
    /** Agents that were blocked and have had their mail taken back. They get no large message for now. */
    private final SequencedSet<Resident> displaced = new LinkedHashSet<>();
    /** Sent, and not yet consumed by a committed turn. */
    private long bytes;

    private long reviewedAt;
    private long retriedAt;

    Deliveries(HostSession host, FrameDraft delivery) {
        this.delivery = delivery;
        this.host = host;
    }

    /** Whether the host may be sent more than each agent's next small message. */
    public boolean hasRoom() {
        return bytes < HOST_BYTES && host.backlogBytes() < LINK_BYTES;
    }

    /** Starts from the head of the mailbox. */
    void begin(Resident agent) {
        end(agent);
        agent.mailbox().rewind();
        feed(agent);
    }

    /** The host has dropped all that the agent was sent. */
    void end(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        bytes -= stay.deliveredBytes;
        stay.deliveredBytes = 0;
        stay.delivered = 0;

        if (!hungry.isEmpty()) {
            hungry.remove(agent);
        }
    }

    /** Sends mail that is not saved yet, and so is in none of these windows. */
    public void sendEarly(Resident agent, EnvelopeBytes mail) {
        Out out = beginDelivery(agent);
        out.writeByte(Entry.LETTER);
        mail.writeLetter(out);
        host.send(delivery);
    }

    /** Writes a {@link DepotFrame.Deliver} up to its entry. */
    private Out beginDelivery(Resident agent) {
        Out out = delivery.begin(DepotFrame.DELIVER, agent.attachment);
        out.writeLong(agent.attachment);
        return out;
    }

    /** Counts an entry that the host has. */
    void sent(Resident agent, StoredEntry entry) {
        AgentSession stay = AgentSession.of(agent);
        agent.mailbox().markSent(entry);
        stay.delivered++;
        stay.deliveredBytes += bytes(entry);
        bytes += bytes(entry);
    }

    private static int bytes(StoredEntry entry) {
        return entry.isReturned() ? entry.footprint() : entry.bytes();
    }

    void consumed(Resident agent, StoredEntry entry) {
        AgentSession stay = AgentSession.of(agent);
        stay.delivered--;
        stay.deliveredBytes -= bytes(entry);
        bytes -= bytes(entry);
        // In this order, or a few agents with steady large mail would keep all the room.
        feedHungry();
        feed(agent);
    }

    void tick(GroupContext<?> context) {
        feedHungry();
        long now = context.env().nanos();
        if (hungry.isEmpty() && displaced.isEmpty()) {
            reviewedAt = now;
            retriedAt = now;
        } else if (now - reviewedAt >= REVIEW_NANOS) {
            reviewedAt = now;
            reviewDisplaced(now);
            if (!hungry.isEmpty() && bytes >= HOST_BYTES_FOR_IDLE) {
                displaceBlocked(context);
            }
        }
    }

    /** One of them tries again now and then, since with newer code or at a later time it may need no room. */
    private void reviewDisplaced(long now) {
        for (Resident agent : List.copyOf(displaced)) {
            boolean retry = now - retriedAt >= RETRY_NANOS;
            retriedAt = retry ? now : retriedAt;
            if (!host.agents.contains(agent)) {
                displaced.remove(agent);
            } else if (retry || hasRoom() || !agent.outbox().backlogged()) {
                displaced.remove(agent);
                if (AgentSession.of(agent).loaded) {
                    hungry.add(agent);
                }
            }
        }
    }

    /** Loading an agent again makes its host drop the mail that it has for it. */
    private void displaceBlocked(GroupContext<?> context) {
        List<Resident> blocked = host.agents.stream()
                .filter(agent -> AgentSession.of(agent).deliveredBytes > Frame.FRAGMENT_BYTES
                        && !displaced.contains(agent)
                        && Stall.of(agent).blocked(context))
                .sorted(Comparator.comparingLong(agent -> -AgentSession.of(agent).deliveredBytes))
                .limit(hungry.size())
                .toList();
        for (Resident agent : blocked) {
            displaced.add(agent);
            host.reloads.add(new DepotRecord.Attach(agent.name, agent.incarnation, agent.attachment, false));
        }
    }

    private void feedHungry() {
        for (int left = hungry.size(); left > 0 && hasRoomForIdle(); left--) {
            feed(hungry.removeFirst());
        }
    }

    private boolean hasRoomForIdle() {
        return bytes < HOST_BYTES_FOR_IDLE && host.backlogBytes() < LINK_BYTES;
    }

    void feed(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        while (stay.delivered < AGENT_ENTRIES && stay.deliveredBytes < AGENT_BYTES) {
            StoredEntry next = next(agent);
            if (next == null) {
                return;
            }
            if (stay.delivered > 0 && !hasRoom()) {
                // Its next commit brings it back here.
                return;
            }
            if (bytes(next) > Frame.FRAGMENT_BYTES && displaced.contains(agent)) {
                return;
            }
            if (bytes(next) > Frame.FRAGMENT_BYTES && !hasRoomForIdle()) {
                hungry.add(agent);
                return;
            }
            sent(agent, next);
            stay.returnsAhead -= stay.returnsAhead > 0 && next.isReturned() ? next.footprint() : 0;
            next.writeTo(beginDelivery(agent));
            host.send(delivery);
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
        return inRing(agent) || !AgentSession.of(agent).passedOver.isEmpty();
    }

    private static boolean inRing(Resident agent) {
        return agent.ring != null && mayReorder(agent);
    }

    /** Rings can cross, so a member also takes the mail of whoever its own mail waits for. */
    private static boolean takesFrom(Resident agent, String sender) {
        return !AgentSession.of(agent).passedOver.containsKey(sender)
                && (!inRing(agent) || agent.followsInRing(sender) || agent.waitsFor(sender));
    }

    /** Whether it runs and has only mail that it does not take for now, so that it would handle that sender's at once. */
    public static boolean idleFor(Resident agent, String sender) {
        AgentSession stay = AgentSession.of(agent);
        return isChoosy(agent) && takesFrom(agent, sender) && stay.loaded && stay.delivered == 0 && next(agent) == null;
    }

    /**
     * Whether the message that created it is handled, which nothing may pass. Of an agent from before format 4 only the
     * turns tell, and each incarnation may have had an arrival.
     */
    public static boolean mayReorder(Resident agent) {
        return !agent.firstWaits && agent.turns > agent.incarnation;
    }
}
