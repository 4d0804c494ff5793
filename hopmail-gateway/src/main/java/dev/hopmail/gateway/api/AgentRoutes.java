package dev.hopmail.gateway.api;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.Location;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest.Verb;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.mail.Digests;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.gateway.api.EntityTags.Subject;
import dev.hopmail.gateway.http.Fields;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Creating, finding, reading and operating agents. */
final class AgentRoutes {
    static final List<Route> ALL = List.of(
            Route.get(
                    "/v1/agents",
                    AgentRoutes::list,
                    "after",
                    "limit",
                    "prefix",
                    "type",
                    "host",
                    "region",
                    "tag",
                    "phase"),
            Route.get(
                    "/v1/agent-names", AgentRoutes::find, "after", "limit", "prefix", "type", "host", "region", "tag"),
            Route.post("/v1/agents", AgentRoutes::create),
            Route.get("/v1/agents/{agent}", AgentRoutes::inspect),
            Route.get("/v1/agents/{agent}/location", AgentRoutes::locate),
            Route.get("/v1/agents/{agent}/state", AgentRoutes::state, "wait", "base64"),
            Route.order("/v1/agents/{agent}/move", AgentRoutes::move),
            Route.order("/v1/agents/{agent}/resolve", AgentRoutes::resolve),
            Route.order(
                    "/v1/agents/{agent}/withdraw",
                    call -> call.finish(
                            call.order(Verb.WITHDRAW, call.body("effect").text("effect")))),
            Route.get("/v1/agents/{agent}/lanes", AgentRoutes::lanes),
            Route.order("/v1/agents/{agent}/close-lanes", AgentRoutes::closeLanes),
            Route.order("/v1/agents/{agent}/recall", AgentRoutes::recall),
            action("purge", Verb.PURGE),
            action("pause", Verb.PAUSE),
            action("resume", Verb.RESUME),
            action("retire", Verb.RETIRE));

    /** One for the whole heap. */
    private static final ListingRoom LISTINGS = new ListingRoom(Duration.ofSeconds(5));

    record Page(List<AgentView> agents, @Nullable String next) {}

    record Names(List<String> names, @Nullable String next) {}

    record State(Location location, Map<String, Value> values) {}

    /** Converted as it is written out, so that a large state is never in memory twice. */
    record Value(byte[] bytes, boolean base64) {
        @JsonValue
        Map<String, Object> json() {
            return base64 ? Payloads.raw(bytes) : Payloads.value(bytes);
        }
    }

    private AgentRoutes() {}

    private static Route action(String word, Verb verb) {
        return Route.bareOrder("/v1/agents/{agent}/" + word, call -> call.finish(call.order(verb, "")));
    }

    private static void list(Call call) {
        int limit = call.queryNumber("limit", 100, 1000);
        var request = new ServerRequest.ListAgents(
                call.query("after"),
                limit + 1,
                filter(call),
                call.queryChoice("phase", AgentInfo.Phase.values()),
                false);
        List<AgentInfo> found = LISTINGS.forAgents(
                limit + 1, () -> call.await(call.client().agents(request), all -> (long) Footprint.AGENT * all.size()));
        EntityTags tags = call.tags();
        List<AgentView> page = found.stream()
                .limit(limit)
                .map(info -> AgentView.of(info, tags))
                .toList();
        call.answer(new Page(page, found.size() > limit ? page.getLast().name() : null));
    }

    private static void find(Call call) {
        int limit = call.queryNumber("limit", 10_000, 100_000);
        List<String> found = LISTINGS.forNames(
                limit + 1,
                () -> call.await(
                        call.client().find(filter(call), call.query("after"), limit + 1),
                        names -> names.stream()
                                .mapToLong(name -> Footprint.ITEM + name.length())
                                .sum()));
        call.answer(
                found.size() > limit
                        ? new Names(found.subList(0, limit), found.get(limit - 1))
                        : new Names(found, null));
    }

    private static AgentFilter filter(Call call) {
        return new AgentFilter(
                        call.query("prefix"), call.query("type"), call.query("host"), call.query("region"), Map.of())
                .withTags(call.context().queryParams("tag"));
    }

    private static void create(Call call) {
        Fields body = call.body("name", "type", "host", "message");
        String name = Limits.checkName("an agent's", body.text("name"));
        Payload message = body.has("message") ? Payloads.read(body.object("message", Payloads.FIELDS)) : null;
        String type = body.text("type");
        String host = body.optionalText("host");
        long token = call.token(type, String.valueOf(host), message == null ? 0 : Digests.of(message));
        call.client().create(name, type, host, message, () -> token).join();
        call.answer(201, Map.of("name", name));
    }

    private static void inspect(Call call) {
        AgentInfo info = call.client().inspect(call.agent()).join();
        call.offerTag(Subject.agent(info.name()), info.orders());
        call.answer(AgentView.of(info, call.tags()));
    }

    private static void locate(Call call) {
        call.answer(call.client().locate(call.agent()).join());
    }

    private static void state(Call call) {
        boolean base64 = call.queryFlag("base64", false);
        AgentState state = call.await(
                call.client().state(call.agent(), call.queryFlag("wait", true), call.share()::cover),
                read -> read.values().values().stream()
                        .mapToLong(value -> Footprint.ITEM + value.length)
                        .sum());
        Map<String, Value> values = new TreeMap<>();
        Set<String> raw = new HashSet<>(state.rawKeys());
        state.values().forEach((key, bytes) -> values.put(key, new Value(bytes, base64 || raw.contains(key))));
        call.answer(new State(state.location(), values));
    }

    private static void move(Call call) {
        Answer moved = call.order(Verb.MOVE, call.body("host").text("host")).join();
        call.answer(((AgentAnswer.Located) moved).location());
    }

    private static void resolve(Call call) {
        Fields body = call.body("effect", "acted", "hostIsOff", "pathIsClear");
        String effect = body.text("effect");
        boolean acted = body.bool("acted");
        boolean hostIsOff = body.has("hostIsOff") && body.bool("hostIsOff");
        Verb denial = Verb.notActed(hostIsOff, body.has("pathIsClear") && body.bool("pathIsClear"));
        call.finish(call.order(acted ? Verb.RESOLVE_ACTED : denial, effect));
    }

    private static void lanes(Call call) {
        call.answer(Map.of("lanes", call.client().lanes(call.agent()).join()));
    }

    private static void closeLanes(Call call) {
        call.finish(call.order(
                Verb.CLOSE_LANES,
                Limits.checkName("a sender's", call.body("sender").text("sender"))));
    }

    private static void recall(Call call) {
        Fields body = call.body("receiver", "discard");
        String receiver = body.has("receiver") ? Limits.checkName("an agent's", body.text("receiver")) : "";
        call.finish(call.order(body.has("discard") && body.bool("discard") ? Verb.DISCARD : Verb.RECALL, receiver));
    }
}
