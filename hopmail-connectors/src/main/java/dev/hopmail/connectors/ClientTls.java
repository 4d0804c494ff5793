package dev.hopmail.connectors;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hopmail.api.net.MachineNames;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.security.NoSuchAlgorithmException;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.StandardConstants;

/**
 * TLS to one webhook, whose certificate must come from the JVM's trust store and name its host. The JDK matches no
 * certificate to a name with an underscore or an outer dash, so only such a name is matched here.
 */
final class ClientTls {
    private final SSLContext context;
    private final String name;
    private final boolean literal;
    private final boolean matchedByJdk;

    /** May block, to read the trust store. */
    ClientTls(Endpoint endpoint) throws NoSuchAlgorithmException {
        context = SSLContext.getDefault();
        name = endpoint.host().replaceFirst("\\.$", "");
        literal = NetUtil.isValidIpV4Address(name) || name.startsWith("[");
        matchedByJdk = MachineNames.isMatchedByJdk(name);
    }

    SslHandler handler(int port) {
        SSLEngine engine = context.createSSLEngine(name, port);
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        if (matchedByJdk) {
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
        }
        // The JDK would name only a host that has a dot.
        if (!literal) {
            parameters.setServerNames(List.of(
                    matchedByJdk
                            ? new SNIHostName(name)
                            : new SNIServerName(StandardConstants.SNI_HOST_NAME, name.getBytes(US_ASCII)) {}));
        }
        engine.setSSLParameters(parameters);
        SslHandler handler = new SslHandler(engine);
        handler.setHandshakeTimeoutMillis(0);
        return handler;
    }

    /**
     * A resumed session checks no certificate. Only a whole handshake can show a renewed one. An issuer that had expired before
     * the session began was not needed for it.
     */
    private static void checkExpiries(SSLSession session) throws SSLPeerUnverifiedException {
        Certificate[] chain = session.getPeerCertificates();
        for (int i = 0; i < chain.length; i++) {
            Instant expiry = ((X509Certificate) chain[i]).getNotAfter().toInstant();
            if (expiry.isBefore(Instant.now()) && (i == 0 || expiry.toEpochMilli() >= session.getCreationTime())) {
                session.invalidate();
                throw new SSLPeerUnverifiedException(
                        "its " + (i == 0 ? "" : "issuer's ") + "certificate expired at " + expiry);
            }
        }
    }

    /** After the handshake, and before anything is sent. */
    void checkPeer(SslHandler handler) throws SSLPeerUnverifiedException {
        SSLSession session = handler.engine().getSession();
        checkExpiries(session);
        if (!matchedByJdk && !MachineNames.isIn(name, session)) {
            throw new SSLPeerUnverifiedException("its certificate does not name " + name);
        }
    }
}
