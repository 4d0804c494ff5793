package dev.hopmail.api.net;

import java.net.IDN;
import java.net.URI;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * A machine's name may have letters, digits, dots, dashes and underscores. {@link URI} finds no host in one such as {@code rtu_7}
 * or {@code rtu.7east}, and the JDK matches no certificate to one with an underscore or an outer dash.
 */
public final class MachineNames {
    private static final Pattern AUTHORITY = Pattern.compile("([A-Za-z0-9._-]+)(?::([0-9]{1,5}))?");
    private static final Integer DNS_NAME = 2;

    private MachineNames() {}

    /** As {@link URI#getHost}, for any machine's name. */
    public static @Nullable String hostOf(URI url) {
        return url.getHost() != null ? url.getHost() : part(url, 1);
    }

    /** As {@link URI#getPort}, for any machine's name. */
    public static int portOf(URI url) {
        return url.getHost() != null ? url.getPort() : Integer.parseInt(Objects.requireNonNullElse(part(url, 2), "-1"));
    }

    private static @Nullable String part(URI url, int group) {
        Matcher parts = AUTHORITY.matcher(Objects.requireNonNullElse(url.getRawAuthority(), ""));
        return parts.matches() ? parts.group(group) : null;
    }

    /** Whether the JDK can check a certificate against that name or address. If not, {@link #isIn} must. */
    public static boolean isMatchedByJdk(String host) {
        try {
            return host.contains(":")
                    || !IDN.toASCII(host, IDN.USE_STD3_ASCII_RULES).isEmpty();
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    /** Whether the peer's certificate has that name. It serves as a {@code HostnameVerifier}. */
    public static boolean isIn(String host, SSLSession session) {
        try {
            return isIn(host, (X509Certificate) session.getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException _) {
            return false;
        }
    }

    /** Whether that certificate has that name, or a wildcard for its first label. */
    public static boolean isIn(String host, X509Certificate certificate) {
        String name = host.replaceFirst("\\.$", "");
        // No wildcard stands for part of an address.
        String wildcard = name.matches("[0-9.]+") ? name : name.replaceFirst("^[^.]+(?=\\.[^.]+\\.)", "*");
        try {
            return Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of()).stream()
                    .filter(entry -> DNS_NAME.equals(entry.get(0)))
                    .map(entry -> String.valueOf(entry.get(1)))
                    .anyMatch(given -> given.equalsIgnoreCase(name) || given.equalsIgnoreCase(wildcard));
        } catch (CertificateParsingException _) {
            return false;
        }
    }
}
