package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.group.GroupContext;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Counts rejected messages, and keeps an alert for each agent that has lately rejected any. */
public final class Rejections {
    private static final long ALERT_NANOS = Duration.ofMinutes(5).toNanos();
    private static final int REASON_CHARS = 200;

    private record Run(long count, long lastNanos, String sender, String reason) {}

    private final GroupContext<?> context;
    // The one whose last is the oldest comes first.
    private final SequencedMap<String, Run> byAgent = new LinkedHashMap<>();

    public Rejections(GroupContext<?> context) {
        this.context = context;
    }

    public void add(String agent, String sender, String reason) {
        context.count(Counter.MESSAGES_REJECTED);
        Run before = byAgent.get(agent);
        byAgent.putLast(
                agent,
                new Run(before == null ? 1 : before.count() + 1, context.env().nanos(), sender, reason));
        if (byAgent.size() > Census.MAX_ALERTS) {
            byAgent.pollFirstEntry();
        }
    }

    public void addAlerts(List<DepotStatus.Alert> alerts) {
        byAgent.values().removeIf(run -> context.env().nanos() - run.lastNanos() > ALERT_NANOS);
        byAgent.forEach((agent, run) -> {
            String reason = run.reason().lines().findFirst().orElse("");
            alerts.add(new DepotStatus.Alert(
                    "rejected",
                    agent,
                    "it has rejected " + (run.count() == 1 ? "a message" : run.count() + " messages, the last")
                            + " from " + run.sender() + ": "
                            + reason.substring(0, Math.min(reason.length(), REASON_CHARS)) + "; see hopmail rejects"));
        });
    }
}
