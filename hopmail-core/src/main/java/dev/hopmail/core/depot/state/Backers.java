package dev.hopmail.core.depot.state;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who stands behind one command. A device that requires approval needs two different names.
 *
 * @param requester the client or host whose own message the recording turn handled. It is empty for any other input, such as
 *     another agent's mail or a timer, since whoever approves might be the one who set that off
 */
public record Backers(String requester, List<String> approvers) {
    static final Backers NONE = new Backers("", List.of());
    private static final int NEEDED = 2;

    /** For a command that was recorded on mail from that sender, or null if that is no outside sender. */
    static @Nullable Backers askedBy(String sender) {
        return sender.startsWith("@") ? new Backers(sender.substring(1).split("/", 2)[0], List.of()) : null;
    }

    public int missing() {
        return NEEDED - approvers.size() - (requester.isEmpty() ? 0 : 1);
    }

    /** Why that one's approval would add nothing, or null. */
    @Nullable
    String objectionTo(String approver) {
        if (missing() == 0) {
            return "it has all the approval that it needs";
        } else if (approver.equals(requester)) {
            return approver + " asked for it, so another person must approve it";
        }
        return approvers.contains(approver) ? approver + " has approved it already, and it needs another person" : null;
    }

    Backers with(String approver) {
        return new Backers(
                requester,
                Stream.concat(approvers.stream(), Stream.of(approver)).toList());
    }
}
