package dev.hopmail.runtime.tls;

import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Puts certificates in order, since files hold them in any. */
final class Chains {
    private Chains() {}

    /** That certificate, its issuer, and so on up, as far as the pool goes. */
    static List<X509Certificate> from(X509Certificate lowest, List<X509Certificate> pool) {
        List<X509Certificate> chain = new ArrayList<>();
        Optional<X509Certificate> next = Optional.of(lowest);
        while (next.isPresent()) {
            X509Certificate last = next.get();
            chain.add(last);
            next = pool.stream()
                    .filter(issuer -> !chain.contains(issuer) && signed(issuer, last))
                    .findFirst();
        }
        return chain;
    }

    /** The certificate of a file that is its own: the first that has issued none of the others. */
    static X509Certificate lowest(List<X509Certificate> file) {
        return file.stream()
                .filter(each -> file.stream().noneMatch(other -> !other.equals(each) && signed(each, other)))
                .findFirst()
                .orElse(file.getFirst());
    }

    /** What a handshake shows of a chain. A peer must have the root already. */
    static List<X509Certificate> withoutRoot(List<X509Certificate> chain) {
        return chain.stream()
                .filter(each -> !each.getIssuerX500Principal().equals(each.getSubjectX500Principal()))
                .toList();
    }

    private static boolean signed(X509Certificate issuer, X509Certificate certificate) {
        if (!certificate.getIssuerX500Principal().equals(issuer.getSubjectX500Principal())) {
            return false;
        }
        try {
            certificate.verify(issuer.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    static boolean isKeyOf(X509Certificate certificate, PrivateKey key) {
        try {
            Signature signature = Signature.getInstance(signatureAlgorithm(key));
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            return signature.verify(signed);
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    static String signatureAlgorithm(PrivateKey key) {
        return key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA";
    }
}
