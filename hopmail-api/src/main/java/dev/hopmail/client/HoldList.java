package dev.hopmail.client;

import java.util.List;

/**
 * The holds that a client has found.
 *
 * @param complete false if the roster or a depot did not answer. Other holds may then be in force, and one of these may have
 *     been released
 */
public record HoldList(List<HoldStatus> holds, boolean complete) {
    /** What to tell a person of a list that is not complete. */
    public static final String INCOMPLETE = "the roster or a depot did not answer, so there may be holds that are not"
            + " listed, and a listed one may have been released";

    /** All the holds, or else a {@link HopmailException} with {@link Problem#TIMEOUT}. */
    public List<HoldStatus> all() {
        if (!complete) {
            throw new HopmailException(Problem.TIMEOUT, INCOMPLETE);
        }
        return holds;
    }
}
