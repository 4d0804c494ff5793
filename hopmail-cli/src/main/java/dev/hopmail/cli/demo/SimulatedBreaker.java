package dev.hopmail.cli.demo;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A breaker behind a webhook that stores ids. It drops every tenth reply after acting, to force retries. */
final class SimulatedBreaker implements AutoCloseable {
    private final HttpServer server;
    private final Set<String> ids = new HashSet<>();
    private final Map<String, Long> incarnations = new HashMap<>();
    private final Map<String, List<Integer>> operations = new HashMap<>();
    private int repeats;

    SimulatedBreaker() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::handle);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
    }

    /** The orders for which it moved on that agent's command, oldest first. */
    synchronized List<Integer> operations(String agent) {
        return List.copyOf(operations.getOrDefault(agent, List.of()));
    }

    synchronized int repeats() {
        return repeats;
    }

    private synchronized void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            JsonNode body = JsonMapper.shared().readTree(exchange.getRequestBody());
            String id = body.get("id").asString();
            String agent = body.get("agent").asString();
            int order = body.get("command").get("order").asInt();
            long incarnation = Long.parseLong(exchange.getRequestHeaders().getFirst("Hopmail-Incarnation"));
            boolean fenced = incarnations.merge(agent, incarnation, Math::max) > incarnation;
            if (ids.contains(id)) {
                repeats++;
                confirm(exchange, order);
            } else if (fenced) {
                exchange.sendResponseHeaders(412, -1);
            } else {
                ids.add(id);
                operations.computeIfAbsent(agent, _ -> new ArrayList<>()).add(order);
                if (ids.size() % 10 != 0) {
                    confirm(exchange, order);
                }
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
