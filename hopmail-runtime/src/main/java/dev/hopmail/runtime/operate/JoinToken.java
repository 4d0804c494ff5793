package dev.hopmail.runtime.operate;

import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.SupervisorCaller;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.core.roster.protocol.TokenSubject;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Kit;
import dev.hopmail.runtime.files.PrivateFiles;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.NodeLoop;
import dev.hopmail.runtime.tls.Authority;
import dev.hopmail.runtime.tls.Credentials;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * A short-lived pass that fetches a {@link Kit} from the cluster, once. The kit waits in the roster, encrypted with a key
 * that only the token holds, so no server ever has the authority's key or the newcomer's.
 *
 * @param certificate names a host that is in no map, and so can do nothing but redeem this token
 * @param key the certificate's, in PKCS #8
 */
public record JoinToken(List<String> seeds, byte[] authority, byte[] certificate, byte[] key, byte[] secret) {
    private static final String PREFIX = "hopmail1.";
    private static final int MOST_SEEDS = 5;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Leaves those identities' kit with the roster, and returns the token's text. */
    public static String issue(
            Operator operator, Authority authority, Kit kit, List<Identity> holders, Duration validity) {
        String ticket = Names.ticket(RANDOM.nextLong());
        KeyPair pair = Credentials.newKeyPair();
        byte[] secret = new byte[32];
        RANDOM.nextBytes(secret);
        try {
            X509Certificate certificate =
                    authority.sign(new Identity(Identity.Role.HOST, ticket), pair.getPublic(), List.of(), validity);
            JoinToken token = new JoinToken(
                    operator.map().seeds().stream().limit(MOST_SEEDS).toList(),
                    authority.certificate().getEncoded(),
                    certificate.getEncoded(),
                    pair.getPrivate().getEncoded(),
                    secret);
            byte[] sealed = token.cipher(Cipher.ENCRYPT_MODE).doFinal(kit.toBytes());
            String subject = TokenSubject.of(holders).text();
            operator.ask(new RosterRequest.PutToken(
                    ticket, subject, sealed, Math.clamp(validity.toSeconds(), 0, Integer.MAX_VALUE)));
            return PREFIX
                    + Base64.getUrlEncoder()
                            .withoutPadding()
                            .encodeToString(Codec.of(JoinToken.class).encode(token));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot make a token", e);
        }
    }

    /** Reads a token's text, which mail or a terminal may have broken into lines. */
    public static JoinToken parse(String text) {
        String joined = text.replaceAll("[\\s\uFEFF]", "");
        if (!joined.startsWith(PREFIX)) {
            throw new IllegalArgumentException("that is not a join token, which starts with " + PREFIX);
        }
        try {
            return Codec.of(JoinToken.class).decode(Base64.getUrlDecoder().decode(joined.substring(PREFIX.length())));
        } catch (IllegalArgumentException | MalformedException e) {
            throw damaged(e);
        }
    }

    /** Uses the token up, and writes its kit into the folder. */
    public Kit redeem(ClusterFolder into, Duration timeout) throws IOException {
        Path pass = Files.createTempDirectory(PrivateFiles.folder(into.path()), ".join");
        try {
            X509Certificate own = parseCertificate(certificate);
            X509Certificate issuer = parseCertificate(authority);
            if (own.getNotAfter().toInstant().isBefore(Instant.now())) {
                throw new IllegalArgumentException(
                        "this token expired at " + own.getNotAfter().toInstant() + "; ask for a new one");
            }
            if (!into.issuer().map(issuer.getPublicKey()::equals).orElse(true)) {
                throw new IllegalArgumentException(
                        into.path() + " holds another cluster; choose a new folder with --dir");
            }
            Credentials.save(
                    pass, issuer, own, KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(key)));
            Kit kit = Kit.fromBytes(cipher(Cipher.DECRYPT_MODE).doFinal(fetch(pass, timeout)));
            kit.unpack(into);
            return kit;
        } catch (GeneralSecurityException e) {
            throw damaged(e);
        } catch (MalformedException e) {
            throw new IllegalArgumentException("this token was made by another release; ask for a new one", e);
        } finally {
            // With what the link has noted beside the credentials, such as failovers.
            PrivateFiles.deleteTree(pass);
        }
    }

    private byte[] fetch(Path pass, Duration timeout) {
        try (Network network = new Network(Credentials.load(pass))) {
            NodeLoop loop = network.loop("join");
            SupervisorCaller caller = new SupervisorCaller(loop, seeds);
            loop.start(caller);
            return ((RosterAnswer.Joined)
                            Operator.await(caller.call(new SupervisorRequest.Redeem(RANDOM.nextLong() | 1), timeout)))
                    .sealed();
        }
    }

    // A fixed nonce is safe, since each secret encrypts one message, once.
    private Cipher cipher(int mode) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, new SecretKeySpec(secret, "AES"), new GCMParameterSpec(128, new byte[12]));
        return cipher;
    }

    private static X509Certificate parseCertificate(byte[] encoded) throws GeneralSecurityException {
        return (X509Certificate)
                CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(encoded));
    }

    private static IllegalArgumentException damaged(Exception cause) {
        return new IllegalArgumentException("this token is cut short or damaged; copy all of it", cause);
    }
}
