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
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plays an endpoint byte by byte, to do what no sound server would. */
@Timeout(60)
class WebhookBytesTest {
    private static final Connector.Command TRIP = new Connector.Command("id", "crew", 1, "breaker", Payload.of(true));

    private final ServerSocket endpoint = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"));

    WebhookBytesTest() throws IOException {}

    @AfterEach
    void stopEndpoint() throws IOException {
        endpoint.close();
    }

    @Test
    void nothingIsSentUnderAnExpiredCertificate(@TempDir Path folder) throws Exception {
        // A handshake checks the dates of a certificate in the trust store no more than those of a resumed session.
        SSLContext expired = trustingItsOwnExpiredCertificate(folder.resolve("keys"));
        SSLContext usual = SSLContext.getDefault();
        SSLContext.setDefault(expired);
        try {
            CompletableFuture<Connector.Result> result = open("https", 30_000).perform(TRIP);
            try (Socket connection = expired.getSocketFactory().createSocket(endpoint.accept(), null, true)) {
                assertThat(connection.getInputStream().read()).isEqualTo(-1);
            } catch (IOException _) {
                // It may hang up with a reset.
            }

            assertThatThrownBy(result::join).hasMessageContaining("expired");
        } finally {
            SSLContext.setDefault(usual);
        }
    }

    private static SSLContext trustingItsOwnExpiredCertificate(Path file) throws Exception {
        List<String> command = new ArrayList<>(
                List.of(System.getProperty("java.home") + "/bin/keytool", "-genkeypair", "-keystore", file.toString()));
        command.addAll(
                List.of("-storepass secret -keyalg EC -dname CN=hook -ext san=ip:127.0.0.1 -startdate -2d -validity 1"
                        .split(" ")));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        char[] password = "secret".toCharArray();
        KeyStore store = KeyStore.getInstance(file.toFile(), password);
        KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
        keys.init(store, password);
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        return context;
    }

    @Test
    void aRequestThatIsGivenUpIsAborted() throws IOException {
        CompletableFuture<Connector.Result> result = open("http", 5_000).perform(TRIP);
        try (Socket connection = endpoint.accept()) {
            assertThatThrownBy(result::join).hasMessageContaining("within 5000 ms");

            assertThatThrownBy(connection.getInputStream()::readAllBytes).hasMessage("Connection reset");
        }
    }

    @Test
    void nothingIsSentIfTheHandshakeIsCutShort() throws IOException {
        Connector connector = open("https", 30_000);
        for (int i = 0; i < 5; i++) {
            CompletableFuture<Connector.Result> result = connector.perform(TRIP);
            try (Socket connection = endpoint.accept()) {
                assertThat(connection.getInputStream().read(new byte[65_536])).isPositive();
            }

            assertThatThrownBy(result::join)
                    .cause()
                    .isInstanceOfSatisfying(
                            AttemptException.class,
                            failure -> assertThat(failure.reach()).isEqualTo(AttemptException.Reach.NOT_SENT));
        }
    }

    @ParameterizedTest
    @CsvSource({"localhost", "rtu_7"})
    void aNameWithoutADotIsSentInTheHandshake(String name) throws IOException {
        var _ = Connectors.open(Map.of("hook.url", "https://" + name + ":" + endpoint.getLocalPort()))
                .get("hook")
                .perform(TRIP);
        try (Socket connection = endpoint.accept()) {
            byte[] header = connection.getInputStream().readNBytes(5);
            byte[] hello = connection
                    .getInputStream()
                    .readNBytes(ByteBuffer.wrap(header).getShort(3));

            assertThat(hello).asString(US_ASCII).contains(name);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "204 No Content|Transfer-Encoding: chunked||, confirmed",
        "204 No Content|Content-Length: 5||, confirmed",
        "205 Reset Content||, confirmed",
        "100 Continue||HTTP/1.1 422 No|Content-Length: 0||, refused",
        "200 OK~Content-Length: 2~~ok, confirmed",
        "200 OK|Content-Length: 2|Content-Length: 2||ok, confirmed",
        "100 Continue||HTTP/1.0 200 OK|Transfer-Encoding: chunked||2|ok|0||, confirmed",
        "100 Continue||, unknown",
        "200 OK|Content-Le, unknown"
    })
    void onlyAWholeFinalAnswerEndsACommand(String answer, String expected) throws IOException {
        CompletableFuture<Connector.Result> result = open("http", 30_000).perform(TRIP);

        assertThat(answer(result, answer)
                        .handle((said, _) -> said == null ? "unknown" : said.confirmed() ? "confirmed" : "refused")
                        .join())
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "205 Reset Content||",
        "205 Reset Content|Content-Length: 0||",
        "205 Reset Content|Transfer-Encoding: chunked||0||",
        "204 No Content||"
    })
    void anAnswerThatCanHaveNoContentNeedsNoClose(String answer) throws IOException {
        CompletableFuture<Connector.Result> result = open("http", 10_000).perform(TRIP);
        try (Socket connection = endpoint.accept()) {
            answer(connection, answer);

            assertThat(result.join().confirmed()).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "Transfer-Encoding: chunked||3|230|0||, 230",
        "Transfer-Encoding: chunked||1  |2|2\t|30|0 ||, 230",
        "Transfer-Encoding: chunked||4 |2 ||0||, 2\\s*",
        "Transfer-Encoding: chunked||1 2|2|0||, none",
        "Content-Length: 3||230, 230",
        "|230, none",
        "|true, true",
        "Content-Length: 3|Transfer-Encoding: chunked||3|230|0||, 230|none",
        "Content-Length: 3||23, none",
        "Content-Length: 3|Content-Length: 2||230, none",
        "Transfer-Encoding: chunked||2|23|, none"
    })
    void aReadingIsWholeOrAbsent(String answer, String expected) throws IOException {
        CompletableFuture<Connector.Value> value = open("http", 30_000).read(TRIP);

        assertThat(answer(value, "200 OK|Content-Type: application/json|" + answer)
                        .handle((said, _) -> said == null || said.payload() == null
                                ? "none"
                                : new String(said.payload().bytes(), US_ASCII))
                        .join())
                .matches(expected);
    }

    /** A bar stands for the end of a line, and a tilde for a bare line feed. */
    private <T> CompletableFuture<T> answer(CompletableFuture<T> attempt, String text) throws IOException {
        try (Socket connection = endpoint.accept()) {
            answer(connection, text);
        }
        return attempt;
    }

    private static void answer(Socket connection, String text) throws IOException {
        for (int read = 0; read != '}'; read = connection.getInputStream().read()) {
            assertThat(read).isNotNegative();
        }
        connection
                .getOutputStream()
                .write(("HTTP/1.1 " + text.replace("|", "\r\n").replace("~", "\n")).getBytes(US_ASCII));
    }

    private Connector open(String scheme, int timeoutMillis) {
        String url = scheme + "://127.0.0.1:" + endpoint.getLocalPort();
        return Connectors.open(
                        Map.of("hook.url", url, "hook.read_url", url + "/read", "hook.timeout_ms", "" + timeoutMillis))
                .get("hook");
    }
}
