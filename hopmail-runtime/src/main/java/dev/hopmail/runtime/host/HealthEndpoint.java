package dev.hopmail.runtime.host;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hopmail.runtime.net.Addresses;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.function.BooleanSupplier;

/** Plain HTTP for a supervisor: {@code /healthz} answers while the process lives, {@code /readyz} while its depot hears it. */
final class HealthEndpoint implements AutoCloseable {
    private final HttpServer server;

    HealthEndpoint(String address, BooleanSupplier ready, BooleanSupplier expired) {
        try {
            server = HttpServer.create(Addresses.resolve(address), 16);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot serve health checks on " + address + ": " + e.getMessage(), e);
        }
        server.createContext("/", exchange -> {
            switch (exchange.getRequestURI().getPath()) {
                case "/healthz" -> answer(exchange, 200, "ok");
                case String path
                when path.equals("/readyz") && expired.getAsBoolean() ->
                    answer(exchange, 503, "its certificate has expired");
                case "/readyz" -> {
                    boolean joined = ready.getAsBoolean();
                    answer(exchange, joined ? 200 : 503, joined ? "ready" : "waiting for the depot");
                }
                default -> answer(exchange, 404, "ask for /healthz or /readyz");
            }
        });
        // A thread for each, so that a caller that stalls holds up no other.
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    private static void answer(HttpExchange exchange, int status, String text) throws IOException {
        try (exchange) {
            byte[] body = (text + "\n").getBytes(StandardCharsets.UTF_8);
            boolean head = exchange.getRequestMethod().equals("HEAD");
            exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
            exchange.sendResponseHeaders(status, head ? -1 : body.length);
            if (!head) {
                exchange.getResponseBody().write(body);
            }
        }
    }

    int port() {
        return server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
