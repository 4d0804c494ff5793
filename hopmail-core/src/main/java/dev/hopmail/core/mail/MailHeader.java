package dev.hopmail.core.mail;

import dev.hopmail.core.store.Arena;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.store.Slab;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The fields of an agent's mailbox, outbox and lanes. They lie together in the agent's own object, since each further
 * object would cost every message a cache miss. {@link Mailbox}, {@link Outbox} and {@link Lanes} are views of them.
 * A view hands long work to a static method, so that the compiler need not allocate it. Letters and lanes lie in the store's arena.
 */
public abstract class MailHeader extends Spillable {
    public final String name;

    final MailStore store;
    final byte[] nameBytes;

    // The mailbox is a list of blocks.
    int oldestEntry;
    int newestEntry;
    /** The oldest entry that is not marked as sent. Not replicated. */
    int oldestUnsent;

    int mailboxSize;
    int mailboxNotices;
    long mailboxBytes;
    long mailboxFootprint;
    long returnedFootprint;
    long numbered;
    long taken;
    long noticesTaken;
    boolean closed;

    /** Null unless it has left letters in a depot. The fields above are then those of its head. */
    @Nullable
    Tail tail;

    // The outbox is a short list of blocks, and queues for the receivers that need one.
    int oldestListed;
    /** A slot of the slab, with the one queue itself, or a map once there have been several. */
    int queues;

    int outboxSize;
    int backloggedQueues;
    long outboxFootprint;
    /** Survives hops, so that no number is ever used twice whatever the clocks do. */
    long issued;
    /** By receiver. They end when the outbox is next empty. */
    @Nullable
    Map<String, Recall> recalls;

    /** The table of each lane's last number. */
    long lanes;
    /** At least the last number of every forgotten lane. Unknown mail at or below it may be a repeat. */
    long floor;
    /** Rises whenever a lane is forgotten, which voids every earlier vouching. */
    long sweeps;
    /** For a known lane, the number up to which its sender has recalled what is unsaved. */
    @Nullable
    Map<String, Long> barred;

    protected MailHeader(String name, MailStore store) {
        this.name = name;
        this.store = store;
        this.nameBytes = name.getBytes(StandardCharsets.UTF_8);
        this.queues = Slab.NONE;
    }

    protected final MailStore store() {
        return store;
    }

    public final Mailbox mailbox() {
        return new Mailbox(this);
    }

    public final Outbox outbox() {
        return new Outbox(this);
    }

    public final Lanes lanes() {
        return new Lanes(this);
    }

    /** By sender. */
    protected Map<String, OutsideLane> outsideLanes() {
        return Map.of();
    }

    /** At most so many of that lane's oldest waiting slots belong to letters that do not wait in the lane's order. */
    protected long mostOutOfOrder(String sender) {
        return 0;
    }

    /** Changes one of those, and counts the change. */
    protected void changeLane(String sender, Consumer<OutsideLane> change) {
        change.accept(Objects.requireNonNull(outsideLanes().get(sender)));
    }

    /** Its mailbox and its listed letters. Its queues and its outside lanes get in line by themselves. */
    @Override
    final boolean spillSome() {
        outbox().enqueueLong();
        return Gaps.spillSome(this, true);
    }

    @Override
    final boolean holdSome() {
        outbox().enqueueLong();
        return Gaps.spillSome(this, false);
    }

    @Override
    final boolean maySpill() {
        return mailboxFootprint >= store.spiller.longBytes
                || (oldestListed != Arena.NONE && outboxFootprint >= store.spiller.longBytes);
    }

    public final boolean hasSpilled() {
        return runs() > 0;
    }

    /** How many runs of the spill file it holds. */
    public final long runs() {
        return store.spiller.spilledBytes() == 0
                ? 0
                : mailbox().runs()
                        + outbox().runs()
                        + outsideLanes().values().stream()
                                .mapToLong(OutsideLane::runs)
                                .sum();
    }

    public final Name name(Name into) {
        return into.set(nameBytes, 0, nameBytes.length);
    }

    public final boolean isNamed(Name other) {
        return other.is(nameBytes, 0, nameBytes.length);
    }

    /** Brings these fields into the cache. The result means nothing. */
    public final long peekMailHeader() {
        return issued + sweeps + oldestListed + (barred == null ? 0 : 1);
    }

    /** The same for its name. */
    public final long peekName() {
        return nameBytes[nameBytes.length - 1] + (long) nameBytes.length;
    }
}
