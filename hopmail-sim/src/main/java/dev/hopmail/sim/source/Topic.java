package dev.hopmail.sim.source;

import dev.hopmail.api.Payload;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.SourceRecord;
import dev.hopmail.core.client.SourceWriters;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A log outside the cluster, with one committed offset for all its readers. It checks what they are told. */
final class Topic {
    /** {@code index} counts its agent's records, and {@code deed} is a host to hop to, {@link Sink#RETIRE} or empty. */
    record Entry(String agent, int index, String deed) {}

    record Commit(int offset, long era) {}

    final String source;
    final List<Entry> entries = new ArrayList<>();
    final Map<String, Integer> counts = new TreeMap<>();
    Commit committed = new Commit(0, 0);
    boolean timed = true;

    private final World world;
    /** Whether each settled record was acknowledged. */
    private final Map<Commit, Boolean> fates = new HashMap<>();

    Topic(World world, String source) {
        this.world = world;
        this.source = source;
    }

    void append(String agent, String deed) {
        entries.add(new Entry(agent, counts.merge(agent, 1, Integer::sum) - 1, deed));
    }

    SourceRecord record(int offset) {
        Entry entry = entries.get(offset);
        return new SourceRecord(
                entry.agent(), offset, timed ? Instant.ofEpochMilli(1L + offset) : null, Payload.of(entry), null);
    }

    /** For a reader that waits for receipts, whose replay of records with no time may end before it proves them. */
    void settledInPart(int offset, long era, Receipt receipt) {
        if (timed || !SourceWriters.lacksOnlyRestOfReplay(receipt)) {
            settled(offset, era, receipt);
        }
    }

    void settled(int offset, long era, Receipt receipt) {
        world.reach("source told " + (receipt.acknowledged() ? receipt.status() : receipt.problem()));
        boolean first = fates.computeIfAbsent(new Commit(offset, era), _ -> receipt.acknowledged());
        if (first != receipt.acknowledged() || (!first && receipt.problem() != Problem.RETIRED)) {
            world.fail(new Violation(
                    "SourcesOnce", source + " was told " + receipt + ", and at first acknowledged: " + first));
        }
    }

    /** How many of that agent's records have been acknowledged in that era. */
    long acknowledged(String agent, long era) {
        return IntStream.range(0, entries.size())
                .filter(offset ->
                        entries.get(offset).agent().equals(agent) && fates.getOrDefault(new Commit(offset, era), false))
                .count();
    }
}
