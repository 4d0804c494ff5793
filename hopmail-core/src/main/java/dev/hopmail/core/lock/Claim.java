package dev.hopmail.core.lock;

import java.util.List;

/**
 * What a host's process says of itself in each session with its depot. All of it comes from memory.
 *
 * @param token drawn at random when the process started, and kept across eras
 * @param session how many sessions it has begun
 * @param aloneSince the highest {@link Presence#aloneSince} that it has heard of, or the session in which it last lost a device
 * @param local its connectors that are not shared
 */
public record Claim(long token, long session, long aloneSince, List<String> local) {
    /** Before this level nothing notes a claim, so a backup proves nothing of any host. */
    public static final int LEVEL = 7;
}
