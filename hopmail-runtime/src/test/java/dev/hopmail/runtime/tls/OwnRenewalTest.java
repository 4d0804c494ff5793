package dev.hopmail.runtime.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.node.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OwnRenewalTest {
    private static final Identity HOST = new Identity(Identity.Role.HOST, "host-1");

    @TempDir
    Path folder;

    private Authority authority;
    private Path own;
    private Credentials credentials;

    @BeforeEach
    void issue() {
        authority = Authority.create(folder.resolve("issuer"), "grid");
        own = folder.resolve("host-1");
        KeyPair pair = Credentials.newKeyPair();
        X509Certificate first = authority.sign(HOST, pair.getPublic(), List.of(), Duration.ofDays(100));
        Credentials.save(own, authority.certificate(), first, pair.getPrivate());
        credentials = Credentials.load(own);
    }

    private OwnRenewal renewalAs(Identity identity, Path issuer, Credentials server) {
        return new OwnRenewal(
                credentials,
                key -> new IssuerFolder(issuer, server).sign(identity, key).join());
    }

    @Test
    void aRenewalBringsANewKeyAndALaterEnd() throws IOException, GeneralSecurityException {
        X509Certificate before = credentials.certificate();
        renewalAs(HOST, folder.resolve("issuer"), credentials).renew();

        Credentials.Proof after = Credentials.load(own).proof();
        assertThat(after.certificate().getNotAfter()).isAfter(before.getNotAfter());
        assertThat(after.certificate().getPublicKey()).isNotEqualTo(before.getPublicKey());
        assertThat(Chains.isKeyOf(after.certificate(), after.key())).isTrue();
        assertThat(own.resolve(OwnRenewal.PENDING_FILE)).doesNotExist();
    }

    @Test
    void aCertificateThatWouldNotWorkReplacesNothing() throws IOException {
        String key = Files.readString(own.resolve(Credentials.KEY_FILE));
        Path other = folder.resolve("other");
        Authority.create(other, "grid").issue(HOST, List.of(), folder.resolve("stranger"));

        for (OwnRenewal wrong : List.of(
                renewalAs(new Identity(Identity.Role.HOST, "host-2"), folder.resolve("issuer"), credentials),
                renewalAs(HOST, other, Credentials.load(folder.resolve("stranger"))),
                renewalAs(HOST, other, credentials),
                renewalAs(HOST, folder.resolve("none"), credentials),
                new OwnRenewal(credentials, bytes -> bytes))) {
            assertThatThrownBy(wrong::renew).isInstanceOf(Exception.class);
        }
        assertThat(own.resolve(Credentials.KEY_FILE)).hasContent(key);
    }

    @Test
    void aCrashBetweenTheTwoFilesIsMadeGoodAtTheNextStart() throws IOException {
        KeyPair pair = Credentials.newKeyPair();
        X509Certificate next = authority.sign(HOST, pair.getPublic(), List.of());
        Pem.write(own.resolve(OwnRenewal.PENDING_FILE), List.of(next), pair.getPrivate());
        Pem.write(own.resolve(Credentials.KEY_FILE), pair.getPrivate());

        OwnRenewal.finishInterrupted(own);

        assertThat(Credentials.load(own).certificate()).isEqualTo(next);
    }

    @Test
    void certificatesThatWereMadeTogetherFallDueOverHalfAYear() {
        KeyPair pair = Credentials.newKeyPair();
        List<Long> days = Stream.generate(() -> OwnRenewal.dueAt(authority.sign(HOST, pair.getPublic(), List.of())))
                .limit(100)
                .map(due -> Duration.between(Instant.now(), due).toDays())
                .toList();

        assertThat(days)
                .allMatch(day -> day >= 363 && day <= 548)
                .anyMatch(day -> day < 420)
                .anyMatch(day -> day > 490);
    }
}
