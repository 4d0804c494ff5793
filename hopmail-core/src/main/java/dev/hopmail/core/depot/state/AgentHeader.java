package dev.hopmail.core.depot.state;

import dev.hopmail.core.mail.MailHeader;
import dev.hopmail.core.mail.MailStore;
import dev.hopmail.core.store.NameTables;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a {@link Resident} that every turn reads. A class's fields follow those of the class that it extends, so
 * these and its mail's take three or four cache lines in a row.
 */
public abstract class AgentHeader extends MailHeader {
    /** Names this agent's stay in one host process, or is 0. Never used twice, so it also fences older incarnations. */
    public long attachment;

    public long turns;

    public Health health = Health.FINE;
    /** From its own request for a hop until it next has a host of its choice. */
    public @Nullable HopRequest hopRequest;
    /** Until that turn commits, or another is put off. */
    @Nullable
    PutOff putOff;

    /** Until it is handled or recalled. */
    public @Nullable FirstMessage awaitedFirst;
    /** Present exactly while it is resident and this member leads. Not replicated. */
    public Resident.@Nullable LeaderData session;

    /** The last snapshot that has it. Not replicated. */
    int snapshot;

    // Its StoredMemory.
    long values;
    long timers;
    int timerCount;
    int memoryBytes;
    int memoryOverhead;

    AgentHeader(String name, MailStore store) {
        super(name, store);
    }

    public final StoredMemory memory() {
        return new StoredMemory(this);
    }

    final NameTables tables() {
        return store().tables;
    }

    /** Counts a change in its values or timers. */
    final void growMemory(int bytes, int overhead) {
        memoryBytes += bytes;
        memoryOverhead += overhead;
        store().grow((long) bytes + overhead);
    }

    /** Takes its values and timers out of the totals, when it leaves. */
    final void uncountMemory() {
        store().grow(-memory().footprint());
    }

    /** Brings these fields into the cache. The result means nothing. */
    final long peekHeader() {
        return turns + timers + (session == null ? 0 : 1);
    }
}
