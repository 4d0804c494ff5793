package dev.hopmail.core.group;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.hold.HoldAnswer;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic state machine over records of type {@code R}, with the work that only its leader does.
 *
 * <p>{@link #apply} runs on every member and may depend on nothing but the state and its arguments. The leader decides
 * everything else, and puts its decisions into records.
 */
public interface Service<R> {
    RecordLayout<R> layout();

    /** Applies a committed record. {@code micros} is the proposing leader's clock. */
    void apply(R record, long micros);

    /** Gives the header of the entry whose records follow. */
    default void beginEntry(EntryHeader header) {}

    /** Applies the records of a committed entry. Its bytes may be used for something else afterwards. */
    default void applyAll(In records, long micros) {
        RecordLayout<R> layout = layout();
        while (records.hasMore()) {
            apply(layout.read(records, micros), micros);
        }
    }

    /** As {@code StateMachine.snapshot}. */
    Iterator<byte[]> snapshot(int stepBytes);

    void clear();

    void restore(byte[] chunk);

    /** Starts leading, with everything from earlier terms applied. */
    void lead();

    /** Stops leading. Anything kept only for leading must be dropped. */
    void follow();

    /** A client's call, with its role already checked. Only while leading. Answer with {@code CallFrame.Return}. */
    void call(Link link, long id, Identity caller, Request request);

    /** Any frame other than the log's and clients' calls, whether leading or not. */
    default void receive(Link link, Frame frame) {}

    /** As {@code Node.readsInPlace}. */
    default boolean readsInPlace(int tag) {
        return false;
    }

    /** As {@code Node.arriving}, for a link that is not another member's. */
    default void arriving(Link link) {}

    default void closed(Link link) {}

    /** Every {@link GroupContext#TICK_NANOS}, whether leading or not. */
    default void tick() {}

    /** Before each batch is cut, while leading. */
    default void flush() {}

    /** Whether it has a backlog, to which a change of leader would add. Only while leading. */
    default boolean behind() {
        return false;
    }

    /** Whether it is {@link #behind}, and work waits at this very moment. */
    default boolean strained() {
        return false;
    }

    /** What the next leader would otherwise have to find out, in pieces of under a fragment, the most useful first. No promise may rest on it. */
    default Iterator<GroupFrame.Briefing> briefing() {
        return Collections.emptyIterator();
    }

    /** Takes a piece of its leader's {@link #briefing}. */
    default void briefed(GroupFrame.Briefing briefing) {}

    /** Stops starting work, and calls back once what was under way has committed. Only while leading. */
    default void finishWork(Runnable finished) {
        finished.run();
    }

    /** Undoes {@link #finishWork}, whose callback is dropped. Only while leading. */
    default void resumeWork() {}

    /** The number of its last parcel to that group. */
    default long issuedTo(int group) {
        return 0;
    }

    /** The highest number of a parcel from that group of which anything has landed. */
    default long takenFrom(int group) {
        return 0;
    }

    /** Another group has a new leader. Only while leading. */
    default void leaderChanged(int group) {}

    /** Another group has stopped counting as {@linkplain GroupContext#connected connected}. Only while leading. */
    default void leaderLost(int group) {}

    /** {@link GroupContext#topology} has changed. */
    default void topologyChanged() {}

    /** How many of the group's hosts this member hears. Leadership goes to a member that hears clearly more. */
    default int hostsHeard() {
        return 0;
    }

    /** How many of those say that no leader answers them. Only while following. */
    default int hostsStranded() {
        return 0;
    }

    /** Rises each time that a host begins to say so. */
    default long strandings() {
        return 0;
    }

    /** The hosts that other groups should not send agents to. Only while leading. */
    default List<String> hostsDown() {
        return List.of();
    }

    /** What other groups may send, given what one that keeps up would grant. Only while leading, or just before {@link #lead}. */
    default Grant grant(Grant usual) {
        return usual;
    }

    /** The heap that its state takes, as {@code Footprint} estimates it. It is asked often, so it is a running total. */
    long footprint();

    /** As {@code StateMachine.copiedBytes}. */
    default long copiedBytes() {
        return 0;
    }

    /** What its state holds in its spill file. */
    default long spilledBytes() {
        return 0;
    }

    /** Whether its disk has refused mail that it would spill. */
    default boolean cannotSpill() {
        return false;
    }

    /** For a restore, whether leading or not. */
    default HoldAnswer.Known holds() {
        return HoldAnswer.Known.NOTHING;
    }

    /** As {@link Duty#turns}. */
    default long turnsApplied() {
        return 0;
    }

    /** For status. */
    default long agents() {
        return 0;
    }

    /** For status, while it leads the roster. */
    default ServerAnswer.@Nullable RosterStatus rosterStatus() {
        return null;
    }

    /** For status, without holding up other work. It may never answer, so the caller must repeat its call. */
    default void depotStatus(Consumer<@Nullable DepotStatus> answer) {
        answer.accept(null);
    }
}
