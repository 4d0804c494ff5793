package dev.hopmail.core.roster;

import dev.hopmail.core.call.AuditEntry;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The roster's latest actions. Each host's own are kept apart, so that no host can push out anyone else's. */
final class AuditTrail {
    private static final int ENTRIES = 2_000;
    /** Its last shutdown and its last start. */
    private static final int ENTRIES_OF_A_HOST = 2;

    private final ArrayDeque<AuditEntry> operators = new ArrayDeque<>();
    private final Map<String, ArrayDeque<AuditEntry>> hosts = new TreeMap<>();

    void add(RosterRecord.Audited audited) {
        ArrayDeque<AuditEntry> entries = audited.byHost()
                ? hosts.computeIfAbsent(audited.entry().subject(), _ -> new ArrayDeque<>(ENTRIES_OF_A_HOST))
                : operators;
        entries.add(audited.entry());
        if (entries.size() > (audited.byHost() ? ENTRIES_OF_A_HOST : ENTRIES)) {
            entries.remove();
        }
    }

    /** Oldest first. */
    List<AuditEntry> entries() {
        return asRecords()
                .map(RosterRecord.Audited::entry)
                .sorted(Comparator.comparingLong(AuditEntry::micros))
                .toList();
    }

    Stream<RosterRecord.Audited> asRecords() {
        return Stream.concat(
                operators.stream().map(entry -> new RosterRecord.Audited(entry, false)),
                hosts.values().stream()
                        .flatMap(ArrayDeque::stream)
                        .map(entry -> new RosterRecord.Audited(entry, true)));
    }
}
