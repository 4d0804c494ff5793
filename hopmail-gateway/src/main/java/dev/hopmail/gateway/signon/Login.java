package dev.hopmail.gateway.signon;

import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import dev.hopmail.api.net.MachineNames;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.SignOn;
import dev.hopmail.gateway.http.Json;
import dev.hopmail.runtime.tls.Credentials;
import dev.hopmail.runtime.tls.Delegation;
import dev.hopmail.runtime.tls.TrustedAuthorities;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

/** The command line's calls to {@link SignOnDesk}, at the first server that can answer each. */
public final class Login {
    private static final Duration CONNECT = Duration.ofSeconds(5);
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final List<String> seeds;
    private final TrustedAuthorities cluster;
    private final SSLSocketFactory sockets;

    public Login(List<String> seeds, TrustedAuthorities cluster) {
        this.seeds = seeds;
        this.cluster = cluster;
        this.sockets = cluster.sslContext().getSocketFactory();
    }

    public SignOn settings() throws IOException {
        // A server of the release before names no time.
        return Json.MAPPER
                .readerFor(SignOn.class)
                .without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                .readValue(ask("", null, "").path("settings"));
    }

    /** Makes a key, and writes it to that folder with a certificate for the token's bearer. */
    public void certify(String token, Path folder) throws IOException {
        if (!token.matches("[A-Za-z0-9_.=-]+")) {
            throw new IllegalArgumentException("that is no token; give just the provider's JWT");
        }
        KeyPair pair = Credentials.newKeyPair();
        String body = Json.MAPPER.writeValueAsString(Map.of(
                "publicKey", Base64.getEncoder().encodeToString(pair.getPublic().getEncoded())));
        JsonNode answer = ask("/certificate", token, body);
        List<String> chain =
                answer.path("chain").valueStream().map(JsonNode::asString).toList();
        Delegation.save(folder, cluster.certificates(), chain, pair.getPrivate());
    }

    /** With a token it posts the body. */
    private JsonNode ask(String path, @Nullable String token, String body) throws IOException {
        List<String> failures = new ArrayList<>();
        for (String seed : seeds) {
            String address = Names.httpAddressOf(seed);
            try {
                requireHandshake(address);
                HTTPResponse response = request("https://" + address + "/v1/sign-on" + path, token, body)
                        .send();
                JsonNode answer = Json.MAPPER.readTree(Objects.requireNonNullElse(response.getBody(), ""));
                if (response.getStatusCode() == 200) {
                    return answer;
                } else if (response.getStatusCode() < 500) {
                    throw new IllegalArgumentException(answer.path("detail").asString(""));
                }
                failures.add(address + ": " + answer.path("detail").asString(""));
            } catch (IOException | JacksonException e) {
                failures.add(address + ": " + e);
            }
        }
        throw new IOException("no server could sign you on. " + Names.summary(failures));
    }

    /** A frozen server's kernel still takes connections, and a request's connect timeout does not cover the handshake. */
    private void requireHandshake(String address) throws IOException {
        try (Socket line = new Socket(Proxy.NO_PROXY)) {
            line.connect(new InetSocketAddress(Names.hostOf(address), Names.portOf(address)), (int) CONNECT.toMillis());
            line.setSoTimeout((int) CONNECT.toMillis());
            SSLSocket secured = (SSLSocket) sockets.createSocket(line, Names.hostOf(address), line.getPort(), true);
            secured.startHandshake();
            secured.close();
        }
    }

    /** Not by the JDK's HttpClient, which refuses some machines' names. A proxy that leads to the provider need not lead to the cluster. */
    private HTTPRequest request(String url, @Nullable String token, String body) {
        HTTPRequest request =
                new HTTPRequest(token == null ? HTTPRequest.Method.GET : HTTPRequest.Method.POST, URI.create(url));
        request.setProxy(Proxy.NO_PROXY);
        request.setSSLSocketFactory(sockets);
        request.setHostnameVerifier(MachineNames::isIn);
        request.setFollowRedirects(false);
        request.setConnectTimeout((int) CONNECT.toMillis());
        request.setReadTimeout((int) PATIENCE.toMillis());
        if (token != null) {
            request.setAuthorization("Bearer " + token);
            request.setHeader("Content-Type", "application/json");
            request.setBody(body);
        }
        return request;
    }
}
