package dev.hopmail.runtime.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Identity.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

final class CredentialsTest {
    private static final Identity SERVER = new Identity(Role.SERVER, "server-0");

    @TempDir
    Path folder;

    private Authority authority;
    private Path own;

    @BeforeEach
    void issue() {
        Authority.create(folder.resolve("ca"), "Tallow, Grid");
        authority = Authority.load(folder.resolve("ca"));
        own = folder.resolve("own");
        authority.issue(SERVER, List.of("127.0.0.1:7400", "grid.example"), own);
    }

    @Test
    void aNameCannotSmuggleInARole() {
        for (String name : List.of("x,OU=admin", "x+OU=server", "#0c05", " Zoë \\\" ", "n".repeat(200))) {
            Identity identity = new Identity(Role.READ, name);
            authority.issue(identity, List.of(), own);
            assertThat(Credentials.load(own).identity()).isEqualTo(identity);
        }
        assertThat(Credentials.load(own).cluster()).isEqualTo("Tallow, Grid");
    }

    @Test
    void keysArePrivateAndAServerNamesItsAddresses() throws Exception {
        for (Path key : List.of(own.resolve("key.pem"), folder.resolve("ca/ca-key.pem"))) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
                    .isEqualTo("rw-------");
        }
        assertThat(Credentials.load(own).certificate().getSubjectAlternativeNames())
                .containsExactlyInAnyOrder(
                        List.of(7, "127.0.0.1"), List.of(2, "grid.example"), List.of(2, "localhost"));
    }

    @Test
    void aSharedKeyAndANearExpiryAreWarnedOf() throws Exception {
        assertThat(warningsOnLoading()).isEmpty();

        KeyPair keys = Credentials.newKeyPair();
        Duration underAMonth = Duration.ofDays(30).minusMinutes(1);
        Credentials.save(
                own,
                authority.certificate(),
                authority.sign(SERVER, keys.getPublic(), List.of(), underAMonth),
                keys.getPrivate());
        Files.setPosixFilePermissions(own.resolve("key.pem"), PosixFilePermissions.fromString("rw-r--r--"));
        assertThat(warningsOnLoading())
                .satisfiesExactly(
                        expiry -> assertThat(expiry).contains("cert.pem expires at"),
                        sharing -> assertThat(sharing).contains("key.pem: chmod 600"));
    }

    @Test
    void aRenewalThatCouldNotBeReadAtFirstIsTriedAgain() throws Exception {
        Credentials running = Credentials.load(own);
        var old = running.certificate();
        authority.issue(SERVER, List.of(), own);
        Path key = own.resolve("key.pem");
        byte[] renewed = Files.readAllBytes(key);
        Files.setLastModifiedTime(Files.writeString(key, "unreadable"), FileTime.fromMillis(1_000));
        assertThat(running.certificate()).isEqualTo(old);

        Files.setLastModifiedTime(Files.write(key, renewed), FileTime.fromMillis(1_000));

        assertThat(running.certificate()).isNotEqualTo(old);
    }

    private List<String> warningsOnLoading() {
        Logger logger = (Logger) LoggerFactory.getLogger(Credentials.class);
        ListAppender<ILoggingEvent> events = new ListAppender<>();
        events.start();
        logger.addAppender(events);
        Credentials.load(own);
        logger.detachAppender(events);
        return events.list.stream()
                .map(ILoggingEvent::getFormattedMessage)
                .filter(message -> message.contains(own.toString()))
                .toList();
    }

    @Test
    void anAuthorityIsNeverReplaced() {
        assertThatThrownBy(() -> Authority.create(folder.resolve("ca"), "again"))
                .hasMessageContaining("already holds");
    }

    @Test
    void filesSavedByAnEditorStillLoad() throws Exception {
        for (String name : List.of("ca.pem", "cert.pem", "key.pem")) {
            Path file = own.resolve(name);
            Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", " \r\n"));
        }
        assertThat(Credentials.load(own).identity()).isEqualTo(SERVER);
    }

    @Test
    void anUnusableFolderNamesTheFileAndTheCause() throws Exception {
        assertThatThrownBy(() -> Credentials.load(folder.resolve("nowhere"))).hasMessageContaining("ca.pem is missing");
        KeyPair pair = Credentials.newKeyPair();
        X509Certificate expired = authority.sign(SERVER, pair.getPublic(), List.of(), Duration.ofHours(-1));
        Credentials.save(own, authority.certificate(), expired, pair.getPrivate());
        assertThatThrownBy(() -> Credentials.load(own)).hasMessageContaining("cert.pem expired at");
        authority.issue(SERVER, List.of(), own);
        Files.writeString(own.resolve("key.pem"), "oops");
        assertThatThrownBy(() -> Credentials.load(own)).hasMessageContaining("key.pem is not an EC key");
    }

    @Test
    void aBadRenewalLeavesTheOldCertificateInUse() {
        Credentials credentials = Credentials.load(own);
        X509Certificate before = credentials.certificate();
        authority.issue(new Identity(Role.ADMIN, "server-0"), List.of(), own);
        assertThat(credentials.certificate()).isEqualTo(before);
    }

    @Test
    void aBrowserGetsTheKeyAndBothCertificates() throws Exception {
        char[] password = "secret".toCharArray();
        Credentials.load(own).exportPkcs12(folder.resolve("own.p12"), password);
        KeyStore store = KeyStore.getInstance(folder.resolve("own.p12").toFile(), password);
        assertThat(store.getKey("server-0", password))
                .isEqualTo(Credentials.load(own).proof().key());
        assertThat(store.getCertificateChain("server-0")).hasSize(2);
    }

    @Test
    void aRenewalWhoseCertificateComesFirstWaitsForItsKey() throws Exception {
        Credentials credentials = Credentials.load(own);
        X509Certificate before = credentials.certificate();
        Path next = folder.resolve("next");
        authority.issue(SERVER, List.of(), next);
        copyIn(next, "cert.pem");
        assertThat(credentials.certificate()).isEqualTo(before);
        copyIn(next, "key.pem");
        assertThat(credentials.certificate()).isEqualTo(Credentials.load(next).certificate());
        assertThat(credentials.proof().key())
                .isEqualTo(Credentials.load(next).proof().key());
    }

    @Test
    void aRenewalFromAnotherClusterOfTheSameNameIsNotUsed() throws Exception {
        Credentials credentials = Credentials.load(own);
        X509Certificate before = credentials.certificate();
        Path next = folder.resolve("next");
        Authority.create(folder.resolve("twin"), "Tallow, Grid").issue(SERVER, List.of(), next);
        copyIn(next, "key.pem");
        copyIn(next, "cert.pem");
        assertThat(credentials.certificate()).isEqualTo(before);
    }

    private void copyIn(Path from, String name) throws Exception {
        Files.write(own.resolve(name), Files.readAllBytes(from.resolve(name)));
        Files.setLastModifiedTime(own.resolve(name), FileTime.fromMillis(1_000));
    }
}
