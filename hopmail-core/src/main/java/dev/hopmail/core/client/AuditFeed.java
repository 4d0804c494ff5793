package dev.hopmail.core.client;

import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.AuditPage;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Reads one page of the audit trail. The roster and each depot number their own entries, and a cursor has a count for each. */
public final class AuditFeed {
    public static final int MOST_ENTRIES = 10_000;

    private record Unread(int group, ArrayDeque<AuditEntry> entries) {}

    private final ClientNode client;
    private final int limit;
    private final Map<Integer, Long> counts = new TreeMap<>();
    private final Map<Integer, ServerAnswer.AuditRun> runs = new TreeMap<>();
    private final List<AuditPage.Gap> gaps = new ArrayList<>();

    private AuditFeed(ClientNode client, int limit) {
        this.client = client;
        this.limit = limit;
    }

    /** Throws {@link IllegalArgumentException} for a cursor that no read gave. */
    public static CompletableFuture<AuditPage> read(ClientNode client, String cursor, int limit) {
        if (limit < 1 || limit > MOST_ENTRIES) {
            throw new IllegalArgumentException("a page has from 1 to " + MOST_ENTRIES + " entries");
        }
        AuditCursor from = AuditCursor.parse(cursor);
        return client.confirmedTopology().thenCompose(topology -> new AuditFeed(client, limit).read(from, topology));
    }

    private CompletableFuture<AuditPage> read(AuditCursor from, Topology topology) {
        long era = topology.map().era();
        if (from.era() == era) {
            counts.putAll(from.counts());
        } else if (!from.equals(AuditCursor.START)) {
            gaps.add(new AuditPage.Gap(
                    "all",
                    0,
                    "the cursor is from before a restore, or from another cluster. Entries that the backup lacked are"
                            + " lost, and those that it had come again"));
        }
        List<Integer> groups = Stream.concat(Stream.of(ClusterMap.ROSTER), topology.usedDepots().stream())
                .toList();
        return Futures.forEach(groups, this::fetch).thenApply(_ -> merge(topology));
    }

    private CompletableFuture<Void> fetch(int group) {
        return client.call(group, new ServerRequest.ReadAudit(counts.getOrDefault(group, 0L), limit))
                .thenAccept(answer -> runs.put(group, (ServerAnswer.AuditRun) answer));
    }

    private AuditPage merge(Topology topology) {
        PriorityQueue<Unread> next = new PriorityQueue<>(Comparator.<Unread>comparingLong(
                        unread -> unread.entries().getFirst().micros())
                .thenComparingInt(Unread::group));
        runs.forEach((group, run) -> {
            noteGap(
                    Objects.requireNonNull(topology.group(group)).label(),
                    run.before() - counts.getOrDefault(group, 0L));
            counts.put(group, run.before());
            if (!run.entries().isEmpty()) {
                next.add(new Unread(group, new ArrayDeque<>(run.entries())));
            }
        });
        List<AuditEntry> entries = new ArrayList<>();
        while (entries.size() < limit && !next.isEmpty()) {
            Unread unread = next.remove();
            entries.add(unread.entries().remove());
            counts.merge(unread.group(), 1L, Long::sum);
            if (!unread.entries().isEmpty()) {
                next.add(unread);
            }
        }
        boolean more = runs.entrySet().stream()
                .anyMatch(run -> run.getValue().total() > counts.getOrDefault(run.getKey(), 0L));
        return new AuditPage(entries, gaps, new AuditCursor(topology.map().era(), counts).text(), more);
    }

    private void noteGap(String group, long skipped) {
        if (skipped > 0) {
            gaps.add(new AuditPage.Gap(
                    group, skipped, group + " dropped " + skipped + " entries before they were read"));
        } else if (skipped < 0) {
            gaps.add(new AuditPage.Gap(
                    group, 0, group + " has fewer entries than the cursor has read, so all that it has come again"));
        }
    }
}
