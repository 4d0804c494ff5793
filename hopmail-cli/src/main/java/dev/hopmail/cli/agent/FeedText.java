package dev.hopmail.cli.agent;

import dev.hopmail.client.FeedRecord;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;

/** Feeds' records, for people. */
final class FeedText {
    private static final DateTimeFormatter TIME =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);
    private static final int VALUE_CHARS = 200;

    private FeedText() {}

    static String time(Instant time) {
        return TIME.format(time);
    }

    /** What happened, without when or to whom. */
    static String of(FeedRecord record) {
        return switch (record.feed() + " " + record.topic()) {
            case "commands recorded" ->
                "told " + record.device() + ": " + command(record) + ", on " + record.detail("input");
            case "commands ended", "commands resolved" -> "heard of " + record.device() + ": " + outcome(record);
            case "rejects rejected" ->
                "rejected " + (record.detail("cut").isEmpty() ? value(record) : record.detail("cut")) + " from "
                        + record.detail("sender") + ": " + Words.firstLine(record.detail("reason"));
            case "agents created" ->
                "created by " + record.detail("by") + " as a " + record.detail("type") + " on " + record.detail("host");
            default ->
                ((record.feed().equals("emits") ? "emitted " : "") + record.topic() + " " + value(record)
                                + (record.details().isEmpty() ? "" : record.details()))
                        .strip();
        };
    }

    static String command(FeedRecord recorded) {
        return recorded.value() == null ? recorded.detail("command") : value(recorded);
    }

    static String outcome(FeedRecord ended) {
        return ended.detail("status") + (ended.detail("detail").isEmpty() ? "" : " (" + ended.detail("detail") + ")");
    }

    private static String value(FeedRecord record) {
        return record.value() == null ? "" : Words.shortened(record.value().toString(), VALUE_CHARS);
    }
}
