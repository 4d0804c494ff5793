package dev.hopmail.core.parcel;

import dev.hopmail.api.Payload;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.route.Body;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An agent that its home has just named, with its first message: {@code first} from a client, the first of an agent's {@code
 * letters}, or the first of a source's {@code records}.
 *
 * @param records the source's call, which is applied and answered as the agent lands
 * @param awaitedSeq the number of an agent's creating message, or 0. Unless that is among the letters, it follows its creator's earlier mail
 * @param granted the sender of {@code first}, if it relies on a grant for that
 */
@Tag(1)
public record Newborn(
        String name,
        String type,
        String host,
        String creator,
        @Nullable Payload first,
        @Since(3) List<Entry.Letter> letters,
        @Since(3) long floor,
        @Since(4) long createdMicros,
        @Since(Newborn.RECORDS_LEVEL) Body.@Nullable Query records,
        @Since(Newborn.AWAITED_LEVEL) long awaitedSeq,
        @Since(9) @Nullable Identity granted)
        implements Cargo {
    public static final int RECORDS_LEVEL = 7;
    public static final int AWAITED_LEVEL = 7;

    public Newborn(
            String name,
            String type,
            String host,
            String creator,
            @Nullable Payload first,
            List<Entry.Letter> letters) {
        this(name, type, host, creator, first, letters, 0, 0, null, 0, null);
    }

    public Newborn withRecords(Body.Query call) {
        return new Newborn(name, type, host, creator, first, letters, floor, createdMicros, call, awaitedSeq, granted);
    }

    public Newborn sentBy(@Nullable Identity client) {
        return new Newborn(
                name, type, host, creator, first, letters, floor, createdMicros, records, awaitedSeq, client);
    }

    public Newborn awaiting(long seq) {
        return new Newborn(name, type, host, creator, first, letters, floor, createdMicros, records, seq, granted);
    }

    /** Its lanes start with that floor, so that mail recalled before it existed can never be saved. */
    public Newborn withFloor(long raised) {
        return new Newborn(
                name, type, host, creator, first, letters, raised, createdMicros, records, awaitedSeq, granted);
    }

    @Override
    public long weight() {
        return 256L
                + (first == null ? 0 : first.bytes().length)
                + (records != null && records.op() instanceof AgentRequest.Ingest ingest ? ingest.bytes() : 0)
                + letters.stream().mapToLong(Entry.Letter::bytes).sum();
    }
}
