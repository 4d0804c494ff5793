package dev.hopmail.bench.workload;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Names processes.
 *
 * @param range the hosts or regions named; for {@code any:N} its size is N
 */
public record Selector(String text, Kind kind, Range range) {
    private static final Pattern NUMBERED = Pattern.compile("(host|region|any):(\\d{1,9})(?:-(\\d{1,9}))?");

    /** The kinds without numbers are written as their names, with a colon for the first underscore. */
    public enum Kind {
        ALL,
        HOST,
        REGION,
        ANY,
        BUSIEST,
        SERVERS,
        HOP_SOURCE,
        HOP_DEST,
        HOP_SOURCE_DEPOT,
        HOP_DEST_DEPOT,
        HOME_MINORITY,
        HOME_MAJORITY,
        DEPOT_LEADER,
        DEPOT_MINORITY,
        DEPOT_MAJORITY;

        public boolean fixed() {
            return this == ALL || this == HOST || this == REGION;
        }

        public boolean awaitsHop() {
            return this == HOP_SOURCE || this == HOP_DEST || betweenDistricts();
        }

        public boolean betweenDistricts() {
            return this == HOP_SOURCE_DEPOT || this == HOP_DEST_DEPOT;
        }

        public boolean maySelectServers() {
            return this == ALL || this == REGION || !selectsHosts();
        }

        boolean selectsHosts() {
            return fixed() || this == ANY || this == BUSIEST || this == HOP_SOURCE || this == HOP_DEST;
        }

        private String text() {
            return Units.word(this).replaceFirst("_", ":")
                    + (this == HOST || this == REGION ? ":A-B" : this == ANY ? ":N" : "");
        }
    }

    static Selector parse(String text, int hosts, int regions) {
        Matcher numbered = NUMBERED.matcher(text);
        if (!numbered.matches()) {
            return Arrays.stream(Kind.values())
                    .filter(kind -> kind.text().equals(text) && text.equals(text.toLowerCase(Locale.ROOT)))
                    .map(kind -> new Selector(text, kind, new Range(0, 0)))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException("\"" + text + "\" is no selector; use one of "
                            + Arrays.stream(Kind.values()).map(Kind::text).collect(Collectors.joining(", "))));
        }
        Kind kind = Units.choice(Kind.class, numbered.group(1));
        int first = Integer.parseInt(numbered.group(2));
        if (kind == Kind.ANY) {
            if (numbered.group(3) != null || first < 1 || first > hosts) {
                throw new IllegalArgumentException(
                        "any:N needs one number from 1 to " + hosts + ", not \"" + text + "\"");
            }
            return new Selector(text, kind, new Range(0, first));
        }
        int last = numbered.group(3) == null ? first : Integer.parseInt(numbered.group(3));
        int limit = kind == Kind.HOST ? hosts : regions;
        if (last < first || last >= limit) {
            throw new IllegalArgumentException("\"" + text + "\" must name " + numbered.group(1) + "s from 0 to "
                    + (limit - 1) + ", lowest first");
        }
        return new Selector(text, kind, new Range(first, last + 1));
    }
}
