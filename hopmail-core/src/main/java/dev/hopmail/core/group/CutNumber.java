package dev.hopmail.core.group;

import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import java.util.HashMap;
import java.util.Map;

/**
 * A member's cut number: the highest that it has applied, heard from another group, or been given by a backup. It is
 * Chandy and Lamport's marker. Each entry bears its leader's number, and whoever takes a frame from another group first
 * raises its own to the sender's. So no entry with a number up to {@code n} rests on one with a higher number, and those
 * entries of all groups are a state that the cluster could have been in.
 *
 * <p>A frame may be lost or overtaken, so each carries the number until its link's other end has said that it has it.
 */
final class CutNumber {
    private final GroupState state;
    /** What the member at each link's other end is known to have. A link ends with either member, so it cannot forget. */
    private final Map<Link, Long> known = new HashMap<>();
    /** What each link has been answered in this tick. */
    private final Map<Link, Long> answered = new HashMap<>();

    private long heard;

    CutNumber(GroupState state) {
        this.state = state;
    }

    long get() {
        return Math.max(heard, state.cut());
    }

    void raise(long number) {
        heard = Math.max(heard, number);
    }

    /** What to send on that link to another group, for that frame. */
    Frame mark(Link link, Frame frame) {
        long number = get();
        return number == 0 || known.getOrDefault(link, 0L) >= number ? frame : new GroupFrame.Marked(number, frame);
    }

    /** Gives the frame within, which may now be acted on. */
    Frame take(Link link, GroupFrame.Marked marked) {
        raise(marked.cut());
        if (answered.getOrDefault(link, 0L) < marked.cut()) {
            answered.put(link, marked.cut());
            link.send(new GroupFrame.MarkSeen(marked.cut()));
        }
        return marked.frame();
    }

    void take(Link link, GroupFrame.MarkSeen seen) {
        known.merge(link, seen.cut(), Math::max);
    }

    void tick() {
        answered.clear();
    }

    void closed(Link link) {
        known.remove(link);
    }
}
