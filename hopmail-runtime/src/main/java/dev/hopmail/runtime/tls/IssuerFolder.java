package dev.hopmail.runtime.tls;

import dev.hopmail.core.node.Identity;
import dev.hopmail.core.supervisor.Renewals;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.cert.X509Certificate;
import java.security.spec.X509EncodedKeySpec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A copy of the authority that an operator has given a server. It is read for each request, so it can come and go without a restart. */
public record IssuerFolder(Path folder, Credentials server) implements Renewals.Issuer {
    private static final Logger LOG = LoggerFactory.getLogger(IssuerFolder.class);

    @Override
    public CompletableFuture<byte[]> sign(Identity host, byte[] publicKey) {
        CompletableFuture<byte[]> signed = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            if (!Authority.existsIn(folder)) {
                signed.completeExceptionally(new IllegalStateException("it has no issuer folder"));
                return;
            }
            try {
                signed.complete(signNow(host, publicKey));
            } catch (GeneralSecurityException | RuntimeException e) {
                LOG.warn("Cannot renew the certificate of {}: {}", host.name(), e.getMessage());
                signed.completeExceptionally(new IllegalStateException("its log says why"));
            }
        });
        return signed;
    }

    private byte[] signNow(Identity host, byte[] publicKey) throws GeneralSecurityException {
        Authority authority = Authority.load(folder);
        if (!authority.certificate().getPublicKey().equals(server.authority().getPublicKey())) {
            throw new IllegalArgumentException(folder + " holds another cluster's authority");
        }
        X509Certificate certificate = authority.sign(
                host, KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(publicKey)), List.of());
        LOG.info(
                "Renewed the certificate of {} until {}, with the serial number {}",
                host.name(),
                certificate.getNotAfter().toInstant(),
                certificate.getSerialNumber().toString(16));
        return certificate.getEncoded();
    }
}
