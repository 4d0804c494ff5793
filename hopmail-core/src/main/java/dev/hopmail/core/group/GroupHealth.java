package dev.hopmail.core.group;

import dev.hopmail.core.call.DepotStatus.Alert;
import dev.hopmail.core.log.ReplicatedLog;
import dev.hopmail.core.roster.protocol.RosterFrame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * One member's alerts about its group: commits that have stalled, and members that are stuck or that no new caller can reach.
 * Only an unreachable leader gives way. Stalled commits may be an overload, which an election would make worse.
 */
final class GroupHealth {
    private static final int STALLED_SECONDS = 5;
    private static final long STALLED_CHECKS = STALLED_SECONDS * 1_000_000_000L / RosterFrame.HEARTBEAT_NANOS;
    private static final long COMPLAINT_LIFE_NANOS = 5 * RosterFrame.HEARTBEAT_NANOS;

    private record Complaint(List<String> prompt, long nanos) {}

    private final GroupContext<?> context;
    private final ReplicatedLog log;
    private final Peers peers;
    private final Supplier<String> label;
    private final Map<String, Complaint> complaints = new HashMap<>();
    private ServerHealth servers = ServerHealth.UNKNOWN;
    private List<Alert> alerts = List.of();
    private long applied;
    private long checksWithoutCommit;

    GroupHealth(GroupContext<?> context, ReplicatedLog log, Peers peers, Supplier<String> label) {
        this.context = context;
        this.log = log;
        this.peers = peers;
        this.label = label;
    }

    /** At each beat of its supervisor. */
    void check(ServerHealth found) {
        servers = found;
        boolean waits = log.elected() && log.appliedIndex() == applied && applied < log.lastIndex();
        // A new leader may be restoring a large snapshot, whose entries have all committed.
        checksWithoutCommit = waits && log.commitIndex() == applied ? checksWithoutCommit + 1 : 0;
        applied = log.appliedIndex();
        String leader = log.leader();
        if (leader != null && servers.unreachable().contains(leader)) {
            peers.send(
                    peers.peer(leader, context.group()),
                    new GroupFrame.Unreachable(members().stream()
                            .filter(member -> member.equals(context.server())
                                    ? servers.entered()
                                    : servers.prompt().contains(member))
                            .toList()));
        }
        List<Alert> before = alerts;
        alerts = findAlerts();
        alerts.stream()
                .filter(alert -> !before.contains(alert))
                .forEach(alert -> context.event(alert.kind(), alert.subject(), alert.detail()));
    }

    private List<Alert> findAlerts() {
        List<Alert> found = new ArrayList<>();
        if (!commits()) {
            found.add(new Alert(
                    "commits-stalled",
                    label.get(),
                    context.server() + " leads it, and has committed nothing for over " + STALLED_SECONDS
                            + " s. Look at the disks and lines of its other members"));
        }
        for (String member : members()) {
            if (servers.stuck().getOrDefault(member, List.of()).contains(context.group())) {
                found.add(new Alert("member-stuck", member, "its member of " + label.get() + " has stopped working"));
            }
            if (servers.unreachable().contains(member)) {
                found.add(new Alert(
                        "server-unreachable",
                        member,
                        context.server() + " hears it, but cannot open a new connection to it. One of the two may be"
                                + " out of file descriptors, or the line may drop large packets"));
            }
        }
        return found;
    }

    private List<String> members() {
        return context.topology().members(context.group());
    }

    boolean commits() {
        return checksWithoutCommit < STALLED_CHECKS;
    }

    List<Alert> alerts() {
        return alerts;
    }

    boolean onProbation(String member) {
        return servers.onProbation().contains(member);
    }

    void heard(String member, GroupFrame.Unreachable complaint) {
        complaints.put(member, new Complaint(complaint.prompt(), context.env().nanos()));
    }

    /**
     * Those that should lead in this member's place, once most of the group cannot dial it. The fault may be the sender's, so
     * fewer complaints do only if nobody else is there to ask, and new callers get in at the sender and not here.
     */
    List<String> reachableHeirs() {
        long now = context.env().nanos();
        complaints.values().removeIf(complaint -> now - complaint.nanos() > COMPLAINT_LIFE_NANOS);
        if (complaints.isEmpty() || (2 * complaints.size() <= members().size() && !onlyOthersTakeCallers())) {
            return List.of();
        }
        return members().stream()
                .filter(member -> complaints.values().stream()
                        .anyMatch(complaint -> complaint.prompt().contains(member)))
                .toList();
    }

    private boolean onlyOthersTakeCallers() {
        List<String> unheard = log.status().unheard();
        return !servers.entered()
                && members().stream()
                        .filter(member -> !member.equals(context.server()) && !unheard.contains(member))
                        .allMatch(member -> complaints.containsKey(member)
                                && complaints.get(member).prompt().contains(member));
    }
}
