package dev.hopmail.core.call;

import dev.hopmail.api.Payload;
import dev.hopmail.core.broadcast.Coordinator;
import dev.hopmail.core.broadcast.Courier;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.mail.Digests;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Right;
import dev.hopmail.core.source.Declaration;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests about one agent. Any home or depot takes them, and routes them as it does mail. */
public sealed interface AgentRequest extends Request {
    /** What a client sends: the request, and the incarnation that its hint names, or 0. */
    @Tag(20)
    record ToAgent(String agent, long seek, Op op) implements AgentRequest {
        @Override
        public Right right() {
            return op.right();
        }

        @Override
        public Need need() {
            return op instanceof Match match ? match.query().need(agent) : new Need.Named(right(), agent);
        }
    }

    /** Of the name's home. A repeat carries the same {@code token}. An empty {@code host} means any. */
    @Tag(21)
    record Create(
            String agent,
            String type,
            String host,
            @Nullable Payload first,
            long token) implements AgentRequest {
        @Override
        public Right right() {
            return Right.OPERATE;
        }

        @Override
        public Need need() {
            if (type.equals(Courier.TYPE) || type.equals(Coordinator.TYPE)) {
                // It sends to whichever agents its first message names.
                return Need.everywhere(right()).and(Need.everywhere(Right.SEND));
            }
            Need creation = Need.at(right(), agent, host);
            return first == null ? creation : creation.and(Need.at(Right.SEND, agent, host));
        }
    }

    /** What is asked of the depot where the agent is resident. Operations are logged, so they are a disk format too. */
    sealed interface Op {
        /** As {@link Request#right}. */
        default Right right() {
            return switch (this) {
                case Look _, ReadFailure _, Match _ -> Right.READ;
                case LaneOp _, Ingest _ -> Right.SEND;
                case Command order -> order.verb() == Verb.APPROVE ? Right.APPROVE : Right.OPERATE;
            };
        }

        /** Whether no copy of it can act, so that a refusal of one says all. */
        default boolean changesNothing() {
            return right() == Right.READ || this instanceof AwaitReply || this instanceof Offer;
        }

        /** For that agent, while it is on that host. */
        default Need need(String agent, String host) {
            Need here = Need.at(right(), agent, host);
            return switch (this) {
                // Its answer says nothing of an agent that the query does not match.
                case Match match -> match.query().need(agent);
                // A broadcast's agents hold mail for every region, wherever they run.
                case Look _, ReadFailure _ when agent.startsWith(Names.BROADCASTS) -> Need.at(right(), agent, "");
                case Command order
                when order.verb() == Verb.MOVE -> here.and(Need.at(right(), agent, order.argument()));
                default -> here;
            };
        }
    }

    /** What to read. */
    enum View {
        LOCATION,
        INFO,
        STATE,
        /** The state, once the mail saved so far has been handled. */
        SETTLED_STATE,
        DIAGNOSIS,
        LANES,
        SOURCES
    }

    /** {@code ahead} is the most mail that a settled read still waits for. It falls as the read follows its agent. */
    @Tag(1)
    record Look(View view, @Since(4) long ahead) implements Op {
        public Look(View view) {
            this(view, Long.MAX_VALUE);
        }
    }

    /** For a listing that has missed the agent: answered with {@link AgentAnswer.Info} if it matches, and else {@code Done}. */
    @Tag(30)
    record Match(ServerRequest.ListAgents query) implements Op {}

    /** An operation on an outside sender's lane. */
    sealed interface LaneOp extends Op {
        String sender();
    }

    /**
     * Opens a lane if its epoch is still {@code after}, and is otherwise answered with {@link AgentAnswer.Held}. Epochs
     * are never used again, so a late repeat can fence nobody.
     */
    @Tag(2)
    record Open(String sender, long token, long after) implements LaneOp {
        /** The epoch of a lane that is not open. */
        public static final long VACANT = -1;
        /** Matches every epoch. No client sends it, but logs of release 0.1.0 hold it. */
        public static final long ANY = 0;
    }

    /** A message, or the offer of one. */
    sealed interface Numbered extends LaneOp {
        long epoch();

        long number();
    }

    /** A numbered message, with its {@link Digests digest}. */
    @Tag(3)
    record Post(
            String sender,
            long epoch,
            long number,
            Payload payload,
            @Nullable String traceparent,
            @Since(5) long digest)
            implements Numbered {
        public Post(String sender, long epoch, long number, Payload payload, @Nullable String traceparent) {
            this(sender, epoch, number, payload, traceparent, Digests.of(payload));
        }
    }

    @Tag(4)
    record AwaitReply(String sender, long epoch, long number) implements LaneOp {}

    /** {@code keepsNumber} lets the next opening tell what was saved. A closer that knows it has no need of that. */
    @Tag(5)
    record Close(String sender, long epoch, @Since(4) boolean keepsNumber) implements LaneOp {}

    /** The level from which a depot asks for an operator's word on a command's path. */
    int PATH_LEVEL = 7;

    /** What an operator can order. */
    enum Verb {
        MOVE,
        PAUSE,
        RESUME,
        SKIP,
        RETIRE,
        RESOLVE_ACTED,
        RESOLVE_NOT_ACTED,
        /** As RESUME, but answered once what failed has passed or has failed again. */
        RETRY,
        RESEND,
        WITHDRAW,
        /** Of the sender that is its argument, and of every name under that one. */
        CLOSE_LANES,
        /** Returns the outbox's unsaved mail for the receiver that is its argument, or for all. */
        RECALL,
        /** As RECALL, but drops it. */
        DISCARD,
        PURGE,
        /** As RESOLVE_NOT_ACTED, with the operator's word that every host that may still send it is off. */
        RESOLVE_HOST_IS_OFF,
        /** Is always refused. It stands in for an order that a leader has refused, so that this is counted. */
        DECLINE,
        /** The source that is its argument, and every name under that one. */
        FORGET_SOURCES,
        /** As FORGET_SOURCES, but only records that are later than all so far are then new. */
        @Since(7)
        RESTART_SOURCES,
        /** The closed lanes of the sender that is its argument, and of every name under that one. */
        @Since(7)
        FORGET_LANES,
        /** As RESOLVE_NOT_ACTED, with the operator's word that no proxy or gateway still holds a request. */
        @Since(PATH_LEVEL)
        RESOLVE_PATH_IS_CLEAR,
        @Since(PATH_LEVEL)
        RESOLVE_HOST_IS_OFF_PATH_IS_CLEAR,
        /** The command whose id is its argument. */
        @Since(8)
        APPROVE;

        public static Verb notActed(boolean hostIsOff, boolean pathIsClear) {
            Verb vouching = hostIsOff ? RESOLVE_HOST_IS_OFF_PATH_IS_CLEAR : RESOLVE_PATH_IS_CLEAR;
            return pathIsClear ? vouching : vouching.withoutPath();
        }

        public Verb withoutPath() {
            return switch (this) {
                case RESOLVE_PATH_IS_CLEAR -> RESOLVE_NOT_ACTED;
                case RESOLVE_HOST_IS_OFF_PATH_IS_CLEAR -> RESOLVE_HOST_IS_OFF;
                default -> this;
            };
        }

        public boolean vouchesForPath() {
            return this != withoutPath();
        }
    }

    /**
     * An operator's order. It is judged only if the agent has judged exactly {@code after} orders, so each order voids
     * every older copy of any order. A repeat carries the same {@code token}, and gets the first one's answer.
     */
    @Tag(6)
    record Command(
            Verb verb,
            String argument,
            long token,
            @Since(4) long after) implements Op {
        /** Only learns the count, from {@link AgentAnswer.Count}. */
        public static final long UNCOUNTED = -1;

        /** How many of its latest orders' fates an agent keeps. */
        public static final int REMEMBERED = 32;

        public boolean counted() {
            return after != UNCOUNTED;
        }
    }

    /** Reads what the agent is paused on, or something that was skipped. */
    @Tag(12)
    record ReadFailure(String id) implements Op {}

    /**
     * Asks, without the payload, whether a {@link Post} would be taken now. It changes nothing, and is answered with
     * {@link AgentAnswer.Wanted} or with the refusal that would pass.
     */
    @Tag(13)
    record Offer(String sender, long epoch, long number) implements Numbered {}

    /**
     * Records of one source, which are judged in order. Any copy may come at any time. Answered with {@link AgentAnswer.Ingested}.
     *
     * @param era the one in which the source's earlier records were settled
     * @param after a position that must have been saved first, or {@link SourceMark#NONE}
     * @param createAs the type with which to create the agent if its name is free, or empty
     * @param byAdmin whether it needs no grant for that. The leader that takes the call sets it
     * @param byHost whether they are a device's events. That leader sets it too
     * @param declared null if the source has declared nothing
     */
    @Tag(20)
    record Ingest(
            String source,
            long era,
            long after,
            String createAs,
            boolean byAdmin,
            List<SourceLetter> letters,
            @Since(Ingest.NAMESAKES_LEVEL) boolean byHost,
            @Since(8) @Nullable Declaration declared)
            implements Op {
        public static final int MOST_LETTERS = 256;

        private static final int NAMESAKES_LEVEL = 7;

        public Ingest(
                String source, long era, long after, String createAs, boolean byAdmin, List<SourceLetter> letters) {
            this(source, era, after, createAs, byAdmin, letters, false, null);
        }

        /** Records from below level 8 go by their positions alone. */
        public Declaration declaration() {
            return declared == null ? Declaration.NEVER_RESTARTS : declared;
        }

        /** The same records, under that name and declaration. */
        public Ingest as(String name, @Nullable Declaration said) {
            return new Ingest(name, era, after, createAs, byAdmin, letters, byHost, said);
        }

        public Ingest inEra(long number) {
            return new Ingest(source, number, after, createAs, byAdmin, letters, byHost, declared);
        }

        public Ingest by(Identity caller) {
            boolean host = caller.role() == Identity.Role.HOST;
            return new Ingest(source, era, after, createAs, caller.may(Identity.Role.ADMIN), letters, host, declared);
        }

        public int bytes() {
            int bytes = declared == null ? 0 : declared.bytes();
            for (SourceLetter letter : letters) {
                bytes += letter.bytes();
            }
            return bytes;
        }
    }
}
