package dev.hopmail.gateway.signon;

import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.SignOn;
import dev.hopmail.gateway.http.Json;
import dev.hopmail.runtime.tls.Credentials;
import dev.hopmail.runtime.tls.Delegation;
import dev.hopmail.runtime.tls.TrustedAuthorities;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

/** The command line's calls to {@link SignOnDesk}, at the first server that can answer each. */
public final class Login implements AutoCloseable {
    private static final Duration CONNECT = Duration.ofSeconds(5);
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final List<String> seeds;
    private final TrustedAuthorities cluster;
    private final HttpClient http;

    public Login(List<String> seeds, TrustedAuthorities cluster) {
        this.seeds = seeds;
        this.cluster = cluster;
        this.http = HttpClient.newBuilder()
                .sslContext(cluster.sslContext())
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(CONNECT)
                .build();
    }

    public SignOn settings() throws IOException, InterruptedException {
        // A server of the release before names no time.
        return Json.MAPPER
                .readerFor(SignOn.class)
                .without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                .readValue(ask("", HttpRequest.Builder::GET).path("settings"));
    }

    /** Makes a key, and writes it to that folder with a certificate for the token's bearer. */
    public void certify(String token, Path folder) throws IOException, InterruptedException {
        if (!token.matches("[A-Za-z0-9_.=-]+")) {
            throw new IllegalArgumentException("that is no token; give just the provider's JWT");
        }
        KeyPair pair = Credentials.newKeyPair();
        String body = Json.MAPPER.writeValueAsString(Map.of(
                "publicKey", Base64.getEncoder().encodeToString(pair.getPublic().getEncoded())));
        JsonNode answer = ask(
                "/certificate",
                request -> request.header("Authorization", "Bearer " + token)
                        .POST(HttpRequest.BodyPublishers.ofString(body)));
        List<String> chain =
                answer.path("chain").valueStream().map(JsonNode::asString).toList();
        Delegation.save(folder, cluster.certificates(), chain, pair.getPrivate());
    }

    private JsonNode ask(String path, UnaryOperator<HttpRequest.Builder> rest)
            throws IOException, InterruptedException {
        List<String> failures = new ArrayList<>();
        for (String seed : seeds) {
            String address = Names.httpAddressOf(seed);
            HttpRequest request = rest.apply(
                            HttpRequest.newBuilder(URI.create("https://" + address + "/v1/sign-on" + path)))
                    .timeout(PATIENCE)
                    .build();
            try {
                HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
                JsonNode answer = Json.MAPPER.readTree(response.body());
                if (response.statusCode() == 200) {
                    return answer;
                } else if (response.statusCode() < 500) {
                    throw new IllegalArgumentException(answer.path("detail").asString(""));
                }
                failures.add(address + ": " + answer.path("detail").asString(""));
            } catch (IOException | JacksonException e) {
                failures.add(address + ": " + e);
            }
        }
        throw new IOException("no server could sign you on. " + Names.summary(failures));
    }

    @Override
    public void close() {
        http.close();
    }
}
