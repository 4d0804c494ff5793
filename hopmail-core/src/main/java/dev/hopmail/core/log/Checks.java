package dev.hopmail.core.log;

import dev.hopmail.core.codec.Since;
import java.util.List;

/**
 * Whom a group has yet to ask whether it has gone back, since an election that its members' memory could not vouch for.
 *
 * @param due whether any group remains to be asked
 * @param passed while so, those that have answered
 * @param met the depots that a home has ever heard from. It has sent no agent to any other
 * @param strangers a count of hosts that 0.6.0 stored, and that nothing reads
 */
public record Checks(
        boolean due,
        List<Integer> passed,
        List<Integer> met,
        @Since(7) int strangers) {
    static final Checks NONE = new Checks(false, List.of(), List.of(), 0);

    Checks allDue() {
        return withProgress(true, List.of());
    }

    public Checks withProgress(boolean stillDue, List<Integer> answered) {
        return new Checks(stillDue, answered, met, strangers);
    }

    public Checks withMet(List<Integer> depots) {
        return new Checks(due, passed, depots, strangers);
    }
}
