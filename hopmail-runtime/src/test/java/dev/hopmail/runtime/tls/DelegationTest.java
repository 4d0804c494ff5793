package dev.hopmail.runtime.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.cluster.SignOn;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.net.Network;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DelegationTest {
    private static final SignOn PROVIDER = new SignOn("https://id.example", "a", "a", "sub", "groups", "openid", "");
    private static final Identity ANA = new Identity(
            Identity.Role.GRANTED, "user:ana,OU=admin", List.of("#1+OU=server", "admin", "é"), PROVIDER.fingerprint());

    @TempDir
    Path home;

    private Authority authority;
    private Credentials server;

    @BeforeEach
    void found() {
        authority = Authority.create(home.resolve("authority"), "grid");
        server = issued(authority, Identity.Role.SERVER, "server-0");
    }

    private Credentials issued(Authority by, Identity.Role role, String name) {
        by.issue(new Identity(role, name), List.of(), home.resolve(name));
        return Credentials.load(home.resolve(name));
    }

    private List<X509Certificate> delegated(Credentials signer, Identity person) {
        KeyPair pair = Credentials.newKeyPair();
        Instant until = Instant.now().plus(Duration.ofDays(30));
        Path folder = home.resolve("person");
        Delegation.save(
                folder,
                List.of(signer.authority()),
                Delegation.issue(signer, person, PROVIDER, pair.getPublic(), until),
                pair.getPrivate());
        return Chains.withoutRoot(Credentials.chainIn(folder));
    }

    private void check(List<X509Certificate> chain) throws CertificateException {
        ((X509TrustManager) server.trustManager()).checkClientTrusted(chain.toArray(X509Certificate[]::new), "EC");
    }

    @Test
    void aServerVouchesForAPersonBriefly() {
        List<X509Certificate> chain = delegated(server, ANA);
        Credentials own = Credentials.load(home.resolve("person"));

        assertThatCode(() -> check(chain)).doesNotThrowAnyException();
        assertThat(own.identity()).isEqualTo(ANA);
        assertThat(own.authorityId()).isEqualTo(server.authorityId());
        assertThat(own.expiry()).isBeforeOrEqualTo(Instant.now().plus(Delegation.LONGEST));
    }

    @Test
    void nobodyElseVouchesAndForNobodyElse() {
        Credentials stranger = issued(Authority.create(home.resolve("other"), "grid"), Identity.Role.SERVER, "s");
        List<List<X509Certificate>> chains = List.of(
                delegated(issued(authority, Identity.Role.HOST, "host-0"), ANA),
                delegated(issued(authority, Identity.Role.ADMIN, "admin"), ANA),
                delegated(stranger, ANA),
                List.of(delegated(stranger, ANA).getFirst(), server.certificate()),
                delegated(server, ANA).subList(0, 1),
                delegated(server, new Identity(Identity.Role.GRANTED, "scada")));

        chains.forEach(chain -> assertThatThrownBy(() -> check(chain)).isInstanceOf(CertificateException.class));
    }

    @Test
    void itEndsWithItsSignerOrItsProvider() {
        List<X509Certificate> chain = delegated(issued(authority, Identity.Role.SERVER, "server-1"), ANA);
        ClusterMap bare = new ClusterMap("grid", 1, List.of(), List.of(), List.of(), List.of(), 0);
        ClusterMap map = bare.withNewer(Policy.NONE.withSignOn(PROVIDER).numbered(1));
        try (Network network = new Network(server)) {
            network.bar(map);
            assertThat(network.disowns(chain)).isFalse();
            network.bar(bare);
            assertThat(network.disowns(chain)).isTrue();
            network.bar(map.withLists(List.of(), List.of(), List.of(), List.of(), List.of("server:server-1")));
            assertThat(network.disowns(chain)).isTrue();
        }
    }
}
