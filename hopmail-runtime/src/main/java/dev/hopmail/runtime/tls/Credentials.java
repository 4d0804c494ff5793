package dev.hopmail.runtime.tls;

import dev.hopmail.core.node.Identity;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One identity's folder: the trusted certificates, its own, and its key. A renewal is picked up without a restart. The
 * cluster's authority is whoever issued its own certificate. A company's root is not, or each of its other authorities
 * could admit an admin.
 */
public final class Credentials {
    public static final String CA_FILE = "ca.pem";
    public static final String CERTIFICATE_FILE = "cert.pem";
    public static final String KEY_FILE = "key.pem";
    public static final String REVOKED_FILE = "revoked-servers";
    static final String GENERATION = "generation-";

    private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);
    private static final Duration EXPIRY_WARNING = Duration.ofDays(30);
    private static final Duration RECHECK = Duration.ofSeconds(2);

    /** A certificate with its issuers, and its key, as their files held them at those times of change. */
    record Proof(List<X509Certificate> chain, PrivateKey key, List<Long> written) {
        X509Certificate certificate() {
            return chain.getFirst();
        }
    }

    /** Null for those of a {@link Authority#throwaway}. */
    private final @Nullable Path folder;

    private final X509Certificate authority;
    /** Only a person's groups and provider ever change. */
    private volatile Identity identity;

    private Proof proof;
    private String lastRefusal = "";
    private long checkedNanos = System.nanoTime();

    private Credentials(Path folder) {
        this.folder = folder;
        proof = readProof();
        authority = authorityIn(proof.chain());
        identity = identityOf(proof.certificate());
    }

    Credentials(X509Certificate certificate, X509Certificate authority, PrivateKey key) {
        this.folder = null;
        this.authority = authority;
        proof = new Proof(List.of(certificate, authority), key, List.of());
        identity = identityOf(certificate);
    }

    /** Throws {@link IllegalArgumentException}, naming the file and the cause, if the folder cannot be used. */
    public static Credentials load(Path folder) {
        return new Credentials(folder);
    }

    /** The certificate goes last, since it is what marks a folder as complete. */
    public static void save(Path folder, X509Certificate authority, X509Certificate certificate, PrivateKey key) {
        save(folder, List.of(authority), certificate, key);
    }

    /** {@code issuers} begins with the cluster's authority. */
    static void save(Path folder, List<X509Certificate> issuers, X509Certificate certificate, PrivateKey key) {
        Pem.write(folder.resolve(CA_FILE), issuers);
        Pem.write(folder.resolve(KEY_FILE), key);
        Pem.write(
                folder.resolve(CERTIFICATE_FILE),
                Chains.withoutRoot(
                        Stream.concat(Stream.of(certificate), issuers.stream()).toList()));
    }

    /** A folder's own certificate and then its issuers, even if they have expired. */
    public static List<X509Certificate> chainIn(Path folder) {
        return chainIn(folder, folder.resolve(CERTIFICATE_FILE));
    }

    private static List<X509Certificate> chainIn(Path folder, Path file) {
        List<X509Certificate> trusted = Pem.readCertificates(folder.resolve(CA_FILE));
        List<X509Certificate> own = Pem.readCertificates(file);
        List<X509Certificate> chain = Chains.from(
                Chains.lowest(own),
                Stream.concat(trusted.stream(), own.stream()).toList());
        if (chain.stream().skip(1).noneMatch(trusted::contains)) {
            throw new IllegalArgumentException(file + " is from another cluster than the " + CA_FILE
                    + " beside it, or lacks an intermediate certificate: " + CA_FILE + " does not hold the issuer "
                    + chain.getLast().getIssuerX500Principal());
        }
        return chain;
    }

    /** The cluster's authority, among what {@link #chainIn} gives. */
    public static X509Certificate authorityIn(List<X509Certificate> chain) {
        return chain.get(Math.min(Delegation.signerIn(chain) == null ? 1 : 2, chain.size() - 1));
    }

    /** A folder's own certificate, whatever else is wrong with it. */
    public static X509Certificate certificateIn(Path folder) {
        return Chains.lowest(Pem.readCertificates(folder.resolve(CERTIFICATE_FILE)));
    }

    public static KeyPair newKeyPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK cannot make P-256 keys", e);
        }
    }

    /** Whom a certificate names. It does not check who signed it. */
    public static Identity identityOf(X509Certificate certificate) {
        List<String> units = subjectParts(certificate, "OU");
        List<Identity.Role> roles = Arrays.stream(Identity.Role.values())
                .filter(role -> units.stream().anyMatch(role.name()::equalsIgnoreCase))
                .toList();
        // Before that role existed, a certificate may have had its word as just another unit.
        if (roles.size() == 2 && roles.getLast() == Identity.Role.GRANTED) {
            roles = roles.subList(0, 1);
        }
        List<String> names = subjectParts(certificate, "CN");
        if (roles.size() != 1 || names.size() != 1) {
            throw new IllegalArgumentException(
                    "the certificate for " + certificate.getSubjectX500Principal()
                            + " has an unknown role or name: it needs one CN, and one OU that is read, send, admin, granted, host or server");
        }
        if (names.getFirst().contains("/")) {
            throw new IllegalArgumentException("the certificate's name " + names.getFirst()
                    + " has a slash, which marks another identity's senders: have it issued under a name without one");
        }
        List<String> groups = units.stream()
                .filter(unit -> unit.startsWith(Delegation.GROUP))
                .map(unit -> unit.substring(Delegation.GROUP.length()))
                .sorted()
                .toList();
        boolean granted = roles.getFirst() == Identity.Role.GRANTED;
        return new Identity(
                roles.getFirst(), names.getFirst(), granted ? groups : List.of(), Delegation.providerOf(certificate));
    }

    /** The {@linkplain dev.hopmail.core.cluster.Fence generation} of a server's certificate, or 0 if it names none. */
    public static long generationOf(X509Certificate certificate) {
        return subjectParts(certificate, "OU").stream()
                .filter(unit -> unit.matches(GENERATION + "[0-9]{1,18}"))
                .mapToLong(unit -> Long.parseLong(unit.substring(GENERATION.length())))
                .reduce(0, Math::max);
    }

    /** A handshake checks this too, but a connection outlives its handshake, and a resumed session has none. */
    public static boolean hasExpired(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant().isBefore(Instant.now());
    }

    /** The organisation in an authority's subject, which a company's authority may lack. */
    static String clusterOf(X509Certificate authority) {
        return subjectParts(authority, "O").stream().findFirst().orElse("hopmail");
    }

    static List<String> subjectParts(X509Certificate certificate, String type) {
        String subject = certificate.getSubjectX500Principal().getName();
        try {
            return new LdapName(subject)
                    .getRdns().stream()
                            .filter(part -> part.getType().equals(type) && part.getValue() instanceof String)
                            .map(part -> (String) part.getValue())
                            .toList();
        } catch (InvalidNameException e) {
            throw new IllegalArgumentException("cannot read the certificate's subject " + subject, e);
        }
    }

    private Proof readProof() {
        Path folder = folder();
        Path pending = folder.resolve(OwnRenewal.PENDING_FILE);
        return Files.exists(pending) && !hasPair(folder)
                ? readProof(pending, pending)
                : readProof(folder.resolve(CERTIFICATE_FILE), folder.resolve(KEY_FILE));
    }

    /** Whether the key in that folder is its certificate's, which it is not while a renewal has replaced only one. */
    static boolean hasPair(Path folder) {
        X509Certificate certificate = certificateIn(folder);
        try {
            return Chains.isKeyOf(certificate, Pem.readKey(folder.resolve(KEY_FILE), certificate));
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private Proof readProof(Path file, Path keyFile) {
        List<Long> written = written();
        List<X509Certificate> chain = chainIn(folder(), file);
        X509Certificate certificate = chain.getFirst();
        Instant expiry = certificate.getNotAfter().toInstant();
        // One that was always short-lived, such as a join token's, is not meant to be renewed.
        boolean longLived =
                certificate.getNotBefore().toInstant().plus(EXPIRY_WARNING).isBefore(expiry);
        if (expiry.isBefore(Instant.now())) {
            throw new IllegalArgumentException(file + " expired at " + expiry + ": "
                    + (Delegation.signerIn(chain) == null
                            ? "have it issued again"
                            : "sign on again with: hopmail login"));
        } else if (longLived && expiry.isBefore(Instant.now().plus(EXPIRY_WARNING))) {
            LOG.warn("{} expires at {}: have it issued again", file, expiry);
        }
        PrivateKey key = Pem.readKey(keyFile, certificate);
        warnIfShared(keyFile);
        return new Proof(chain, key, written);
    }

    private List<Long> written() {
        return folder == null
                ? List.of()
                : List.of(
                        folder.resolve(CA_FILE).toFile().lastModified(),
                        folder.resolve(CERTIFICATE_FILE).toFile().lastModified(),
                        folder.resolve(KEY_FILE).toFile().lastModified());
    }

    /** The files are copied in one at a time, in any order, so a handshake may come between them. */
    private void checkRenewal(Proof renewed) {
        Identity named = identityOf(renewed.certificate());
        if (named.role() != identity.role() || !named.name().equals(identity.name())) {
            throw new IllegalArgumentException("the new certificate is not for " + identity.name());
        }
        if (!authorityIn(renewed.chain()).getPublicKey().equals(authority.getPublicKey())) {
            throw new IllegalArgumentException("the new certificate is not from this cluster's authority");
        }
        if (!Chains.isKeyOf(renewed.certificate(), renewed.key())) {
            throw new IllegalArgumentException(KEY_FILE + " is not the key of " + CERTIFICATE_FILE + " in " + folder);
        }
    }

    private static void warnIfShared(Path key) {
        try {
            if (Files.getPosixFilePermissions(key).contains(PosixFilePermission.OTHERS_READ)) {
                LOG.warn("every user of this machine can read {}: chmod 600 it", key);
            }
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read " + key + ": " + e, e);
        }
    }

    /** Asked at each handshake. */
    synchronized Proof proof() {
        List<Long> written = written();
        if (!written.equals(proof.written())) {
            try {
                Proof renewed = readProof();
                checkRenewal(renewed);
                proof = renewed;
                identity = identityOf(renewed.certificate());
                lastRefusal = "";
                LOG.info("using the renewed certificate in {}", folder);
            } catch (IllegalArgumentException e) {
                // Tried again each time, since mending a file's owner or mode does not change its time.
                if (!lastRefusal.equals(e.getMessage())) {
                    lastRefusal = String.valueOf(e.getMessage());
                    LOG.warn("keeping the certificate in use: {}", lastRefusal);
                }
            }
        }
        return proof;
    }

    /** False if they are only in memory, and so have no {@link #folder}. */
    public boolean stored() {
        return folder != null;
    }

    public Path folder() {
        return Objects.requireNonNull(folder);
    }

    public Identity identity() {
        return identity;
    }

    public String cluster() {
        return clusterOf(authority);
    }

    public X509Certificate authority() {
        return authority;
    }

    /** Tells its cluster from every other, whatever their names. It goes by the key, which outlasts a renewal. */
    public String authorityId() {
        return UUID.nameUUIDFromBytes(authority().getPublicKey().getEncoded()).toString();
    }

    public X509Certificate certificate() {
        return proof().certificate();
    }

    /** When the certificate runs out. Cheap enough for each heartbeat, and a renewal shows within seconds. */
    public synchronized Instant expiry() {
        if (System.nanoTime() - checkedNanos > RECHECK.toNanos()) {
            checkedNanos = System.nanoTime();
            proof();
        }
        return proof.certificate().getNotAfter().toInstant();
    }

    /** When it or one of its issuers first runs out. From then on browsers and other HTTP clients refuse the chain. */
    public synchronized Instant chainExpiry() {
        Instant own = expiry();
        return proof.chain().stream()
                .skip(1)
                .map(issuer -> issuer.getNotAfter().toInstant())
                .reduce(own, BinaryOperator.minBy(Comparator.naturalOrder()));
    }

    public boolean hasExpired() {
        return expiry().isBefore(Instant.now());
    }

    public KeyManager keyManager() {
        return new OwnKey(this);
    }

    /** As {@link ClusterTrust}. */
    public TrustManager trustManager() {
        try {
            KeyStore anchors = KeyStore.getInstance("JKS");
            anchors.load(null, null);
            anchors.setCertificateEntry("cluster", authority);
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(anchors);
            return new ClusterTrust((X509ExtendedTrustManager) factory.getTrustManagers()[0]);
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("cannot trust " + folder().resolve(CA_FILE), e);
        }
    }

    /** For HTTPS, at either end. A server must itself demand a client's certificate and check for revocation. */
    public SSLContext sslContext() {
        try {
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(new KeyManager[] {keyManager()}, new TrustManager[] {trustManager()}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks TLS 1.3", e);
        }
    }

    /** Writes the key and its chain in the form that browsers import. */
    public void exportPkcs12(Path file, char[] password) {
        Proof now = proof();
        try {
            KeyStore store = KeyStore.getInstance("PKCS12");
            store.load(null, null);
            store.setKeyEntry(identity.name(), now.key(), password, now.chain().toArray(Certificate[]::new));
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            store.store(bytes, password);
            Pem.writePrivately(file, bytes.toByteArray());
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalArgumentException("cannot export " + file + ": " + e.getMessage(), e);
        }
    }

    /** One line that names this identity among those of all clusters, which have the same names by default. */
    public String owner() {
        return identity().name() + " of cluster " + cluster() + " with authority " + authorityId();
    }
}
