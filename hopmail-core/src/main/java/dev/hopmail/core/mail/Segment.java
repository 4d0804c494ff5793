package dev.hopmail.core.mail;

/**
 * Letters that an agent has left in a depot, and has yet to fetch.
 *
 * @param number never used twice for one agent
 * @param next the position of the first letter that has not been fetched
 * @param end how many letters were left
 * @param bytes the payloads of those from {@code next} on
 */
public record Segment(int depot, long number, long next, long end, long bytes) {
    /** What its depot keeps it under. */
    public record Id(String agent, long number) {}

    public Id idFor(String agent) {
        return new Id(agent, number);
    }

    public long letters() {
        return end - next;
    }

    Segment after(int letters, long theirBytes) {
        return new Segment(depot, number, next + letters, end, bytes - theirBytes);
    }
}
