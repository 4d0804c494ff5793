package dev.hopmail.connectors;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Payload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which connections a webhook uses again. In an answer, a bar stands for the end of a line. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WebhookKeepAliveTest {
    private static final Connector.Command TRIP = new Connector.Command("id", "crew", 1, "breaker", Payload.of(true));
    private static final String DONE = "HTTP/1.1 200 OK|Content-Length: 2||ok";

    private final ServerSocket endpoint = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"));
    private final Connector hook = open(60_000);

    WebhookKeepAliveTest() throws IOException {}

    @AfterEach
    void stopEndpoint() throws IOException {
        endpoint.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                DONE,
                "HTTP/1.1 204 No Content||",
                "HTTP/1.1 100 Continue||" + DONE,
                "HTTP/1.1 200 OK|Transfer-Encoding: chunked||2|ok|0||"
            })
    void aConnectionIsUsedAgainAfterAWholeAnswer(String answer) throws IOException {
        try (Socket connection = confirmOnNewConnection(hook, answer)) {
            for (String detail : new String[] {"a", "b"}) {
                CompletableFuture<Connector.Result> next = hook.perform(TRIP);
                answer(connection, "HTTP/1.1 200 OK|Content-Length: 1||" + detail);

                assertThat(next.join()).isEqualTo(new Connector.Result(true, detail));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HTTP/1.1 200 OK|Connection: close|Content-Length: 0||",
                "HTTP/1.0 200 OK|Content-Length: 0||",
                DONE + DONE,
                DONE + "HTTP/1.1 200 OK|",
                "HTTP/1.1 204 No Content|Content-Length: 2||ok"
            })
    void aConnectionIsClosedIfTheEndpointWillCloseItOrSentTooMuch(String answer) throws IOException {
        assertClosed(confirmOnNewConnection(hook, answer));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void noConnectionIsKeptForLongerThanDeclared(int keepAliveMillis) throws IOException {
        assertClosed(confirmOnNewConnection(open(keepAliveMillis), DONE));
    }

    @Test
    void nothingIsSentOnAConnectionThatTheEndpointHasClosed() throws IOException {
        Socket connection = confirmOnNewConnection(hook, DONE);
        connection.shutdownOutput();
        assertClosed(connection);
        endpoint.close();

        assertFails(hook.perform(TRIP), AttemptException.notSent(""));
    }

    @Test
    void anAnswerThatComesUnaskedEndsReuse() throws IOException {
        Socket connection = confirmOnNewConnection(hook, DONE);
        connection.getOutputStream().write('H');
        assertClosed(connection);

        assertClosed(confirmOnNewConnection(hook, DONE));
    }

    @Test
    void aCommandThatMeetsAClosingConnectionIsUncertainAndEndsReuse() throws IOException {
        CompletableFuture<Connector.Result> next;
        try (Socket connection = confirmOnNewConnection(hook, DONE)) {
            next = hook.perform(TRIP);
            answer(connection, "");
        }

        assertFails(next, AttemptException.uncertain(""));
        assertClosed(confirmOnNewConnection(hook, DONE));
    }

    private static void assertFails(CompletableFuture<?> attempt, AttemptException like) {
        assertThatThrownBy(attempt::join)
                .cause()
                .isInstanceOfSatisfying(
                        AttemptException.class,
                        failure -> assertThat(failure.reach()).isEqualTo(like.reach()));
    }

    private static void assertClosed(Socket connection) throws IOException {
        try (connection) {
            connection.setSoTimeout(30_000);
            assertThat(connection.getInputStream().read()).isEqualTo(-1);
        } catch (SocketException reset) {
            assertThat(reset).hasMessage("Connection reset");
        }
    }

    private Socket confirmOnNewConnection(Connector connector, String answer) throws IOException {
        CompletableFuture<Connector.Result> result = connector.perform(TRIP);
        Socket connection = endpoint.accept();
        answer(connection, answer);
        assertThat(result.join().confirmed()).isTrue();
        return connection;
    }

    private static void answer(Socket connection, String text) throws IOException {
        for (int read = 0; read != '}'; read = connection.getInputStream().read()) {
            assertThat(read).isNotNegative();
        }
        connection.getOutputStream().write(text.replace("|", "\r\n").getBytes(US_ASCII));
    }

    private Connector open(int keepAliveMillis) {
        return Connectors.open(Map.of(
                        "hook.url", "http://127.0.0.1:" + endpoint.getLocalPort(),
                        "hook.timeout_ms", "60000",
                        "hook.keep_alive_ms", "" + keepAliveMillis))
                .get("hook");
    }
}
