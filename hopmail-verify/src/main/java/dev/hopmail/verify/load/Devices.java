package dev.hopmail.verify.load;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hopmail.verify.agent.Witness;
import dev.hopmail.verify.evidence.Evidence.Operation;
import dev.hopmail.verify.evidence.Evidence.Reaction;
import dev.hopmail.verify.evidence.Recorder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Two webhook endpoints that write down each command, and stand for a pair of devices at each host:
 * {@code /ids} follows the rules for a device that stores ids, and
 * {@code /plain} acts on whatever it is sent. Both refuse a few commands, and hang up instead of giving a few answers.
 * Neither minds a deadline, so a late attempt shows. {@code /read} reads the first.
 */
public final class Devices implements AutoCloseable {
    private static final double REFUSED_SHARE = 0.05;
    private static final double UNANSWERED_SHARE = 0.03;
    private static final int NO_ANSWER = 0;

    private final Recorder recorder;
    private final Random random;
    private final HttpServer server;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<List<String>, Integer> firstAnswers = new HashMap<>();
    private final Map<List<String>, Long> incarnations = new HashMap<>();
    private final Set<String> acted = new HashSet<>();
    private long operations;

    private record Answer(int status, long place) {}

    public Devices(InetSocketAddress address, Recorder recorder, long seed) throws IOException {
        this.recorder = recorder;
        random = new Random(seed);
        try {
            server = HttpServer.create(address, 1_024);
        } catch (IOException e) {
            throw new IOException("the devices cannot listen on " + address + ": " + e.getMessage(), e);
        }
        server.createContext("/ids", exchange -> serve(exchange, true));
        server.createContext("/read", exchange -> serve(exchange, true));
        server.createContext("/plain", exchange -> serve(exchange, false));
        server.setExecutor(threads);
        server.start();
    }

    /** The connector settings for hosts on this machine. */
    public Map<String, String> localConnectors() {
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        return Map.of(
                Witness.CONNECTOR + ".url", url + "/ids",
                Witness.CONNECTOR + ".read_url", url + "/read",
                Witness.CONNECTOR + ".stores_ids", "true",
                Witness.PLAIN_CONNECTOR + ".url", url + "/plain");
    }

    /** What an operator would find on looking at the device. */
    synchronized boolean hasActed(String effect) {
        return acted.contains(effect);
    }

    private void serve(HttpExchange exchange, boolean storesIds) throws IOException {
        try (exchange) {
            JsonNode body =
                    JsonMapper.shared().readTree(exchange.getRequestBody().readAllBytes());
            long incarnation = Long.parseLong(exchange.getRequestHeaders().getFirst("Hopmail-Incarnation"));
            String host =
                    URLDecoder.decode(exchange.getRequestHeaders().getFirst("Hopmail-Host"), StandardCharsets.UTF_8);
            String deadline = exchange.getRequestHeaders().getFirst("Hopmail-Deadline");
            Answer answer = react(
                    storesIds,
                    host,
                    body,
                    incarnation,
                    deadline == null ? 0 : Instant.parse(deadline).toEpochMilli());
            if (answer.status() == 200) {
                byte[] value = JsonMapper.shared().writeValueAsBytes(answer.place());
                exchange.getResponseHeaders().set("Content-Type", "application/json");
                exchange.sendResponseHeaders(200, value.length);
                exchange.getResponseBody().write(value);
            } else if (answer.status() != NO_ANSWER) {
                exchange.sendResponseHeaders(answer.status(), -1);
            }
        }
    }

    private synchronized Answer react(boolean storesIds, String host, JsonNode body, long incarnation, long deadline) {
        String id = body.path("id").asString();
        String agent = body.path("agent").asString();
        List<String> key = List.of(host, id);
        Reaction reaction;
        int status;
        String device = body.path("device").asString();
        if (device.equals(Witness.STUBBORN)) {
            reaction = Reaction.BUSY;
            status = 429;
        } else if (body.has("query")) {
            reaction = Reaction.READ;
            status = 200;
        } else if (storesIds && firstAnswers.containsKey(key)) {
            reaction = Reaction.REPEATED;
            status = firstAnswers.get(key);
        } else if (storesIds && incarnation < incarnations.merge(List.of(host, agent), incarnation, Math::max)) {
            reaction = Reaction.FENCED;
            status = 412;
        } else {
            reaction = random.nextDouble() < REFUSED_SHARE ? Reaction.REFUSED : Reaction.ACTED;
            status = reaction == Reaction.ACTED ? 204 : 422;
            firstAnswers.put(key, status);
        }
        if (reaction == Reaction.ACTED) {
            acted.add(id);
        }
        String token =
                body.path(body.has("query") ? "query" : "command").path("token").asString();
        boolean answered = random.nextDouble() >= UNANSWERED_SHARE;
        recorder.operated(new Operation(
                storesIds,
                host,
                id,
                agent,
                incarnation,
                device,
                token,
                reaction,
                System.currentTimeMillis(),
                deadline,
                answered));
        return new Answer(answered ? status : NO_ANSWER, operations++);
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }
}
