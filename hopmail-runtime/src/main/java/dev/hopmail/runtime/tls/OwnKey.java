package dev.hopmail.runtime.tls;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/** Offers TLS whatever key the credentials folder holds now. */
final class OwnKey extends X509ExtendedKeyManager {
    private final Credentials credentials;
    // By alias, so that a renewal in mid-handshake cannot pair one certificate with another's key.
    private final Map<String, Credentials.Proof> offered = new ConcurrentHashMap<>();

    OwnKey(Credentials credentials) {
        this.credentials = credentials;
    }

    private @Nullable String choose(String... keyTypes) {
        Credentials.Proof proof = credentials.proof();
        if (Arrays.stream(keyTypes)
                .noneMatch(type -> type.split("_", 2)[0].equals(proof.key().getAlgorithm()))) {
            return null;
        }
        String alias = proof.certificate().getSerialNumber().toString(16);
        offered.put(alias, proof);
        return alias;
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return Chains.withoutRoot(Objects.requireNonNull(offered.get(alias)).chain())
                .toArray(X509Certificate[]::new);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return Objects.requireNonNull(offered.get(alias)).key();
    }

    @Override
    public String @Nullable [] getClientAliases(String keyType, Principal[] issuers) {
        String alias = choose(keyType);
        return alias == null ? null : new String[] {alias};
    }

    @Override
    public String @Nullable [] getServerAliases(String keyType, Principal[] issuers) {
        return getClientAliases(keyType, issuers);
    }

    @Override
    public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return choose(keyTypes);
    }

    @Override
    public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return choose(keyType);
    }

    @Override
    public @Nullable String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
        return choose(keyTypes);
    }

    @Override
    public @Nullable String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        return choose(keyType);
    }
}
