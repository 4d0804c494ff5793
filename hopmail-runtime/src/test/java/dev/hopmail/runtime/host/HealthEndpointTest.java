package dev.hopmail.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class HealthEndpointTest {
    @Test
    void aHostIsHealthyAtOnceAndReadyOnceItHasJoined() throws Exception {
        AtomicBoolean joined = new AtomicBoolean();
        AtomicBoolean expired = new AtomicBoolean();
        try (HealthEndpoint endpoint = new HealthEndpoint("127.0.0.1:0", joined::get, expired::get)) {
            assertThat(status(endpoint, "/healthz")).isEqualTo(200);
            assertThat(status(endpoint, "/readyz")).isEqualTo(503);
            joined.set(true);
            assertThat(status(endpoint, "/readyz")).isEqualTo(200);
            expired.set(true);
            assertThat(status(endpoint, "/readyz")).isEqualTo(503);
            assertThatThrownBy(() -> new HealthEndpoint("127.0.0.1:" + endpoint.port(), joined::get, expired::get))
                    .hasMessageContaining("in use");
        }
    }

    private static int status(HealthEndpoint endpoint, String path) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            URI uri = URI.create("http://127.0.0.1:" + endpoint.port() + path);
            return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.discarding())
                    .statusCode();
        }
    }
}
