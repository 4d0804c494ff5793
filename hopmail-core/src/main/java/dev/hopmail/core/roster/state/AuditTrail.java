package dev.hopmail.core.roster.state;

import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.store.Footprint;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The roster's latest actions. Neither the planner's nor a host's own can push out an operator's. */
public final class AuditTrail {
    private static final int ENTRIES = 2_000;
    /** Its last shutdown and its last start. */
    private static final int ENTRIES_OF_A_HOST = 2;

    private record Fed(AuditEntry entry, boolean planned) {}

    /** The latest of the operators' and the planner's entries, which the feed reads. */
    private final ArrayDeque<Fed> fed = new ArrayDeque<>();
    /** The operators' entries that have left the feed to make room for the planner's. */
    private final ArrayDeque<AuditEntry> earlier = new ArrayDeque<>();

    private final Map<String, ArrayDeque<AuditEntry>> hosts = new TreeMap<>();
    private final Map<String, Long> weakMoves = new TreeMap<>();
    private int ofOperators;
    private long footprint;
    /** The entries that have left the feed, since the level at which snapshots keep this count. */
    long dropped;

    void add(AuditEntry entry, boolean byHost, int level) {
        if (byHost) {
            ArrayDeque<AuditEntry> own =
                    hosts.computeIfAbsent(entry.subject(), _ -> new ArrayDeque<>(ENTRIES_OF_A_HOST));
            own.add(entry);
            footprint += entry.footprint()
                    - (own.size() > ENTRIES_OF_A_HOST ? own.remove().footprint() : 0);
            return;
        }
        if (entry.action().equals(Balance.WEAK_MOVE)) {
            weakMoves.put(entry.subject(), entry.micros());
        }
        feed(new Fed(entry, false), Feature.RIGHTS.existsAt(level));
        if (++ofOperators > ENTRIES) {
            ofOperators--;
            AuditEntry oldest = earlier.remove();
            footprint -= oldest.footprint();
            if (oldest.action().equals(Balance.WEAK_MOVE)) {
                weakMoves.remove(oldest.subject(), oldest.micros());
            }
        }
    }

    void addPlanned(AuditEntry entry) {
        feed(new Fed(entry, true), true);
    }

    private void feed(Fed next, boolean countsDrops) {
        fed.add(next);
        footprint += next.entry().footprint();
        if (fed.size() > ENTRIES) {
            Fed oldest = fed.remove();
            dropped += countsDrops ? 1 : 0;
            if (oldest.planned()) {
                footprint -= oldest.entry().footprint();
            } else {
                earlier.add(oldest.entry());
            }
        }
    }

    long footprint() {
        return footprint + (long) Footprint.ITEM * hosts.size();
    }

    public ServerAnswer.Audit latest() {
        return new ServerAnswer.Audit(entries(), dropped);
    }

    /** Without what hosts did to themselves. */
    public ServerAnswer.AuditRun read(ServerRequest.ReadAudit request) {
        return ServerAnswer.AuditRun.of(
                request, dropped, fed.stream().map(Fed::entry).toList());
    }

    /** Oldest first. */
    public List<AuditEntry> entries() {
        return Stream.concat(Stream.concat(earlier.stream(), fed.stream().map(Fed::entry)), byHosts())
                .sorted(Comparator.comparingLong(AuditEntry::micros))
                .toList();
    }

    /** When that server last lost a member for staying behind, by the entries from before level 9, which has a record for it. */
    @Nullable
    Long weakMoveOf(String server) {
        return weakMoves.get(server);
    }

    private Stream<AuditEntry> byHosts() {
        return hosts.values().stream().flatMap(ArrayDeque::stream);
    }

    Stream<RosterRecord> asRecords() {
        Stream<RosterRecord> kept = Stream.concat(
                Stream.concat(
                        earlier.stream().map(RosterRecord.Audited::new),
                        fed.stream()
                                .map(each -> each.planned()
                                        ? new RosterRecord.PlanAudited(each.entry())
                                        : new RosterRecord.Audited(each.entry()))),
                byHosts().map(RosterRecord.HostAudited::new));
        return dropped == 0 ? kept : Stream.concat(kept, Stream.of(new RosterRecord.AuditDropped(dropped)));
    }
}
