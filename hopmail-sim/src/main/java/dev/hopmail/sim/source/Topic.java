package dev.hopmail.sim.source;

import dev.hopmail.api.Payload;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.SourceRecord;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A log or a device's buffer outside the cluster, with one committed offset for all its readers. It checks what they are told.
 * A log's positions are shared by all agents. A device counts from 1 for each agent, in each boot.
 */
final class Topic {
    /** {@code index} counts its agent's records, and {@code deed} is a host to hop to, {@link Sink#RETIRE} or empty. */
    record Entry(String agent, int index, String deed) {}

    /** {@code missed} is how many positions its counter has jumped. */
    record Place(int epoch, long position, int missed) {}

    record Commit(int offset, long era) {}

    final String source;
    final List<Entry> entries = new ArrayList<>();
    final Map<String, Integer> counts = new TreeMap<>();
    Commit committed = new Commit(0, 0);
    boolean timed = true;
    double jumpShare = 0.05;

    /** Once this is set, new readers start at the first record, and it gathers the offsets that are settled. */
    @Nullable
    Set<Integer> replayed;

    private final World world;
    private final boolean isDevice;
    private final List<Place> places = new ArrayList<>();
    private final Map<String, Long> counters = new HashMap<>();
    private int epoch;
    private long nextOffset;
    /** Whether each settled record was acknowledged. */
    private final Map<Commit, Boolean> fates = new HashMap<>();

    Topic(World world, String source, boolean isDevice) {
        this.isDevice = isDevice;
        this.world = world;
        this.source = source;
    }

    void append(String agent, String deed) {
        entries.add(new Entry(agent, counts.merge(agent, 1, Integer::sum) - 1, deed));
        int missed = isDevice && world.dice().chance(jumpShare) ? world.dice().between(1, 3) : 0;
        places.add(new Place(epoch, isDevice ? counters.merge(agent, 1L + missed, Long::sum) : nextOffset++, missed));
    }

    /** A device restarts. A log gets a new leader, which uses that many offsets again. */
    void beginEpoch(int reused) {
        epoch++;
        counters.clear();
        nextOffset = Math.max(0, nextOffset - reused);
        world.reach(isDevice ? "a device restarted" : reused > 0 ? "a log was cut" : "a log began an epoch");
    }

    Place place(int offset) {
        return places.get(offset);
    }

    SourceRecord record(int offset) {
        Entry entry = entries.get(offset);
        return new SourceRecord(
                entry.agent(),
                place(offset).position(),
                timed ? Instant.ofEpochMilli(1L + offset) : null,
                Payload.of(entry),
                null);
    }

    void settled(int offset, long era, Receipt receipt) {
        world.reach("source told " + (receipt.acknowledged() ? receipt.status() : receipt.problem()));
        if (replayed != null) {
            replayed.add(offset);
        }

        int missed = entries.get(offset).index() == 0 ? 0 : place(offset).missed();

        if (receipt.status() == Receipt.Status.SAVED && receipt.missed() != missed) {
            world.fail(new Violation("SourcesGaps", source + " was told " + receipt + " at " + place(offset)));
        } else if (receipt.missed() > 0) {
            world.reach("a gap was reported");
        }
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
