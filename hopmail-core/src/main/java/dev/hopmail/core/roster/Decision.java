package dev.hopmail.core.roster;

import dev.hopmail.api.Limits;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Consistency;
import dev.hopmail.core.cluster.Placement;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.roster.placement.Rooms;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.roster.state.RosterState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One request being decided against committed state: who asked, and the records that it leads to. A request that has
 * taken effect already leads to none, which is what makes each safe to repeat.
 */
public final class Decision {
    public final RosterState state;
    final String caller;
    public final long micros;
    public final List<RosterRecord> records = new ArrayList<>();

    public final Rooms rooms;

    private final Set<Integer> formed;

    /** {@code formed} has the groups that are known to have a log. */
    Decision(RosterState state, Set<Integer> formed, String caller, long micros) {
        this(state, formed, new Rooms(state, _ -> Optional.empty()), caller, micros);
    }

    Decision(RosterState state, Set<Integer> formed, Rooms rooms, String caller, long micros) {
        this.rooms = rooms;
        this.formed = formed;
        this.state = state;
        this.caller = caller;
        this.micros = micros;
    }

    /** A decision for another caller, against the same state. */
    Decision forCaller(String other) {
        return new Decision(state, formed, rooms, other, micros);
    }

    /** Drops its records, and words the refusal. */
    ServerAnswer.Refused refuse(RuntimeException thrown) {
        records.clear();
        Problem problem = thrown instanceof HopmailException known ? known.problem() : Problem.INVALID;
        return new ServerAnswer.Refused(problem, String.valueOf(thrown.getMessage()));
    }

    /** Adds a change to the map, unless the map that it leads to is inconsistent or unsafe. */
    public void edit(RosterRecord.Edited edit) {
        repair(edit, Set.of());
    }

    /** The same, for moves that nobody needs, and that must therefore leave no server short of memory. */
    public void moveByChoice(List<ClusterMap.Group> groups) {
        rooms.require(groups, Rooms.Fit.AMPLE);
        edit(new RosterRecord.Edited(List.of(), groups, List.of(), List.of(), List.of()));
    }

    /** The same, for a change that replaces members in those regions, which then do not count for the spread. */
    void repair(RosterRecord.Edited edit, Set<String> lostRegions) {
        check(edit, lostRegions);
        for (ClusterMap.Group group : state.map().groups()) {
            boolean moves = edit.groups().stream()
                    .anyMatch(changed ->
                            changed.id() == group.id() && changed.founders().equals(group.founders()));
            if (moves && !canMove(group, formed)) {
                throw new HopmailException(
                        Problem.CONFLICT,
                        "no running server has the log of " + group.label()
                                + ", so it cannot move. Start " + String.join(", ", group.members())
                                + ", on any machines at their addresses");
            }
        }
        rooms.require(edit.groups(), Rooms.Fit.TIGHT);
        records.add(edit);
        edit.groups().forEach(this::passOnDisplacedLead);
    }

    /** A newcomer is owed the lead that the member it replaces was owed. */
    private void passOnDisplacedLead(ClusterMap.Group next) {
        String owed = state.balance.displaced.get(next.id());
        if (owed != null && !next.members().contains(owed)) {
            List<String> old = state.topology().members(next.id());
            String newcomer = next.members().stream()
                    .filter(member -> !old.contains(member))
                    .findFirst()
                    .orElse("");
            records.add(new RosterRecord.Displaced(next.id(), newcomer));
        }
    }

    /** The same, for other founders of a group that has never formed. */
    void refound(ClusterMap.Group group, Set<String> lostRegions) {
        RosterRecord.Edited edit = new RosterRecord.Edited(List.of(), List.of(group), List.of(), List.of(), List.of());
        check(edit, lostRegions);
        records.add(edit);
    }

    private void check(RosterRecord.Edited edit, Set<String> lostRegions) {
        Topology next = state.topology().edited(state.changesOf(edit));
        Consistency.check(next, edit.hosts());
        if (!next.sharesServersWith(state.topology()) || edit.hosts().stream().anyMatch(this::bearsOnPlacement)) {
            Placement.check(next.map(), edit.groups(), state.map().groups(), lostRegions);
        }
    }

    /** Only a new host can make a map unsafe, by sharing a server's machine or by ending a trial cluster. */
    private boolean bearsOnPlacement(ClusterMap.Host host) {
        return state.topology().host(host.name()) == null
                && (state.map().servers().stream()
                                .anyMatch(server -> server.machine().equals(host.machine()))
                        || state.map().trial());
    }

    /**
     * Whether no running server has that depot's log, and no home has ever heard from it. A restore forgets whom the homes have
     * heard from, so after one a member must be running too.
     */
    boolean neverFormed(ClusterMap.Group group, Set<String> up) {
        return group.kind() == ClusterMap.Kind.DEPOT
                && !canMove(group)
                && group.members().equals(group.founders())
                && !state.met.contains(group.id())
                && (state.map().restores().isEmpty() || group.members().stream().anyMatch(up::contains));
    }

    public boolean canMove(ClusterMap.Group group) {
        return canMove(group, formed);
    }

    /** Once its members have changed, nobody with an empty log may found a group. */
    public static boolean canMove(ClusterMap.Group group, Set<Integer> formed) {
        return formed.contains(group.id()) || group.moving();
    }

    public void audit(String action, String subject, String detail) {
        audit(action, subject, detail, false);
    }

    public void audit(String action, String subject, String detail, boolean byHost) {
        AuditEntry entry = entry(micros, action, subject, detail);
        records.add(byHost ? new RosterRecord.HostAudited(entry) : new RosterRecord.Audited(entry));
    }

    /** Unless the trail has those words of this caller already. */
    void auditOnce(String action, String subject, String detail) {
        if (state.audit.entries().stream().noneMatch(old -> old.equals(entry(old.micros(), action, subject, detail)))) {
            audit(action, subject, detail);
        }
    }

    private AuditEntry entry(long at, String action, String subject, String detail) {
        return new AuditEntry(
                at, caller, Limits.shortenDetail(action), Limits.shortenDetail(subject), Limits.shortenDetail(detail));
    }
}
