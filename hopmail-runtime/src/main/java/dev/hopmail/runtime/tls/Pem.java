package dev.hopmail.runtime.tls;

import dev.hopmail.runtime.files.PrivateFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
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
import java.util.Base64;

/** Certificates and keys as files. */
final class Pem {
    private Pem() {}

    static X509Certificate readCertificate(Path file) {
        String text = read(file);
        try {
            return (X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(body(text)));
        } catch (CertificateException | IllegalArgumentException e) {
            throw new IllegalArgumentException(file + " is not a PEM certificate: " + e.getMessage(), e);
        }
    }

    static PrivateKey readKey(Path file) {
        String text = read(file);
        try {
            return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(body(text)));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IllegalArgumentException(file + " is not a P-256 key in PKCS#8 PEM: " + e.getMessage(), e);
        }
    }

    /** JDK 25 has no final PEM API, and loading Bouncy Castle for it would slow every host's start. */
    private static byte[] body(String text) {
        String[] parts = text.split("-----", -1);
        if (parts.length < 5) {
            throw new IllegalArgumentException("it has no BEGIN and END lines");
        }
        return Base64.getMimeDecoder().decode(parts[2]);
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (NoSuchFileException e) {
            throw new IllegalArgumentException(
                    file + " is missing: name a credentials folder that this cluster issued", e);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read " + file + ": " + e, e);
        }
    }

    static void write(Path file, X509Certificate certificate) {
        try {
            write(file, "CERTIFICATE", certificate.getEncoded());
        } catch (CertificateException e) {
            throw new IllegalArgumentException("cannot encode the certificate for " + file, e);
        }
    }

    static void write(Path file, PrivateKey key) {
        write(file, "PRIVATE KEY", key.getEncoded());
    }

    private static void write(Path file, String label, byte[] der) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        String text = "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
        writePrivately(file, text.getBytes(StandardCharsets.US_ASCII));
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
