package dev.hopmail.core.roster.state;

import dev.hopmail.core.call.AuditEntry;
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

    void add(AuditEntry entry, boolean byHost) {
        ArrayDeque<AuditEntry> entries =
                byHost ? hosts.computeIfAbsent(entry.subject(), _ -> new ArrayDeque<>(ENTRIES_OF_A_HOST)) : operators;
        entries.add(entry);
        footprint += entry.footprint();
        if (entries.size() > (byHost ? ENTRIES_OF_A_HOST : ENTRIES)) {
            footprint -= entries.remove().footprint();
        }
    }

    long footprint() {
        return footprint + (long) Footprint.ITEM * hosts.size();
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
        return Stream.concat(
                operators.stream().map(RosterRecord.Audited::new), byHosts().map(RosterRecord.HostAudited::new));
    }
}
