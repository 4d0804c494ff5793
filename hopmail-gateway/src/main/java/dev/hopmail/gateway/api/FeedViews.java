package dev.hopmail.gateway.api;

import dev.hopmail.client.FeedBreak;
import dev.hopmail.client.FeedPage;
import dev.hopmail.client.FeedRecord;
import dev.hopmail.runtime.operate.History;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Feeds' records in JSON, for the API and the command line alike. */
public final class FeedViews {
    private FeedViews() {}

    public static Map<String, Object> page(FeedPage page) {
        return Map.of("records", records(page.records()), "cursor", page.cursor(), "more", page.more());
    }

    public static Map<String, Object> broken(FeedBreak broken) {
        return Map.of("cursor", broken.cursor(), "count", broken.count(), "ranges", broken.ranges());
    }

    public static Map<String, Object> history(History.Found<FeedRecord> found) {
        return Map.of("records", records(found.items()), "notes", found.notes());
    }

    public static Map<String, Object> why(History.Found<History.Command> found) {
        List<Map<String, Object>> commands = found.items().stream()
                .map(command -> Map.of("recorded", record(command.recorded()), "outcomes", records(command.outcomes())))
                .toList();
        return Map.of("commands", commands, "notes", found.notes());
    }

    private static List<Map<String, @Nullable Object>> records(List<FeedRecord> records) {
        return records.stream().map(FeedViews::record).toList();
    }

    private static Map<String, @Nullable Object> record(FeedRecord record) {
        Map<String, @Nullable Object> view = new LinkedHashMap<>();
        view.put("feed", record.feed());
        view.put("partition", record.partition());
        view.put("offset", record.offset());
        view.put("agent", record.agent());
        view.put("sequence", record.sequence());
        view.put("time", record.time());
        view.put("topic", record.topic());
        view.put("device", record.device());
        view.put("details", record.details());
        if (record.value() != null) {
            view.putAll(Payloads.write(record.value()));
        }
        view.put("cause", record.cause());
        return view;
    }
}
