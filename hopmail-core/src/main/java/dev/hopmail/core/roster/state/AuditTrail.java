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

/** The roster's latest actions. The planner's and each host's own are kept apart, so that they cannot push out anyone else's. */
public final class AuditTrail {
    private static final int ENTRIES = 2_000;
    /** Its last shutdown and its last start. */
    private static final int ENTRIES_OF_A_HOST = 2;

    private final ArrayDeque<AuditEntry> operators = new ArrayDeque<>();
    private final Map<String, ArrayDeque<AuditEntry>> hosts = new TreeMap<>();
    private final ArrayDeque<AuditEntry> planned = new ArrayDeque<>();
    private final Map<String, Long> weakMoves = new TreeMap<>();
    private long footprint;
    /** The operators' entries that have made room for others, since the level at which snapshots keep this count. */
    long dropped;

    void add(AuditEntry entry, boolean byHost, int level) {
        ArrayDeque<AuditEntry> entries =
                byHost ? hosts.computeIfAbsent(entry.subject(), _ -> new ArrayDeque<>(ENTRIES_OF_A_HOST)) : operators;
        entries.add(entry);
        if (!byHost && entry.action().equals(Balance.WEAK_MOVE)) {
            weakMoves.put(entry.subject(), entry.micros());
        }
        footprint += entry.footprint();
        if (entries.size() > (byHost ? ENTRIES_OF_A_HOST : ENTRIES)) {
            AuditEntry oldest = entries.remove();
            footprint -= oldest.footprint();
            if (oldest.action().equals(Balance.WEAK_MOVE)) {
                weakMoves.remove(oldest.subject(), oldest.micros());
            }
            dropped += !byHost && Feature.RIGHTS.existsAt(level) ? 1 : 0;
        }
    }

    void addPlanned(AuditEntry entry) {
        planned.add(entry);
        footprint +=
                entry.footprint() - (planned.size() > ENTRIES ? planned.remove().footprint() : 0);
    }

    long footprint() {
        return footprint + (long) Footprint.ITEM * hosts.size();
    }

    public ServerAnswer.Audit latest() {
        return new ServerAnswer.Audit(entries(), dropped);
    }

    /** Without what the planner did, or hosts to themselves. */
    public ServerAnswer.AuditRun read(ServerRequest.ReadAudit request) {
        return ServerAnswer.AuditRun.of(request, dropped, operators);
    }

    /** Oldest first. */
    public List<AuditEntry> entries() {
        return Stream.concat(Stream.concat(operators.stream(), planned.stream()), byHosts())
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
                        operators.stream().map(RosterRecord.Audited::new),
                        planned.stream().map(RosterRecord.PlanAudited::new)),
                byHosts().map(RosterRecord.HostAudited::new));
        return dropped == 0 ? kept : Stream.concat(kept, Stream.of(new RosterRecord.AuditDropped(dropped)));
    }
}
