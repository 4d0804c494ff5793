package dev.hopmail.core.log;

import java.util.List;

/**
 * Whom a group has yet to ask whether it has gone back, since an election that its members' memory could not vouch for.
 *
 * @param due whether any group remains to be asked
 * @param passed while so, those that have answered
 */
public record Checks(boolean due, List<Integer> passed) {
    public static final Checks DONE = new Checks(false, List.of());
    static final Checks ALL_DUE = new Checks(true, List.of());
}
