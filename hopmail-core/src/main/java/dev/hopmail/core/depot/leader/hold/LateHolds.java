package dev.hopmail.core.depot.leader.hold;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import java.nio.charset.StandardCharsets;
import java.util.List;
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

    private static boolean isLocal(HoldScope scope, String region) {
        return !scope.host().isEmpty() || (scope.namesPlace() && !region.isEmpty());
    }

    private static Hold narrowed(Hold hold, String region, String host) {
        HoldScope scope =
                new HoldScope(region, region.isEmpty() ? host : "", hold.scope().device());
        String id = UUID.nameUUIDFromBytes((hold.id() + " " + scope.label()).getBytes(StandardCharsets.UTF_8))
                .toString();
        return new Hold(
                "h-" + id.substring(id.length() - ID_CHARS),
                scope,
                hold.person(),
                hold.reason(),
                hold.caller(),
                hold.placed());
    }
}
