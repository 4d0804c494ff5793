package dev.hopmail.core.group;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.Tuning;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a {@link Service} gets from the member that runs it. */
public interface GroupContext<R> {
    long TICK_NANOS = 10_000_000;

    int group();

    String server();

    Env env();

    Topology topology();

    /** Whether its log counts a revocation that its map lacks, so that it cannot tell whom to refuse. */
    default boolean mapLacksRevocation() {
        return false;
    }

    Observer observer();

    Tuning tuning();

    boolean leading();

    /** As {@code ReplicatedLog.elected}. */
    boolean elected();

    long term();

    /** The cut number of the entry that is being applied, or was last. */
    default long appliedCut() {
        return 0;
    }

    /** As {@code ReplicatedLog.landmark}. */
    Landmark landmark();

    /** What callers are told if the group is halted, and otherwise null. */
    default ServerAnswer.@Nullable Refused haltRefusal() {
        return null;
    }

    /** The depots that have yet to show that this group has lost none of its parcels to them. Only while leading. */
    default Set<Integer> unchecked() {
        return Set.of();
    }

    /** Those of them that may have an agent which this home has forgotten. */
    default List<Integer> awaited() {
        return List.of();
    }

    /** Adds a record to the next batch. A batch commits whole or not at all. Only while leading. */
    void propose(R record);

    /** As {@link #propose}, for a record that nobody waits for: it rides on a later batch. */
    void proposeLazily(R record);

    /** As either of those, for one record that the caller writes at once. */
    OpenEntry proposeInPlace(boolean awaited);

    /** Runs the action once all that was proposed so far has been applied. Dropped if leadership ends first. */
    void afterCommit(Runnable action);

    /** Runs the action once a quorum has confirmed this leadership. Dropped if it does not, or if leadership ends first. */
    void confirm(Runnable action);

    /** Whether so much is proposed and not applied that new load should be turned away. */
    boolean overloaded();

    Headroom headroom();

    /** The group's {@linkplain SteadyClock steady clock}. Only a depot has one. */
    default SteadyTime steady() {
        return SteadyTime.NONE;
    }

    Gathering gathering();

    /** Sends to another group's leader, at best effort. */
    void send(int group, Frame frame);

    /** Sends to each of the roster's members, at best effort. */
    default void tellRoster(Frame frame) {}

    /** Whether that group's leader has been heard from lately. */
    boolean reachable(int group);

    /** As {@link #reachable}, but with no guessing. Whenever this becomes true, the service hears of a new leader. */
    boolean connected(int group);

    /** As {@link #connected}, unless it has said nothing for a moment since it was sent mail or a parcel. That is only an early guess. */
    default boolean answers(int group) {
        return connected(group);
    }

    /** The groups whose leaders and this one have not been hearing each other for some seconds. */
    List<ClusterMap.Group> outOfReach();

    /** Whether little waits on the link to that group, be it reachable or not. */
    boolean hasRoom(int group);

    Grant grantFrom(int group);

    /** The credit that this leader grants to that group. */
    default long grantTo(int group) {
        return Credits.MOST_BYTES;
    }

    /**
     * Takes that group's credit for a frame whose answer will not come back here, and says whether there was any. Each of its
     * announcements renews that credit.
     */
    default boolean spendCredit(int group, long bytes) {
        return true;
    }

    /** Whether a letter of that cost may go beside that much. A small one may pass the grant, and for a large one it asks for more. */
    default boolean hasCreditFor(int group, long bytes, long usedBytes) {
        return true;
    }

    /** This leader has begun on that much of the work that another group has spent credit on. */
    default void took(int group, long bytes) {}

    /** The term of that group's leader, as far as this one has heard. */
    default long termOf(int group) {
        return 0;
    }

    /** Whether that group's last two announcements came from different leaders, or from different runs of one. */
    boolean justChanged(int group);

    /** For a member that has just been elected: how long ago it last heard the leader before it. */
    default long leaderlessNanos() {
        return 0;
    }

    /** How many hosts the other depots' leaders lately said are down. */
    default int reportedDown() {
        return 0;
    }

    /** Whether that depot's leader lately said that the host is down. */
    boolean reportedDown(int depot, String host);

    void count(Counter counter);

    /**
     * Keeps an event for operators, and logs it at a bounded rate. It is not replicated.
     *
     * @param kind one of a few fixed words, since each kind has bounds of its own
     */
    void event(String kind, String subject, String text);

    /** Sends to each of that group's members, at best effort. */
    default void tellMembers(int group, Frame frame) {}

    /** For each item of a pass that may take long, so that the leader is not given up meanwhile. */
    default void progressed() {}

    /** As {@link #connected}, but a home also waits until the roster knows that it has heard from that depot. */
    default boolean mayShipTo(int depot) {
        return connected(depot);
    }

    /** Only a member that reports its status need keep one. */
    default SourceWaits sourceWaits() {
        return new SourceWaits(env());
    }
}
