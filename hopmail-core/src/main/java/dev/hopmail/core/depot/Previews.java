package dev.hopmail.core.depot;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.group.Seat;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import org.jspecify.annotations.Nullable;

/**
 * Sends an outside sender's message to its host while the record that saves it is still on its way, so that the two
 * commits overlap. It has no place in the mailbox yet, so it goes by its lane's number, negated. Its turn's commit
 * checks that this very message was saved under that number.
 */
final class Previews {
    /** Kept until both its saving and its turn have come by. */
    static final class Preview {
        private final AgentRequest.Post post;
        private final Entry.Letter letter;
        private boolean saved;
        private boolean turned;

        private Preview(AgentRequest.Post post, long micros) {
            this.post = post;
            this.letter =
                    new Entry.Letter("@" + post.sender(), -post.number(), micros, post.payload(), post.traceparent());
        }
    }

    private Previews() {}

    /** Called as the post is about to be proposed. */
    static void offer(Seat<DepotRecord> seat, Resident agent, AgentRequest.Post post) {
        OutsideLane lane = agent.outside.get(post.sender());
        if (lane == null
                || lane.epoch() != post.epoch()
                || seat.overloaded()
                || agent.mailbox.full()
                // A failure must name a saved message, for an operator to skip.
                || !agent.health.fine()
                || !Express.receptive(agent, post.payload().bytes().length)) {
            return;
        }
        long next = lane.last() + 1;
        for (Preview ahead : agent.duty().previews) {
            next += !ahead.saved && ahead.post.sender().equals(post.sender()) ? 1 : 0;
        }
        if (post.number() == next) {
            seat.count(Counter.MESSAGES_PREVIEWED);
            Preview preview = new Preview(post, seat.env().micros());
            agent.duty().previews.add(preview);
            Seating.tell(agent, new DepotFrame.Deliver(agent.attachment, preview.letter));
        }
    }

    /** Whether the host already has an entry that has just been saved. */
    static boolean shown(Resident agent, Entry entry) {
        if (agent.duty().previews.isEmpty() || !(entry instanceof Entry.Letter letter && letter.fromOutside())) {
            return false;
        }
        OutsideLane lane = agent.outside.get(letter.sender().substring(1));
        Preview preview = agent.duty()
                .previews
                .find(each -> !each.saved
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
    static @Nullable DepotRecord recordFor(Resident agent, HostFrame.Turned turn) {
        Input input = turn.input();
        Preview preview =
                input.seq() < 0 ? agent.duty().previews.find(each -> !each.turned && input.is(each.letter)) : null;
        if (preview == null) {
            return null;
        }
        preview.turned = true;
        forgetIfDone(agent, preview);
        return new DepotRecord.CommitPreviewed(turn, preview.post.epoch(), OutsideLane.digest(preview.post.payload()));
    }

    private static void forgetIfDone(Resident agent, Preview preview) {
        if (preview.saved && preview.turned) {
            agent.duty().previews.remove(preview);
        }
    }
}
