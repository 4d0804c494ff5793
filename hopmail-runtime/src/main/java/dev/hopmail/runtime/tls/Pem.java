package dev.hopmail.runtime.tls;

import dev.hopmail.runtime.files.PrivateFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** Certificates and keys as files. */
final class Pem {
    private Pem() {}

    /** All that the file holds, which is at least one. */
    static List<X509Certificate> readCertificates(Path file) {
        String text = read(file);
        try {
            List<X509Certificate> certificates = new ArrayList<>();
            for (byte[] body : bodies(text, "CERTIFICATE")) {
                certificates.add((X509Certificate)
                        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(body)));
            }
            return certificates;
        } catch (CertificateException | IllegalArgumentException e) {
            throw new IllegalArgumentException(file + " is not a PEM certificate: " + e.getMessage(), e);
        }
    }

    /** Reads a key of the kind that the certificate has. */
    static PrivateKey readKey(Path file, X509Certificate certificate) {
        String text = read(file);
        String algorithm = certificate.getPublicKey().getAlgorithm();
        if (!List.of("EC", "RSA").contains(algorithm)) {
            throw new IllegalArgumentException(
                    "the certificate for " + file + " must have an EC or RSA key, not " + algorithm);
        }
        try {
            return KeyFactory.getInstance(algorithm)
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(bodies(text, "PRIVATE KEY").getFirst()));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    file + " is not an " + algorithm + " key in PKCS#8 PEM without a password: " + e.getMessage()
                            + ". To convert one, run: openssl pkcs8 -topk8 -nocrypt",
                    e);
        }
    }

    /** JDK 25 has no final PEM API, and loading Bouncy Castle for it would slow every host's start. */
    private static List<byte[]> bodies(String text, String label) {
        List<byte[]> bodies = Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END")
                .matcher(text)
                .results()
                .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
                .toList();
        if (bodies.isEmpty()) {
            throw new IllegalArgumentException("it has no lines BEGIN " + label + " and END " + label);
        }
        return bodies;
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(
                    file + " is not PEM text in UTF-8; it may be DER or UTF-16. Export it as Base-64 text", e);
        } catch (NoSuchFileException e) {
            throw new IllegalArgumentException(
                    file + " is missing: name a credentials folder that this cluster issued", e);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read " + file + ": " + e, e);
        }
    }

    static void write(Path file, List<X509Certificate> certificates) {
        write(file, certificates, new StringBuilder());
    }

    static void write(Path file, List<X509Certificate> certificates, PrivateKey key) {
        write(file, certificates, new StringBuilder(block("PRIVATE KEY", key.getEncoded())));
    }

    private static void write(Path file, List<X509Certificate> certificates, StringBuilder text) {
        try {
            for (X509Certificate certificate : certificates) {
                text.append(block("CERTIFICATE", certificate.getEncoded()));
            }
        } catch (CertificateException e) {
            throw new IllegalArgumentException("cannot encode the certificate for " + file, e);
        }
        writePrivately(file, text.toString().getBytes(StandardCharsets.US_ASCII));
    }

    static void write(Path file, PrivateKey key) {
        writePrivately(file, block("PRIVATE KEY", key.getEncoded()).getBytes(StandardCharsets.US_ASCII));
    }

    private static String block(String label, byte[] der) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
    }

    /** Replaces a file in one step, since a running process may read it at any moment. Only its owner can read it. */
    static void writePrivately(Path file, byte[] bytes) {
        try {
            PrivateFiles.replace(file, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file + ": " + e, e);
        }
    }
}
