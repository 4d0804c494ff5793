package dev.hopmail.gateway.api;

import io.javalin.http.HandlerType;
import java.util.List;
import java.util.function.Consumer;

/**
 * One operation of the API. {@link RouteRights} has the right that it needs.
 *
 * @param query the query parameters that it takes; any other is refused
 * @param sends whether each of its problems must say what became of the mail
 * @param takesTag whether it obeys {@code If-Match}; any other that is no GET refuses the header
 */
public record Route(
        HandlerType method,
        String path,
        List<String> query,
        int bodyBytes,
        boolean sends,
        boolean takesTag,
        Consumer<Call> handler) {
    private static final int JSON_BYTES = 8 << 20;

    static Route get(String path, Consumer<Call> handler, String... query) {
        return new Route(HandlerType.GET, path, List.of(query), 0, false, false, handler);
    }

    static Route post(String path, Consumer<Call> handler, String... query) {
        return new Route(HandlerType.POST, path, List.of(query), JSON_BYTES, false, false, handler);
    }

    static Route put(String path, Consumer<Call> handler) {
        return new Route(HandlerType.PUT, path, List.of(), JSON_BYTES, false, false, handler);
    }

    static Route delete(String path, Consumer<Call> handler, String... query) {
        return new Route(HandlerType.DELETE, path, List.of(query), 0, false, false, handler);
    }

    static Route send(HandlerType method, String path, Consumer<Call> handler) {
        return new Route(method, path, List.of(), JSON_BYTES, true, false, handler);
    }

    /** An order is refused without a tag, before its body is judged. */
    static Route order(String path, Consumer<Call> handler) {
        return post(path, handler).needingTag();
    }

    Route needingTag() {
        return new Route(method, path, query, bodyBytes, sends, true, call -> {
            call.requireTag();
            handler.accept(call);
        });
    }

    /** Refuses a body with any field, which its caller would think obeyed. */
    private Route withoutFields() {
        return new Route(method, path, query, bodyBytes, sends, takesTag, call -> {
            call.requireNoFields();
            handler.accept(call);
        });
    }

    /** An order that has nothing in its body. */
    static Route bareOrder(String path, Consumer<Call> handler, String... query) {
        return post(path, handler, query).withoutFields().needingTag();
    }

    /** The same read, with one parameter that is too long for a URL in its body. */
    Route withInBody(String parameter, Consumer<Call> other) {
        List<String> rest =
                query.stream().filter(name -> !name.equals(parameter)).toList();
        return new Route(HandlerType.POST, path, rest, JSON_BYTES, sends, takesTag, other);
    }

    Route takingTag() {
        return new Route(method, path, query, bodyBytes, sends, true, handler);
    }
}
