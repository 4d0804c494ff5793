package dev.hopmail.gateway.api;

import dev.hopmail.core.node.Right;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The right that each route asks of its caller before it reads a body. The cluster then checks the grant's limits. The
 * gateway answers only routes of {@link Right#STATUS} by itself, and that right has no limits.
 */
final class RouteRights {
    private static final Map<Right, List<String>> ROUTES = Map.of(
            Right.STATUS,
            List.of(
                    "GET /v1/whoami",
                    "GET /v1/status",
                    "GET /v1/era",
                    "GET /v1/hosts",
                    "GET /v1/drain",
                    "GET /v1/servers/{server}",
                    "GET /v1/devices",
                    "GET /v1/holds",
                    "GET /v1/locks",
                    "GET /v1/bundles",
                    "GET /v1/feeds",
                    "GET /v1/grants",
                    "GET /v1/rights",
                    "GET /v1/upgrade",
                    "GET /v1/upgrade/processes"),
            Right.READ,
            List.of(
                    "GET /v1/agents",
                    "GET /v1/agent-names",
                    "GET /v1/agents/{agent}",
                    "GET /v1/agents/{agent}/location",
                    "GET /v1/agents/{agent}/state",
                    "GET /v1/agents/{agent}/lanes",
                    "GET /v1/agents/{agent}/sources",
                    "GET /v1/agents/{agent}/diagnosis",
                    "GET /v1/agents/{agent}/failures/{id}",
                    "GET /v1/agents/{agent}/history",
                    "GET /v1/retry",
                    "GET /v1/broadcasts/{id}",
                    "GET /v1/feeds/{feed}",
                    "POST /v1/feeds/{feed}",
                    "GET /v1/why",
                    "GET /v1/audit",
                    "GET /v1/audit/feed",
                    "GET /v1/events"),
            Right.SEND,
            List.of(
                    "POST /v1/lanes",
                    "POST /v1/lanes/open",
                    "POST /v1/lanes/send",
                    "POST /v1/lanes/close",
                    "DELETE /v1/lanes/{lane}",
                    "PUT /v1/lanes/{lane}/messages/{number}",
                    "POST /v1/lanes/{lane}/messages",
                    "GET /v1/lanes/{lane}/messages/{number}/reply",
                    "POST /v1/mail"),
            Right.OPERATE,
            List.of(
                    "POST /v1/agents",
                    "POST /v1/agents/{agent}/move",
                    "POST /v1/agents/{agent}/pause",
                    "POST /v1/agents/{agent}/resume",
                    "POST /v1/agents/{agent}/retry",
                    "POST /v1/agents/{agent}/skip",
                    "POST /v1/agents/{agent}/resend",
                    "POST /v1/agents/{agent}/retire",
                    "POST /v1/agents/{agent}/resolve",
                    "POST /v1/agents/{agent}/withdraw",
                    "POST /v1/agents/{agent}/recall",
                    "POST /v1/agents/{agent}/purge",
                    "POST /v1/agents/{agent}/close-lanes",
                    "POST /v1/agents/{agent}/forget-sources",
                    "POST /v1/retry",
                    "PUT /v1/broadcasts/{id}",
                    "POST /v1/drain",
                    "POST /v1/undrain"),
            Right.HOLD,
            List.of("POST /v1/holds", "DELETE /v1/holds/{id}", "POST /v1/unlock"),
            Right.APPROVE,
            List.of("GET /v1/approvals", "POST /v1/approvals"),
            Right.DEPLOY,
            List.of(
                    "POST /v1/bundles",
                    "POST /v1/bundles/{version}/activate",
                    "POST /v1/canaries",
                    "POST /v1/canaries/{id}/promote",
                    "POST /v1/canaries/{id}/withdraw"),
            Right.ADMINISTER,
            List.of(
                    "POST /v1/hosts",
                    "DELETE /v1/hosts/{host}",
                    "POST /v1/host-moves",
                    "POST /v1/servers",
                    "DELETE /v1/servers/{server}",
                    "POST /v1/servers/{server}/trust-disk",
                    "POST /v1/group-size",
                    "POST /v1/quorum",
                    "POST /v1/balancing",
                    "POST /v1/devices/assign",
                    "POST /v1/devices/unassign",
                    "POST /v1/devices/require-approval",
                    "POST /v1/revocations",
                    "POST /v1/grants/allow",
                    "POST /v1/grants/remove",
                    "POST /v1/rights/grant",
                    "POST /v1/rights/remove",
                    "POST /v1/upgrade/finalize"));

    private RouteRights() {}

    /** Empty if nobody has decided, which a test forbids. */
    static Optional<Right> of(Route route) {
        return ROUTES.entrySet().stream()
                .filter(routes -> routes.getValue().contains(route.method() + " " + route.path()))
                .map(Map.Entry::getKey)
                .findAny();
    }
}
