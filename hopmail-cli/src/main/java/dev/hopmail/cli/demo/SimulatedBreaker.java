package dev.hopmail.cli.demo;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Payload;
import dev.hopmail.bench.breaker.Breaker;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The bench's {@link Breaker} behind a webhook. It drops every tenth reply after acting, to force retries. */
final class SimulatedBreaker implements AutoCloseable {
    private final HttpServer server;
    private final Breaker breaker = new Breaker();
    private int operated;

    SimulatedBreaker() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::handle);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
    }

    /** The orders for which it moved on that agent's command, oldest first. */
    List<Integer> operations(String agent) {
        return breaker.operations().stream()
                .map(Breaker.Operation::command)
                .filter(command -> command.agent().equals(agent))
                .map(command -> command.payload().as(Integer.class))
                .toList();
    }

    int repeats() {
        return Math.toIntExact(breaker.repeats());
    }

    private synchronized void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            JsonNode body = JsonMapper.shared().readTree(exchange.getRequestBody());
            int order = body.get("command").get("order").asInt();
            long repeats = breaker.repeats();
            Connector.Result result = breaker.perform(new Connector.Command(
                    body.get("id").asString(),
                    body.get("agent").asString(),
                    Long.parseLong(exchange.getRequestHeaders().getFirst("Hopmail-Incarnation")),
                    body.get("device").asString(),
                    Payload.of(order)));
            if (!result.confirmed()) {
                exchange.sendResponseHeaders(412, -1);
            } else if (breaker.repeats() > repeats || ++operated % 10 != 0) {
                confirm(exchange, order);
            }
        }
    }

    private static void confirm(HttpExchange exchange, int order) throws IOException {
        byte[] text = Integer.toString(order).getBytes(StandardCharsets.UTF_8);
        exchange.sendResponseHeaders(200, text.length);
        exchange.getResponseBody().write(text);
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
