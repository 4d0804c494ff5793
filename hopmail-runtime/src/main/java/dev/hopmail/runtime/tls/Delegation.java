package dev.hopmail.runtime.tls;

import dev.hopmail.core.cluster.SignOn;
import dev.hopmail.core.node.Identity;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.jspecify.annotations.Nullable;

/**
 * A brief certificate that a server signs with its own key, for a person who has shown it a token. A server may act for any
 * client already, so this adds nothing to its power, and the authority's key stays off the servers.
 */
public final class Delegation {
    public static final String ENDED = Identity.SESSION_ENDED;

    static final Duration LONGEST = Duration.ofHours(12);
    static final String GROUP = "group:";
    private static final String PROVIDER = "provider:";
    private static final Duration CLOCKS_APART = Duration.ofHours(1);

    private Delegation() {}

    /** The person's certificate and its issuers, each as DER in Base64. It lasts until then, or for {@link #LONGEST}. */
    public static List<String> issue(
            Credentials server, Identity person, SignOn provider, PublicKey key, Instant until) {
        Credentials.Proof signer = server.proof();
        List<String> units = new ArrayList<>(List.of("granted", PROVIDER + provider.fingerprint()));
        person.groups().forEach(group -> units.add(GROUP + group));
        Duration left = Duration.between(Instant.now(), until);
        try {
            X509Certificate own = Authority.seal(
                    Authority.draft(
                            X500Name.getInstance(signer.certificate()
                                    .getSubjectX500Principal()
                                    .getEncoded()),
                            Authority.subject(server.cluster(), units, person.name()),
                            key,
                            left.compareTo(LONGEST) < 0 ? left : LONGEST),
                    signer.key());
            if (!Credentials.identityOf(own).equals(person.signedOnBy(provider.fingerprint()))) {
                throw new IllegalArgumentException("a certificate cannot hold the name or groups of " + person.name());
            }
            List<String> chain = new ArrayList<>();
            for (X509Certificate each :
                    Stream.concat(Stream.of(own), signer.chain().stream()).toList()) {
                chain.add(Base64.getEncoder().encodeToString(each.getEncoded()));
            }
            return chain;
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("cannot sign a certificate for " + person.name(), e);
        }
    }

    /** Writes a folder of credentials, from what {@link #issue} gave. */
    public static void save(Path folder, List<X509Certificate> trusted, List<String> chain, PrivateKey key) {
        List<X509Certificate> certificates = new ArrayList<>();
        try {
            for (String each : chain) {
                certificates.add((X509Certificate) CertificateFactory.getInstance("X.509")
                        .generateCertificate(
                                new ByteArrayInputStream(Base64.getDecoder().decode(each))));
            }
        } catch (CertificateException e) {
            throw new IllegalArgumentException("the server's answer holds no certificate", e);
        }
        Pem.write(folder.resolve(Credentials.CA_FILE), trusted);
        Pem.write(folder.resolve(Credentials.KEY_FILE), key);
        Pem.write(folder.resolve(Credentials.CERTIFICATE_FILE), Chains.withoutRoot(certificates));
    }

    /** The certificate that a delegated one names as its issuer, or null if that chain's first is no delegated one. */
    public static @Nullable X509Certificate signerIn(List<X509Certificate> chain) {
        return chain.size() > 1 && !providersOf(chain.getFirst()).isEmpty() ? chain.get(1) : null;
    }

    /** Whether that certificate rests on that provider's word. */
    public static boolean restsOn(X509Certificate certificate, @Nullable SignOn provider) {
        return provider != null && providersOf(certificate).equals(List.of(PROVIDER + provider.fingerprint()));
    }

    /** As {@link Identity#provider}. */
    static String providerOf(X509Certificate certificate) {
        List<String> providers = providersOf(certificate);
        return providers.isEmpty() ? "" : providers.getFirst().substring(PROVIDER.length());
    }

    private static List<String> providersOf(X509Certificate certificate) {
        List<String> units = Credentials.subjectParts(certificate, "OU");
        return units.contains("granted")
                ? units.stream().filter(unit -> unit.startsWith(PROVIDER)).toList()
                : List.of();
    }

    /** Checks all but that the signer is the cluster's. */
    static void verify(X509Certificate certificate, X509Certificate signer) throws CertificateException {
        try {
            certificate.verify(signer.getPublicKey());
            certificate.checkValidity();
            Instant latest = Instant.now().plus(LONGEST).plus(CLOCKS_APART);
            if (Credentials.identityOf(signer).role() != Identity.Role.SERVER
                    || !Credentials.identityOf(certificate).isPerson()
                    || certificate.getNotAfter().toInstant().isAfter(latest)) {
                throw new CertificateException("only a server signs a certificate, for a person, and briefly");
            }
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new CertificateException(e.getMessage(), e);
        }
    }
}
