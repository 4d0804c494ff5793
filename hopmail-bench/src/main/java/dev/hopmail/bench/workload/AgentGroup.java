package dev.hopmail.bench.workload;

/**
 * An {@code [[agents]]} table.
 *
 * @param agents their numbers, which run on through all groups
 * @param hop the mean time between hops, or 0 for never
 * @param stay whether they wait for a host that is down or draining, and are not moved
 */
public record AgentGroup(
        String name,
        Range agents,
        Mix state,
        Form form,
        int dirty,
        Selector where,
        long hop,
        boolean stay,
        Real local,
        Mix work,
        Real breaker) {
    /** How its agents keep their state. */
    public enum Form {
        /** Bytes, which they patch. */
        RAW,
        /** One record with a map of readings, which they set whole. */
        RECORD,
        /** The same readings in a state map. */
        MAP;

        static Form parse(String text) {
            return switch (text) {
                case "raw" -> RAW;
                case "record" -> RECORD;
                case "map" -> MAP;
                default -> throw new IllegalArgumentException("must be raw, record or map");
            };
        }
    }
}
