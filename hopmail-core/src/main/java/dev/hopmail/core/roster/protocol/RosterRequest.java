package dev.hopmail.core.roster.protocol;

import dev.hopmail.client.CanaryPlan;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Need;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.cluster.MapStamp;
import dev.hopmail.core.cluster.RightGrant;
import dev.hopmail.core.cluster.SignOn;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.node.Right;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an operator asks of the roster's leader. Each is answered with {@code Done} unless it says otherwise. */
public sealed interface RosterRequest extends Request {
    @Override
    default Right right() {
        return switch (this) {
            case Order order -> order.change().right();
            case CountOrders _,
                    ListLocks _,
                    ListDevices _,
                    ReadUpgrade _,
                    ListProcesses _,
                    ListBundles _,
                    ReadMap _,
                    ReadMapUpdate _ -> Right.STATUS;
            case SwapBridgeNote _ -> Right.SEND;
            case Drain _ -> Right.OPERATE;
            case Unlock _ -> Right.HOLD;
            case PutPiece _, Deploy _, StartCanary _, EndCanary _, Activate _ -> Right.DEPLOY;
            case AddServer _,
                    RemoveServer _,
                    SetGroupSize _,
                    SetNear _,
                    AddHosts _,
                    RemoveHosts _,
                    MoveHosts _,
                    SetBalancing _,
                    AssignDevices _,
                    UnassignDevices _,
                    Allow _,
                    GrantRights _,
                    SetSignOn _,
                    RequireApproval _,
                    Revoke _,
                    PutToken _,
                    Finalize _,
                    Note _,
                    Decline _ -> Right.ADMINISTER;
        };
    }

    @Override
    default Need need() {
        return switch (this) {
            case Order order -> order.change().need();
            case SwapBridgeNote _ -> new Need.Anywhere(right());
            case Unlock unlock
            when unlock.target().connector().isEmpty() ->
                Need.at(right(), "", unlock.target().host());
            case Drain drain
            when !drain.hosts().isEmpty() ->
                new Need.All(drain.hosts().stream()
                        .map(host -> Need.at(right(), "", host))
                        .toList());
            // It changes nothing, and stands in for any order that its giver's own check has refused.
            case Decline _ ->
                new Need.Either(Stream.of(right(), Right.OPERATE, Right.HOLD, Right.DEPLOY)
                        .<Need>map(Need.Anywhere::new)
                        .toList());
            default -> Request.super.need();
        };
    }

    /** What a late copy could undo or repeat. The roster takes it only in an {@link Order}. */
    sealed interface Change extends RosterRequest {}

    /**
     * Answered as its change is, or with {@link RosterAnswer.Count} if it names another count.
     * It was then not obeyed, unless over {@link #REMEMBERED} orders have followed.
     *
     * @param token drawn at random, so that a copy gets the first answer
     * @param after the count of orders that it follows
     */
    @Tag(64)
    record Order(Change change, long token, long after) implements RosterRequest {
        /** How many of the latest orders' fates the roster keeps. */
        public static final int REMEMBERED = 256;
    }

    /** Answered with {@link RosterAnswer.Count}. */
    @Tag(65)
    record CountOrders() implements RosterRequest {}

    /** Lists the locks of one host, or all for an empty name. Answered with {@link RosterAnswer.Locks}. */
    @Tag(121)
    record ListLocks(String host) implements RosterRequest {}

    /**
     * Ends locks: one device's, all of a host's, a shared connector's, or {@link Target#ALL}.
     *
     * @param writeOff even if a lost command may not have had its repeat yet
     */
    @Tag(122)
    record Unlock(Target target, boolean writeOff) implements Change {
        /** In the audit trail. */
        public static final String ACTION = "unlock";
    }

    /**
     * Adds a server, unless the map has it.
     *
     * @param share has members move to it, one at a time and whenever it is up, until it has its share
     */
    @Tag(50)
    record AddServer(ClusterMap.Server server, boolean share) implements Change {
        /** Adds a spare. */
        public AddServer(ClusterMap.Server server) {
            this(server, false);
        }
    }

    /**
     * Starts moving a server's groups away. It leaves the map, and its identity is revoked, once they have moved.
     *
     * @param heir the server that takes them all, or empty to spread them
     */
    @Tag(51)
    record RemoveServer(String name, String heir) implements Change {}

    /** Has every group grow or shrink to that many members, a few at a time. */
    @Tag(170)
    record SetGroupSize(int size) implements Change {}

    /** Gives those regions' depots near quorums, or spreads them again. With no region, all that can be. */
    @Tag(171)
    record SetNear(List<String> regions, boolean near) implements Change {}

    /**
     * Adds hosts. One whose depot is 0 goes to its region's next district in turn, or to a new one if none has room.
     *
     * @param newDistrict puts them all in a new district instead
     */
    @Tag(52)
    record AddHosts(List<ClusterMap.Host> hosts, boolean newDistrict) implements Change {}

    /** Removes hosts that are draining, and revokes their identities. */
    @Tag(53)
    record RemoveHosts(List<String> hosts) implements Change {}

    /** Starts moving hosts, with their agents, to that depot's district, or to a new one for 0. */
    @Tag(190)
    record MoveHosts(List<String> hosts, int depot) implements Change {}

    /** Lets the roster move hosts by itself, or stops that. */
    @Tag(191)
    record SetBalancing(boolean on) implements Change {}

    /** Starts or ends the draining of hosts. */
    @Tag(54)
    record Drain(List<String> hosts, boolean draining) implements Change {}

    /** Enters devices in the register. Without {@code move}, one that another host has refuses them all. */
    @Tag(140)
    record AssignDevices(String host, List<String> devices, boolean move) implements Change {}

    @Tag(141)
    record UnassignDevices(List<String> devices) implements Change {}

    /** Answered with {@link RosterAnswer.Devices}: those whose names come after that one. */
    @Tag(142)
    record ListDevices(String after, int limit) implements RosterRequest {
        public static final int MOST = 1_000;
    }

    /** Adds that grant to the map, or takes it off. */
    @Tag(210)
    record Allow(CreationGrant grant, boolean allowed) implements Change {}

    /**
     * Gives those grants, or takes them back.
     *
     * @param undeployed a type among their holders need not exist yet
     */
    @Tag(161)
    @Since(8)
    record GrantRights(List<RightGrant> grants, boolean given, boolean undeployed) implements Change {}

    /** Takes that provider's word on people from now on, or with null nobody's. */
    @Tag(162)
    @Since(8)
    record SetSignOn(@Nullable SignOn provider) implements Change {}

    /** Has each command to those devices wait for a second person, or ends that. */
    @Tag(163)
    @Since(8)
    record RequireApproval(List<String> devices, boolean required) implements Change {}

    /**
     * Replaces a bridge's note, but only if it is the expected one. An empty text stands for no note, so two empty ones only
     * read it. Answered with {@link RosterAnswer.BridgeNote}.
     *
     * @param key a name under which the caller may send, a slash, and anything
     */
    @Tag(215)
    @Since(8)
    record SwapBridgeNote(String key, String expected, String next) implements RosterRequest {}

    /** Adds an entry to {@link ClusterMap#revoked}. */
    @Tag(55)
    record Revoke(String entry) implements RosterRequest {}

    /**
     * Keeps credentials for whoever first shows a join token.
     *
     * @param ticket the name in the token's certificate
     * @param sealed the credentials, encrypted with a key that only the token holds
     */
    @Tag(56)
    record PutToken(String ticket, String subject, byte[] sealed, int validSeconds) implements Change {}

    /** Stores one piece of a jar. Every piece but the last has {@link Bundle#PIECE_BYTES}. */
    @Tag(57)
    record PutPiece(String sha256, int jarBytes, int index, byte[] bytes) implements RosterRequest {}

    /**
     * Makes an uploaded jar the active bundle. Answered with {@link RosterAnswer.Bundles}. A jar that is stored already
     * keeps its version.
     *
     * @param dropTypes allows it to lack types of the active bundle
     * @param level that of the newest part of the API that it uses, which {@code newestUse} names
     */
    @Tag(58)
    record Deploy(
            String sha256,
            int bytes,
            String name,
            List<String> agentTypes,
            boolean dropTypes,
            int level,
            String newestUse)
            implements Change {
        /** Of a jar that any level can run. */
        public Deploy(String sha256, int bytes, String name, List<String> agentTypes, boolean dropTypes) {
            this(sha256, bytes, name, agentTypes, dropTypes, 0, "");
        }
    }

    /**
     * Raises the cluster to that level, after which no process can go back to a release without it.
     *
     * @param without the servers and hosts that need not be ready
     */
    @Tag(250)
    record Finalize(int level, List<String> without) implements Change {}

    /** Answered with {@link RosterAnswer.Upgrade}. */
    @Tag(251)
    record ReadUpgrade() implements RosterRequest {}

    /**
     * Answered with {@link RosterAnswer.Processes}.
     *
     * @param after the {@linkplain RosterAnswer.Running#key key} that ended the page before
     * @param below leaves out those whose releases have that level
     */
    @Tag(252)
    record ListProcesses(String after, int limit, int below) implements RosterRequest {
        public static final int MOST = 5_000;
    }

    /**
     * Has a growing share of the agents run an uploaded jar. Answered with {@link RosterAnswer.Bundles}.
     *
     * @param compared the version whose classes the caller has compared with the jar's, or 0 if it does not say
     */
    @Tag(182)
    @Since(Canary.LEVEL)
    record StartCanary(
            Deploy jar, CanaryPlan plan, @Since(7) long compared) implements Change {}

    /** Promotes or withdraws that canary, unless it has ended the other way. Answered with {@link RosterAnswer.Bundles}. */
    @Tag(183)
    @Since(Canary.LEVEL)
    record EndCanary(long id, boolean promote) implements Change {}

    /** Makes a stored version active, or none for 0. Answered with {@link RosterAnswer.Bundles}. */
    @Tag(59)
    record Activate(long version) implements Change {}

    /** Answered with {@link RosterAnswer.Bundles}. */
    @Tag(60)
    record ListBundles() implements RosterRequest {}

    /** Answered with {@code CurrentMap}, which unlike a supervisor's is never behind. */
    @Tag(61)
    record ReadMap() implements RosterRequest {}

    /** Answered with what the holder of that map lacks. */
    @Tag(233)
    record ReadMapUpdate(MapStamp have) implements RosterRequest {}

    /** Adds to the audit trail something that an operator did elsewhere. */
    @Tag(62)
    record Note(String action, String subject, String detail) implements Change {}

    /** Refuses an order for a cause that its giver has found, so that no other copy of it acts. */
    @Tag(63)
    record Decline(Problem problem, String detail) implements Change {}
}
