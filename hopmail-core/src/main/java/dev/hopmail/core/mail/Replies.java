package dev.hopmail.core.mail;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.store.SpillFile;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replies that an outside lane remembers, by their messages' entries. Each spills as a run of its own. */
final class Replies {
    private static final Codec<Payload> PAYLOADS = Codec.of(Payload.class);

    /** It has its payload or a run. */
    private record Reply(@Nullable Payload payload, int run, int bytes, long footprint) {}

    private final Spiller spiller;
    private final TreeMap<Long, Reply> byEntry = new TreeMap<>();
    private long bytes;
    private long footprint;
    private long spilledFootprint;
    /** No reply before it is in the heap and worth spilling. */
    private long nextToSpill;

    Replies(Spiller spiller) {
        this.spiller = spiller;
    }

    static long footprint(Payload reply) {
        return Footprint.ITEM + Footprint.of(reply);
    }

    /** One that shares what is spilled. */
    Replies copy() {
        Replies copy = new Replies(spiller);
        byEntry.forEach((entry, reply) -> {
            if (reply.payload() == null) {
                spiller.file.pin(reply.run());
            }
            copy.add(entry, reply);
        });
        return copy;
    }

    /** In place of any that it has. */
    void set(long entry, @Nullable Payload reply) {
        Reply old = byEntry.isEmpty() ? null : byEntry.remove(entry);
        if (old != null) {
            count(old, -1);
            if (old.payload() == null) {
                spiller.free(old.run());
            }
        }
        if (reply != null) {
            add(entry, new Reply(reply, SpillFile.NONE, reply.bytes().length, footprint(reply)));
            nextToSpill = Math.min(nextToSpill, entry);
        }
    }

    private void add(long entry, Reply reply) {
        byEntry.put(entry, reply);
        count(reply, 1);
    }

    private void count(Reply reply, int sign) {
        bytes += (long) sign * reply.bytes();
        footprint += sign * reply.footprint();
        spilledFootprint += reply.payload() == null ? sign * (reply.footprint() - Footprint.ITEM) : 0;
    }

    @Nullable
    Payload get(long entry) {
        Reply reply = byEntry.isEmpty() ? null : byEntry.get(entry);
        if (reply == null) {
            return null;
        }
        return reply.payload() != null ? reply.payload() : PAYLOADS.decode(spiller.file.read(reply.run()));
    }

    /** As {@link Spillable#spillSome}. A small reply would free less than it costs to read back. */
    boolean spillSome() {
        for (Map.Entry<Long, Reply> each : byEntry.tailMap(nextToSpill).entrySet()) {
            nextToSpill = each.getKey();
            Reply reply = each.getValue();
            if (reply.payload() != null && reply.bytes() >= spiller.longBytes / 16) {
                int run = spiller.write(PAYLOADS.encode(reply.payload()));
                if (run != SpillFile.NONE) {
                    count(reply, -1);
                    add(each.getKey(), new Reply(null, run, reply.bytes(), reply.footprint()));
                }
                return true;
            }
        }
        return false;
    }

    /** It must have one. */
    long oldest() {
        return byEntry.firstKey();
    }

    /** The length of the replies to that entry and earlier ones. */
    long bytesThrough(long entry) {
        return bytes
                - byEntry.tailMap(entry, false).values().stream()
                        .mapToLong(Reply::bytes)
                        .sum();
    }

    int size() {
        return byEntry.size();
    }

    long footprint() {
        return footprint;
    }

    long spilledFootprint() {
        return spilledFootprint;
    }

    /** Its part of {@link SpillFile#holders}. */
    long runs() {
        return byEntry.values().stream()
                .filter(reply -> reply.payload() == null)
                .count();
    }
}
