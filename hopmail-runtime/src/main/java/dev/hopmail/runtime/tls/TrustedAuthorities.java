package dev.hopmail.runtime.tls;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The authorities on which some HTTPS server's certificate must rest. With none, those that Java trusts. */
public record TrustedAuthorities(List<X509Certificate> certificates) {
    public static TrustedAuthorities in(Path file) {
        return new TrustedAuthorities(Pem.readCertificates(file));
    }

    /** Reads what {@link #text} gave. */
    public static TrustedAuthorities parse(String text) {
        try {
            return new TrustedAuthorities(CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(text.getBytes(StandardCharsets.US_ASCII)))
                    .stream()
                    .map(X509Certificate.class::cast)
                    .toList());
        } catch (CertificateException e) {
            throw new IllegalArgumentException("cannot read the authorities' certificates: " + e.getMessage(), e);
        }
    }

    /** In PEM. */
    public String text() {
        StringBuilder text = new StringBuilder();
        try {
            for (X509Certificate each : certificates) {
                text.append("-----BEGIN CERTIFICATE-----\n")
                        .append(Base64.getEncoder().encodeToString(each.getEncoded()))
                        .append("\n-----END CERTIFICATE-----\n");
            }
        } catch (CertificateException e) {
            throw new IllegalStateException(e);
        }
        return text.toString();
    }

    /** For a client that shows no certificate. */
    public SSLContext sslContext() {
        try {
            if (certificates.isEmpty()) {
                return SSLContext.getDefault();
            }
            KeyStore anchors = KeyStore.getInstance("JKS");
            anchors.load(null, null);
            for (X509Certificate each : certificates) {
                anchors.setCertificateEntry("authority-" + anchors.size(), each);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(anchors);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, factory.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("this JDK lacks TLS", e);
        }
    }
}
