package dev.hopmail.client;

import dev.hopmail.api.Payload;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster. Safe for any thread. Futures complete on the client's own thread, so do not block in
 * their callbacks. Calls are retried until the client's timeout, and fail with {@link HopmailException}.
 */
public interface Client extends AutoCloseable {
    /**
     * Creates an agent. A name is used once, ever. While the servers have no room for it, the call fails at once with
     * {@link Problem#OVERLOADED}, and the name stays free.
     *
     * @param host where it starts, or null for any
     * @param firstMessage handled before any other, or null for none
     */
    CompletableFuture<Void> create(String name, String type, @Nullable String host, @Nullable Object firstMessage);

    default CompletableFuture<Void> create(String name, String type) {
        return create(name, type, null, null);
    }

    /**
     * Sends under a stable name, numbering and retrying the mail itself. Only one live client may use a name: a newer
     * one fences the older, receiver by receiver.
     */
    Sender sender(String name);

    /**
     * Sends records under a source's own positions. Any number of clients may use a name at once. Declare how those
     * go on before you send, as with {@link Source#neverRestarts}.
     *
     * @param era the {@link #era} in which its earlier records were settled. In any other, records are refused as
     *     {@link Problem#WENT_BACK}, since a restore may have lost those
     */
    Source source(String name, long era);

    /** The number of the cluster's present life, which rises with each restore. */
    CompletableFuture<Long> era();

    /** How far an agent has got in each of its sources. */
    CompletableFuture<List<SourcePosition>> sources(String agent);

    /**
     * Forgets an agent's positions in {@code source} and in {@code source/anything}. Only a record that is later than all
     * before is then new, so it fails with {@link Problem#CONFLICT} if those had no time.
     */
    CompletableFuture<Void> forgetSources(String agent, String source);

    /** Forgets all about those sources, so that any record of theirs is new, even a late copy of one that took effect. */
    CompletableFuture<Void> forgetSourcesAcceptingRepeats(String agent, String source);

    /** Opens a lane for a caller that numbers its own mail, and fences any earlier holder. */
    CompletableFuture<Lane> openLane(String sender, String agent);

    /**
     * Sends one numbered message, and completes once it is saved. Otherwise it fails with a {@link SendException}. Repeating
     * the call with the same number and content is always safe.
     */
    CompletableFuture<Receipt> post(Lane lane, long number, Payload payload, @Nullable String traceparent);

    /** Waits until that message has been handled. Empty if its turn gave no reply, and fails if it was skipped. */
    CompletableFuture<Optional<Payload>> awaitReply(Lane lane, long number);

    /** Closes a lane. Its next opening goes on from its last number, and so tells what was saved. */
    CompletableFuture<Void> closeLane(Lane lane);

    CompletableFuture<Location> locate(String agent);

    /** Names, in order, every agent that matches throughout the call, however it hops, and none that never does. */
    CompletableFuture<List<String>> find(AgentFilter filter);

    /**
     * Sends one message to each agent that {@link #find} names. It completes once the broadcast is saved, and the cluster
     * then finishes it. A call that fails reaches all of them or none. Repeating it with the same id is always safe, and
     * fails with {@link Problem#CONFLICT} if the filter or the message differs.
     *
     * @param id used once, ever
     */
    CompletableFuture<Broadcast> broadcast(String id, AgentFilter filter, Object message);

    /** How far a broadcast has got. A day after its last message was sent, this fails with {@link Problem#TOO_OLD}. */
    CompletableFuture<Broadcast> broadcastStatus(String id);

    /** Reads committed state, after the mail that was saved before this call has been handled. */
    CompletableFuture<AgentState> read(String agent);

    /** Reads committed state at once, whatever waits in the mailbox. */
    CompletableFuture<AgentState> peek(String agent);

    /** Describes an agent without running it. */
    CompletableFuture<AgentInfo> inspect(String agent);

    /** Moves an agent, and completes once it is seated on that host. */
    CompletableFuture<Location> move(String agent, String host);

    /** Stops an agent's turns. Its mail is still saved. */
    CompletableFuture<Void> pause(String agent);

    /** Lets a paused agent run again, starting with whatever it failed on. */
    CompletableFuture<Void> resume(String agent);

    /**
     * Resumes a paused agent, and completes once what it failed on has been handled, or was a timer that other mail has
     * cancelled or set again. Fails with {@link Problem#CONFLICT} if it was not paused, or is paused again.
     */
    CompletableFuture<Void> retry(String agent);

    /** Says what an agent failed on, what its mail waits for, which timers it has, and what was skipped. */
    CompletableFuture<Diagnosis> diagnose(String agent);

    /** What an agent is paused on, or something that was skipped, with all its content. */
    CompletableFuture<Failure> failure(String agent, String failureId);

    /**
     * Drops the message or timer with that {@link Failure#id}, if the agent is paused on it, and resumes the agent. A
     * repeat drops nothing more. The audit trail records it.
     */
    CompletableFuture<Void> skip(String agent, String failureId);

    /** Puts a skipped message at the end of the agent's mailbox. A repeat adds nothing more. */
    CompletableFuture<Void> resend(String agent, String failureId);

    /** The agent's open lanes, oldest first. */
    CompletableFuture<List<OpenLane>> lanes(String agent);

    /**
     * Closes the lanes of {@code sender} and of {@code sender/anything}, whoever opened them. Their saved mail stays, and
     * one that is opened again goes on from its last number.
     */
    CompletableFuture<Void> closeLanes(String agent, String sender);

    /**
     * Takes back the mail that now waits in an agent's outbox, and completes once each message has either turned out to be
     * saved by its receiver, or can never take effect and has been returned as undeliverable. An order that was saved goes
     * on after a timeout.
     *
     * @param receiver or null for all
     * @param discard drops the mail instead of returning it
     */
    CompletableFuture<Void> recall(String agent, @Nullable String receiver, boolean discard);

    /** Drops every message in a paused agent's mailbox, for good, except its own that came back, outcomes and word of failed hops. The audit trail records it. */
    CompletableFuture<Void> purge(String agent);

    /** As {@code Turn.retire}. */
    CompletableFuture<Void> retire(String agent);

    /**
     * Says whether an effect with an unknown outcome acted, which frees the device's later commands. "Not acted" fails
     * with {@link Problem#CONFLICT} while a host may still send it, or if the device has confirmed it to one. If an attempt
     * may have been sent and got no final answer, it takes {@link #resolveWithPathClear}.
     */
    CompletableFuture<Void> resolve(String agent, String effectId, boolean acted);

    /** Says that it did not act, and that the machine of each host that may still send it is off or has been rebooted. */
    CompletableFuture<Void> resolveWithHostOff(String agent, String effectId);

    /**
     * Says that it did not act, and that no proxy or gateway on the way to its device still holds a request for it.
     *
     * @param hostIsOff also says what {@link #resolveWithHostOff} does
     */
    CompletableFuture<Void> resolveWithPathClear(String agent, String effectId, boolean hostIsOff);

    /**
     * Stops all further attempts at an effect. It ends as refused, or as unknown if an attempt may have acted. One that is
     * under way is not stopped, and may still confirm it.
     */
    CompletableFuture<Void> withdraw(String agent, String effectId);

    /** The commands that wait for an approval which this client has the right to give. */
    CompletableFuture<ApprovalRequests> approvals();

    /** Approves one command, whose deadline stays. It is refused if this client asked for it, or has approved it already. */
    CompletableFuture<Void> approve(String agent, String effectId);

    /**
     * Puts devices off limits: commands to them end as refused until the hold is released. It completes once the hold is in
     * force, or after 5 s with the hosts that it still waits for, so look at {@link HoldStatus#inForce}. It needs no roster.
     *
     * @param person who asks for it, or empty for this client's name
     */
    CompletableFuture<HoldStatus> hold(HoldScope scope, String person, String reason);

    /** Every hold, with where it is in force. It fails with {@link Problem#TIMEOUT} unless the roster and every depot answer. */
    default CompletableFuture<List<HoldStatus>> holds() {
        return knownHolds().thenApply(HoldList::all);
    }

    /** The holds of the groups that answer within 3 s, and whether those are all. */
    CompletableFuture<HoldList> knownHolds();

    /** Ends a hold, which needs the roster. Gives the depots that have yet to confirm that, and may refuse commands meanwhile. */
    CompletableFuture<List<Integer>> releaseHold(String id);

    /**
     * Reads a page of a feed. A reader that stores each page's cursor with its results gets each record once, in its
     * agent's order, or fails with a {@link FeedBreak} that says what it has missed.
     *
     * @param cursor that of the last page, {@link FeedPage#START} or {@link FeedPage#END}
     */
    CompletableFuture<FeedPage> feed(FeedQuery query, String cursor);

    /** Says how much each feed keeps. */
    CompletableFuture<List<FeedInfo>> feeds();

    @Override
    void close();
}
