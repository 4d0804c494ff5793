package dev.hopmail.gateway.api;

import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentFilter;
import dev.hopmail.gateway.http.Fields;
import java.util.List;
import java.util.Map;

/** Sending one message to every agent that matches a filter. */
final class BroadcastRoutes {
    static final List<Route> ALL = List.of(
            Route.put("/v1/broadcasts/{id}", BroadcastRoutes::send),
            Route.get(
                    "/v1/broadcasts/{id}",
                    call -> call.answer(call.client().broadcastStatus(id(call)).join())));

    private BroadcastRoutes() {}

    private static String id(Call call) {
        return call.context().pathParam("id");
    }

    private static void send(Call call) {
        Fields body = call.body("filter", "message");
        Fields wanted = body.object("filter", List.of("prefix", "type", "host", "region", "tags"));
        AgentFilter filter = new AgentFilter(
                        condition(wanted, "prefix"),
                        condition(wanted, "type"),
                        condition(wanted, "host"),
                        condition(wanted, "region"),
                        Map.of())
                .withTags(wanted.names("tags") ? wanted.texts("tags") : List.of());
        Payload message = Payloads.read(body.object("message", Payloads.FIELDS));
        call.answer(call.client().broadcast(id(call), filter, message).join());
    }

    /** An empty one or a null is most likely a variable that was never set, and would reach every agent. */
    private static String condition(Fields filter, String name) {
        if (!filter.names(name)) {
            return "";
        }
        filter.require(!filter.text(name).isEmpty(), name, "left out, or else not empty");
        return filter.text(name);
    }
}
