package dev.hopmail.runtime.tls;

import dev.hopmail.api.Limits;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.net.Addresses;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's certificate authority. A subject reads {@code O=cluster, OU=role, CN=name}, and a server's may also have {@code OU=generation-N}. */
public final class Authority {
    public static final Duration LIFETIME = Duration.ofDays(730);

    private static final Duration OWN_LIFETIME = Duration.ofDays(365 * 25);
    // A substation's clock may be behind the issuer's.
    private static final Duration BACKDATING = Duration.ofDays(1);
    private static final String KEY_FILE = "ca-key.pem";
    private static final String API_NAMES_FILE = "api-names";
    private static final String GENERATION_FILE = "generation";
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path folder;
    /** Its own certificate, and those above it if it is a company's intermediate. */
    private final List<X509Certificate> chain;

    private final X509Certificate certificate;
    private final PrivateKey key;

    private Authority(Path folder, List<X509Certificate> chain, PrivateKey key) {
        this.folder = folder;
        this.chain = chain;
        this.certificate = chain.getFirst();
        this.key = key;
    }

    /** Makes a new authority and saves it. Refuses to replace one, which would lock every node out. */
    public static Authority create(Path folder, String cluster) {
        if (existsIn(folder)) {
            throw new IllegalArgumentException(folder + " already holds a certificate authority");
        }
        KeyPair pair = Credentials.newKeyPair();
        X509Certificate certificate = signItself(cluster, pair);
        Pem.write(folder.resolve(Credentials.CA_FILE), List.of(certificate));
        Pem.write(folder.resolve(KEY_FILE), pair.getPrivate());
        return new Authority(folder, List.of(certificate), pair.getPrivate());
    }

    /** Issues credentials of a new authority. No key is written anywhere, so only this process can use them. */
    public static Function<Identity, Credentials> throwaway(String cluster) {
        KeyPair own = Credentials.newKeyPair();
        X509Certificate authority = signItself(cluster, own);
        return identity -> {
            KeyPair pair = Credentials.newKeyPair();
            X509Certificate signed =
                    sign(authority, own.getPrivate(), identity, 0, pair.getPublic(), List.of(), LIFETIME);
            return new Credentials(signed, authority, pair.getPrivate());
        };
    }

    private static X509Certificate signItself(String cluster, KeyPair pair) {
        X500Name name = subject(cluster, List.of("authority"), "Hopmail");
        try {
            X509v3CertificateBuilder draft = draft(name, name, pair.getPublic(), OWN_LIFETIME)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            return seal(draft, pair.getPrivate());
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("cannot make a certificate authority", e);
        }
    }

    public static boolean isKey(Path file) {
        return file.endsWith(KEY_FILE);
    }

    /** The key is written last, so an attempt that was interrupted does not count. */
    public static boolean existsIn(Path folder) {
        return Files.exists(folder.resolve(KEY_FILE));
    }

    public static Authority load(Path folder) {
        Path file = folder.resolve(Credentials.CA_FILE);
        List<X509Certificate> held = Pem.readCertificates(file);
        X509Certificate own = Chains.lowest(held);
        PrivateKey key = Pem.readKey(folder.resolve(KEY_FILE), own);
        if (own.getBasicConstraints() < 0 || !Chains.isKeyOf(own, key)) {
            throw new IllegalArgumentException(
                    folder.resolve(KEY_FILE) + " must be the key of the lowest authority in " + file);
        }
        return new Authority(folder, Chains.from(own, held), key);
    }

    /** Sets the names that every server's certificate carries from now on, such as a load balancer's. */
    public void setApiNames(List<String> names) {
        Pem.writePrivately(
                folder.resolve(API_NAMES_FILE),
                names.stream()
                        .map(name -> name + "\n")
                        .collect(Collectors.joining())
                        .getBytes(StandardCharsets.UTF_8));
    }

    public List<String> apiNames() {
        try {
            return Files.readString(folder.resolve(API_NAMES_FILE))
                    .lines()
                    .filter(line -> !line.isBlank())
                    .map(String::strip)
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The {@linkplain dev.hopmail.core.cluster.Fence generation} of the servers' certificates that it signs. */
    public long generation() {
        Path file = folder.resolve(GENERATION_FILE);
        try {
            return Files.exists(file) ? Long.parseLong(Files.readString(file).strip()) : 0;
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(file + " must hold a number", e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A generation never falls. */
    public void raiseGeneration(long least) {
        if (least > generation()) {
            Pem.writePrivately(folder.resolve(GENERATION_FILE), (least + "\n").getBytes(StandardCharsets.UTF_8));
        }
    }

    public X509Certificate certificate() {
        return certificate;
    }

    public String cluster() {
        return Credentials.clusterOf(certificate);
    }

    /**
     * Writes a credentials folder with a fresh key. Doing so again renews it, and a process that uses the folder picks
     * that up.
     *
     * @param addresses a server's hosts or {@code host:port}s, which browsers and curl check
     */
    public void issue(Identity identity, List<String> addresses, Path into) {
        KeyPair pair = Credentials.newKeyPair();
        Credentials.save(into, chain, sign(identity, pair.getPublic(), addresses), pair.getPrivate());
    }

    public X509Certificate sign(Identity identity, PublicKey subjectKey, List<String> addresses) {
        return sign(identity, subjectKey, addresses, LIFETIME);
    }

    public X509Certificate sign(Identity identity, PublicKey subjectKey, List<String> addresses, Duration lifetime) {
        boolean server = identity.role() == Identity.Role.SERVER;
        List<String> names =
                server ? Stream.concat(addresses.stream(), apiNames().stream()).toList() : addresses;
        return sign(certificate, key, identity, server ? generation() : 0, subjectKey, names, lifetime);
    }

    private static X509Certificate sign(
            X509Certificate certificate,
            PrivateKey key,
            Identity identity,
            long generation,
            PublicKey subjectKey,
            List<String> names,
            Duration lifetime) {
        Limits.checkName("an identity's", identity.name());
        X500Name issuer =
                X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
        String role = identity.role().name().toLowerCase(Locale.ROOT);
        X500Name subject = subject(
                Credentials.clusterOf(certificate),
                generation == 0 ? List.of(role) : List.of(role, Credentials.GENERATION + generation),
                identity.name());
        KeyPurposeId[] purposes = identity.role() == Identity.Role.SERVER
                ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
                : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
        try {
            X509v3CertificateBuilder draft = draft(issuer, subject, subjectKey, lifetime)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.authorityKeyIdentifier, false, keyIdentifier(certificate));
            if (!names.isEmpty()) {
                draft.addExtension(Extension.subjectAlternativeName, false, alternativeNames(names));
            }
            return seal(draft, key);
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("cannot sign a certificate for " + identity.name(), e);
        }
    }

    /** Its own, however a company's tools made it, and without its serial number, which changes when it is renewed. */
    private static AuthorityKeyIdentifier keyIdentifier(X509Certificate certificate) throws GeneralSecurityException {
        return new AuthorityKeyIdentifier(new JcaX509ExtensionUtils()
                .createAuthorityKeyIdentifier(certificate)
                .getKeyIdentifierOctets());
    }

    private static GeneralNames alternativeNames(List<String> addresses) {
        Set<String> hosts = new LinkedHashSet<>();
        for (String address : addresses) {
            boolean bare = !address.contains(":") || NetUtil.isValidIpV6Address(address);
            hosts.add(bare ? address : Addresses.parse(address).getHostString());
        }
        if (hosts.contains("localhost") || hosts.contains("127.0.0.1")) {
            hosts.addAll(List.of("localhost", "127.0.0.1"));
        }
        return new GeneralNames(hosts.stream()
                .map(host ->
                        new GeneralName(Addresses.isLiteral(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    static X500Name subject(String cluster, List<String> units, String name) {
        // Typed values, since the builder would read a string that starts with # as hex.
        X500NameBuilder subject = new X500NameBuilder().addRDN(BCStyle.O, new DERUTF8String(cluster));
        units.forEach(unit -> subject.addRDN(BCStyle.OU, new DERUTF8String(unit)));
        return subject.addRDN(BCStyle.CN, new DERUTF8String(name)).build();
    }

    static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, PublicKey key, Duration lifetime)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM),
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(lifetime)),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    /** Throws none of Bouncy Castle's exceptions. A class that caught one would make each start check its signed jar. */
    static X509Certificate seal(X509v3CertificateBuilder draft, PrivateKey signer) throws GeneralSecurityException {
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(
                            draft.build(new JcaContentSignerBuilder(Chains.signatureAlgorithm(signer)).build(signer)));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }
}
