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
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Waits, after the load, until the system has nothing left to do. */
final class QuietWait {
    private static final int ALERTS = 5;

    private static final long RETURNS_PATIENCE_MICROS = 20_000_000;
    private static final long TELLING_GAP_MICROS = 5_000_000;

    private final RunContext stage;
    private final Consumer<String> progress;
    /** What the servers say is holding them up. */
    private final List<String> causes = new ArrayList<>();

    private Outstanding outstanding = new Outstanding();
    private long deadline;
    /** Agents that go back after an outage get more time while they make headway. Mail gets none. */
    private long returnsDeadline;

    private long returnsDue;
    private long leastReturnsDue = Long.MAX_VALUE;
    private long workLeft;
    private long residents;
    private boolean countable;

    QuietWait(RunContext stage, Consumer<String> progress) {
        this.progress = progress;
        this.stage = stage;
        Workload workload = stage.deployment().workload();
        deadline = workload.duration() + workload.settle();
    }

    /** Returns whether it went quiet before the end of {@code settle}. */
    boolean await() throws InterruptedException {
        AgentPositions census = stage.census();
        long applied = census.applied();
        long tellAt = stage.board().now() + TELLING_GAP_MICROS;
        for (long turns = census.turns(); ; Thread.sleep(100)) {
            if (census.applied() > applied && stage.deployment().choices().untilDrained()) {
                applied = census.applied();
                deadline = stage.board().now() + stage.deployment().workload().settle();
            }
            boolean last = stage.board().now() >= deadline;
            boolean tell = stage.board().now() >= tellAt;
            // No look can succeed while turns are still being taken.
            if (last || tell || census.turns() == turns) {
                look();
                if (returnsDue < leastReturnsDue && (returnsDue > 0 || leastReturnsDue != Long.MAX_VALUE)) {
                    leastReturnsDue = returnsDue;
                    returnsDeadline = stage.board().now() + RETURNS_PATIENCE_MICROS;
                }
                last &= workLeft > 0 || stage.board().now() >= returnsDeadline;
                if (last || outstanding.isEmpty()) {
                    return outstanding.isEmpty();
                }
                if (tell) {
                    tellAt = stage.board().now() + TELLING_GAP_MICROS;
                    progress.accept("settling, and still waiting for: " + String.join("; ", words(3)));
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
        outstanding = new Outstanding();
        causes.clear();
        int agents = stage.deployment().workload().agents();
        stage.census().refresh();
        long turns = stage.census().turns();
        outstanding.note(agents - stage.census().done(), "agents with messages or hops still due");
        outstanding.note(stage.outsiders().unacknowledged(), "external messages unacknowledged");
        Groups.Leaders leaders = stage.groups().callRoll(stage.admin());
        residents = 0;
        returnsDue = 0;
        workLeft = agents - stage.census().done() + stage.outsiders().unacknowledged();

        for (int depot : stage.groups().topology().depots()) {
            look(depot, leaders.byGroup().get(depot));
        }

        // Depots answer at different moments. With no turn in between, nothing can have slipped from one to another.
        stage.census().refresh();
        outstanding.note(stage.census().turns() - turns, "turns during the last look");
        // While anything moves, an agent can be counted in no depot or in two.
        countable = outstanding.isEmpty();
        outstanding.note(countable ? Math.abs(agents - residents) : 0, "agents too few or too many in the depots");
        if (!outstanding.isEmpty()) {
            causes.addAll(0, stage.groups().stalls());
        }
    }

    private void look(int depot, @Nullable MemberStatus leader) {
        DepotStatus status = leader == null ? null : leader.depot();
        if (leader == null || status == null) {
            outstanding.note(1, "depots without a leader that answers", depot);
            return;
        }
        residents += leader.agents();
        returnsDue += status.returnsDue();
        workLeft += status.mailbox() + status.outbox() + status.effects();
        long seated = status.hosts().stream()
                .filter(DepotStatus.HostStatus::up)
                .mapToLong(DepotStatus.HostStatus::agents)
                .sum();
        boolean waits = outstanding.note(status.mailbox(), "entries in mailboxes", depot);
        waits |= outstanding.note(status.outbox(), "entries in outboxes", depot);
        waits |= outstanding.note(status.effects(), "unfinished effects", depot);
        waits |= outstanding.note(status.returnsDue(), "agents due to go back", depot);
        waits |= outstanding.note(status.parcels(), "parcels", depot);
        waits |= outstanding.note(leader.agents() - seated, "agents on no live host", depot);
        if (waits) {
            status.alerts().stream()
                    .limit(ALERTS)
                    .forEach(alert ->
                            causes.add("alert " + alert.kind() + " for " + alert.subject() + ": " + alert.detail()));
        }
    }

    private List<String> words(int mostCauses) {
        return Stream.concat(outstanding.words().stream(), causes.stream().limit(mostCauses))
                .toList();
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
        return words(15).stream().map(what -> "at the end of settle: " + what).toList();
    }
}
