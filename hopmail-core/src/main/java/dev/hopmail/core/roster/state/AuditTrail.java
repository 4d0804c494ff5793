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

/** The roster's latest actions. Each host's own are kept apart, so that no host can push out anyone else's. */
public final class AuditTrail {
    private static final int ENTRIES = 2_000;
    /** Its last shutdown and its last start. */
    private static final int ENTRIES_OF_A_HOST = 2;

    private final ArrayDeque<AuditEntry> operators = new ArrayDeque<>();
    private final Map<String, ArrayDeque<AuditEntry>> hosts = new TreeMap<>();
    private long footprint;
    /** The operators' entries that have made room for others, since the level at which snapshots keep this count. */
    long dropped;

    void add(AuditEntry entry, boolean byHost, int level) {
        ArrayDeque<AuditEntry> entries =
                byHost ? hosts.computeIfAbsent(entry.subject(), _ -> new ArrayDeque<>(ENTRIES_OF_A_HOST)) : operators;
        entries.add(entry);
        footprint += entry.footprint();
        if (entries.size() > (byHost ? ENTRIES_OF_A_HOST : ENTRIES)) {
            footprint -= entries.remove().footprint();
            dropped += !byHost && Feature.RIGHTS.existsAt(level) ? 1 : 0;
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
        return ServerAnswer.AuditRun.of(request, dropped, operators);
    }

    /** Oldest first. */
    public List<AuditEntry> entries() {
        return Stream.concat(operators.stream(), byHosts())
                .sorted(Comparator.comparingLong(AuditEntry::micros))
                .toList();
    }

    /** The latest entry of that action about each subject, among those that no host made. */
    public Map<String, AuditEntry> latestBySubject(String action) {
        Map<String, AuditEntry> latest = new TreeMap<>();
        operators.stream()
                .filter(entry -> entry.action().equals(action))
                .forEach(entry -> latest.put(entry.subject(), entry));
        return latest;
    }

    private Stream<AuditEntry> byHosts() {
        return hosts.values().stream().flatMap(ArrayDeque::stream);
    }

    Stream<RosterRecord> asRecords() {
        Stream<RosterRecord> kept = Stream.concat(
                operators.stream().map(RosterRecord.Audited::new), byHosts().map(RosterRecord.HostAudited::new));
        return dropped == 0 ? kept : Stream.concat(kept, Stream.of(new RosterRecord.AuditDropped(dropped)));
    }
}
