package dev.hopmail.gateway.api;

import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.cluster.RightGrant;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Right;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.gateway.api.EntityTags.Subject;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.runtime.operate.Operator;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Who the caller is, and who has been granted what. */
final class RightRoutes {
    /** {@code rights} are those of its role. */
    record Who(
            String name,
            Identity.Role role,
            String authority,
            List<Right> rights,
            List<String> groups,
            List<RightGrant> grants) {}

    record Rights(List<RightGrant> grants, List<String> limitedTypes, List<String> approvalDevices) {}

    private RightRoutes() {}

    static List<Route> all(String authority) {
        return List.of(
                Route.get("/v1/whoami", call -> whoami(call, authority)),
                Route.get("/v1/rights", RightRoutes::list),
                Route.order("/v1/rights/grant", call -> change(call, true)),
                Route.order("/v1/rights/remove", call -> change(call, false)));
    }

    private static void whoami(Call call, String authority) {
        Identity caller = call.caller();
        call.answer(new Who(
                caller.name(),
                caller.role(),
                authority,
                Arrays.stream(Right.values())
                        .filter(right -> right.grantable() && caller.has(right))
                        .toList(),
                caller.groups(),
                call.door().policy().grantsOf(caller).toList()));
    }

    private static void list(Call call) {
        CompletableFuture<Long> count = call.client().rosterOrders();
        Policy policy = new Operator(call.client()).map().rules();
        call.offerTag(Subject.CLUSTER, count.join());
        call.answer(new Rights(policy.grants(), policy.limitedTypes(), policy.approvalDevices()));
    }

    private static void change(Call call, boolean given) {
        Fields body = call.body("holder", "rights", "region", "prefix", "undeployed");
        List<RightGrant> grants =
                RightGrant.of(body.text("holder"), body.texts("rights"), limit(body, "region"), limit(body, "prefix"));
        boolean undeployed = body.has("undeployed") && body.bool("undeployed");
        call.operator(grants, undeployed).changePolicy(new RosterRequest.GrantRights(grants, given, undeployed));
        call.context().status(204);
    }

    /** An empty one or a null is most likely a variable that was never set, and would grant the right everywhere. */
    private static String limit(Fields body, String name) {
        if (!body.names(name)) {
            return "";
        }
        body.require(!body.text(name).isEmpty(), name, "left out, or else not empty");
        return body.text(name);
    }
}
