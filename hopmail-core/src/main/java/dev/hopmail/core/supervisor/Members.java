package dev.hopmail.core.supervisor;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.group.LineQuality;
import dev.hopmail.core.group.Member;
import dev.hopmail.core.log.FoundingPermit;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.core.node.MemoryBudget;
import dev.hopmail.core.roster.protocol.RosterFrame;
import java.util.function.Consumer;

/** The members of groups that one server runs, as its {@link ServerSupervisor} controls them. Called on the supervisor's thread. */
public interface Members {
    /** Starts this server's member of a group. */
    void start(ClusterMap.Group group, Topology topology);

    /** What its members ask before they found a group. */
    FoundingPermit permit();

    /** The heap that they share. */
    MemoryBudget memory();

    /** The disk that they share for waiting mail. */
    RosterFrame.Backlog backlog();

    /** Gives every running member a newer map. */
    void update(Topology topology);

    /** Passes a measurement to every running member. */
    void linesMeasured(LineQuality lines);

    /** Stops a member, and keeps its data until {@link #deleteStrays}. It is not started again before that. */
    void stop(int group);

    /** Deletes the data of groups that are not running. */
    void deleteStrays();

    /** Whether the server cannot write its log, so that a member started now would do nothing. */
    boolean diskFails();

    /** Whether the server rehearses leading. It is busier than usual meanwhile, and a better leader afterwards. */
    default boolean rehearsing() {
        return false;
    }

    /** Asks a running member for its log's status. The answer may come on any thread, or never. */
    default void status(int group, Consumer<LogStatus> answer) {
        visit(group, member -> answer.accept(member.logStatus()));
    }

    /** Runs that on a member's own thread, unless it is not running. */
    void visit(int group, Consumer<Member<?>> visitor);
}
