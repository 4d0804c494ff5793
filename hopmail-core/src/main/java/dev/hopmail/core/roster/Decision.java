package dev.hopmail.core.roster;

import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Consistency;
import dev.hopmail.core.cluster.Placement;
import java.util.ArrayList;
import java.util.List;

/**
 * One request being decided against committed state: who asked, and the records that it leads to. A request that has
 * taken effect already leads to none, which is what makes each safe to repeat.
 */
final class Decision {
    final RosterState state;
    final String caller;
    final long micros;
    final List<RosterRecord> records = new ArrayList<>();

    Decision(RosterState state, String caller, long micros) {
        this.state = state;
        this.caller = caller;
        this.micros = micros;
    }

    /** Adds a change to the map, unless the map that it leads to is inconsistent or unsafe. */
    void edit(RosterRecord.Edited edit) {
        ClusterMap next = RosterState.edited(state.map(), edit);
        Consistency.check(next);
        Placement.check(next, edit.groups(), state.map().groups());
        records.add(edit);
    }

    void audit(String action, String subject, String detail) {
        audit(action, subject, detail, false);
    }

    void audit(String action, String subject, String detail, boolean byHost) {
        AuditEntry entry = new AuditEntry(micros, caller, action, subject, detail);
        records.add(byHost ? new RosterRecord.HostAudited(entry) : new RosterRecord.Audited(entry));
    }
}
