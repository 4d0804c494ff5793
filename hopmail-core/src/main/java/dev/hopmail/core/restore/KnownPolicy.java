package dev.hopmail.core.restore;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.cluster.PolicyRuns;
import java.util.List;
import java.util.stream.Stream;

/** Chooses a new era's policy, from the data's and the running servers'. Each map's revocations say which changes it has seen. */
final class KnownPolicy {
    private final ClusterMap contents;
    private final Site site;

    KnownPolicy(ClusterMap contents, Site site) {
        this.contents = contents;
        this.site = site;
    }

    /** For a map of that version. */
    Policy chosen(long mapVersion) {
        Policy policy = ofKeptSide(mapVersion);
        for (Policy rival : site.rivalPolicies()) {
            policy = rival.limitsCommands() ? withLimitsOf(policy, rival, mapVersion) : policy;
        }
        return policy;
    }

    private Policy ofKeptSide(long mapVersion) {
        Policy data = contents.rules();
        Policy running = site.map().rules();
        if (PolicyRuns.covers(contents.revoked(), site.map().revoked())) {
            return data;
        } else if (PolicyRuns.covers(site.map().revoked(), contents.revoked())) {
            return running.version() > data.version() ? running : data;
        }
        // Emptied servers have begun another history.
        return withLimitsOf(data, running, mapVersion);
    }

    /** The versions of two histories say nothing, so each side's limits hold. */
    private static Policy withLimitsOf(Policy data, Policy other, long mapVersion) {
        return data.withGrants(data.grants(), both(data.limitedTypes(), other.limitedTypes()))
                .withApprovalDevices(both(data.approvalDevices(), other.approvalDevices()))
                .numbered(mapVersion);
    }

    /** Whether the policy was changed after the data, and an earlier restore has dropped the result. */
    boolean lostChanges() {
        return site.map().policy() == null && !PolicyRuns.covers(contents.revoked(), site.revoked());
    }

    private static List<String> both(List<String> some, List<String> others) {
        return Stream.concat(some.stream(), others.stream()).distinct().toList();
    }
}
