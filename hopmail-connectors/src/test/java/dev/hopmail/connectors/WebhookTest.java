package dev.hopmail.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Payload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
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
    static {
        // The worst that a deployment can do: tell the JDK's client to repeat posts.
        System.setProperty("jdk.httpclient.enableAllMethodRetry", "true");
    }

    record Operate(String position) {}

    private record Post(Headers headers, String body) {}

    private static final Connector.Command TRIP =
            new Connector.Command("crew \"é\"/7", "crew \"é\"", 3, "breaker-7", Payload.of(new Operate("open")));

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
                .hasCauseInstanceOf(TimeoutException.class);

        assertThat(posts).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "false, 202, confirmed", "false, 409, refused", "false, 404, refused", "false, 500, no answer",
        "false, 307, no answer", "true, 422, refused", "true, 409, no answer", "true, 404, no answer",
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

    @Test
    void anEndpointThatIsDownRefusesOnlyWhatWillNotBeRetried() {
        Connector once = open(Map.of());
        Connector retried = open(Map.of("hook.stores_ids", "true"));
        endpoint.stop(0);

        assertThat(once.perform(TRIP).join().detail()).startsWith("not sent: cannot connect");
        assertThatThrownBy(retried.perform(TRIP)::join).isInstanceOf(CompletionException.class);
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
