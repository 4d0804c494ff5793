package dev.hopmail.bench;

import dev.hopmail.bench.check.BenchViolation;
import dev.hopmail.bench.check.CheckResults;
import dev.hopmail.bench.event.RunContext;
import dev.hopmail.bench.watch.AgentPositions;
import dev.hopmail.bench.watch.Groups;
import dev.hopmail.bench.workload.Workload;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Waits, after the load, until the system has nothing left to do. */
final class QuietWait {
    private static final int ALERTS = 5;

    private static final long RETURNS_PATIENCE_MICROS = 20_000_000;

    private final RunContext stage;
    private final List<String> outstanding = new ArrayList<>();
    private long deadline;
    /** Agents that go back after an outage get more time while they make headway. Mail gets none. */
    private long returnsDeadline;

    private long returnsDue;
    private long leastReturnsDue = Long.MAX_VALUE;
    private long workLeft;
    private long residents;
    private boolean countable;

    QuietWait(RunContext stage) {
        this.stage = stage;
        Workload workload = stage.deployment().workload();
        deadline = workload.duration() + workload.settle();
    }

    /** Returns whether it went quiet before the end of {@code settle}. */
    boolean await() throws InterruptedException {
        AgentPositions census = stage.census();
        long applied = census.applied();
        for (long turns = census.turns(); ; Thread.sleep(100)) {
            if (census.applied() > applied && stage.deployment().choices().untilDrained()) {
                applied = census.applied();
                deadline = stage.board().now() + stage.deployment().workload().settle();
            }
            boolean last = stage.board().now() >= deadline;
            // A look makes each depot count all its agents, which would slow the draining.
            if (last || census.turns() == turns) {
                look();
                if (returnsDue < leastReturnsDue && (returnsDue > 0 || leastReturnsDue != Long.MAX_VALUE)) {
                    leastReturnsDue = returnsDue;
                    returnsDeadline = stage.board().now() + RETURNS_PATIENCE_MICROS;
                }
                last &= workLeft > 0 || stage.board().now() >= returnsDeadline;
                if (last || outstanding.isEmpty()) {
                    return outstanding.isEmpty();
                }
            }
            turns = census.turns();
        }
    }

    /** When {@code settle} ends. */
    long deadline() {
        return deadline;
    }

    private void look() throws InterruptedException {
        outstanding.clear();
        int agents = stage.deployment().workload().agents();
        stage.census().refresh();
        long turns = stage.census().turns();
        note(agents - stage.census().done(), "agents with messages or hops still due");
        note(stage.outsiders().unacknowledged(), "external messages unacknowledged");
        Groups.Leaders leaders = stage.groups().refresh();
        residents = 0;
        returnsDue = 0;
        workLeft = agents - stage.census().done() + stage.outsiders().unacknowledged();

        for (int depot : stage.groups().topology().depots()) {
            look(depot, leaders.byGroup().get(depot));
        }

        // Depots answer at different moments. With no turn in between, nothing can have slipped from one to another.
        stage.census().refresh();
        note(stage.census().turns() - turns, "turns during the last look");
        // While anything moves, an agent can be counted in no depot or in two.
        countable = outstanding.isEmpty();
        note(countable ? Math.abs(agents - residents) : 0, "agents too few or too many in the depots");
        if (!outstanding.isEmpty()) {
            outstanding.addAll(stage.groups().stalls());
        }
    }

    private void look(int depot, @Nullable MemberStatus leader) {
        DepotStatus status = leader == null ? null : leader.depot();
        if (leader == null || status == null) {

            outstanding.add("depot " + depot + " has no leader");
            return;
        }
        residents += leader.agents();
        returnsDue += status.returnsDue();
        workLeft += status.mailbox() + status.outbox() + status.effects();
        int before = outstanding.size();
        note(status.mailbox(), "entries in mailboxes of depot " + depot);
        note(status.outbox(), "entries in outboxes of depot " + depot);
        note(status.effects(), "unfinished effects in depot " + depot);
        note(status.returnsDue(), "agents due to go back from depot " + depot);
        note(status.parcels(), "parcels from depot " + depot);
        note(
                leader.agents()
                        - status.hosts().stream()
                                .filter(DepotStatus.HostStatus::up)
                                .mapToLong(DepotStatus.HostStatus::agents)
                                .sum(),
                "agents on no live host in depot " + depot);
        if (outstanding.size() > before) {
            status.alerts().stream()
                    .limit(ALERTS)
                    .forEach(alert -> outstanding.add(
                            "alert " + alert.kind() + " for " + alert.subject() + ": " + alert.detail()));
        }
    }

    private void note(long count, String what) {
        if (count > 0) {
            outstanding.add(count + " " + what);
        }
    }

    /** Adds what the last look found, and returns it in words. */
    List<String> report(CheckResults tally) {
        int agents = stage.deployment().workload().agents();
        if (!outstanding.isEmpty()) {
            tally.violation(BenchViolation.OUTSTANDING, () -> "the system never went quiet");
        }
        // Each agent is also read by name, so with the right total none can be in two depots.
        if (countable && residents != agents) {
            tally.violation(
                    BenchViolation.NOT_ONE_COPY, () -> "the depots hold " + residents + " agents, not " + agents);
        }
        return outstanding.stream()
                .limit(20)
                .map(what -> "at the end of settle: " + what)
                .toList();
    }
}
