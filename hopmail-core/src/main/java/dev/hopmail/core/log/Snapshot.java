package dev.hopmail.core.log;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Versioned;
import java.util.List;
import java.util.Map;

/** Describes a snapshot: the last entry that it covers, and the roll in force there. */
public record Snapshot(long index, long term, MembershipEntry roll) {
    public static final Codec<Snapshot> STORED = new Versioned<>(Snapshot.class);
    public static final Snapshot NONE = new Snapshot(0, 0, new MembershipEntry(List.of(), List.of(), Map.of()));
}
