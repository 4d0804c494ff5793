package dev.hopmail.verify.load;

import dev.hopmail.client.AgentState;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Location;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.runtime.net.Addresses;
import dev.hopmail.runtime.tls.Credentials;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Witness;
import dev.hopmail.verify.evidence.Evidence.Via;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The HTTP API, as its manual describes it. Each request goes to a server drawn at random. */
final class HttpDoor implements Door<String>, AutoCloseable {
    private static final JsonMapper JSON = JsonMapper.shared();
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final List<String> addresses;
    private final HttpClient http;

    HttpDoor(List<String> addresses, Path credentials) {
        this.addresses = addresses.stream().map(HttpDoor::asInUrl).toList();
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(Credentials.load(credentials).sslContext())
                .connectTimeout(PATIENCE)
                .build();
    }

    /** The JDK's client refuses some machines' names. A server is known by its certificate's role, so its address will do. */
    private static String asInUrl(String address) {
        return URI.create("https://" + address).getHost() != null
                ? address
                : Names.address(Addresses.resolve(address).getAddress().getHostAddress(), Names.portOf(address));
    }

    @Override
    public Via via() {
        return Via.HTTP;
    }

    @Override
    public Opened<String> open(String sender, String agent) {
        Map<String, String> body = Map.of("agent", agent, "sender", sender);
        HttpResponse<byte[]> response = exchange("POST", "/v1/lanes", body);
        while (response.statusCode() == 428 || response.statusCode() == 412) {
            response = exchange("POST", "/v1/lanes", body, tagOf(response));
        }
        JsonNode lane = read(response);
        return new Opened<>(
                lane.required("id").asString(), lane.required("next").asLong());
    }

    @Override
    public Receipt post(String lane, long number, Errand errand) {
        try {
            return receiptOf(
                    JSON.readTree(exchange("PUT", messagePath(lane, number), message(errand))
                            .body()),
                    number);
        } catch (HopmailException unanswered) {
            return new Receipt(Receipt.Status.UNKNOWN, number, unanswered.problem(), "");
        }
    }

    /** Returns a receipt for each errand, or none if the answer has none. */
    List<Receipt> postAll(String lane, long first, List<Errand> errands) {
        Map<String, Object> batch = Map.of(
                "first",
                first,
                "messages",
                errands.stream().map(HttpDoor::message).toList());
        return JSON.readTree(exchange("POST", "/v1/lanes/" + lane + "/messages", batch)
                        .body())
                .path("receipts")
                .valueStream()
                .map(answer -> receiptOf(answer, answer.required("number").asLong()))
                .toList();
    }

    private static Map<String, Object> message(Errand errand) {
        return Map.of("kind", Errand.class.getSimpleName(), "value", errand);
    }

    private static Receipt receiptOf(JsonNode answer, long number) {
        return switch (answer.path("outcome").asString("unknown")) {
            case "saved" -> new Receipt(Receipt.Status.SAVED, number, null, "");
            case "duplicate" -> new Receipt(Receipt.Status.DUPLICATE, number, null, "");
            case "not-saved" -> new Receipt(Receipt.Status.REFUSED, number, problemOf(answer), "");
            default -> new Receipt(Receipt.Status.UNKNOWN, number, problemOf(answer), "");
        };
    }

    @Override
    public void closeLane(String lane) {
        call("DELETE", "/v1/lanes/" + lane, null);
    }

    @Override
    public Witness.Reply reply(String lane, long number) {
        JsonNode answer = call("GET", messagePath(lane, number) + "/reply", null);
        return answer.has("value") ? JSON.treeToValue(answer.get("value"), Witness.Reply.class) : JavaDoor.NO_REPLY;
    }

    @Override
    public AgentState state(String agent, boolean afterMail) {
        JsonNode state = call("GET", agentPath(agent) + "/state?base64=true&wait=" + afterMail, null);
        Map<String, byte[]> values = new HashMap<>();
        state.required("values")
                .forEachEntry((key, value) -> values.put(
                        key, Base64.getDecoder().decode(value.required("base64").asString())));
        return new AgentState(JSON.treeToValue(state.required("location"), Location.class), values);
    }

    @Override
    public Location locate(String agent) {
        return JSON.treeToValue(call("GET", agentPath(agent) + "/location", null), Location.class);
    }

    /** The names on every page. */
    List<String> list(String prefix, int pageSize) {
        List<String> names = new ArrayList<>();
        String after = "";
        do {
            JsonNode page = call(
                    "GET",
                    "/v1/agents?prefix=" + prefix + "&limit=" + pageSize + "&after="
                            + URLEncoder.encode(after, StandardCharsets.UTF_8),
                    null);
            page.required("agents")
                    .forEach(agent -> names.add(agent.required("name").asString()));
            after = page.hasNonNull("next") ? page.get("next").asString() : "";
        } while (!after.isEmpty());
        return names;
    }

    @Override
    public void create(String agent) {
        call("POST", "/v1/agents", Map.of("name", agent, "type", Witness.TYPE));
    }

    @Override
    public void pause(String agent) {
        order(agent, "pause");
    }

    @Override
    public void retire(String agent) {
        order(agent, "retire");
    }

    private void order(String agent, String verb) {
        HttpResponse<byte[]> response;
        do {
            HttpResponse<byte[]> seen = exchange("GET", agentPath(agent), null);
            read(seen);
            response = exchange("POST", agentPath(agent) + "/" + verb, null, tagOf(seen));
        } while (response.statusCode() == 412);
        read(response);
    }

    private static String tagOf(HttpResponse<?> response) {
        return response.headers().firstValue("ETag").orElseThrow();
    }

    private static String messagePath(String lane, long number) {
        return "/v1/lanes/" + lane + "/messages/" + number;
    }

    private static String agentPath(String agent) {
        return "/v1/agents/" + URLEncoder.encode(agent, StandardCharsets.UTF_8);
    }

    private JsonNode call(String method, String path, @Nullable Object body) {
        return read(exchange(method, path, body));
    }

    private static JsonNode read(HttpResponse<byte[]> response) {
        JsonNode answer = JSON.readTree(response.body());
        if (response.statusCode() >= 300) {
            throw new HopmailException(problemOf(answer), answer.path("detail").asString(""));
        }
        return answer;
    }

    /** A code that names no problem, such as {@code internal}, leaves the call in doubt as a timeout does. */
    private static Problem problemOf(JsonNode answer) {
        String name = answer.path("code").asString("").toUpperCase(Locale.ROOT).replace('-', '_');
        return Arrays.stream(Problem.values())
                .filter(problem -> problem.name().equals(name))
                .findAny()
                .orElse(Problem.TIMEOUT);
    }

    private HttpResponse<byte[]> exchange(String method, String path, @Nullable Object body) {
        return exchange(method, path, body, null);
    }

    private HttpResponse<byte[]> exchange(String method, String path, @Nullable Object body, @Nullable String tag) {
        String address = addresses.get(ThreadLocalRandom.current().nextInt(addresses.size()));
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("https://" + address + path))
                .timeout(PATIENCE)
                .header("Content-Type", "application/json")
                .method(
                        method,
                        body == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(body)));
        if (tag != null) {
            request.header("If-Match", tag);
        }
        // The request's own timeout ends with the headers, and a server may lose power in the middle of a body.
        CompletableFuture<HttpResponse<byte[]>> response =
                http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        try {
            return response.copy()
                    .orTimeout(2 * PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException e) {
            response.cancel(true);
            throw new HopmailException(Problem.TIMEOUT, address + " did not answer: " + e.getCause());
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
