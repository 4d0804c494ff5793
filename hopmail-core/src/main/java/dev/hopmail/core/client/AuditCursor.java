package dev.hopmail.core.client;

import dev.hopmail.client.FeedPage;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32;

/**
 * How many audit entries of each group a reader has passed.
 *
 * <pre>cursor = "start" | era, ("-", group, ".", count)*, "_", checksum</pre>
 */
record AuditCursor(long era, Map<Integer, Long> counts) {
    static final AuditCursor START = new AuditCursor(0, Map.of());

    private static final Pattern ERA = Pattern.compile("[0-9]{1,18}");
    private static final Pattern COUNT = Pattern.compile("([0-9]{1,9})\\.([0-9]{1,18})");

    static AuditCursor parse(String text) {
        if (text.equals(FeedPage.START)) {
            return START;
        }
        String[] parts = text.substring(0, Math.max(0, text.indexOf('_'))).split("-", -1);
        Map<Integer, Long> counts = new TreeMap<>();
        for (int i = 1; i < parts.length; i++) {
            Matcher count = COUNT.matcher(parts[i]);
            if (count.matches()) {
                counts.put(Integer.valueOf(count.group(1)), Long.valueOf(count.group(2)));
            }
        }
        AuditCursor cursor = new AuditCursor(ERA.matcher(parts[0]).matches() ? Long.parseLong(parts[0]) : 0, counts);
        if (!cursor.text().equals(text)) {
            throw new IllegalArgumentException(
                    "that is no whole cursor of the audit trail; give one that a read gave, or \"" + FeedPage.START
                            + "\"");
        }
        return cursor;
    }

    String text() {
        String body = era
                + new TreeMap<>(counts)
                        .entrySet().stream()
                                .filter(count -> count.getValue() > 0)
                                .map(count -> "-" + count.getKey() + "." + count.getValue())
                                .collect(Collectors.joining());
        CRC32 checksum = new CRC32();
        body.chars().forEach(checksum::update);
        return body + "_" + Long.toHexString(checksum.getValue());
    }
}
