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
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One identity's folder: the cluster's certificate, its own, and its key. A renewal is picked up without a restart. */
public final class Credentials {
    public static final String CA_FILE = "ca.pem";
    public static final String CERTIFICATE_FILE = "cert.pem";
    public static final String KEY_FILE = "key.pem";
    public static final String REVOKED_FILE = "revoked-servers";

    private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);
    private static final Duration EXPIRY_WARNING = Duration.ofDays(30);
    private static final Duration RECHECK = Duration.ofSeconds(2);

    /** A certificate and its key, as their files held them at those times of change. */
    record Proof(X509Certificate certificate, PrivateKey key, List<Long> written) {}

    private final Path folder;
    private final X509Certificate authority;
    private final Identity identity;
    private Proof proof;
    private String lastRefusal = "";
    private long checkedNanos = System.nanoTime();

    private Credentials(Path folder) {
        this.folder = folder;
        authority = Pem.readCertificate(folder.resolve(CA_FILE));
        proof = readProof();
        identity = identityOf(proof.certificate());
    }

    /** Throws {@link IllegalArgumentException}, naming the file and the cause, if the folder cannot be used. */
    public static Credentials load(Path folder) {
        return new Credentials(folder);
    }

    /** The certificate goes last, since it is what marks a folder as complete. */
    public static void save(Path folder, X509Certificate authority, X509Certificate certificate, PrivateKey key) {
        Pem.write(folder.resolve(CA_FILE), authority);
        Pem.write(folder.resolve(KEY_FILE), key);
        Pem.write(folder.resolve(CERTIFICATE_FILE), certificate);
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
        String role = subjectPart(certificate, "OU");
        for (Identity.Role known : Identity.Role.values()) {
            if (known.name().equalsIgnoreCase(role)) {
                return new Identity(known, subjectPart(certificate, "CN"));
            }
        }
        throw new IllegalArgumentException("the certificate has the unknown role '" + role + "'");
    }

    /** A handshake checks this too, but a connection outlives its handshake, and a resumed session has none. */
    public static boolean hasExpired(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant().isBefore(Instant.now());
    }

    static String subjectPart(X509Certificate certificate, String type) {
        String subject = certificate.getSubjectX500Principal().getName();
        try {
            for (Rdn part : new LdapName(subject).getRdns()) {
                if (part.getType().equals(type) && part.getValue() instanceof String value) {
                    return value;
                }
            }
        } catch (InvalidNameException e) {
            throw new IllegalArgumentException("cannot read the certificate's subject " + subject, e);
        }
        throw new IllegalArgumentException("the certificate for " + subject + " was not issued by Hopmail");
    }

    private Proof readProof() {
        Path file = folder.resolve(CERTIFICATE_FILE);
        List<Long> written = written();
        X509Certificate certificate = Pem.readCertificate(file);
        if (!certificate.getIssuerX500Principal().equals(authority.getSubjectX500Principal())) {
            throw new IllegalArgumentException(file + " is from another cluster than the " + CA_FILE + " beside it");
        }
        Instant expiry = certificate.getNotAfter().toInstant();
        // One that was always short-lived, such as a join token's, is not meant to be renewed.
        boolean longLived =
                certificate.getNotBefore().toInstant().plus(EXPIRY_WARNING).isBefore(expiry);
        if (expiry.isBefore(Instant.now())) {
            throw new IllegalArgumentException(file + " expired at " + expiry + ": have it issued again");
        } else if (longLived && expiry.isBefore(Instant.now().plus(EXPIRY_WARNING))) {
            LOG.warn("{} expires at {}: have it issued again", file, expiry);
        }
        PrivateKey key = Pem.readKey(folder.resolve(KEY_FILE));
        warnIfShared(folder.resolve(KEY_FILE));
        return new Proof(certificate, key, written);
    }

    private List<Long> written() {
        return List.of(
                folder.resolve(CERTIFICATE_FILE).toFile().lastModified(),
                folder.resolve(KEY_FILE).toFile().lastModified());
    }

    /** The two files are copied in one at a time, in either order, so a handshake may come between them. */
    private void checkRenewal(Proof renewed) {
        if (!identityOf(renewed.certificate()).equals(identity)) {
            throw new IllegalArgumentException("the new certificate is not for " + identity.name());
        }
        try {
            renewed.certificate().verify(authority.getPublicKey());
            Signature signature = Signature.getInstance("SHA256withECDSA");
            signature.initSign(renewed.key());
            byte[] signed = signature.sign();
            signature.initVerify(renewed.certificate().getPublicKey());
            if (!signature.verify(signed)) {
                throw new IllegalArgumentException(
                        KEY_FILE + " is not the key of " + CERTIFICATE_FILE + " in " + folder);
            }
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("the new certificate is not this cluster's: " + e.getMessage(), e);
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

    public Path folder() {
        return folder;
    }

    public Identity identity() {
        return identity;
    }

    public String cluster() {
        return subjectPart(authority, "O");
    }

    public X509Certificate authority() {
        return authority;
    }

    /** Tells its cluster from every other, whatever their names. */
    public String authorityId() {
        return authority().getSerialNumber().toString(Character.MAX_RADIX);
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

    public boolean hasExpired() {
        return expiry().isBefore(Instant.now());
    }

    public KeyManager keyManager() {
        return new OwnKey(this);
    }

    /** Trusts what the cluster's authority has signed, and nothing else. */
    public TrustManager trustManager() {
        try {
            KeyStore anchors = KeyStore.getInstance("JKS");
            anchors.load(null, null);
            anchors.setCertificateEntry("cluster", authority);
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(anchors);
            return factory.getTrustManagers()[0];
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("cannot trust " + folder.resolve(CA_FILE), e);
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

    /** Writes the key and both certificates in the form that browsers import. */
    public void exportPkcs12(Path file, char[] password) {
        Proof now = proof();
        try {
            KeyStore store = KeyStore.getInstance("PKCS12");
            store.load(null, null);
            store.setKeyEntry(identity.name(), now.key(), password, new Certificate[] {now.certificate(), authority});
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            store.store(bytes, password);
            Pem.writePrivately(file, bytes.toByteArray());
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalArgumentException("cannot export " + file + ": " + e.getMessage(), e);
        }
    }

    /** One line that names this identity among those of all clusters, which have the same names by default. */
    public String owner() {
        return identity().name() + " of cluster " + cluster() + " with authority "
                + UUID.nameUUIDFromBytes(authority().getPublicKey().getEncoded());
    }
}
