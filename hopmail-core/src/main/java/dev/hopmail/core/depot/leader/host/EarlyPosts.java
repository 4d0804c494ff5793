package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.TurnBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends an outside sender's message to its host while the record that saves it is still on its way, so that the two
 * commits overlap. It has no place in the mailbox yet, so it goes by its lane's number, negated. Its turn's commit
 * checks that this very message was saved under that number.
 */
public final class EarlyPosts {
    private EarlyPosts() {}

    /** Called as the post is about to be proposed. */
    public static void offer(GroupContext<DepotRecord> context, Resident agent, AgentRequest.Post post) {
        OutsideLane lane = agent.outside.get(post.sender());
        if (lane == null
                || lane.epoch() != post.epoch()
                || agent.mailbox().halfFull()
                // A failure must name a saved message, for an operator to skip.
                || !agent.health.fine()
                || !EarlyDelivery.receptive(agent, post.payload().bytes().length)) {
            return;
        }
        long next = lane.last() + 1;
        for (Preview ahead : AgentSession.of(agent).previews) {
            next += !ahead.saved && ahead.post.sender().equals(post.sender()) ? 1 : 0;
        }
        if (post.number() == next) {
            context.count(Counter.MESSAGES_PREVIEWED);
            Preview preview = new Preview(post, context.env().micros());
            AgentSession stay = AgentSession.of(agent);
            stay.previews = stay.previews.isEmpty() ? new ArrayList<>() : stay.previews;
            stay.previews.add(preview);
            HostSessions.tell(agent, new DepotFrame.Deliver(agent.attachment, preview.letter));
        }
    }

    /** Whether the host already has an entry that has just been saved. */
    public static boolean shown(Resident agent, Entry entry) {
        if (AgentSession.of(agent).previews.isEmpty()
                || !(entry instanceof Entry.Letter letter && letter.fromOutside())) {
            return false;
        }
        OutsideLane lane = agent.outside.get(letter.sender().substring(1));
        Preview preview = find(
                agent,
                each -> !each.saved
                        && each.letter.sender().equals(letter.sender())
                        && lane != null
                        && each.post.epoch() == lane.epoch()
                        && each.post.number() == lane.last()
                        && each.letter.payload().equals(letter.payload()));
        if (preview != null) {
            preview.saved = true;
            forgetIfDone(agent, preview);
        }
        return preview != null;
    }

    /** The record for a turn, if it ran on a preview. */
    static @Nullable DepotRecord recordFor(Resident agent, TurnBytes turn) {
        Preview preview = previewOf(agent, turn);
        if (preview == null) {
            return null;
        }
        preview.turned = true;
        forgetIfDone(agent, preview);
        return new DepotRecord.CommitPreviewed(turn.decode(), preview.post.epoch(), preview.post.digest());
    }

    static Entry.@Nullable Letter inputOf(Resident agent, TurnBytes turn) {
        Preview preview = previewOf(agent, turn);
        return preview == null ? null : preview.letter;
    }

    private static @Nullable Preview previewOf(Resident agent, TurnBytes turn) {
        return turn.seq() < 0
                ? find(agent, each -> !each.turned && turn.decode().input().is(each.letter))
                : null;
    }

    private static @Nullable Preview find(Resident agent, Predicate<Preview> wanted) {
        return AgentSession.of(agent).previews.stream()
                .filter(wanted)
                .findFirst()
                .orElse(null);
    }

    private static void forgetIfDone(Resident agent, Preview preview) {
        if (preview.saved && preview.turned) {
            AgentSession stay = AgentSession.of(agent);
            stay.previews.remove(preview);
            stay.previews = stay.previews.isEmpty() ? List.of() : stay.previews;
        }
    }
}
