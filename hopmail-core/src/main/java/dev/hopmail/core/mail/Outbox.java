package dev.hopmail.core.mail;

import static dev.hopmail.core.store.Arena.NONE;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.node.FeedAddress;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.store.Arena;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.store.Slab;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An agent's committed sends that are not yet known to be saved. A view of its {@link MailHeader}.
 *
 * <p>Most letters are settled within milliseconds, and wait in one short list that needs no objects. A receiver's letters
 * move from there to a {@link ReceiverQueue} when anyone asks for that. Members differ in which have moved, so no rule
 * may depend on it, or on the order of the queues.
 */
public final class Outbox {
    /** One send. */
    public record Outgoing(Entry.Letter letter, @Nullable Spawn spawn) {}

    /** An outbox as it travels. */
    public record Image(
            Map<String, List<Outgoing>> queues,
            long issued,
            @Since(3) List<Recall> recalls) {}

    private static final int MOST_LISTED = 16;

    private final MailHeader agent;

    Outbox(MailHeader agent) {
        this.agent = agent;
    }

    /** Fills a new agent's. */
    public void restore(Image image) {
        image.queues().forEach((receiver, waiting) -> {
            for (Outgoing outgoing : waiting) {
                Entry.Letter letter = outgoing.letter();
                EncodedContent content = EncodedContent.of(letter.content());
                add(Name.of(receiver), letter.seq(), letter.sentMicros(), content, outgoing.spawn());
            }
        });
        agent.issued = image.issued();
        image.recalls().forEach(this::keep);
    }

    /**
     * In the order of each queue's oldest letter, so that every member encodes a parcel to the same bytes. Unless it is
     * frozen it borrows from the arena, and must be encoded at once.
     */
    public Image image(boolean frozen) {
        if (isEmpty()) {
            return imageWithoutLetters();
        }
        Map<String, CopyingList<Outgoing>> letters = new LinkedHashMap<>();
        letters()
                .sorted(Comparator.comparingLong(StoredEntry::seq))
                .forEach(letter -> letters.computeIfAbsent(letter.peer(), _ -> new CopyingList<>(this::copy))
                        .stored
                        .add(letter));
        Map<String, List<Outgoing>> queues = new LinkedHashMap<>();
        letters.forEach((receiver, waiting) -> queues.put(receiver, frozen ? List.copyOf(waiting) : waiting));
        return new Image(queues, agent.issued, recalls());
    }

    public Image imageWithoutLetters() {
        return new Image(Map.of(), agent.issued, recalls());
    }

    private List<Recall> recalls() {
        return agent.recalls == null ? List.of() : List.copyOf(agent.recalls.values());
    }

    private Outgoing copy(StoredEntry letter) {
        ReceiverQueue queue = existingQueue(agent, letter.peer(new Name()));
        return queue == null ? new Outgoing(letter.toLetter(agent.name), null) : queue.get(queue.indexOf(letter.seq()));
    }

    private Stream<StoredEntry> letters() {
        return Stream.concat(
                listed(),
                existingQueues().stream()
                        .flatMap(queue -> IntStream.range(0, queue.size()).mapToObj(queue::entry)));
    }

    /** Each receiver's letters, outside the arena. They share what has spilled. */
    Map<String, Stretches> copy() {
        Map<String, Stretches> copy = new LinkedHashMap<>();
        listed().collect(Collectors.groupingBy(StoredEntry::peer))
                .forEach((receiver, letters) -> copy.computeIfAbsent(
                                receiver, _ -> new Stretches(agent.store.spiller, false))
                        .hold(letters.stream()));
        existingQueues().forEach(queue -> copy.put(queue.receiver(), queue.copy()));
        return copy;
    }

    /** A copy of that receiver's creations, by number. */
    Map<Long, Spawn> spawnsFor(String receiver) {
        ReceiverQueue queue = existingQueue(agent, Name.of(receiver));
        return new HashMap<>(queue == null ? Map.of() : queue.spawns());
    }

    /** Adds all of those, and leaves them empty. It must have no letter for that receiver. */
    void takeAll(String receiver, Stretches letters, Map<Long, Spawn> spawns) {
        Invariant.check(!hasMailFor(Name.of(receiver)), "a receiver has one queue");
        ReceiverQueue queue = newQueue(receiver);
        queue.takeAll(letters, spawns);
        count(agent, queue.size(), queue.footprint());
    }

    private Stream<StoredEntry> listed() {
        return StoredEntry.list(arena(agent), agent.oldestListed);
    }

    /** Moves the listed letters that would make a long queue to one, since only queues spill. */
    void enqueueLong() {
        if (agent.oldestListed != NONE) {
            listed().collect(Collectors.groupingBy(
                            StoredEntry::peer, LinkedHashMap::new, Collectors.summingLong(StoredEntry::footprint)))
                    .forEach((receiver, footprint) -> {
                        if (footprint >= agent.store.spiller.longBytes) {
                            queueFor(receiver);
                        }
                    });
        }
    }

    long runs() {
        return isEmpty()
                ? 0
                : existingQueues().stream().mapToLong(ReceiverQueue::runs).sum();
    }

    private static Arena arena(MailHeader agent) {
        return agent.store.arena;
    }

    private static StoredEntry at(MailHeader agent, int address) {
        return new StoredEntry(arena(agent), address);
    }

    public long issue(long micros) {
        agent.issued = Math.max(agent.issued + 1, micros);
        return agent.issued;
    }

    public long issued() {
        return agent.issued;
    }

    /** Adds a letter, with a copy of its content. Says whether it is listed, and the only one to its receiver. */
    public boolean add(Name receiver, long seq, long sentMicros, EncodedContent content, @Nullable Spawn spawn) {
        return add(agent, receiver, seq, sentMicros, content, spawn);
    }

    private static boolean add(
            MailHeader agent, Name receiver, long seq, long sentMicros, EncodedContent content, @Nullable Spawn spawn) {
        int address = StoredEntry.store(arena(agent), receiver, seq, sentMicros, content);
        int listed = 0;
        int last = NONE;
        boolean alone = true;
        for (int other = agent.oldestListed; other != NONE; other = StoredEntry.next(arena(agent), other)) {
            listed++;
            last = other;
            alone &= !StoredEntry.hasPeer(arena(agent), other, receiver);
        }
        if (spawn != null || listed == MOST_LISTED || existingQueue(agent, receiver) != null) {
            new Outbox(agent).addToQueue(receiver, address, spawn);
            return false;
        }
        link(agent, last, address);
        count(agent, 1, content.footprint + (alone ? Footprint.QUEUE : 0L));
        if ((alone ? content.footprint : agent.outboxFootprint) >= agent.store.spiller.longBytes) {
            agent.store.spiller.grew(agent, content.footprint);
        }
        return alone;
    }

    private static void link(MailHeader agent, int before, int address) {
        if (before == NONE) {
            agent.oldestListed = address;
        } else {
            StoredEntry.link(arena(agent), before, address);
        }
    }

    /** Tells that receiver's creations, if they were issued after that number, where the letters of their turn end. */
    public void endTurn(String receiver, long issuedBefore) {
        ReceiverQueue queue = queueFor(receiver);
        if (queue != null) {
            queue.endTurn(issuedBefore, agent.issued);
        }
    }

    /** The letter for which {@link #add} has just said yes. */
    public StoredEntry newestListed() {
        return newestListed(agent);
    }

    private static StoredEntry newestListed(MailHeader agent) {
        int address = agent.oldestListed;
        Invariant.check(address != NONE, "an outbox has the letter that was just added");
        while (StoredEntry.next(arena(agent), address) != NONE) {
            address = StoredEntry.next(arena(agent), address);
        }
        return at(agent, address);
    }

    private void addToQueue(Name receiver, int address, @Nullable Spawn spawn) {
        ReceiverQueue queue = Objects.requireNonNullElseGet(queueFor(receiver), () -> newQueue(receiver.toString()));
        long before = queue.footprint();
        queue.add(address, spawn);
        count(agent, 1, queue.footprint() - before);
    }

    private static void count(MailHeader agent, int more, long moreFootprint) {
        agent.outboxSize += more;
        agent.outboxFootprint += moreFootprint;
        agent.store.inOutboxes += more;
        agent.store.mailFootprint += moreFootprint;
        if (agent.outboxSize == 0 && agent.recalls != null) {
            agent.recalls = null;
        }
    }

    /** A queue has it as text, and its letter as UTF-8. {@link Footprint#QUEUE} has room for a short one. */
    private static long footprintOfName(String receiver) {
        return Math.max(0, 3 * Footprint.ofChars(receiver) - Footprint.ENTRY);
    }

    private ReceiverQueue newQueue(String receiver) {
        agent.store.receiverNames += footprintOfName(receiver);
        ReceiverQueue queue = new ReceiverQueue(agent, receiver);
        Slab slab = agent.store.slab;
        if (agent.queues == Slab.NONE) {
            agent.queues = slab.put(queue);
            return queue;
        }
        if (slab.get(agent.queues) instanceof ReceiverQueue lone) {
            slab.set(agent.queues, new LinkedHashMap<>(Map.of(lone.receiver(), lone)));
        }
        several(agent).put(receiver, queue);
        return queue;
    }

    @SuppressWarnings("unchecked")
    private static Map<String, ReceiverQueue> several(MailHeader agent) {
        return (Map<String, ReceiverQueue>) agent.store.slab.get(agent.queues);
    }

    /** Unlike {@link #queues} it changes nothing, and so leaves out the letters that are only listed. */
    public Collection<ReceiverQueue> existingQueues() {
        if (agent.queues == Slab.NONE) {
            return List.of();
        }
        return agent.store.slab.get(agent.queues) instanceof ReceiverQueue lone
                ? List.of(lone)
                : several(agent).values();
    }

    private static @Nullable ReceiverQueue existingQueue(MailHeader agent, Name receiver) {
        if (agent.queues == Slab.NONE) {
            return null;
        }
        if (agent.store.slab.get(agent.queues) instanceof ReceiverQueue lone) {
            return lone.isFor(receiver) ? lone : null;
        }
        return several(agent).get(receiver.toString());
    }

    private static int oldestListedTo(MailHeader agent, Name receiver) {
        int address = agent.oldestListed;
        while (address != NONE && !StoredEntry.hasPeer(arena(agent), address, receiver)) {
            address = StoredEntry.next(arena(agent), address);
        }
        return address;
    }

    private static int listedWith(MailHeader agent, long seq) {
        int address = agent.oldestListed;
        while (address != NONE && StoredEntry.seq(arena(agent), address) != seq) {
            address = StoredEntry.next(arena(agent), address);
        }
        return address;
    }

    /** Moves that letter, and all others to its receiver, from the list to a queue. No count changes. */
    private ReceiverQueue enqueue(StoredEntry like) {
        ReceiverQueue queue = newQueue(like.peer());
        int before = NONE;
        for (int address = agent.oldestListed; address != NONE; address = StoredEntry.next(arena(agent), address)) {
            if (StoredEntry.haveOnePeer(arena(agent), address, like.address)) {
                link(agent, before, StoredEntry.next(arena(agent), address));
                queue.add(address, null);
            } else {
                before = address;
            }
        }
        return queue;
    }

    public boolean hasMailFor(Name receiver) {
        return oldestListedTo(agent, receiver) != NONE || existingQueue(agent, receiver) != null;
    }

    public @Nullable ReceiverQueue queueFor(Name receiver) {
        int listed = oldestListedTo(agent, receiver);
        return listed == NONE ? existingQueue(agent, receiver) : enqueue(at(agent, listed));
    }

    public @Nullable ReceiverQueue queueFor(String receiver) {
        return isEmpty() ? null : queueFor(Name.of(receiver));
    }

    /** The queue that holds the letter with that number. It may look at each. */
    public @Nullable ReceiverQueue queueWith(long seq) {
        int listed = listedWith(agent, seq);
        if (listed != NONE) {
            return enqueue(at(agent, listed));
        }
        // Nearly always one that is found without reading a run of each other queue.
        for (ReceiverQueue queue : existingQueues()) {
            if (queue.hasAtHand(seq)) {
                return queue;
            }
        }
        for (ReceiverQueue queue : existingQueues()) {
            if (queue.indexOf(seq) >= 0) {
                return queue;
            }
        }
        return null;
    }

    /** All its letters are in these. */
    public Collection<ReceiverQueue> queues() {
        enqueueAll();
        return existingQueues();
    }

    private void enqueueAll() {
        while (agent.oldestListed != NONE) {
            enqueue(at(agent, agent.oldestListed));
        }
    }

    /** As {@link #settle}, if the letter with that number is listed. Says whether it was. */
    public boolean settleListed(long seq) {
        return settleListed(agent, seq);
    }

    private static boolean settleListed(MailHeader agent, long seq) {
        int saved = listedWith(agent, seq);
        if (saved == NONE) {
            return false;
        }
        boolean more = false;
        int before = NONE;
        for (int address = agent.oldestListed, next; address != NONE; address = next) {
            next = StoredEntry.next(arena(agent), address);
            boolean sameReceiver = StoredEntry.haveOnePeer(arena(agent), address, saved);
            if (sameReceiver && StoredEntry.seq(arena(agent), address) <= seq) {
                link(agent, before, next);
                count(agent, -1, -StoredEntry.footprint(arena(agent), address));
                if (address != saved) {
                    StoredEntry.free(arena(agent), address);
                }
            } else {
                more |= sameReceiver;
                before = address;
            }
        }
        StoredEntry.free(arena(agent), saved);
        count(agent, 0, more ? 0 : -Footprint.QUEUE);
        return true;
    }

    /** Removes what the receiver has saved: everything up to {@code seq}. */
    public void settle(ReceiverQueue queue, long seq) {
        remove(queue, 0, queue.indexAfter(seq));
    }

    /**
     * Removes refused mail, from {@code seq} through the other number, once each letter has been given to the taker. Nothing if {@code seq} is not here.
     * Mail may spill meanwhile, as by {@link Spiller#relieve}.
     */
    public void recall(ReceiverQueue queue, long seq, long through, Consumer<Entry.Letter> taker) {
        int from = queue.indexOf(seq);
        if (from < 0) {
            return;
        }
        int until = Math.max(from, queue.indexAfter(through));
        for (int index = from; index < until; index++) {
            taker.accept(queue.get(index).letter());
            agent.store.spiller.relieve();
        }
        remove(queue, from, until);
    }

    private void remove(ReceiverQueue queue, int from, int until) {
        long before = queue.footprint();
        queue.remove(from, until);
        count(agent, from - until, queue.footprint() - before);
        if (queue.size() > 0) {
            return;
        }
        agent.store.receiverNames -= footprintOfName(queue.receiver());
        if (agent.store.slab.get(agent.queues) instanceof ReceiverQueue
                || several(agent).size() == 1) {
            agent.queues = agent.store.slab.release(agent.queues);
        } else {
            several(agent).remove(queue.receiver());
        }
    }

    /** Frees its blocks, when its agent leaves. */
    public void discard() {
        List.copyOf(queues()).forEach(queue -> remove(queue, 0, queue.size()));
    }

    /** As {@link Arena#move}. */
    public void move() {
        agent.oldestListed = StoredEntry.moveList(arena(agent), agent.oldestListed);
        existingQueues().forEach(ReceiverQueue::move);
    }

    /** Its part of {@link Arena#usedBytes}. Checks its size on the way. */
    public long usedBytes() {
        Invariant.check(
                listed().count()
                                + existingQueues().stream()
                                        .mapToInt(ReceiverQueue::size)
                                        .sum()
                        == size(),
                "an outbox counts its letters");
        return Stream.concat(listed(), existingQueues().stream().flatMap(ReceiverQueue::inArena))
                .mapToLong(StoredEntry::length)
                .sum();
    }

    /** As {@link Arena#foresee}, for the oldest listed letter. */
    public void foresee() {
        StoredEntry.foresee(arena(agent), agent.oldestListed);
    }

    /** False only if no queue is {@link ReceiverQueue#backlogged}. */
    public boolean mayBeBacklogged() {
        return size() >= ReceiverQueue.BACKLOG_MESSAGES || footprint() >= ReceiverQueue.BACKLOG_BYTES;
    }

    /** Whether any queue is. It looks at none of them, since an outbox may have one for each agent of a fleet. */
    public boolean backlogged() {
        if (!mayBeBacklogged()) {
            return false;
        }
        enqueueAll();
        return agent.backloggedQueues > 0;
    }

    /** About when its oldest letter was sent, or {@link Long#MAX_VALUE}. It reads no run, and looks only at the oldest queues. */
    public long oldestMicros() {
        long listed = agent.oldestListed == NONE
                ? Long.MAX_VALUE
                : at(agent, agent.oldestListed).sentMicros();
        return existingQueues().stream()
                .limit(4L * MOST_LISTED)
                .mapToLong(ReceiverQueue::oldestMicros)
                .reduce(listed, Math::min);
    }

    public boolean isEmpty() {
        return size() == 0;
    }

    /** Marks all that waits now for that receiver, or for any if it is empty. */
    public void orderRecall(String receiver, boolean discard) {
        if (isEmpty()) {
            // An empty outbox's image has no recalls, so only members that loaded no snapshot would keep this one.
            return;
        } else if (receiver.isEmpty()) {
            agent.recalls = null;
        }
        keep(new Recall(receiver, agent.issued, discard));
    }

    private void keep(Recall order) {
        agent.recalls = Objects.requireNonNullElseGet(agent.recalls, TreeMap::new);
        agent.recalls.put(order.receiver(), order);
    }

    /** How many of its letters are for agents, and not its own history. */
    public int messages() {
        ReceiverQueue history = queueFor(FeedAddress.of(agent.name));
        return size() - (history == null ? 0 : history.size());
    }

    public boolean hasRecalls() {
        return agent.recalls != null;
    }

    /** Whether mail for that receiver, or for any if it is empty, is recalled and still here. */
    public boolean awaitsRecall(String receiver) {
        return awaitsRecall(receiver, _ -> true);
    }

    /** As {@link #awaitsRecall(String)}, under such an order. */
    public boolean awaitsRecall(String receiver, Predicate<Recall> such) {
        return hasRecalls()
                && (receiver.isEmpty() ? queues().stream() : Stream.ofNullable(queueFor(receiver)))
                        .map(queue -> recallOf(queue, queue.seq(0)))
                        .anyMatch(order -> order != null && such.test(order));
    }

    /** The latest order that covers that message, if any. None covers history. */
    public @Nullable Recall recallOf(ReceiverQueue queue, long seq) {
        Map<String, Recall> recalls = agent.recalls;
        Recall order = recalls == null ? null : recalls.getOrDefault(queue.receiver(), recalls.get(""));
        return order != null && seq <= order.through() && !FeedAddress.is(queue.receiver()) ? order : null;
    }

    public long footprint() {
        return agent.outboxFootprint;
    }

    /** No number at or below the mark will ever be sent to that receiver again. */
    public long mark(Name receiver) {
        int listed = oldestListedTo(agent, receiver);
        if (listed != NONE) {
            return StoredEntry.seq(arena(agent), listed) - 1;
        }
        ReceiverQueue queue = existingQueue(agent, receiver);
        return queue == null ? agent.issued : queue.seq(0) - 1;
    }

    public int size() {
        return agent.outboxSize;
    }
}
