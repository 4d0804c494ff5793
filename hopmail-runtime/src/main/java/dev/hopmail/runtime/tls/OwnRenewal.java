package dev.hopmail.runtime.tls;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a host's key and certificate before they expire. The new key is made here, and never leaves. */
public final class OwnRenewal {
    /** The new key and certificates together, while the two files are being replaced. */
    static final String PENDING_FILE = "renewed.pem";

    private static final Logger LOG = LoggerFactory.getLogger(OwnRenewal.class);
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(6);
    private static final Duration LONGEST_PAUSE = Duration.ofHours(12);
    private static final int SPREAD_STEPS = 1 << 20;

    private final Credentials credentials;
    private final UnaryOperator<byte[]> signer;

    /** {@code signer} blocks until it has a certificate for a public key, or throws. */
    public OwnRenewal(Credentials credentials, UnaryOperator<byte[]> signer) {
        this.credentials = credentials;
        this.signer = signer;
    }

    /** Between half and three quarters of its life. Serial numbers are random, so a fleet that was made at once is spread out. */
    static Instant dueAt(X509Certificate certificate) {
        Instant start = certificate.getNotBefore().toInstant();
        Duration quarter =
                Duration.between(start, certificate.getNotAfter().toInstant()).dividedBy(4);
        int step = certificate.getSerialNumber().intValue() & (SPREAD_STEPS - 1);
        return start.plus(quarter.multipliedBy(2))
                .plus(quarter.dividedBy(SPREAD_STEPS).multipliedBy(step));
    }

    public void start() {
        Thread.ofVirtual().name("renewal").start(this::run);
    }

    private void run() {
        String complaint = "";
        Duration pause = FIRST_PAUSE;
        try {
            while (true) {
                Thread.sleep(pause.plusMillis(ThreadLocalRandom.current().nextLong(pause.toMillis())));
                pause = pause.compareTo(LONGEST_PAUSE.dividedBy(2)) < 0 ? pause.multipliedBy(2) : pause;
                try {
                    if (Instant.now().isAfter(dueAt(credentials.certificate()))) {
                        renew();
                    }
                } catch (IOException | GeneralSecurityException | RuntimeException e) {
                    if (!complaint.equals(e.getMessage())) {
                        complaint = String.valueOf(e.getMessage());
                        LOG.info("This host cannot renew its certificate by itself yet: {}", complaint);
                    }
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** The files stay as they are unless the new certificate would work. */
    void renew() throws IOException, GeneralSecurityException {
        Path folder = credentials.folder();
        if (!Files.isWritable(folder)) {
            throw new IOException(folder + " cannot be written");
        }
        KeyPair pair = Credentials.newKeyPair();
        byte[] signed = signer.apply(pair.getPublic().getEncoded());
        X509Certificate next = (X509Certificate)
                CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(signed));
        next.verify(credentials.authority().getPublicKey());
        next.checkValidity();
        List<X509Certificate> chain = new ArrayList<>(credentials.proof().chain());
        if (!next.getPublicKey().equals(pair.getPublic())
                || !Credentials.identityOf(next).equals(credentials.identity())
                || !next.getNotAfter()
                        .toInstant()
                        .isAfter(chain.getFirst().getNotAfter().toInstant())) {
            throw new GeneralSecurityException("the new one is not for this host's key, or lasts no longer");
        }
        chain.set(0, next);
        Pem.write(folder.resolve(PENDING_FILE), Chains.withoutRoot(chain), pair.getPrivate());
        finish(folder);
        LOG.info(
                "Renewed this host's certificate until {}",
                credentials.certificate().getNotAfter().toInstant());
    }

    /** A failure stops no start, since {@link Credentials} takes whichever pair is whole. */
    public static void finishInterrupted(Path folder) {
        try {
            finish(folder);
        } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
            LOG.warn("A renewal of this certificate cannot be finished: {}", e.getMessage());
        }
    }

    /** A crash between the two files would leave a key that is not its certificate's. */
    private static void finish(Path folder) throws IOException {
        Path pending = folder.resolve(PENDING_FILE);
        if (Files.exists(pending)) {
            List<X509Certificate> chain = Pem.readCertificates(pending);
            Instant inPlace = Credentials.certificateIn(folder).getNotAfter().toInstant();
            // Unless an operator has brought newer ones meanwhile.
            if (!chain.getFirst().getNotAfter().toInstant().isBefore(inPlace)) {
                Pem.write(folder.resolve(Credentials.KEY_FILE), Pem.readKey(pending, chain.getFirst()));
                Pem.write(folder.resolve(Credentials.CERTIFICATE_FILE), chain);
            }
            Files.delete(pending);
        }
    }
}
