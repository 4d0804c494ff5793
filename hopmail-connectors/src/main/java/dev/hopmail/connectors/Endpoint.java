package dev.hopmail.connectors;

import io.netty.util.NetUtil;
import java.net.IDN;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A connector's URL. {@link URI} finds no host in a name such as {@code rtu_7} or {@code rtu.7east}, which machines
 * resolve all the same.
 *
 * @param host in ASCII, and with an IPv6 address's brackets
 * @param port or -1 if it gives none
 * @param target the path and the query, in ASCII
 */
record Endpoint(String scheme, String host, int port, String target) {
    private static final Pattern AUTHORITY = Pattern.compile("(\\[.+]|[^:%]+)(?::([0-9]{0,9}))?");

    /** The message of its {@link IllegalArgumentException} follows the name of a setting. */
    static Endpoint parse(String text) {
        URI url;
        try {
            url = new URI(text);
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException("is not a URL: " + e.getMessage(), e);
        }
        if (url.getScheme() == null || url.getRawAuthority() == null) {
            throw new IllegalArgumentException(
                    "needs a scheme and an address, as in https://gateway:8443/breakers or modbus://rtu:502");
        } else if (url.getRawAuthority().contains("@")) {
            throw new IllegalArgumentException("must not hold a password; use token_file");
        } else if (url.getRawFragment() != null && url.getScheme().equalsIgnoreCase("modbus")) {
            throw new IllegalArgumentException("must end with the address or port; name the unit as in unit = 3");
        } else if (url.getRawFragment() != null) {
            throw new IllegalArgumentException("has a #, after which nothing would be sent; write it as %23");
        }
        Matcher parts = AUTHORITY.matcher(url.getRawAuthority());
        if (!parts.matches()) {
            throw new IllegalArgumentException("has a bad address or port");
        }
        int port = parts.group(2) == null || parts.group(2).isEmpty() ? -1 : Integer.parseInt(parts.group(2));
        if (port > 65_535) {
            throw new IllegalArgumentException("has the port " + port + ", which is over 65535");
        }
        URI ascii = URI.create(url.toASCIIString());
        return new Endpoint(
                url.getScheme().toLowerCase(Locale.ROOT),
                checkHost(parts.group(1)),
                port,
                (ascii.getRawPath().isEmpty() ? "/" : ascii.getRawPath())
                        + (ascii.getRawQuery() == null ? "" : "?" + ascii.getRawQuery()));
    }

    private static String checkHost(String text) {
        if (text.startsWith("[")) {
            return text;
        }
        String host;
        try {
            host = IDN.toASCII(text).toLowerCase(Locale.ROOT);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("has a bad name: " + e.getMessage(), e);
        }
        if (!host.matches("[a-z0-9._-]+") || (host.matches("[0-9.]+") && !NetUtil.isValidIpV4Address(host))) {
            throw new IllegalArgumentException("has " + text + ", which is neither a machine's name nor an address");
        }
        return host;
    }

    boolean secure() {
        return scheme.equals("https");
    }

    /** Whether what is sent may leave this machine unencrypted. A name is not looked up, since its answer can change. */
    boolean exposesText() {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return !secure() && !(literal == null ? host.matches("localhost\\.?") : literal.isLoopbackAddress());
    }

    boolean isHttp() {
        return secure() || scheme.equals("http");
    }

    String authority() {
        return port < 0 ? host : host + ":" + port;
    }

    /** Looks up all of the host's addresses, which may block. */
    List<InetSocketAddress> addresses(int defaultPort) throws UnknownHostException {
        return Arrays.stream(InetAddress.getAllByName(host))
                .map(address -> new InetSocketAddress(address, port < 0 ? defaultPort : port))
                .distinct()
                .toList();
    }
}
