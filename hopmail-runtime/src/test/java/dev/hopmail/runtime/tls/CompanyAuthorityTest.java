package dev.hopmail.runtime.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Identity.Role;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.NodeLoop;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Credentials from a company's root and intermediate, in the arrangements that its tools write. */
final class CompanyAuthorityTest {
    private record Issued(X509Certificate certificate, KeyPair keys) {}

    @TempDir
    Path folder;

    private Issued root;
    private Issued intermediate;
    private Issued server;

    @BeforeEach
    void makeChain() throws Exception {
        root = issue(null, "CN=Root", true);
        intermediate = issue(root, "CN=Issuing", true);
        server = issue(intermediate, "CN=server-0,OU=server,OU=Control Room,O=Utility", false);
    }

    private static Issued issue(Issued issuer, String subject, boolean authority) throws Exception {
        return issue(issuer, subject, authority, 3600);
    }

    private static Issued issue(Issued issuer, String subject, boolean authority, int seconds) throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
        generator.initialize(2048);
        return issue(issuer, subject, authority, seconds, generator.generateKeyPair());
    }

    private static Issued issue(Issued issuer, String subject, boolean authority, int seconds, KeyPair keys)
            throws Exception {
        X500Principal name = new X500Principal(subject);
        var draft = new JcaX509v3CertificateBuilder(
                        issuer == null ? name : issuer.certificate().getSubjectX500Principal(),
                        BigInteger.valueOf(subject.hashCode()).abs(),
                        Date.from(Instant.now().minusSeconds(60)),
                        Date.from(Instant.now().plusSeconds(seconds)),
                        name,
                        keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(authority));
        var signer = new JcaContentSignerBuilder("SHA256withRSA")
                .build((issuer == null ? keys : issuer.keys()).getPrivate());
        return new Issued(new JcaX509CertificateConverter().getCertificate(draft.build(signer)), keys);
    }

    private static List<X509Certificate> certificates(Issued... issued) {
        return Arrays.stream(issued).map(Issued::certificate).toList();
    }

    private Credentials load(List<X509Certificate> trusted, List<X509Certificate> own) {
        Pem.write(folder.resolve("ca.pem"), trusted);
        Pem.write(folder.resolve("cert.pem"), own);
        Pem.write(folder.resolve("key.pem"), server.keys().getPrivate());
        return Credentials.load(folder);
    }

    private static X509Certificate[] shown(Credentials credentials, String keyType) {
        X509KeyManager keys = (X509KeyManager) credentials.keyManager();
        return keys.getCertificateChain(keys.chooseServerAlias(keyType, null, null));
    }

    @Test
    void aRenewedIntermediateIsShownThoughItsFileComesLast() throws Exception {
        Credentials running = load(certificates(root, intermediate), certificates(server));
        Issued renewed = issue(root, "CN=Issuing", true, 7200, intermediate.keys());

        Pem.write(folder.resolve("ca.pem"), certificates(root, renewed));
        Files.setLastModifiedTime(
                folder.resolve("ca.pem"), FileTime.from(Instant.now().plusSeconds(5)));

        assertThat(shown(running, "RSA")).endsWith(renewed.certificate());
    }

    @Test
    void aNameThatCouldBeAnothersSenderIsRefused() throws Exception {
        X509Certificate north =
                issue(intermediate, "CN=scada/north,OU=send", false).certificate();

        assertThatThrownBy(() -> Credentials.identityOf(north)).hasMessageContaining("slash");
    }

    @Test
    void everyArrangementGivesOneAuthorityAndShowsTheIntermediate() {
        for (Credentials credentials : List.of(
                load(certificates(root), certificates(server, intermediate)),
                load(certificates(root), certificates(root, intermediate, server)),
                load(certificates(root, intermediate), certificates(server)),
                load(certificates(intermediate, root), certificates(server, intermediate)),
                load(certificates(intermediate), certificates(server)))) {
            assertThat(credentials.identity()).isEqualTo(new Identity(Role.SERVER, "server-0"));
            assertThat(credentials.authority()).isEqualTo(intermediate.certificate());
        }
        assertThat(shown(load(certificates(root, intermediate), certificates(server)), "RSA"))
                .containsExactly(server.certificate(), intermediate.certificate());
    }

    @Test
    void aNodeReportsTheEndOfAnIntermediateThatEndsBeforeItsOwnCertificate() throws Exception {
        intermediate = issue(root, "CN=Issuing", true, 600);
        server = issue(intermediate, "CN=server-0,OU=server", false);

        try (NodeLoop node = new Network(load(certificates(root), certificates(server, intermediate))).loop("test")) {
            assertThat(node.certificateExpiry())
                    .isEqualTo(
                            intermediate.certificate().getNotAfter().toInstant().getEpochSecond());
        }
    }

    @Test
    void aMissingIntermediateIsNamed() {
        assertThatThrownBy(() -> load(certificates(root), certificates(server)))
                .hasMessageContainingAll("lacks an intermediate", "CN=Issuing");
    }

    @Test
    void theRootsOtherAuthoritiesAdmitNobody() throws Exception {
        var trust = (X509TrustManager)
                load(certificates(root), certificates(server, intermediate)).trustManager();
        Issued laptops = issue(root, "CN=Laptops", true);
        Issued intruder = issue(laptops, "CN=eve,OU=admin", false);

        trust.checkClientTrusted(certificates(server, intermediate).toArray(X509Certificate[]::new), "RSA");
        assertThatThrownBy(() -> trust.checkClientTrusted(
                        certificates(intruder, laptops).toArray(X509Certificate[]::new), "RSA"))
                .isInstanceOf(CertificateException.class);
    }

    @Test
    void anIntermediateIssuesWholeChainsWithTheApisNames() throws Exception {
        Path ca = folder.resolve("authority");
        Pem.write(ca.resolve("ca.pem"), certificates(root, intermediate));
        Pem.write(ca.resolve("ca-key.pem"), root.keys().getPrivate());
        assertThatThrownBy(() -> Authority.load(ca)).hasMessageContaining("must be the key of the lowest authority");
        Pem.write(ca.resolve("ca-key.pem"), intermediate.keys().getPrivate());
        Authority.load(ca).setApiNames(List.of("api.example"));

        Authority.load(ca)
                .issue(new Identity(Role.SERVER, "server-1"), List.of("10.0.0.1:7400"), folder.resolve("own"));

        X509Certificate[] shown = shown(Credentials.load(folder.resolve("own")), "EC");
        assertThat(shown).hasSize(2).endsWith(intermediate.certificate());
        assertThat(Pem.readCertificates(folder.resolve("own/cert.pem"))).containsExactly(shown);
        assertThat(shown[0].getSubjectAlternativeNames()).contains(List.of(2, "api.example"));
    }
}
