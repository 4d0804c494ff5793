package dev.hopmail.core.call;

import dev.hopmail.client.Problem;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.cluster.RightGrant;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Right;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a caller may make a request. Gateways, supervisors and members ask as a request arrives. The roster and an
 * agent's depot ask again as they commit it, since only they know its subject and the latest grants.
 */
public final class Access {
    private final Identity caller;
    private final Policy policy;
    private final UnaryOperator<String> regionOfHost;

    private Access(Identity caller, Policy policy, UnaryOperator<String> regionOfHost) {
        this.caller = caller;
        this.policy = policy;
        this.regionOfHost = regionOfHost;
    }

    /** Null if it may. A caller whose role has the right costs one comparison. */
    public static ServerAnswer.@Nullable Refused refusal(Identity caller, Request request, Topology topology) {
        return caller.has(request.right()) ? null : refusal(caller, request.need(), topology);
    }

    public static ServerAnswer.@Nullable Refused refusal(Identity caller, Need need, Topology topology) {
        return new Access(caller, topology.map().rules(), topology::regionOfHost).decide(need);
    }

    /** For a gateway, which has yet to read what a request is about. */
    public static ServerAnswer.@Nullable Refused refusalAnywhere(Identity caller, Right right, Policy policy) {
        return new Access(caller, policy, _ -> "").decide(new Need.Anywhere(right));
    }

    /** Whether it may read every agent. */
    public static boolean readsAll(Identity caller, Policy policy) {
        return caller.has(Right.READ)
                || new Access(caller, policy, _ -> "").decide(Need.everywhere(Right.READ)) == null;
    }

    private ServerAnswer.@Nullable Refused decide(Need need) {
        if (policy.endedSessionOf(caller)) {
            return new ServerAnswer.Refused(Problem.DENIED, Identity.SESSION_ENDED);
        }
        return switch (need) {
            case Need.Anywhere(Right right) -> unless(holds(right, "", null), right, "");
            case Need.Named(Right right, String agent) -> unless(holds(right, agent, null), right, " " + agent);
            case Need.Over over -> unless(holds(over.right(), over.names(), over), over.right(), describe(over));
            case Need.All(List<Need> parts) ->
                parts.stream()
                        .map(this::decide)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
            case Need.Either(List<Need> parts) ->
                parts.stream().anyMatch(part -> decide(part) == null) ? null : decide(parts.getFirst());
        };
    }

    /** Without a {@code place} any region will do, and with no names either, any prefix. */
    private boolean holds(Right right, String names, Need.@Nullable Over place) {
        if (caller.has(right) || !caller.isClient()) {
            return caller.has(right);
        }
        return policy.grantsOf(caller)
                .anyMatch(grant -> right == Right.STATUS
                        || (grant.right() == right
                                && ((place == null && names.isEmpty()) || grant.coversNames(names))
                                && (place == null
                                        || grant.coversRegion(place.region())
                                        || grant.coversRegion(regionOfHost.apply(place.host())))));
    }

    private String describe(Need.Over over) {
        String region = over.region().isEmpty() ? regionOfHost.apply(over.host()) : over.region();
        String subject =
                (over.names().isEmpty() ? "" : " " + over.names()) + (region.isEmpty() ? "" : " in region " + region);
        return subject.isEmpty() ? " everywhere" : subject;
    }

    private ServerAnswer.@Nullable Refused unless(boolean allowed, Right right, String subject) {
        if (allowed) {
            return null;
        }
        String wanted = right == Right.STATUS ? "see the cluster's status" : right.word() + subject;
        List<String> granted =
                policy.grantsOf(caller).map(RightGrant::text).distinct().toList();
        String why = caller.role() == Identity.Role.GRANTED
                ? caller.name() + " lacks the right to " + wanted
                : "%s may not do that: it has the role %s, and this needs %s, for the right to %s"
                        .formatted(caller.name(), caller.role(), right.leastRole(), wanted);
        if (!granted.isEmpty()) {
            why += ". It has been granted: " + Names.summary(granted);
        } else if (caller.role() == Identity.Role.GRANTED) {
            why += ". It has no grant"
                    + (caller.groups().isEmpty() ? "" : ", nor have its groups " + Names.summary(caller.groups()))
                    + "; see: hopmail grant --help";
        }
        return new ServerAnswer.Refused(Problem.DENIED, why);
    }
}
