package dev.hopmail.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.hopmail.api.AttemptException;
import dev.hopmail.api.AttemptException.Reach;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class WebhookTest {
    record Operate(String position) {}

    private record Post(Headers headers, String body) {}

    private static final Connector.Command TRIP =
            new Connector.Command("crew \"é\"/7", "crew \"é\"", 3, "breaker-7", Payload.of(new Operate("open")));

    private static final String TRACE = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

    private final List<Post> posts = new CopyOnWriteArrayList<>();
    private volatile HttpHandler behaviour = answer(200, "opened");
    private HttpServer endpoint;

    @BeforeEach
    void startEndpoint() throws IOException {
        endpoint = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            posts.add(new Post(exchange.getRequestHeaders(), body));
            behaviour.handle(exchange);
        });
        endpoint.start();
    }

    @AfterEach
    void stopEndpoint() {
        endpoint.stop(0);
    }

    @Test
    void postsTheCommandWithItsKeyIncarnationAndToken(@TempDir Path folder) throws IOException {
        Path token = Files.writeString(folder.resolve("token"), "\uFEFFs3cret\r\n");
        Connector connector = open(Map.of("hook.token_file", token.toString()));

        assertThat(connector.perform(TRIP).join()).isEqualTo(new Connector.Result(true, "opened"));

        assertThat(connector.storesIds()).isFalse();
        assertThat(posts).singleElement().satisfies(post -> {
            assertThat(post.headers().getFirst("Idempotency-Key")).isEqualTo("\"crew%20%22%C3%A9%22%2F7\"");
            assertThat(post.headers().getFirst("Hopmail-Incarnation")).isEqualTo("3");
            assertThat(post.headers().getFirst("Authorization")).isEqualTo("Bearer s3cret");
            assertThat(post.body())
                    .isEqualTo("{\"id\":\"crew \\\"é\\\"/7\",\"agent\":\"crew \\\"é\\\"\",\"device\":\"breaker-7\","
                            + "\"kind\":\"Operate\",\"command\":{\"position\":\"open\"}}");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConnectionClosedInsteadOfAReplyIsNeverRetried(boolean storesIds) {
        Connector connector = open(Map.of("hook.stores_ids", Boolean.toString(storesIds)));
        connector.perform(TRIP).join();
        behaviour = exchange -> exchange.close();

        assertThatThrownBy(connector.perform(TRIP)::join).isInstanceOf(CompletionException.class);

        behaviour = answer(200, "");
        connector.perform(TRIP).join();
        assertThat(posts).hasSize(3);
    }

    @Test
    void aReplyThatNeverEndsTimesOutAfterOnePost() {
        behaviour = exchange -> exchange.sendResponseHeaders(200, 0);

        assertThatThrownBy(open(Map.of("hook.timeout_ms", "3000")).perform(TRIP)::join)
                .hasMessageContaining("within 3000 ms");

        assertThat(posts).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "false, 201, confirmed",
        "false, 202, no answer",
        "true, 202, no answer",
        "true, 207, no answer",
        "false, 409, refused",
        "false, 404, refused",
        "false, 500, no answer",
        "false, 307, no answer",
        "true, 422, refused",
        "true, 409, no answer",
        "true, 404, no answer",
        "true, 503, no answer"
    })
    void onlyAClearAnswerEndsAnEffect(boolean storesIds, int status, String expected) {
        behaviour = answer(status, "x".repeat(50_000));

        String outcome = open(Map.of("hook.stores_ids", Boolean.toString(storesIds)))
                .perform(TRIP)
                .handle((result, _) -> result == null ? "no answer" : result.confirmed() ? "confirmed" : "refused")
                .join();

        assertThat(outcome).isEqualTo(expected);
        assertThat(posts).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {303, 406, 408, 416, 418, 424, 444, 460, 499, 501, 503, 504})
    void aStatusThatCanFollowTheWorkLeavesItInDoubt(int status) {
        behaviour = answer(status, "");

        assertThat(failure(open(Map.of()), TRIP).reach()).isEqualTo(Reach.UNCERTAIN);
        assertThat(failure(open(Map.of("hook.stores_ids", "true")), TRIP).reach())
                .isEqualTo(Reach.UNCERTAIN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"twins", "rtu_7", "rtu.7east", "Umspannwerk-Süd.test"})
    void anyNameThatTheMachineResolvesIsReachedOnce(String name) {
        String url = "http://" + name + ":" + endpoint.getAddress().getPort();

        Connector.Result result = Connectors.open(Map.of("hook.url", url))
                .get("hook")
                .perform(TRIP)
                .join();

        assertThat(result.confirmed()).isTrue();
        assertThat(posts).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsSentToAnEndpointThatIsDown(boolean storesIds) {
        Connector connector = open(Map.of("hook.stores_ids", Boolean.toString(storesIds)));
        endpoint.stop(0);

        assertThat(failure(connector, TRIP).reach()).isEqualTo(Reach.NOT_SENT);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"429|120|TURNED_AWAY|120", "503|soon|UNCERTAIN|0", "409|1|UNCERTAIN|1", "401||TURNED_AWAY|0"})
    void aFailureSaysHowFarItGotAndHowLongToWait(int status, String header, Reach reach, long seconds) {
        behaviour = exchange -> {
            exchange.getResponseHeaders().add("Retry-After", String.valueOf(header));
            answer(status, "why").handle(exchange);
        };

        AttemptException failure = failure(open(Map.of("hook.stores_ids", "true")), TRIP);

        assertThat(failure).hasMessage("HTTP " + status + " why");
        assertThat(failure.reach()).isEqualTo(reach);
        assertThat(failure.retryAfter()).hasSeconds(seconds);
    }

    @Test
    void theEndpointIsToldTheDeadlineAndGetsNoCommandAfterIt() {
        Connector connector = open(Map.of());

        assertThat(failure(connector, command("1", Instant.EPOCH)).reach()).isEqualTo(Reach.NOT_SENT);
        connector.perform(command("2", Instant.parse("2999-01-01T00:00:00Z"))).join();

        assertThat(posts).singleElement().satisfies(post -> {
            assertThat(post.headers().getFirst("Hopmail-Deadline")).isEqualTo("2999-01-01T00:00:00Z");
            assertThat(post.headers().getFirst("Hopmail-Host")).isEqualTo("host-1");
        });
    }

    @Test
    void aCommandArrivesAsItWasWrittenOrNotAtAll() {
        Connector connector = open(Map.of());
        String exact = "[19.90,98765432109876543.21,-0.0,1E+400]";

        assertThat(connector.perform(command(exact, null)).join().confirmed()).isTrue();
        for (String wrong : List.of("", "1,\"device\":\"other\"", "1 2", "{\"a\":1", "{} {}", "\"open")) {
            assertThat(connector.perform(command(wrong, null)).join().detail())
                    .startsWith("not sent: the command is not JSON");
        }

        assertThat(posts)
                .singleElement()
                .satisfies(post -> assertThat(post.body()).endsWith("\"command\":" + exact + "}"));
    }

    @Test
    void anAnswerThatIsCutSaysSo() {
        behaviour = answer(200, "é".repeat(Limits.DETAIL_CHARS));
        assertThat(open(Map.of()).perform(TRIP).join().detail()).isEqualTo("é".repeat(Limits.DETAIL_CHARS));

        behaviour = answer(200, "é".repeat(Limits.DETAIL_CHARS + 1));
        assertThat(open(Map.of()).perform(TRIP).join().detail()).endsWith("é" + Limits.CUT);
    }

    @Test
    void aRotatedTokenIsUsedAtOnce(@TempDir Path folder) throws IOException {
        Path token = Files.writeString(folder.resolve("token"), "first");
        Connector connector = open(Map.of("hook.token_file", token.toString()));

        Files.writeString(token, "");
        assertThat(failure(connector, TRIP)).hasMessageStartingWith("not sent: token_file");
        Files.writeString(token, "second");
        connector.perform(TRIP).join();

        assertThat(posts).map(post -> post.headers().getFirst("Authorization")).containsExactly("Bearer second");
    }

    @Test
    void aConnectorIsLocalUnlessItIsDeclaredShared() {
        assertThat(open(Map.of()).shared()).isFalse();
        assertThat(open(Map.of("hook.shared", "true")).shared()).isTrue();
    }

    @Test
    void aReadGoesOnlyToItsOwnUrlWithTheTraceAndGivesTheAnswerUnchanged() {
        assertThat(open(Map.of()).read(TRIP).join().refusal()).contains("read_url");
        behaviour = exchange -> {
            exchange.getResponseHeaders().add("Content-Type", "application/json; charset=utf-8");
            answer(exchange.getRequestURI().getPath().equals("/read") ? 200 : 500, "19.90")
                    .handle(exchange);
        };

        Connector.Value value = reader().read(command("7", null)).join();

        assertThat(Objects.requireNonNull(value.payload()).as(BigDecimal.class)).isEqualTo("19.90");
        assertThat(posts).singleElement().satisfies(post -> {
            assertThat(post.headers().getFirst("traceparent")).isEqualTo(TRACE);
            assertThat(post.body()).endsWith("\"query\":7}");
        });
    }

    @Test
    void aReadIsNeverCutAndIsRepeatedOnlyIfThatMayHelp() {
        behaviour = answer(200, "x".repeat(Limits.MESSAGE_BYTES));
        assertThat(Objects.requireNonNull(reader().read(TRIP).join().payload()).bytes())
                .hasSize(Limits.MESSAGE_BYTES);
        behaviour = answer(200, "x".repeat(Limits.MESSAGE_BYTES + 1));
        assertThat(reader().read(TRIP).join().refusal()).contains("over the limit");
        behaviour = answer(404, "no such meter");
        assertThat(reader().read(TRIP).join().refusal()).isEqualTo("HTTP 404 no such meter");
        behaviour = answer(503, "");
        assertThatThrownBy(reader().read(TRIP)::join).hasMessageContaining("HTTP 503");
    }

    private Connector reader() {
        return open(Map.of(
                "hook.read_url", "http://127.0.0.1:" + endpoint.getAddress().getPort() + "/read"));
    }

    private static Connector.Command command(String json, @Nullable Instant deadline) {
        return new Connector.Command(
                "id", "crew", 1, "breaker-7", new Payload("Value", json.getBytes(UTF_8)), "host-1", deadline, TRACE);
    }

    static AttemptException failure(Connector connector, Connector.Command command) {
        return (AttemptException)
                catchThrowable(connector.perform(command)::join).getCause();
    }

    @Test
    void aTokenCrossesTheNetworkInClearOnlyIfThatIsAllowed(@TempDir Path folder) throws IOException {
        String token = Files.writeString(folder.resolve("token"), "secret").toString();
        Map<String, String> settings = new HashMap<>(Map.of("hook.token_file", token));
        for (String url : List.of("https://rtu.test/", "http://localhost/", "http://127.0.0.2/", "http://[::1]/")) {
            settings.put("hook.url", url);
            assertThat(Connectors.open(settings)).containsKey("hook");
        }
        for (String key : List.of("hook.read_url", "hook.url")) {
            for (String url : List.of("http://rtu.test/", "http://192.0.2.1/", "http://127.0.0.1.rtu.test/")) {
                Map<String, String> exposed = new HashMap<>(settings);
                exposed.put(key, url);
                assertThatThrownBy(() -> Connectors.open(exposed)).hasMessageContaining("allow_cleartext");
                exposed.put("hook.allow_cleartext", "true");
                assertThat(Connectors.open(exposed)).containsKey("hook");
            }
        }
    }

    private Connector open(Map<String, String> more) {
        Map<String, String> settings = new HashMap<>(more);
        settings.put("hook.url", "http://127.0.0.1:" + endpoint.getAddress().getPort() + "/");
        return Connectors.open(settings).get("hook");
    }

    private static HttpHandler answer(int status, String text) {
        return exchange -> {
            exchange.getResponseHeaders().add("Location", "/elsewhere");
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(text.getBytes(UTF_8));
            exchange.close();
        };
    }
}
