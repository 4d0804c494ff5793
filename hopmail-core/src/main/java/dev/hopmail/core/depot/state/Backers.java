package dev.hopmail.core.depot.state;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.source.DeviceNames;
import dev.hopmail.core.uplink.Input;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who stands behind one command. A device that requires approval needs two different names.
 *
 * @param requester the client whose own message the recording turn handled. It is empty for any other input, such as another
 *     agent's mail, a source's record or a timer, since whoever approves might be the one who set that off
 * @param granted those of the approvers who relied on a grant, which may be taken back
 * @param sender the requester, if it relied on one
 */
public record Backers(
        String requester,
        List<String> approvers,
        @Since(9) List<Identity> granted,
        @Since(9) @Nullable GrantedSender sender) {
    static final Backers NONE = new Backers("", List.of(), List.of(), null);
    private static final int NEEDED = 2;

    /** For a command that the agent recorded on that input, or null if no client asked for it. */
    static @Nullable Backers askedBy(Resident agent, Input input) {
        // A timer's name could pass for a sender's.
        if (input.kind() != Input.Kind.ENTRY || !input.key().startsWith("@")) {
            return null;
        }
        String sender = input.key().substring(1);
        // A device's name is enough, since below level 8 its source may have been forgotten while the event waited.
        boolean record = agent.sources.containsKey(sender)
                || !DeviceNames.deviceOf(sender).isEmpty();
        String client = sender.split("/", 2)[0];
        return record || Skips.wasResent(agent, input)
                ? null
                : new Backers(client, List.of(), List.of(), agent.grantedSenders.get(client));
    }

    public int missing() {
        return NEEDED - approvers.size() - (requester.isEmpty() ? 0 : 1);
    }

    /** Why that one's approval would add nothing, or null. {@code same} says whether two names are one person's. */
    @Nullable
    String objectionTo(String approver, BiPredicate<String, String> same) {
        if (missing() == 0) {
            return "it has all the approval that it needs";
        } else if (same.test(approver, requester)) {
            return requester + " asked for it, so another person must approve it";
        }
        return approvers.stream()
                .filter(earlier -> same.test(approver, earlier))
                .findFirst()
                .map(earlier -> earlier + " has approved it already, and it needs another person")
                .orElse(null);
    }

    Backers with(String approver, @Nullable Identity byGrant) {
        return new Backers(
                requester,
                Stream.concat(approvers.stream(), Stream.of(approver)).toList(),
                Stream.concat(granted.stream(), Stream.ofNullable(byGrant)).toList(),
                sender);
    }
}
