package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.group.GroupContext;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Counts rejected messages, and keeps an alert for each agent that has lately rejected any. */
public final class Rejections {
    private static final long ALERT_NANOS = Duration.ofMinutes(5).toNanos();
    private static final int REASON_CHARS = 200;
    private static final String KIND = "rejected";
    /** Reads what {@link #addAlerts} writes. */
    private static final Pattern DETAIL =
            Pattern.compile("it has rejected (?:a message|(\\d+) messages, the last) (from .*)", Pattern.DOTALL);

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

    /** Whether that alert only tells what an agent's code has chosen to do, and so needs no operator. */
    public static boolean isRejection(DepotStatus.Alert alert) {
        return alert.kind().equals(KIND);
    }

    /** Those alerts of many depots, with one in place of all that a hopping agent's rejections have raised. */
    public static List<DepotStatus.Alert> merged(List<DepotStatus.Alert> alerts) {
        Map<String, List<DepotStatus.Alert>> byAgent = alerts.stream()
                .filter(Rejections::isRejection)
                .collect(Collectors.groupingBy(DepotStatus.Alert::subject, LinkedHashMap::new, Collectors.toList()));
        return Stream.concat(
                        alerts.stream().filter(alert -> !alert.kind().equals(KIND)),
                        byAgent.values().stream().map(same -> same.size() == 1 ? same.getFirst() : sum(same)))
                .toList();
    }

    private static DepotStatus.Alert sum(List<DepotStatus.Alert> same) {
        long count = 0;
        String example = "";
        for (DepotStatus.Alert alert : same) {
            Matcher detail = DETAIL.matcher(alert.detail());
            if (detail.matches()) {
                count += detail.group(1) == null ? 1 : Long.parseLong(detail.group(1));
                example = detail.group(2);
            }
        }
        if (count == 0) {
            // Their reader may not see the details.
            return same.getFirst();
        }
        return new DepotStatus.Alert(
                KIND,
                same.getFirst().subject(),
                "it has rejected " + count + " messages in " + same.size() + " districts, one " + example);
    }

    public void addAlerts(List<DepotStatus.Alert> alerts) {
        byAgent.values().removeIf(run -> context.env().nanos() - run.lastNanos() > ALERT_NANOS);
        byAgent.forEach((agent, run) -> {
            String reason = run.reason().lines().findFirst().orElse("");
            alerts.add(new DepotStatus.Alert(
                    KIND,
                    agent,
                    "it has rejected " + (run.count() == 1 ? "a message" : run.count() + " messages, the last")
                            + " from " + run.sender() + ": "
                            + reason.substring(0, Math.min(reason.length(), REASON_CHARS)) + "; see hopmail rejects"));
        });
    }
}
