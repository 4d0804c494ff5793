package dev.hopmail.core.roster;

import dev.hopmail.api.Limits;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.cluster.PolicyRuns;
import dev.hopmail.core.cluster.RightGrant;
import dev.hopmail.core.cluster.SignOn;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides changes to who may do what. */
final class PolicyChanges {
    /** Every edit of the map carries them all. */
    private static final int MOST_GRANTS = 2_000;

    private final Decision decision;
    private final ClusterMap map;
    private final Policy policy;
    private final String run;

    /** {@code run} is this leader's, as in {@link PolicyRuns}. */
    PolicyChanges(Decision decision, String run) {
        this.run = Feature.BOUNDED_LISTS.existsAt(decision.state.releases.level)
                ? run
                : PolicyRuns.run(decision.state.version(), decision.micros);
        this.decision = decision;
        this.map = decision.state.map();
        this.policy = map.rules();
    }

    void grant(RosterRequest.GrantRights order) {
        if (order.grants().isEmpty() || order.grants().size() > MOST_GRANTS) {
            throw new IllegalArgumentException("name from 1 to " + MOST_GRANTS + " rights");
        }
        List<RightGrant> grants = new ArrayList<>(policy.grants());
        List<String> types = new ArrayList<>(policy.limitedTypes());
        for (RightGrant grant : order.grants()) {
            boolean firstOfType = !grant.checked().type().isEmpty() && !types.contains(grant.type());
            if (firstOfType) {
                requireType(grant.type(), order.undeployed());
                types.add(grant.type());
            }
            if (order.given() && !grants.contains(grant)) {
                grant.checkHolder();
                requireRegion(grant.region());
                grants.add(grant);
                decision.audit("grant", grant.holder(), grant.text());
            } else if (!order.given()) {
                // Until its first grant, a type may command everywhere.
                if (!grants.remove(grant) && !(firstOfType && !grant.limited())) {
                    throw new HopmailException(
                            Problem.CONFLICT,
                            grant.holder() + " has no grant of " + grant.text() + "; list them with: hopmail grant");
                }
                decision.audit("remove grant", grant.holder(), grant.text());
            }
        }
        if (Math.max(grants.size(), types.size()) > MOST_GRANTS) {
            throw new HopmailException(Problem.CONFLICT, "the cluster has its limit of " + MOST_GRANTS + " grants");
        }
        adopt(policy.withGrants(grants, types));
    }

    void signOn(@Nullable SignOn asked) {
        SignOn provider = asked == null ? null : stamped(asked);
        if (provider == null && policy.signOn() != null) {
            decision.audit("sign-on off", policy.signOn().issuer(), "");
        } else if (provider != null && !provider.checked().equals(policy.signOn())) {
            decision.audit(
                    "sign-on",
                    provider.issuer(),
                    "client %s, audience %s, claims %s and %s"
                            .formatted(
                                    provider.clientId(),
                                    provider.audience(),
                                    provider.nameClaim(),
                                    provider.groupsClaim()));
        }
        adopt(policy.withSignOn(provider));
    }

    /** Settings that come back get a new time, so that the sessions which ended with them do not. */
    private SignOn stamped(SignOn asked) {
        SignOn present = policy.signOn();
        if (present != null && asked.since(present.sinceSeconds()).fingerprint().equals(present.fingerprint())) {
            return asked.since(present.sinceSeconds());
        }
        return asked.since(
                Feature.DATED_SIGN_ON.existsAt(decision.state.releases.level) ? decision.micros / 1_000_000 : 0);
    }

    void requireApproval(RosterRequest.RequireApproval order) {
        Map<String, List<String>> devices = policy.approvalDevices().stream()
                .collect(Collectors.groupingBy(HoldScope::fold, HashMap::new, Collectors.toList()));
        for (String device : order.devices()) {
            String folded = HoldScope.fold(Limits.checkText("a device's", device));
            if (folded.isEmpty()) {
                throw new IllegalArgumentException("a device's name must not be blank");
            } else if (order.required()
                    ? devices.putIfAbsent(folded, List.of(HoldScope.tidy(device))) == null
                    : devices.remove(folded) != null) {
                decision.audit(order.required() ? "require approval" : "end approval", device, "");
            } else if (!order.required()) {
                throw new HopmailException(Problem.CONFLICT, device + " requires no approval");
            }
            if (devices.size() > MOST_GRANTS) {
                throw new HopmailException(
                        Problem.CONFLICT, "at most " + MOST_GRANTS + " devices can require approval");
            }
        }
        adopt(policy.withApprovalDevices(
                devices.values().stream().flatMap(List::stream).toList()));
    }

    /** A limit on a misspelt type would bind nobody. */
    private void requireType(String type, boolean undeployed) {
        if (!undeployed && !map.agentTypes().contains(type)) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    "no deployed type is named " + type + "; if it is still to come, add --undeployed");
        }
    }

    private void requireRegion(String region) {
        if (!region.isEmpty()
                && map.hosts().stream().noneMatch(host -> host.region().equals(region))) {
            throw new IllegalArgumentException("no host is in a region named " + region);
        }
    }

    private void adopt(Policy next) {
        if (!next.equals(policy)) {
            decision.records.add(new RosterRecord.PolicySet(next.numbered(map.version() + 1)));
            // It counts as a revocation that bars nobody, so a leader whose map is older serves no client.
            decision.records.add(RosterRecord.Edited.ofRevoked(List.of(PolicyRuns.next(run, map.revoked()))));
        }
    }
}
