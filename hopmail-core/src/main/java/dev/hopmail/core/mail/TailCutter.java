package dev.hopmail.core.mail;

import dev.hopmail.core.store.Name;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;

/** Takes from a departing agent's mailbox what its parcel is not to carry, and makes {@link Segment}s of it. */
public final class TailCutter {
    /** An entry that must stay in the head. */
    public record Named(String sender, long seq) {}

    private final MailHeader agent;
    private final int depot;
    private final int headBytes;
    private final boolean searchesStrays;
    private final BiConsumer<Segment.Id, Backlog> keeper;

    /**
     * @param headBytes the footprint of the letters that travel. A little more does too, if it is not worth a segment
     * @param searchesStrays as entries of format 8 do, though it reads the whole mailbox
     * @param keeper takes over each segment's letters
     */
    public TailCutter(
            MailHeader agent,
            int depot,
            int headBytes,
            boolean searchesStrays,
            BiConsumer<Segment.Id, Backlog> keeper) {
        this.searchesStrays = searchesStrays;
        this.agent = agent;
        this.depot = depot;
        this.headBytes = headBytes;
        this.keeper = keeper;
    }

    /** No two departures of an agent have one {@code incarnation}. */
    public void cut(long incarnation, List<Named> named) {
        Tail tail = agent.tail;
        if (tail != null && tail.footprint() > headBytes) {
            tail.addLast(keep(2 * incarnation + 1, tail.rear().copyOfHead()));
            tail.rear().discard();
        }
        if (agent.mailboxFootprint > 3L * headBytes) {
            cutHead(2 * incarnation, named);
        }
        if (agent.tail != null) {
            shortenLanes(agent.tail);
        }
    }

    private void cutHead(long number, List<Named> named) {
        Stretches head = agent.mailbox().copyOfHead();
        Stretches rest = head.splitAt(headSize(head, named));
        Stretches notices = rest.takeNotices();
        head.takeAll(notices);
        if (rest.footprint() <= 2L * headBytes) {
            head.dropFirst(head.size());
            rest.dropFirst(rest.size());
            return;
        }
        agent.mailbox().discardHead();
        agent.mailbox().takeAll(head);
        Tail tail = agent.tail == null ? new Tail(agent) : agent.tail;
        agent.tail = tail;
        tail.addFirst(keep(number, rest));
    }

    /** Only letters count, or an agent with many notices would leave each letter again as soon as it had fetched it. */
    private int headSize(Stretches entries, List<Named> named) {
        int size = 0;
        for (long footprint = 0; footprint < headBytes && size < entries.size(); size++) {
            StoredEntry entry = entries.entry(size);
            footprint += entry.isLetter() ? entry.footprint() : 0;
        }
        for (Named one : named) {
            Name sender = Name.of(one.sender());
            int index = entries.find(
                    StoredEntry.markOf(sender), entry -> entry.hasPeer(sender) && entry.seq() == one.seq());
            size = Math.max(size, index + 1);
        }
        return searchesStrays ? Math.max(size, throughLastStray(entries)) : size;
    }

    /**
     * How many entries end with the last that passes for a lane's letter and has no slot in it. That is the record of a source
     * of the same name, which was forgotten before level 8. In a segment it would be counted as one of the lane's.
     */
    private int throughLastStray(Stretches entries) {
        Map<String, LongPredicate> strays = new HashMap<>();
        agent.outsideLanes().forEach((sender, lane) -> {
            if (lane.hasWaiting() && agent.mostOutOfOrder(sender) != Integer.MAX_VALUE) {
                strays.put("@" + sender, lane.strays());
            }
        });
        int size = 0;
        for (int index = 0; !strays.isEmpty() && index < entries.size(); index++) {
            StoredEntry entry = entries.entry(index);
            LongPredicate isStray = entry.isLetter() ? strays.get(entry.peer()) : null;
            size = isStray != null && isStray.test(entry.seq()) ? index + 1 : size;
        }
        return size;
    }

    private Segment keep(long number, Stretches letters) {
        Segment segment = new Segment(depot, number, 0, letters.size(), letters.bytes());
        keeper.accept(segment.idFor(agent.name), Backlog.of(agent.store, letters));
        return segment;
    }

    /** A client's lane has a slot for each of its letters that waits, and those must not travel either. */
    private void shortenLanes(Tail tail) {
        if (agent.outsideLanes().values().stream().noneMatch(OutsideLane::isLong)) {
            return;
        }
        Map<String, Long> newestInHead = new HashMap<>();
        Map<String, Long> oldestInRear = new HashMap<>();
        agent.mailbox().entries().forEach(entry -> newestInHead.merge(entry.peer(), entry.seq(), Math::max));
        tail.rear().entries().forEach(entry -> oldestInRear.merge(entry.peer(), entry.seq(), Math::min));
        for (String sender : agent.outsideLanes().keySet()) {
            agent.changeLane(
                    sender,
                    lane -> lane.omit(
                            Math.max(
                                    newestInHead.getOrDefault("@" + sender, 0L),
                                    searchesStrays ? 0 : lane.firstOwnEntry() - 1),
                            oldestInRear.getOrDefault("@" + sender, Long.MAX_VALUE),
                            agent.mostOutOfOrder(sender)));
        }
    }
}
