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
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WebhookTlsTest {
    private static final String PASSWORD = "secret";
    private static final Connector.Command COMMAND = new Connector.Command("id", "crew", 1, "meter", Payload.of(true));
    private static KeyManagerFactory keys;
    private static SSLContext usual;
    private static SSLContext tls;

    @BeforeAll
    static void trustANewCertificate(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("keys.p12");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(), "-genkeypair"));
        command.addAll(List.of("-keyalg", "EC", "-dname", "CN=gateway", "-ext", "SAN=IP:127.0.0.1"));
        command.addAll(List.of("-keystore", file.toString(), "-storepass", PASSWORD));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
        keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(store, PASSWORD.toCharArray());
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        tls = SSLContext.getInstance("TLS");
        tls.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        usual = SSLContext.getDefault();
        SSLContext.setDefault(tls);
    }

    @AfterAll
    static void trustTheUsual() {
        SSLContext.setDefault(usual);
    }

    @ParameterizedTest
    @CsvSource({
        "application/json||23, false, retried",
        "text/plain||ope, false, retried",
        "application/json||[23, false, retried",
        "application/json||[23041], false, [23041]",
        "application/json|Content-Length: 2||23, false, 23",
        "application/json||23041, true, 23041",
        "text/plain||open, true, open"
    })
    void aReadingCountsOnlyIfSomethingShowsItsEnd(String answer, boolean closeNotify, String expected)
            throws IOException {
        try (ServerSocket endpoint = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"))) {
            CompletableFuture<Connector.Value> value = hook("https", endpoint).read(COMMAND);
            try (Socket line = endpoint.accept();
                    Socket secure = tls.getSocketFactory().createSocket(line, null, false)) {
                answer(secure, answer);
                (closeNotify ? secure : line).shutdownOutput();

                assertThat(value.handle((said, _) -> said == null
                                        ? "retried"
                                        : said.payload() == null
                                                ? "refused"
                                                : new String(said.payload().bytes(), US_ASCII))
                                .join())
                        .isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"||23, true", "|Content-Length: 2||23, false", "||[23], false"})
    void withoutTlsAClosedConnectionShowsNoEnd(String answer, boolean retried) throws IOException {
        try (ServerSocket endpoint = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"))) {
            CompletableFuture<Connector.Value> value = hook("http", endpoint).read(COMMAND);
            try (Socket line = endpoint.accept()) {
                answer(line, "application/json" + answer);
                line.shutdownOutput();

                assertThat(value.handle((said, _) -> said == null).join()).isEqualTo(retried);
            }
        }
    }

    @Test
    void anEndpointThatDemandsAnotherCertificateWasSentNothing() throws Exception {
        SSLContext distrustful = SSLContext.getInstance("TLSv1.3");
        distrustful.init(keys.getKeyManagers(), null, null);
        try (ServerSocket endpoint = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"))) {
            CompletableFuture<Connector.Result> result = hook("https", endpoint).perform(COMMAND);
            try (Socket line = endpoint.accept();
                    SSLSocket secure =
                            (SSLSocket) distrustful.getSocketFactory().createSocket(line, null, false)) {
                secure.setNeedClientAuth(true);
                assertThatThrownBy(secure::startHandshake).isInstanceOf(SSLHandshakeException.class);

                assertThatThrownBy(result::join)
                        .cause()
                        .isInstanceOfSatisfying(
                                AttemptException.class,
                                failure -> assertThat(failure.reach())
                                        .as(failure.getMessage())
                                        .isEqualTo(AttemptException.Reach.NOT_SENT));
            }
        }
    }

    private static Connector hook(String scheme, ServerSocket endpoint) {
        String url = scheme + "://127.0.0.1:" + endpoint.getLocalPort();
        return Objects.requireNonNull(
                Connectors.open(Map.of("hook.url", url, "hook.read_url", url + "/read", "hook.timeout_ms", "30000"))
                        .get("hook"));
    }

    private static void answer(Socket line, String answer) throws IOException {
        for (int read = 0; read != '}'; read = line.getInputStream().read()) {
            assertThat(read).isNotNegative();
        }
        line.getOutputStream()
                .write(("HTTP/1.0 200 OK|Content-Type: " + answer)
                        .replace("|", "\r\n")
                        .getBytes(US_ASCII));
    }
}
