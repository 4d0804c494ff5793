package dev.hopmail.core.cluster;

import dev.hopmail.client.HoldScope;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.store.Footprint;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who may do what, beyond the roles in certificates.
 *
 * @param version that of the map which last changed it
 * @param grants sorted by holder
 * @param limitedTypes the types that command only where a grant says. A type stays here when its last grant goes, or taking a
 *     grant back would widen what it may do
 * @param signOn null if only certificates are taken
 * @param approvalDevices those whose commands need a second person, {@linkplain HoldScope#tidy tidied} and sorted
 */
public record Policy(
        long version,
        List<RightGrant> grants,
        List<String> limitedTypes,
        @Nullable SignOn signOn,
        List<String> approvalDevices) {
    public static final Policy NONE = new Policy(0, List.of(), List.of(), null, List.of());

    public Policy {
        approvalDevices = ApprovalDevices.of(approvalDevices);
    }

    public Policy withGrants(Collection<RightGrant> all, Collection<String> types) {
        return new Policy(
                version,
                all.stream().distinct().sorted(RightGrant.ORDER).toList(),
                types.stream().distinct().sorted().toList(),
                signOn,
                approvalDevices);
    }

    public Policy numbered(long mapVersion) {
        return new Policy(mapVersion, grants, limitedTypes, signOn, approvalDevices);
    }

    public Policy withSignOn(@Nullable SignOn provider) {
        return new Policy(version, grants, limitedTypes, provider, approvalDevices);
    }

    public Policy withApprovalDevices(Collection<String> tidied) {
        return new Policy(
                version, grants, limitedTypes, signOn, tidied.stream().sorted().toList());
    }

    public boolean requiresApproval(String device) {
        return !approvalDevices.isEmpty() && ApprovalDevices.of(approvalDevices).covers(device);
    }

    /** Whether it has a word on any command. */
    public boolean limitsCommands() {
        return !limitedTypes.isEmpty() || !approvalDevices.isEmpty();
    }

    /** Its own, and those of its groups. */
    public Stream<RightGrant> grantsOf(Identity client) {
        return RightGrant.holdersOf(client).flatMap(this::heldBy);
    }

    /** Whether it signed on under other settings. The server that let it in may have an older map. */
    public boolean endedSessionOf(Identity client) {
        return !client.provider().isEmpty()
                && (signOn == null || !signOn.fingerprint().equals(client.provider()));
    }

    /** The same client, without the groups that have no grant. */
    public Identity essence(Identity client) {
        return client.inGroups(client.groups().stream()
                .filter(group -> heldBy(RightGrant.GROUP + group).findAny().isPresent())
                .toList());
    }

    /** {@code region} is empty if the command's device could be anywhere. */
    public boolean mayCommand(String type, String agent, String region) {
        return !limitedTypes.contains(type)
                || heldBy(RightGrant.TYPE + type)
                        .anyMatch(grant -> grant.coversNames(agent) && grant.coversRegion(region));
    }

    private Stream<RightGrant> heldBy(String holder) {
        int low = 0;
        for (int high = grants.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (grants.get(middle).holder().compareTo(holder) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return grants.subList(low, grants.size()).stream()
                .takeWhile(grant -> grant.holder().equals(holder));
    }

    long footprint() {
        return (long) Footprint.NAME * (limitedTypes.size() + approvalDevices.size())
                + grants.stream()
                        .mapToLong(grant ->
                                Footprint.ITEM + Footprint.ofTexts(grant.holder(), grant.region(), grant.prefix()))
                        .sum();
    }
}
