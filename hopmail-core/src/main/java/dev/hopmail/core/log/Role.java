package dev.hopmail.core.log;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What a member is doing in its term. Each role holds only what is valid while it lasts. */
sealed interface Role permits Follower, Candidate, Leader {
    /** A frame of the current term that the role may care for. */
    void receive(String member, LogFrame frame);

    void tick();

    /** Whether it stands by a leader or a candidate, and so turns down that member's poll. */
    boolean opposes(String member);

    @Nullable
    String leader();

    /** As {@link LogStatus#waitingFor}. */
    String waitingFor();

    /** The other members in {@link LogStatus#behind}. */
    default List<String> farBehind() {
        return List.of();
    }

    /** As {@link LogStatus#unheard}. */
    default List<String> unheard() {
        return List.of();
    }

    /** Whether the group has nobody else to serve it, so that this member must apply its log whatever room it has. */
    default boolean mustApply() {
        return false;
    }

    default void flush() {}

    /** More of the local log is durable. */
    default void synced() {}

    /** More of the log has been applied. */
    default void applied() {}

    default void arriving(String member) {}

    default void linkClosed(String member) {}

    /** How far the leader that it follows has committed, which may be past this log's end. */
    default OptionalLong leadersCommit() {
        return OptionalLong.empty();
    }

    /** Whether its log lacks committed entries, and is gaining on them. Once it has had them all, never again. */
    default boolean fetching() {
        return false;
    }

    /** As {@link ReplicatedLog#copying}. */
    default boolean copying() {
        return false;
    }

    /** As {@link ReplicatedLog#mostPieces}. */
    default int mostPieces() {
        return 0;
    }

    /** The last index that it does not expect to send to anyone. */
    default long sentThrough() {
        return Long.MAX_VALUE;
    }

    /** Whether it is sending or receiving a snapshot, which a new local one would spoil. */
    default boolean transferringSnapshot() {
        return false;
    }

    /** Another role has taken its place. */
    default void end() {}
}
