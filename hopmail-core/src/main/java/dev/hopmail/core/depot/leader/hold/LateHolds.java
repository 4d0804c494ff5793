package dev.hopmail.core.depot.leader.hold;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.core.hold.HoldBook;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Confines the holds that a host hands in after an operator has reviewed a restore. Other hosts have been switching without
 * them by then, and a stolen key must not stop the fleet.
 */
final class LateHolds {
    private static final int ID_CHARS = 12;

    private LateHolds() {}

    /** To the host's region, and not to itself, or a region that returns would bring a hold for each of its hosts. */
    static List<Hold> confined(List<Hold> offered, String region, String host) {
        return offered.stream()
                .filter(hold -> hold.scope().coversHost(region, host))
                .map(hold -> isLocal(hold.scope(), region) ? hold : narrowed(hold, region, host))
                .toList();
    }

    /**
     * For a host that has handed in its holds, and then brings others. It may have its old disk back, or its key may be stolen.
     * One hold on that host keeps all that they would have stopped there.
     */
    static Optional<Hold> onItself(String host, List<Hold> offered, HoldBook book) {
        HoldScope itself = HoldScope.ofHost(host);
        return offered.stream()
                .filter(book::lacks)
                .map(first -> new Hold(
                        idOf(first, itself),
                        itself,
                        first.person(),
                        "its host has found more holds from before the restore, so check its devices' permits",
                        host,
                        first.placed()))
                .findFirst()
                .filter(book::lacks)
                .filter(_ -> book.active()
                        .on("")
                        .noneMatch(other ->
                                other.scope().equals(itself) && other.caller().equals(host)));
    }

    private static boolean isLocal(HoldScope scope, String region) {
        return !scope.host().isEmpty() || (scope.namesPlace() && !region.isEmpty());
    }

    private static Hold narrowed(Hold hold, String region, String host) {
        HoldScope scope =
                new HoldScope(region, region.isEmpty() ? host : "", hold.scope().device());
        return new Hold(
                idOf(hold, scope), scope, hold.person(), hold.reason(), hold.caller(), hold.placed(), hold.confined());
    }

    private static String idOf(Hold hold, HoldScope narrowed) {
        String id = UUID.nameUUIDFromBytes((hold.id() + " " + narrowed.label()).getBytes(StandardCharsets.UTF_8))
                .toString();
        return "h-" + id.substring(id.length() - ID_CHARS);
    }
}
