package dev.hopmail.core.cluster;

import dev.hopmail.core.node.Identity;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Who is <b>held</b>. A restore that cannot learn who was revoked after its data holds every host and every client but its own,
 * until an admin admits them. Holds and admissions are entries of {@link ClusterMap#revoked}, so they work at any backup's level,
 * and outlast later restores just as revocations do. Only the newest hold counts.
 */
public final class Admissions {
    public static final Admissions OPEN = new Admissions(Set.of());

    private static final String HOLD = "hold:";
    private static final String ADMIT = "admit:";

    private final Set<String> entries;
    /** That of the newest hold's restore, or 0. */
    private final long era;

    public Admissions(Collection<String> revoked) {
        entries = Set.copyOf(revoked);
        era = revoked.stream()
                .filter(entry -> entry.startsWith(HOLD) && entry.matches(HOLD + "\\d{1,18}"))
                .mapToLong(entry -> Long.parseLong(entry.substring(HOLD.length())))
                .max()
                .orElse(0);
    }

    /** The entries by which that era's restore holds every host and client but its operator. */
    public static List<String> holding(long era, String operator) {
        return List.of(HOLD + era, new Admissions(List.of(HOLD + era)).admitting(operator));
    }

    /** Only a restore by 0.6.0 held servers, which are now revoked instead. Its map may still be in use. */
    private String holdingServer(String name) {
        return HOLD + era + ":" + name;
    }

    /** Whether some restore after that era could not learn what the roster had decided before it. */
    public boolean heldAfter(long earlier) {
        return era > earlier;
    }

    /** The entry that admits whoever has that name. */
    public String admitting(String name) {
        return admittingAll() + ":" + name;
    }

    /** The entry that ends the hold. */
    public String admittingAll() {
        return ADMIT + era;
    }

    /** Whom that entry admits, in words, if it is an admission. */
    public static Optional<String> admittedBy(String entry) {
        int name = entry.indexOf(':', ADMIT.length()) + 1;
        return entry.startsWith(ADMIT) ? Optional.of(name == 0 ? "all" : entry.substring(name)) : Optional.empty();
    }

    public boolean holdsAny() {
        return era != 0 && !entries.contains(admittingAll());
    }

    public boolean holds(Identity identity) {
        return holdsAny() && inDoubt(identity) && !entries.contains(admitting(identity.name()));
    }

    /** No join token outlasts a restore. */
    private boolean inDoubt(Identity identity) {
        return identity.role() == Identity.Role.SERVER
                ? entries.contains(holdingServer(identity.name()))
                : !Names.isTicket(identity);
    }

    /** The entries that admit that map's hosts and servers, and leave clients held. */
    public List<String> admittingMembers(ClusterMap map) {
        return held(map).map(member -> admitting(member.name())).toList();
    }

    /** The names of that map's servers and hosts that wait only to be admitted. */
    public List<String> heldMembers(ClusterMap map) {
        return held(map)
                .filter(member -> !entries.contains(ClusterMap.revocationOf(member)))
                .map(Identity::name)
                .toList();
    }

    private Stream<Identity> held(ClusterMap map) {
        return Stream.concat(
                        map.servers().stream().map(server -> new Identity(Identity.Role.SERVER, server.name())),
                        map.hosts().stream().map(host -> new Identity(Identity.Role.HOST, host.name())))
                .filter(this::holds);
    }

    /** Why that identity, which is revoked or held, is refused. */
    public String refusalOf(Identity identity) {
        return holds(identity) && !entries.contains(ClusterMap.revocationOf(identity))
                ? "the cluster was restored, and cannot tell whether " + identity.name()
                        + " had been revoked. If not, the admin who restored it can run: hopmail credentials admit "
                        + identity.name()
                : "the identity " + identity.name() + " has been revoked";
    }
}
