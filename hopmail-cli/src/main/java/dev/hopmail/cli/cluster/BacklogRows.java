package dev.hopmail.cli.cluster;

import dev.hopmail.core.call.BacklogStatus;
import java.util.stream.Collectors;

/** Backlogs as {@code status} prints them. */
final class BacklogRows {
    private BacklogRows() {}

    static Object[] row(BacklogStatus backlog) {
        long rate = backlog.bytesPerSecond();
        return new Object[] {
            "depot " + backlog.depot(),
            backlog.messages(),
            size(backlog.bytes()),
            span(backlog.ageSeconds()),
            rate == 0 ? "steady" : (rate > 0 ? "+" : "-") + size(Math.abs(rate)) + "/s",
            backlog.secondsLeft() == BacklogStatus.NEVER ? "no limit" : span(backlog.secondsLeft()),
            backlog.largest().stream()
                    .map(holder -> holder.agent() + " (" + size(holder.bytes()) + ")")
                    .collect(Collectors.joining(", "))
        };
    }

    private static String size(long bytes) {
        if (bytes >= 10L << 30) {
            return (bytes >> 30) + " GiB";
        } else if (bytes >= 10 << 20) {
            return (bytes >> 20) + " MiB";
        }
        return bytes >= 10 << 10 ? (bytes >> 10) + " KiB" : bytes + " B";
    }

    private static String span(long seconds) {
        if (seconds >= 3 * 86_400) {
            return seconds / 86_400 + " days";
        } else if (seconds >= 3 * 3_600) {
            return seconds / 3_600 + " h";
        }
        return seconds >= 3 * 60 ? seconds / 60 + " min" : seconds + " s";
    }
}
