package dev.hopmail.core.mail;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.store.Arena;
import dev.hopmail.core.store.Bytes;
import dev.hopmail.core.store.Name;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * A view of the block that holds an entry of a mailbox or a letter of an outbox. Never keep one: its block may be freed
 * or moved once the present record, frame or tick is done. Keep a copy from {@link #toEntry} instead.
 *
 * <pre>
 * block   next in its list (4), block's length (4), seq (8), sentMicros (8), bytes (4), footprint (4),
 *         peer's length (4), flags (1), peer, content
 * </pre>
 *
 * <p>Its peer is its sender in a mailbox, and its receiver in an outbox. A notice has none. A block lies in the arena or in a {@link Run}.
 */
public final class StoredEntry {
    static final Codec<Content> CONTENTS = Codec.of(Content.class);

    private static final Codec<Entry> ENTRIES = Codec.of(Entry.class);

    private static final int NEXT = 0;
    private static final int LENGTH = 4;
    private static final int SEQ = 8;
    private static final int SENT_MICROS = 16;
    private static final int BYTES = 24;
    private static final int FOOTPRINT = 28;
    private static final int PEER_LENGTH = 32;
    private static final int FLAGS = 36;
    private static final int PEER = 37;

    /** The {@link #mark} of every notice. */
    static final long NOTICE_MARK = 1;
    /** And that of those which are not returned mail. */
    static final long WORD_MARK = 2;

    static final long ALL_MARKS = -1;

    /** In place of its peer's length, so that no name is that of a {@linkplain Gaps gap}. */
    private static final int GAP = -1;

    private static final int NOTICE = 1;
    /** The leader has sent it to its agent's host. Not replicated. */
    private static final int SENT = 2;
    /** It has been brought back from a gap. Not replicated. */
    private static final int LOADED = 4;

    /** {@link Arena#NONE} unless it lies in the arena. */
    final int address;

    private final byte[] array;
    private final int start;

    StoredEntry(Arena arena, int address) {
        this.address = address;
        this.array = arena.array(address);
        this.start = Arena.offset(address);
    }

    StoredEntry(byte[] array, int start) {
        this.address = Arena.NONE;
        this.array = array;
        this.start = start;
    }

    /** An entry of a mailbox, in an array of its own. */
    static StoredEntry of(Entry entry) {
        Name sender = Name.of(entry.sender());
        StoredEntry block = switch (entry) {
            case Entry.Letter letter -> of(sender, letter);
            case Entry.Notice notice -> of(sender, notice.seq(), 0, EncodedContent.of(notice));
        };
        block.flag(NOTICE, entry instanceof Entry.Notice);
        return block;
    }

    static StoredEntry of(Name peer, Entry.Letter letter) {
        return of(peer, letter.seq(), letter.sentMicros(), EncodedContent.of(letter.content()));
    }

    private static StoredEntry of(Name peer, long seq, long sentMicros, EncodedContent content) {
        byte[] array = new byte[PEER + peer.length() + content.length];
        fill(array, 0, peer.array(), peer.from(), peer.length(), seq, sentMicros, content);
        return new StoredEntry(array, 0);
    }

    /** Gives the address of a new block, which is in no list. */
    static int store(Arena arena, Name peer, long seq, long sentMicros, EncodedContent content) {
        return store(arena, peer.array(), peer.from(), peer.length(), seq, sentMicros, content);
    }

    static int store(
            Arena arena, byte[] peer, int peerFrom, int peerLength, long seq, long sentMicros, EncodedContent content) {
        int address = arena.allocate(PEER + peerLength + content.length);
        fill(arena.array(address), Arena.offset(address), peer, peerFrom, peerLength, seq, sentMicros, content);
        return address;
    }

    private static void fill(
            byte[] array,
            int at,
            byte[] peer,
            int peerFrom,
            int peerLength,
            long seq,
            long sentMicros,
            EncodedContent content) {
        Bytes.putInt(array, at + NEXT, Arena.NONE);
        Bytes.putInt(array, at + LENGTH, PEER + peerLength + content.length);
        Bytes.putLong(array, at + SEQ, seq);
        Bytes.putLong(array, at + SENT_MICROS, sentMicros);
        Bytes.putInt(array, at + BYTES, content.bytes);
        Bytes.putInt(array, at + FOOTPRINT, content.footprint);
        Bytes.putInt(array, at + PEER_LENGTH, peerLength);
        array[at + FLAGS] = 0;
        System.arraycopy(peer, peerFrom, array, at + PEER, peerLength);
        System.arraycopy(content.array, content.from, array, at + PEER + peerLength, content.length);
    }

    /** A new gap's block, whose entries are in that slot of the slab. */
    static int storeGap(Arena arena, int slot) {
        int address = store(arena, Name.of(""), slot, 0, new EncodedContent());
        Bytes.putInt(arena.array(address), Arena.offset(address) + PEER_LENGTH, GAP);
        return address;
    }

    static boolean isGap(Arena arena, int address) {
        return Bytes.intAt(arena.array(address), Arena.offset(address) + PEER_LENGTH) == GAP;
    }

    static int slotOfGap(Arena arena, int address) {
        return (int) seq(arena, address);
    }

    /** Gives the address of a copy, which is in no list and has no mark of its own member. */
    int copyTo(Arena arena) {
        int copy = arena.copyOf(array, start, length());
        link(arena, copy, Arena.NONE);
        new StoredEntry(arena, copy).flag(SENT | LOADED, false);
        return copy;
    }

    void copyTo(Out blocks) {
        blocks.writeRaw(array, start, length());
    }

    /** A bit that every entry with that peer has, and few others, so that a search can pass over most runs unread. */
    static long markOf(Name peer) {
        return peer.length() == 0 ? NOTICE_MARK : 4L << Math.floorMod(peer.hash(), Long.SIZE - 2);
    }

    long mark() {
        return markOf(peer(new Name())) | (isLetter() || isReturned() ? 0 : WORD_MARK);
    }

    static int store(Arena arena, Entry.Notice notice) {
        int address = store(arena, Name.of(notice.sender()), notice.seq(), 0, EncodedContent.of(notice));
        new StoredEntry(arena, address).flag(NOTICE, true);
        return address;
    }

    static Stream<StoredEntry> list(Arena arena, int first) {
        return Stream.iterate(
                new StoredEntry(arena, first),
                entry -> entry.address != Arena.NONE,
                entry -> new StoredEntry(arena, next(arena, entry.address)));
    }

    /** As {@link Arena#move}, for a whole list. Gives its new start. */
    static int moveList(Arena arena, int first) {
        int start = move(arena, first);
        for (int at = start; at != Arena.NONE; at = next(arena, at)) {
            link(arena, at, move(arena, next(arena, at)));
        }
        return start;
    }

    static int move(Arena arena, int address) {
        return arena.move(address, new StoredEntry(arena, address).length());
    }

    /** As {@link Arena#foresee}, for all but the content of a block, if there is one. */
    static void foresee(Arena arena, int address) {
        if (address != Arena.NONE) {
            arena.foresee(address, 0);
            arena.foresee(address, PEER + Long.BYTES);
        }
    }

    private int at(int field) {
        return start + field;
    }

    // A list is walked by addresses, which costs no objects however little the compiler inlines.

    static int next(Arena arena, int address) {
        return Bytes.intAt(arena.array(address), Arena.offset(address) + NEXT);
    }

    static void link(Arena arena, int address, int next) {
        Bytes.putInt(arena.array(address), Arena.offset(address) + NEXT, next);
    }

    static long seq(Arena arena, int address) {
        return Bytes.longAt(arena.array(address), Arena.offset(address) + SEQ);
    }

    static int footprint(Arena arena, int address) {
        return Bytes.intAt(arena.array(address), Arena.offset(address) + FOOTPRINT);
    }

    static void free(Arena arena, int address) {
        arena.free(address, Bytes.intAt(arena.array(address), Arena.offset(address) + LENGTH));
    }

    static boolean hasPeer(Arena arena, int address, Name name) {
        byte[] array = arena.array(address);
        return name.is(array, Arena.offset(address) + PEER, Bytes.intAt(array, Arena.offset(address) + PEER_LENGTH));
    }

    static boolean haveOnePeer(Arena arena, int address, int other) {
        return address == other || new StoredEntry(arena, address).hasPeerOf(new StoredEntry(arena, other));
    }

    int length() {
        return Bytes.intAt(array, at(LENGTH));
    }

    public long seq() {
        return Bytes.longAt(array, at(SEQ));
    }

    public long sentMicros() {
        return Bytes.longAt(array, at(SENT_MICROS));
    }

    /** As {@link Entry#bytes}. */
    public int bytes() {
        return Bytes.intAt(array, at(BYTES));
    }

    /** As {@link Entry#footprint}. */
    public int footprint() {
        return Bytes.intAt(array, at(FOOTPRINT));
    }

    public boolean isLetter() {
        return (array[at(FLAGS)] & NOTICE) == 0;
    }

    /** Whether it is an {@link Entry.Returned}. */
    public boolean isReturned() {
        return !isLetter() && array[contentFrom()] == Entry.RETURNED;
    }

    /** False if it surely has no {@link dev.hopmail.core.step.MarkedMail}. It decodes nothing. */
    public boolean mayBeMarked() {
        if (!isLetter()) {
            return isReturned();
        }
        // A kind follows its length, which takes one byte or two.
        int length = contentFrom();
        return array[length] != 0 && array[length + (array[length] < 0 ? 2 : 1)] == '@';
    }

    public boolean fromOutside() {
        return peerLength() > 0 && array[at(PEER)] == '@';
    }

    boolean isSent() {
        return (array[at(FLAGS)] & SENT) != 0;
    }

    boolean isLoaded() {
        return (array[at(FLAGS)] & LOADED) != 0;
    }

    void markLoaded() {
        flag(LOADED, true);
    }

    void markSent(boolean sent) {
        flag(SENT, sent);
    }

    private void flag(int flag, boolean set) {
        array[at(FLAGS)] = (byte) (set ? array[at(FLAGS)] | flag : array[at(FLAGS)] & ~flag);
    }

    private int peerLength() {
        return Bytes.intAt(array, at(PEER_LENGTH));
    }

    private int contentFrom() {
        return at(PEER) + peerLength();
    }

    private int contentLength() {
        return at(length()) - contentFrom();
    }

    public Name peer(Name into) {
        return into.set(array, at(PEER), contentFrom());
    }

    public String peer() {
        return new String(array, at(PEER), peerLength(), StandardCharsets.UTF_8);
    }

    public boolean hasPeer(Name name) {
        return name.is(array, at(PEER), peerLength());
    }

    private boolean hasPeerOf(StoredEntry other) {
        return Arrays.equals(array, at(PEER), contentFrom(), other.array, other.at(PEER), other.contentFrom());
    }

    /** Writes a letter's {@link Content}. */
    public void writeContent(Out out) {
        out.writeRaw(array, contentFrom(), contentLength());
    }

    /** Writes an entry of a mailbox as its {@link Entry} would be. */
    public void writeTo(Out out) {
        if (isLetter()) {
            out.writeByte(Entry.LETTER);
            out.writeInt(peerLength());
            out.writeRaw(array, at(PEER), peerLength());
            out.writeLong(seq());
            out.writeLong(sentMicros());
        }
        writeContent(out);
    }

    /** A copy of an entry of a mailbox. */
    public Entry toEntry() {
        return isLetter() ? toLetter(peer()) : ENTRIES.read(new In(array, contentFrom(), contentLength()));
    }

    Entry.Letter toLetter(String sender) {
        Content content = CONTENTS.read(new In(array, contentFrom(), contentLength()));
        return new Entry.Letter(sender, seq(), sentMicros(), content);
    }
}
