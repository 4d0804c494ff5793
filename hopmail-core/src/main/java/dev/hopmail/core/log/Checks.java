package dev.hopmail.core.log;

import java.util.List;

/**
 * Whom a group has yet to ask whether it has gone back, since an election that its members' memory could not vouch for.
 *
 * @param due whether any group remains to be asked
 * @param passed while so, those that have answered
 * @param met the depots that a home has ever heard from. It has sent no agent to any other
 */
public record Checks(boolean due, List<Integer> passed, List<Integer> met) {
    static final Checks NONE = new Checks(false, List.of(), List.of());

    Checks allDue() {
        return new Checks(true, List.of(), met);
    }
}
