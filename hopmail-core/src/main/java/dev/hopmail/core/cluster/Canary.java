package dev.hopmail.core.cluster;

/**
 * One step of a canary deploy: which agents run the candidate, wherever they are.
 *
 * @param id the version of the map that began the deploy
 * @param version the candidate bundle's
 * @param share in percent
 */
public record Canary(long id, long version, int share) {
    public static final int LEVEL = 6;
    /** From this level on depots commit its harm. Below it an election could hide some, so none may run. */
    public static final int HARM_LEVEL = 7;

    /** A larger share only adds agents. Hosts and depots must agree, so the function is part of the level. */
    public boolean includes(String agent) {
        long mixed = (agent.hashCode() + (version << 32)) * 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 32)) * 0xBF58476D1CE4E5B9L;
        return (mixed >>> 32) % 100 < share;
    }
}
