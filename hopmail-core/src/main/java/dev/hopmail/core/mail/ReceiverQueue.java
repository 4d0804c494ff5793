package dev.hopmail.core.mail;

import dev.hopmail.core.store.Arena;
import dev.hopmail.core.store.Footprint;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The part of an outbox that is for one receiver, oldest first. It is empty for good once it has left its outbox. */
public final class ReceiverQueue {
    /** The leader's record of what it has transmitted. */
    public interface Tracker {}

    static final int BACKLOG_MESSAGES = 1_000;
    public static final int BACKLOG_BYTES = 4 << 20;

    private final MailHeader sender;
    private final String receiver;
    // Its letters' blocks are those from head to end.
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
            addresses = Arrays.copyOfRange(addresses, head, head + 2 * size() + 2);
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
    }

    /** Removes the letters from one position until another. A long queue settles as cheaply as a short. */
    void remove(int from, int until) {
        boolean wasBacklogged = backlogged();
        for (int index = from; index < until; index++) {
            StoredEntry letter = entry(index);
            bytes -= letter.bytes();
            footprint -= letter.footprint();
            if (spawns != null) {
                spawns.remove(letter.seq());
            }
            arena().free(letter.address, letter.length());
        }
        System.arraycopy(addresses, head, addresses, head + until - from, from);
        head += until - from;
        countBacklog(wasBacklogged);
    }

    private void countBacklog(boolean wasBacklogged) {
        sender.backloggedQueues += Boolean.compare(backlogged(), wasBacklogged);
    }

    long footprint() {
        return size() == 0 ? 0 : Footprint.QUEUE + footprint;
    }

    List<Outbox.Outgoing> copy(int from, int until) {
        return IntStream.range(from, until).mapToObj(this::get).toList();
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
        int low = seq >= highestSeq ? size() : 0;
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

    public String receiver() {
        return receiver;
    }

    public StoredEntry entry(int index) {
        return new StoredEntry(arena(), addresses[head + Objects.checkIndex(index, size())]);
    }

    /** A copy, with its payload. */
    public Outbox.Outgoing get(int index) {
        return new Outbox.Outgoing(entry(index).toLetter(sender.name), spawn(index));
    }

    public long seq(int index) {
        return entry(index).seq();
    }

    /** The length of that letter's payload. */
    public int bytes(int index) {
        return entry(index).bytes();
    }

    public @Nullable Spawn spawn(int index) {
        return spawns == null ? null : spawns.get(seq(index));
    }

    /** Tells the creations with numbers above {@code after} where the letters of their turn end. */
    void endTurn(long after, long last) {
        if (spawns != null) {
            spawns.replaceAll((seq, spawn) -> seq > after ? spawn.endingTurnAt(last) : spawn);
        }
    }

    public int size() {
        return end - head;
    }

    public long bytes() {
        return bytes;
    }

    /** Past the soft cap, at which the sender's timers wait. */
    public boolean backlogged() {
        return size() >= BACKLOG_MESSAGES || bytes >= BACKLOG_BYTES;
    }
}
