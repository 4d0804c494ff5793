package dev.hopmail.bridges;

import com.hivemq.client.mqtt.MqttClient;
import com.hivemq.client.mqtt.MqttClientSslConfig;
import com.hivemq.client.mqtt.lifecycle.MqttClientConnectedListener;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import com.hivemq.client.mqtt.mqtt5.Mqtt5ClientBuilder;
import dev.hopmail.api.Limits;
import dev.hopmail.api.net.MachineNames;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Where an MQTT broker is, and how to sign in to it. */
public final class MqttBroker {
    /**
     * Each text and file is null if it is not needed.
     *
     * @param authorities a PEM file, in place of the JVM's authorities
     * @param keyStore a PKCS #12 file with the client's certificate and key
     */
    public record Login(
            @Nullable String user,
            @Nullable String password,
            @Nullable Path authorities,
            @Nullable Path keyStore,
            @Nullable String keyStorePassword,
            boolean allowsCleartext) {
        public Login {
            if (password != null && user == null) {
                throw new IllegalArgumentException("HOPMAIL_MQTT_PASSWORD is set, so give --user too");
            }
            if (keyStorePassword != null && keyStore == null) {
                throw new IllegalArgumentException("HOPMAIL_KEY_STORE_PASSWORD is set, so give --key-store too");
            }
        }
    }

    private final URI address;
    private final String host;
    private final int port;
    private final String clientId;
    private final Login login;
    private final @Nullable MqttClientSslConfig tls;

    public MqttBroker(String url, String clientId, Login login) throws IOException {
        this.clientId = Limits.checkText("a client id's", clientId);
        this.login = login;
        address = URI.create(url.contains("://") ? url : "tcp://" + url);
        boolean secure = List.of("ssl", "mqtts").contains(address.getScheme());
        host = Objects.requireNonNullElse(MachineNames.hostOf(address), "");
        int named = MachineNames.portOf(address);
        port = named >= 0 ? named : secure ? MqttClient.DEFAULT_SERVER_PORT_SSL : MqttClient.DEFAULT_SERVER_PORT;
        if (host.isEmpty()
                || address.getUserInfo() != null
                || !List.of("", "/").contains(address.getRawPath())
                || address.getRawQuery() != null
                || address.getRawFragment() != null
                || !(secure || List.of("tcp", "mqtt").contains(address.getScheme()))) {
            throw new IllegalArgumentException("--broker must look like tcp://HOST:1883 or ssl://HOST:8883");
        }
        if (!secure && (login.authorities() != null || login.keyStore() != null)) {
            throw new IllegalArgumentException("--ca and --key-store need a --broker that starts with ssl://");
        }
        if (!secure && login.password() != null && !login.allowsCleartext() && !isLoopback(host)) {
            throw new IllegalArgumentException("the password would cross the network in clear;"
                    + " give a --broker that starts with ssl://, or else --allow-cleartext");
        }
        try {
            tls = secure
                    ? MqttClientSslConfig.builder()
                            .trustManagerFactory(trust(login.authorities()))
                            .keyManagerFactory(keys(login))
                            .hostnameVerifier(MachineNames.isMatchedByJdk(host) ? null : MachineNames::isIn)
                            .build()
                    : null;
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("cannot use --ca or --key-store: " + e.getMessage(), e);
        }
    }

    private static boolean isLoopback(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
    }

    private static @Nullable TrustManagerFactory trust(@Nullable Path authorities)
            throws IOException, GeneralSecurityException {
        if (authorities == null) {
            return null;
        }
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        try (InputStream in = Files.newInputStream(authorities)) {
            for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
                store.setCertificateEntry("authority-" + store.size(), each);
            }
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        return trust;
    }

    private static @Nullable KeyManagerFactory keys(Login login) throws IOException, GeneralSecurityException {
        if (login.keyStore() == null) {
            return null;
        }
        char[] password =
                Objects.requireNonNullElse(login.keyStorePassword(), "").toCharArray();
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(KeyStore.getInstance(login.keyStore().toFile(), password), password);
        return keys;
    }

    String hostAndPort() {
        return host.toLowerCase(Locale.ROOT) + ":" + port;
    }

    String clientId() {
        return clientId;
    }

    Mqtt5AsyncClient newClient(MqttClientConnectedListener onConnected, Consumer<Throwable> onLost) {
        Mqtt5ClientBuilder builder = Mqtt5Client.builder()
                .identifier(clientId)
                .serverHost(host)
                .serverPort(port)
                .sslConfig(tls)
                .addConnectedListener(onConnected)
                .addDisconnectedListener(context -> onLost.accept(context.getCause()));
        if (login.user() != null) {
            byte[] password = Objects.requireNonNullElse(login.password(), "").getBytes(StandardCharsets.UTF_8);
            builder = builder.simpleAuth()
                    .username(login.user())
                    .password(password)
                    .applySimpleAuth();
        }
        return builder.buildAsync();
    }

    @Override
    public String toString() {
        return address.toString();
    }
}
