package dev.hopmail.core.mail;

import dev.hopmail.core.codec.Out;
import dev.hopmail.core.store.Arena;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.store.Name;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of an outbox that is for one receiver, oldest first. It is empty for good once it has left its outbox. */
public final class ReceiverQueue extends Spillable {
    /** The leader's record of what it has transmitted. */
    public interface Tracker {}

    public static final int BACKLOG_MESSAGES = 1_000;
    public static final int BACKLOG_BYTES = 4 << 20;

    private static final int RETURNED_LETTERS = 4_096;
    public static final long RETURNED_BYTES = 16 << 20;

    private final MailHeader sender;
    private final String receiver;
    /** Its oldest letters, unless all are in the arena. */
    private @Nullable Stretches spilled;
    // The other letters' blocks are those from head to end.
    private int[] addresses = new int[2];
    private int head;
    private int end;
    /** By number. */
    private @Nullable Map<Long, Spawn> spawns;

    private long bytes;
    private long footprint;
    // Of all that it has ever held. They spare most searches a look at the letters.
    private long highestSeq;
    private long lowestSeq = Long.MAX_VALUE;

    /** Not replicated. It is kept here to spare each acknowledgment a lookup. */
    public @Nullable Tracker tracker;

    ReceiverQueue(MailHeader sender, String receiver) {
        this.sender = sender;
        this.receiver = receiver;
    }

    private Arena arena() {
        return sender.store.arena;
    }

    /** Takes over a letter's block. */
    void add(int address, @Nullable Spawn spawn) {
        boolean wasBacklogged = backlogged();
        if (end == addresses.length) {
            addresses = Arrays.copyOfRange(addresses, head, head + 2 * (end - head) + 2);
            end -= head;
            head = 0;
        }
        addresses[end++] = address;
        StoredEntry letter = new StoredEntry(arena(), address);
        highestSeq = letter.seq();
        lowestSeq = Math.min(lowestSeq, highestSeq);
        bytes += letter.bytes();
        footprint += letter.footprint();
        countBacklog(wasBacklogged);
        if (spawn != null) {
            spawns = spawns == null ? new HashMap<>() : spawns;
            spawns.put(highestSeq, spawn);
        }
        if (isLong()) {
            spiller().grew(this, letter.footprint());
        }
    }

    private Spiller spiller() {
        return sender.store.spiller;
    }

    /** A sender may have a few letters for each of very many receivers, so in a long outbox less will do. */
    private boolean isLong() {
        int longBytes = spiller().longBytes;
        return footprint > longBytes / 4 && (footprint >= longBytes || sender.outboxFootprint >= 16L * longBytes);
    }

    private int spilledSize() {
        return spilled == null ? 0 : spilled.size();
    }

    /** Fills a new one with all of those, and leaves them empty. */
    void takeAll(Stretches letters, Map<Long, Spawn> creations) {
        lowestSeq = letters.seq(0);
        highestSeq = letters.seq(letters.size() - 1);
        spawns = creations.isEmpty() ? null : creations;
        Stream<StoredEntry> newest = letters.takeHeldEnd();
        if (letters.size() > 0) {
            spilled = new Stretches(spiller(), true);
            spilled.takeAll(letters);
            bytes = spilled.bytes();
            footprint = spilled.footprint();
            countBacklog(false);
            spiller().grew(this, spilled.heldBytes());
        }
        newest.forEachOrdered(letter -> add(letter.copyTo(arena()), null));
    }

    /** All its letters, outside the arena. They share what has spilled. */
    Stretches copy() {
        Stretches copy = new Stretches(spiller(), false);
        if (spilled != null) {
            copy.share(spilled);
        }
        copy.hold(inArena());
        return copy;
    }

    Map<Long, Spawn> spawns() {
        return spawns == null ? Map.of() : spawns;
    }

    Stream<StoredEntry> inArena() {
        return IntStream.range(head, end).mapToObj(at -> new StoredEntry(arena(), addresses[at]));
    }

    @Override
    boolean maySpill() {
        return spilled == null ? isLong() : end > head || spilled.heldBytes() > 0;
    }

    @Override
    boolean spillSome() {
        if (!maySpill()) {
            return false;
        }
        Stretches letters = spilled == null ? new Stretches(spiller(), true) : spilled;
        if (letters.spillHeld()) {
            return true;
        }
        Out blocks = spiller().blocks();
        int until = gather(blocks);
        if (letters.spill(Run.take(blocks))) {
            spilled = letters;
            freeUntil(until);
        }
        return true;
    }

    @Override
    boolean holdSome() {
        long inArena = footprint - (spilled == null ? 0 : spilled.footprint());
        if (inArena < 2L * spiller().runBytes) {
            return false;
        }
        Out blocks = spiller().blocks();
        int until = gather(blocks);
        spilled = spilled == null ? new Stretches(spiller(), true) : spilled;
        spilled.hold(Run.take(blocks));
        freeUntil(until);
        return true;
    }

    /** Copies a run of its oldest letters in the arena, and gives the place after them. */
    private int gather(Out blocks) {
        int until = head;
        while (until < end && spiller().gather(new StoredEntry(arena(), addresses[until]), blocks)) {
            until++;
        }
        return until;
    }

    private void freeUntil(int until) {
        for (; head < until; head++) {
            arena().free(addresses[head], new StoredEntry(arena(), addresses[head]).length());
        }
        if (head == end) {
            addresses = new int[2];
            head = 0;
            end = 0;
        }
    }

    long runs() {
        return spilled == null ? 0 : spilled.runs();
    }

    /** Removes the letters from one position until another. A long queue settles as cheaply as a short. */
    void remove(int from, int until) {
        boolean wasBacklogged = backlogged();
        int out = spilledSize();
        if (spilled != null && from < Math.min(until, out)) {
            removeSpilled(spilled, from, Math.min(until, out));
        }
        removeFromArena(Math.max(0, from - out), Math.max(0, until - out));
        countBacklog(wasBacklogged);
    }

    private void removeSpilled(Stretches letters, int from, int until) {
        if (spawns != null) {
            long first = letters.seq(from);
            long last = letters.seq(until - 1);
            spawns.keySet().removeIf(seq -> first <= seq && seq <= last);
        }
        bytes -= letters.bytes();
        footprint -= letters.footprint();
        if (from == 0) {
            letters.dropFirst(until);
        } else {
            Stretches rest = letters.splitAt(from);
            rest.dropFirst(until - from);
            letters.takeAll(rest);
        }
        bytes += letters.bytes();
        footprint += letters.footprint();
        spilled = letters.size() == 0 ? null : letters;
    }

    private void removeFromArena(int from, int until) {
        for (int at = head + from; at < head + until; at++) {
            StoredEntry letter = new StoredEntry(arena(), addresses[at]);
            bytes -= letter.bytes();
            footprint -= letter.footprint();
            if (spawns != null) {
                spawns.remove(letter.seq());
            }
            arena().free(letter.address, letter.length());
        }
        System.arraycopy(addresses, head, addresses, head + until - from, from);
        head += until - from;
    }

    private void countBacklog(boolean wasBacklogged) {
        sender.backloggedQueues += Boolean.compare(backlogged(), wasBacklogged);
    }

    long footprint() {
        return size() == 0 ? 0 : Footprint.QUEUE + footprint;
    }

    /** As {@link Arena#move}. */
    void move() {
        for (int at = head; at < end; at++) {
            addresses[at] = StoredEntry.move(arena(), addresses[at]);
        }
    }

    /** The position of that number, or -1. */
    public int indexOf(long seq) {
        if (seq < lowestSeq || seq > highestSeq) {
            return -1;
        }
        int index = indexAfter(seq) - 1;
        return index >= 0 && seq(index) == seq ? index : -1;
    }

    /** The position of the first letter with a higher number, or the size. */
    public int indexAfter(long seq) {
        if (spilled != null && seq < spilled.seq(spilled.size() - 1)) {
            return spilled.indexAfter(seq);
        }
        int low = seq >= highestSeq ? size() : spilledSize();
        for (int high = size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (seq(middle) <= seq) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Whether that number is of its oldest letter, or of one in the arena. It reads no run. */
    boolean hasAtHand(long seq) {
        return (spilled != null && seq <= spilled.seq(spilled.size() - 1)) ? seq == spilled.seq(0) : indexOf(seq) >= 0;
    }

    boolean isFor(Name name) {
        return end > head ? StoredEntry.hasPeer(arena(), addresses[head], name) : receiver.equals(name.toString());
    }

    /** The last number that one record may return with the letter at that position. All of a long queue would stall every member. */
    public long lastReturnedWith(int index, long mostBytes) {
        int letters = Math.clamp(mostBytes / (bytes / size() + 1), 1, RETURNED_LETTERS);
        return seq(Math.min(index + letters, size()) - 1);
    }

    public String receiver() {
        return receiver;
    }

    public StoredEntry entry(int index) {
        return spilled != null && index < spilled.size()
                ? spilled.entry(index)
                : new StoredEntry(arena(), addresses[head + Objects.checkIndex(index - spilledSize(), end - head)]);
    }

    /** When its oldest letter was sent. It reads no run. */
    public long oldestMicros() {
        return spilled == null ? entry(0).sentMicros() : spilled.oldestMicros();
    }

    /** A copy, with its payload. */
    public Outbox.Outgoing get(int index) {
        return new Outbox.Outgoing(entry(index).toLetter(sender.name), spawn(index));
    }

    public long seq(int index) {
        return spilled != null && index < spilled.size()
                ? spilled.seq(index)
                : entry(index).seq();
    }

    /** The length of that letter's payload. */
    public int bytes(int index) {
        return entry(index).bytes();
    }

    public @Nullable Spawn spawn(int index) {
        return spawns == null || spawns.isEmpty() ? null : spawns.get(seq(index));
    }

    /** The numbers of its letters that create the receiver, lowest first. It reads no run. */
    public Stream<Long> creations() {
        return spawns().keySet().stream().sorted();
    }

    /** Tells the creations with numbers above {@code after} where the letters of their turn end. */
    void endTurn(long after, long last) {
        if (spawns != null) {
            spawns.replaceAll((seq, spawn) -> seq > after ? spawn.endingTurnAt(last) : spawn);
        }
    }

    public int size() {
        return spilledSize() + end - head;
    }

    public long bytes() {
        return bytes;
    }

    /** Past the soft cap, at which the sender's timers wait. */
    public boolean backlogged() {
        return size() >= BACKLOG_MESSAGES || bytes >= BACKLOG_BYTES;
    }
}
