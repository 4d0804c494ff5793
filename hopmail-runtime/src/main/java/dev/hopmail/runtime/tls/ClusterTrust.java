package dev.hopmail.runtime.tls;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/** Trusts what the cluster's authority has signed, and a client with a {@link Delegation} from a server that it has signed. */
final class ClusterTrust extends X509ExtendedTrustManager {
    private final X509ExtendedTrustManager authority;

    ClusterTrust(X509ExtendedTrustManager authority) {
        this.authority = authority;
    }

    /** The part of a client's chain that must lead to the authority. */
    private static X509Certificate[] vouching(X509Certificate[] chain) throws CertificateException {
        X509Certificate signer = Delegation.signerIn(List.of(chain));
        if (signer == null) {
            return chain;
        }
        Delegation.verify(chain[0], signer);
        return Arrays.copyOfRange(chain, 1, chain.length);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        authority.checkClientTrusted(vouching(chain), type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        authority.checkClientTrusted(vouching(chain), type, socket);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        authority.checkClientTrusted(vouching(chain), type, engine);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        authority.checkServerTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        authority.checkServerTrusted(chain, type, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        authority.checkServerTrusted(chain, type, engine);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authority.getAcceptedIssuers();
    }
}
