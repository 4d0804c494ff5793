package dev.hopmail.core.mail;

import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.store.Name;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * All of an agent that can spill, outside any agent and the arena. Its items are the mailbox's entries, then each receiver's letters in the order of
 * their oldest, then each outside lane's slots. So every member cuts it into the same pieces. It must be released, or moved to an agent.
 */
public final class Backlog extends Spillable {
    /** Beside its text. It decides where pieces end, so it is part of the format. */
    private static final int ITEM_BYTES = 32;

    /** Consecutive items. Their lists go on where those of the piece before have ended. */
    public record Piece(
            List<Entry> mailbox,
            Map<String, List<Outbox.Outgoing>> outbox,
            Map<String, List<OutsideLane.Slot>> outside) {
        public int size() {
            int size = mailbox.size();
            for (List<Outbox.Outgoing> letters : outbox.values()) {
                size += letters.size();
            }
            for (List<OutsideLane.Slot> slots : outside.values()) {
                size += slots.size();
            }
            return size;
        }

        /** The agent must have these outside lanes. */
        public void addTo(MailHeader agent) {
            mailbox.forEach(agent.mailbox()::restore);
            agent.outbox().restore(new Outbox.Image(outbox, agent.outbox().issued(), List.of()));
            outside.forEach((sender, slots) -> agent.changeLane(sender, lane -> lane.restore(slots)));
        }
    }

    /** One queue or lane. {@code start} is the position of its first item. */
    private sealed interface Part {
        long start();
    }

    private record Saved(long start, Stretches entries) implements Part {}

    private record Unsettled(long start, String sender, String receiver, Stretches letters, Map<Long, Spawn> spawns)
            implements Part {}

    private record Remembered(long start, String sender, OutsideLane lane) implements Part {}

    private final MailStore store;
    /** None is empty. */
    private final List<Part> parts = new ArrayList<>(0);

    private long size;
    private long footprint;
    /** No part before it holds a run. */
    private int nextToSpill;

    /** An empty one. */
    public Backlog(MailStore store) {
        this.store = store;
    }

    /** As it is now. It shares what the agent has spilled, and copies the rest. */
    public static Backlog of(MailHeader agent) {
        Backlog backlog = new Backlog(agent.store);
        if (agent.mailbox().holdsAny()) {
            backlog.add(new Saved(0, agent.mailbox().copy()));
        }
        if (!agent.outbox().isEmpty()) {
            agent.outbox().copy().entrySet().stream()
                    .sorted(Comparator.comparingLong(queue -> queue.getValue().seq(0)))
                    .forEach(queue -> backlog.add(new Unsettled(
                            backlog.size,
                            agent.name,
                            queue.getKey(),
                            queue.getValue(),
                            agent.outbox().spawnsFor(queue.getKey()))));
        }
        agent.outsideLanes().forEach((sender, lane) -> {
            if (lane.size() > 0) {
                backlog.add(new Remembered(backlog.size, sender, lane.copy()));
            }
        });
        return backlog;
    }

    /** Of those entries of a mailbox, which it takes over. */
    static Backlog of(MailStore store, Stretches entries) {
        Backlog backlog = new Backlog(store);
        backlog.add(new Saved(0, entries));
        return backlog;
    }

    /** One that shares its runs, and must be released too. */
    public Backlog copy() {
        Backlog copy = new Backlog(store);
        for (Part part : parts) {
            copy.add(
                    switch (part) {
                        case Saved saved -> new Saved(saved.start(), shared(saved.entries()));
                        case Unsettled queue ->
                            new Unsettled(
                                    queue.start(),
                                    queue.sender(),
                                    queue.receiver(),
                                    shared(queue.letters()),
                                    new HashMap<>(queue.spawns()));
                        case Remembered kept ->
                            new Remembered(
                                    kept.start(), kept.sender(), kept.lane().copy());
                    });
        }
        return copy;
    }

    private Stretches shared(Stretches entries) {
        Stretches copy = none();
        copy.share(entries);
        return copy;
    }

    private Stretches none() {
        return new Stretches(store.spiller, false);
    }

    private void add(Part part) {
        if (parts.isEmpty()) {
            store.backlogs.add(this);
        }
        parts.add(part);
        count(part, 1);
        grew(heldBytes(part));
    }

    private void count(Part part, int sign) {
        size += (long) sign
                * (part instanceof Remembered kept
                        ? kept.lane().size()
                        : letters(part).size());
        footprint += sign
                * (part instanceof Remembered kept
                        ? kept.lane().footprint()
                        : letters(part).footprint());
    }

    /** A lane has none. */
    private Stretches letters(Part part) {
        return switch (part) {
            case Saved saved -> saved.entries();
            case Unsettled queue -> queue.letters();
            case Remembered _ -> none();
        };
    }

    private long heldBytes(Part part) {
        return part instanceof Remembered kept
                ? kept.lane().heapFootprint()
                : letters(part).heldBytes();
    }

    private void grew(long bytes) {
        if (footprint >= store.spiller.longBytes) {
            nextToSpill = Math.min(nextToSpill, parts.size() - 1);
            store.spiller.grew(this, bytes);
        }
    }

    /** Adds the next piece of another's. */
    public void add(Piece piece) {
        if (!piece.mailbox().isEmpty()) {
            if (parts.isEmpty()) {
                add(new Saved(0, none()));
            }
            Invariant.check(parts.getLast() instanceof Saved, "a backlog's pieces come in order");
            extend(piece.mailbox().stream().map(StoredEntry::of));
        }
        piece.outbox().forEach(this::addLetters);
        piece.outside().forEach(this::addSlots);
    }

    private void addLetters(String receiver, List<Outbox.Outgoing> letters) {
        if (parts.isEmpty()
                || !(parts.getLast() instanceof Unsettled last
                        && last.receiver().equals(receiver))) {
            add(new Unsettled(size, letters.getFirst().letter().sender(), receiver, none(), new HashMap<>()));
        }
        for (Outbox.Outgoing outgoing : letters) {
            if (outgoing.spawn() != null) {
                ((Unsettled) parts.getLast()).spawns().put(outgoing.letter().seq(), outgoing.spawn());
            }
        }
        Name peer = Name.of(receiver);
        extend(letters.stream().map(outgoing -> StoredEntry.of(peer, outgoing.letter())));
    }

    private void extend(Stream<StoredEntry> entries) {
        Part last = parts.getLast();
        long before = footprint;
        count(last, -1);
        letters(last).hold(entries);
        count(last, 1);
        grew(footprint - before);
    }

    private void addSlots(String sender, List<OutsideLane.Slot> slots) {
        if (parts.isEmpty()
                || !(parts.getLast() instanceof Remembered last && last.sender().equals(sender))) {
            add(new Remembered(size, sender, OutsideLane.ofNoAgent(store)));
        }
        Remembered kept = (Remembered) parts.getLast();
        count(kept, -1);
        kept.lane().restore(slots);
        count(kept, 1);
    }

    /** The items from that position on, until they come to about so many bytes. It has at least one. */
    public Piece piece(long from, int maxBytes) {
        Objects.checkIndex(from, size);
        Piece piece = new Piece(new ArrayList<>(), new LinkedHashMap<>(), new LinkedHashMap<>());
        int at = Stretches.first(0, parts.size(), each -> parts.get(each).start() > from) - 1;
        for (long item = from, bytes = 0; item < size && (item == from || bytes < maxBytes); item++) {
            at += at + 1 < parts.size() && parts.get(at + 1).start() == item ? 1 : 0;
            bytes +=
                    ITEM_BYTES + copy(parts.get(at), (int) (item - parts.get(at).start()), piece);
        }
        return piece;
    }

    /** Of a mailbox's entries, those from that position on until their footprints come to so much. */
    public List<Entry> entries(long from, long footprintBytes) {
        Stretches saved = letters(parts.getFirst());
        List<Entry> entries = new ArrayList<>();
        for (long item = from, sum = 0; item < saved.size() && sum < footprintBytes; item++) {
            StoredEntry entry = saved.entry((int) item);
            entries.add(entry.toEntry());
            sum += entry.footprint();
        }
        return entries;
    }

    /** Gives the item's size. */
    private static long copy(Part part, int index, Piece into) {
        return switch (part) {
            case Saved saved -> {
                StoredEntry entry = saved.entries().entry(index);
                into.mailbox().add(entry.toEntry());
                yield entry.length();
            }
            case Unsettled queue -> {
                StoredEntry letter = queue.letters().entry(index);
                into.outbox()
                        .computeIfAbsent(queue.receiver(), _ -> new ArrayList<>())
                        .add(new Outbox.Outgoing(
                                letter.toLetter(queue.sender()), queue.spawns().get(letter.seq())));
                yield (long) letter.length() + queue.sender().length();
            }
            case Remembered kept -> {
                OutsideLane.Slot slot = kept.lane().slotAt(index);
                into.outside()
                        .computeIfAbsent(kept.sender(), _ -> new ArrayList<>())
                        .add(slot);
                yield slot.reply() == null
                        ? 0
                        : (long) slot.reply().kind().length() + slot.reply().bytes().length;
            }
        };
    }

    /** Leaves it empty, and reads nothing. The agent must have its outside lanes, and no mail or slots yet. */
    public void moveTo(MailHeader agent) {
        Invariant.check(store.equals(agent.store), "runs stay in their own file");
        for (Part part : parts) {
            switch (part) {
                case Saved saved -> agent.mailbox().restore(saved.entries());
                case Unsettled queue -> agent.outbox().takeAll(queue.receiver(), queue.letters(), queue.spawns());
                case Remembered kept -> agent.changeLane(kept.sender(), lane -> lane.takeAll(kept.lane()));
            }
        }
        release();
    }

    /** Leaves it empty. */
    public void release() {
        if (parts.isEmpty()) {
            return;
        }
        for (Part part : parts) {
            if (part instanceof Remembered kept) {
                kept.lane().discard();
            } else {
                letters(part).dropFirst(letters(part).size());
            }
        }
        store.backlogs.remove(this);
        parts.clear();
        size = 0;
        footprint = 0;
    }

    /** Its lanes get in line by themselves. */
    @Override
    boolean spillSome() {
        while (nextToSpill < parts.size() && !letters(parts.get(nextToSpill)).spillHeld()) {
            nextToSpill++;
        }
        return maySpill();
    }

    @Override
    boolean maySpill() {
        return nextToSpill < parts.size();
    }

    /** The number of its items. */
    public long size() {
        return size;
    }

    /** How many of them are entries and letters. */
    public long messages() {
        return parts.stream().mapToLong(part -> letters(part).size()).sum();
    }

    /** That of its items, spilled or not. It is the same on every member. */
    public long footprint() {
        return footprint;
    }

    /** What it has not spilled. {@link MailStore#footprintBeyondArena} counts that already. */
    public long heapFootprint() {
        return parts.stream().mapToLong(this::heldBytes).sum();
    }

    long runs() {
        return parts.stream()
                .mapToLong(part -> part instanceof Remembered kept
                        ? kept.lane().runs()
                        : letters(part).runs())
                .sum();
    }
}
