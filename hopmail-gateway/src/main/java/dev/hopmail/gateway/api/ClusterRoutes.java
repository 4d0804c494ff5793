package dev.hopmail.gateway.api;

import dev.hopmail.api.Limits;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Access;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Quorums;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.gateway.api.EntityTags.Subject;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.gateway.http.HttpProblem;
import dev.hopmail.gateway.status.HostQuery;
import dev.hopmail.gateway.status.StatusFeed;
import dev.hopmail.runtime.net.Addresses;
import dev.hopmail.runtime.operate.DiskTrust;
import dev.hopmail.runtime.operate.DrainProgress;
import dev.hopmail.runtime.operate.Operator;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Status, events, drains and membership. */
final class ClusterRoutes {
    private static final Map<String, Identity.Role> KINDS =
            Map.of("client", Identity.Role.READ, "host", Identity.Role.HOST, "server", Identity.Role.SERVER);

    record EventView(Instant time, String server, String kind, String subject, String text) {}

    record Draining(
            int hosts,
            int empty,
            @Nullable Long agents,
            @Nullable Long parked,
            boolean safe) {}

    private ClusterRoutes() {}

    static List<Route> all(StatusFeed status) {
        return List.of(
                Route.get("/v1/status", call -> status(call, status), "brief"),
                Route.get(
                        "/v1/hosts",
                        call -> listHosts(call, status),
                        "name",
                        "text",
                        "region",
                        "depot",
                        "state",
                        "after",
                        "limit"),
                Route.get("/v1/events", ClusterRoutes::events, "limit"),
                Route.order("/v1/drain", call -> drain(call, true)),
                Route.order("/v1/undrain", call -> drain(call, false)),
                Route.get("/v1/drain", ClusterRoutes::drainProgress),
                Route.order("/v1/hosts", ClusterRoutes::addHosts),
                Route.order("/v1/host-moves", ClusterRoutes::moveHosts),
                Route.order("/v1/group-size", ClusterRoutes::setGroupSize),
                Route.order("/v1/quorum", ClusterRoutes::setQuorum),
                Route.order("/v1/balancing", ClusterRoutes::balanceHosts),
                Route.delete("/v1/hosts/{host}", ClusterRoutes::removeHost).needingTag(),
                Route.order("/v1/servers", ClusterRoutes::addServer),
                Route.get("/v1/servers/{server}", ClusterRoutes::inspectServer),
                Route.delete("/v1/servers/{server}", ClusterRoutes::removeServer, "heir")
                        .needingTag(),
                Route.bareOrder("/v1/servers/{server}/trust-disk", ClusterRoutes::trustDisk, "confirm"),
                Route.post("/v1/revocations", ClusterRoutes::revoke, "confirm"));
    }

    private static Operator operator(Call call) {
        return new Operator(call.client());
    }

    private static void status(Call call, StatusFeed feed) {
        boolean brief = call.queryFlag("brief", false);
        StatusFeed.Poll poll = feed.latest();
        feed.orders(poll).ifPresent(count -> call.offerTag(Subject.CLUSTER, count));
        poll.document(brief, Access.readsAll(call.caller(), call.door().policy()))
                .respond(call.context());
    }

    private static void listHosts(Call call, StatusFeed feed) {
        HostQuery query = new HostQuery(
                call.query("name"),
                call.query("text"),
                call.query("region"),
                call.queryNumber("depot", 0, Integer.MAX_VALUE),
                call.queryChoice("state", HostQuery.State.values()),
                call.query("after"),
                call.queryNumber("limit", 100, 1_000));
        feed.latest().hosts(query).respond(call.context());
    }

    private static void setGroupSize(Call call) {
        Fields body = call.body("size");
        long size = body.integer("size");
        call.operator(size).ask(new RosterRequest.SetGroupSize(Math.clamp(size, Integer.MIN_VALUE, Integer.MAX_VALUE)));
        call.context().status(202);
    }

    private static void setQuorum(Call call) {
        Fields body = call.body("kind", "regions", "acceptLoss");
        boolean near = Quorums.choosesNear(
                body.text("kind"), body.has("acceptLoss") && body.bool("acceptLoss"), "\"acceptLoss\": true");
        List<String> regions = body.has("regions") ? body.texts("regions") : List.of();
        body.require(body.has("regions") != regions.isEmpty(), "regions", "left out, or a list of at least one region");
        call.operator(near, regions).ask(new RosterRequest.SetNear(regions, near));
        call.context().status(202);
    }

    private static void events(Call call) {
        int limit = call.queryNumber("limit", 100, 10_000);
        List<EventView> events = call.client().events().join().reversed().stream()
                .limit(limit)
                .map(e -> new EventView(AgentView.time(e.micros()), e.server(), e.kind(), e.subject(), e.text()))
                .toList();
        call.answer(Map.of("events", events));
    }

    private static void drain(Call call, boolean draining) {
        Fields body = call.body("hosts", "region");
        body.require(body.has("hosts") != body.has("region"), "hosts", "given, or else region, but not both");
        Operator giver = call.operator(body.has("hosts") ? body.texts("hosts") : body.text("region"));
        if (body.has("region")) {
            giver.prepare(() -> giver.hostsOf(body.text("region")));
        }
        List<String> hosts = body.has("hosts") ? body.texts("hosts") : giver.hostsOf(body.text("region"));
        body.require(!hosts.isEmpty(), "hosts", "a list of at least one host");
        giver.drain(hosts, draining);
        call.context().status(draining ? 202 : 204);
    }

    /** The roster names the hosts, because a supervisor's map may not show a drain that has just been accepted. */
    private static void drainProgress(Call call) {
        List<String> hosts = operator(call).map().hosts().stream()
                .filter(ClusterMap.Host::draining)
                .map(ClusterMap.Host::name)
                .toList();
        DrainProgress progress = operator(call).drainProgress(hosts);
        boolean safe = !hosts.isEmpty() && progress.empty() == hosts.size();
        boolean known = progress.unknown() == 0;
        call.answer(new Draining(
                hosts.size(),
                progress.empty(),
                known ? progress.agents() : null,
                known ? progress.parked() : null,
                safe));
    }

    private static void addHosts(Call call) {
        Fields body = call.body("hosts", "newDistrict");
        List<ClusterMap.Host> hosts = body.objects("hosts", List.of("name", "region", "machine")).stream()
                .map(host -> new ClusterMap.Host(
                        host.text("name"), host.text("region").strip(), host.text("machine"), 0, false))
                .toList();
        body.require(!hosts.isEmpty(), "hosts", "a list of at least one host");
        boolean newDistrict = body.has("newDistrict") && body.bool("newDistrict");
        call.operator(hosts, newDistrict).addHosts(hosts, newDistrict);
        call.context().status(204);
    }

    private static void moveHosts(Call call) {
        Fields body = call.body("hosts", "depot", "newDistrict");
        List<String> hosts = body.texts("hosts");
        body.require(!hosts.isEmpty(), "hosts", "a list of at least one host");
        boolean newDistrict = body.has("newDistrict") && body.bool("newDistrict");
        body.require(body.has("depot") != newDistrict, "depot", "given, or else newDistrict, but not both");
        long depot = newDistrict ? 0 : body.integer("depot");
        body.require(newDistrict || (depot > 0 && depot <= Integer.MAX_VALUE), "depot", "the id of a depot");
        call.operator(hosts, depot).moveHosts(hosts, (int) depot);
        call.context().status(202);
    }

    private static void balanceHosts(Call call) {
        boolean on = call.body("on").bool("on");
        call.operator(on).balanceHosts(on);
        call.context().status(204);
    }

    private static void removeHost(Call call) {
        call.operator().removeHosts(List.of(call.context().pathParam("host")));
        call.context().status(204);
    }

    private static void addServer(Call call) {
        Fields body = call.body("name", "address", "region", "machine", "site", "spare");
        String address = body.text("address").strip();
        Addresses.parse(address);
        var server = new ClusterMap.Server(
                body.text("name"),
                address,
                body.text("region").strip(),
                body.text("machine"),
                body.has("site") ? body.text("site") : "");
        boolean spare = body.has("spare") && body.bool("spare");
        call.operator(server, spare).addServer(server, spare);
        call.context().status(204);
    }

    private static void removeServer(Call call) {
        call.operator().removeServer(call.context().pathParam("server"), call.query("heir"));
        call.context().status(202);
    }

    private static void inspectServer(Call call) {
        String server = call.context().pathParam("server");
        call.offerTag(Subject.server(server), boot(call, server));
        call.answer(Map.of("name", server));
    }

    /** Shortened to fit a tag. The roster's count cannot serve here, since the roster may be what is stalled. */
    private static long boot(Call call, String server) {
        return operator(call)
                        .boot(server)
                        .join()
                        .orElseThrow(() -> HttpProblem.invalid("no running server is named " + server))
                >>> 8;
    }

    private static void trustDisk(Call call) {
        String server = call.context().pathParam("server");
        long tagged = call.tags().count(Subject.server(server), call.ifMatch());
        DiskTrust word = call.queryFlag("confirm", false) ? DiskTrust.CURRENT : DiskTrust.UNCONFIRMED;
        Map<String, List<String>> trusted = operator(call).trustDisks(List.of(server), word, () -> {
            if (tagged != boot(call, server)) {
                throw HttpProblem.staleTag(server + " has restarted since that ETag was read, perhaps on another disk");
            }
        });
        call.answer(Map.of("groups", trusted.getOrDefault(server, List.of())));
    }

    private static void revoke(Call call) {
        Fields body = call.body("kind", "name");
        Identity.Role role = KINDS.get(body.text("kind"));
        if (role == null) {
            throw HttpProblem.invalid("kind must be client, host or server");
        }
        Identity identity = new Identity(role, Limits.checkName("a revoked identity's", body.text("name")));
        body.require(!identity.name().isBlank(), "name", "the name in a certificate");
        if (!call.queryFlag("confirm", false)) {
            requireKind(identity, new Topology(operator(call).map()));
        }
        operator(call).revoke(identity);
        call.context().status(204);
    }

    /** After a slip, whoever was meant would go on. */
    private static void requireKind(Identity identity, Topology topology) {
        String name = identity.name();
        String known = topology.server(name) != null ? "server" : topology.host(name) != null ? "host" : "client";
        if (KINDS.get(known) != identity.role() && !topology.revokes(identity)) {
            throw HttpProblem.of(
                    Problem.CONFLICT,
                    (known.equals("client") ? "no host or server is named " + name : name + " is a " + known)
                            + "; check the kind and the name, or add ?confirm=true if both are right");
        }
    }
}
