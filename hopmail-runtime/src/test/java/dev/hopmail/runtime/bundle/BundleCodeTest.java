package dev.hopmail.runtime.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Agent;
import dev.hopmail.core.host.Code;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.runtime.host.BuiltInCode;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;
import java.util.jar.JarFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class BundleCodeTest {
    // The two files that jarsigner made for another jar.
    private static final String SIGNED = """
            U2lnbmF0dXJlLVZlcnNpb246IDEuMA0KQ3JlYXRlZC1CeTogMjUuMC4zIChFY2xpcHNlIEFkb3B0aXVtKQ0KU0hBLTI1Ni1EaWdl
            c3QtTWFuaWZlc3Q6IDBwNlp2M2p3QjZBUXFMbW1ybVJXMWxmQzBMRVhzR0V3UFJwWEpLdjBhRGM9DQpTSEEtMjU2LURpZ2VzdC1N
            YW5pZmVzdC1NYWluLUF0dHJpYnV0ZXM6IHpkT05RS3pCaDQ0ZmVzbmNQRTU1QUxickZQY21DcVkNCiA0R01EVVB0WFYwTXM9DQoN
            Ck5hbWU6IGENClNIQS0yNTYtRGlnZXN0OiBIOEhMc1M3RHBabUlLVnZIdnJ3bjc3dnFrMlFnRTFJbjFMQSt2SFdpbVpNPQ0KDQo=
            """;
    private static final String SIGNATURE = """
            MIICrgYJKoZIhvcNAQcCoIICnzCCApsCAQExDzANBglghkgBZQMEAgIFADALBgkqhkiG9w0BBwGgggE/MIIBOzCB46ADAgECAghY
            hgQGPrtuQjAKBggqhkjOPQQDAzASMRAwDgYDVQQDEwdsaWJyYXJ5MCAXDTI3MDEwODEzNDA1NVoYDzIxMjYxMjE1MTM0MDU1WjAS
            MRAwDgYDVQQDEwdsaWJyYXJ5MFkwEwYHKoZIzj0CAQYIKoZIzj0DAQcDQgAEwP9D2qMcfFsY3QBOWCgVuXjm2PzShEnnTxTPiWbZ
            syRofR+k5Q8iTqyxOVI5p9HKpdQhh3quXBr3jcR0zmIBqqMhMB8wHQYDVR0OBBYEFD4r5fPGM9pbMfxL3zE+3ysBpKajMAoGCCqG
            SM49BAMDA0cAMEQCIDOHMlINNjZISQ36lZWR8aXM95UrZxGkidvkNrZL4/UFAiA9HbU6ERhRpRO2DaehKAlmMQWaI18fXmHzkkSe
            3KgnOTGCATMwggEvAgEBMB4wEjEQMA4GA1UEAxMHbGlicmFyeQIIWIYEBj67bkIwDQYJYIZIAWUDBAICBQCggaUwGAYJKoZIhvcN
            AQkDMQsGCSqGSIb3DQEHATAcBgkqhkiG9w0BCQUxDxcNMjcwMTA4MTM0MDU2WjAqBgkqhkiG9w0BCTQxHTAbMA0GCWCGSAFlAwQC
            AgUAoQoGCCqGSM49BAMDMD8GCSqGSIb3DQEJBDEyBDBP+T50aiTaq2v1mn+CGDCs9Mtm/hzVsh+0GSW4hGOr0XRG8HFcP5D0wxkP
            sE1UKDMwCgYIKoZIzj0EAwMERzBFAiB0bqQ0mHqA/narPOr+KAP4q5n0X59WjOenU0pa5AZzSQIhALDLzKk8fF+VXnE07lBnxMr4
            Xy+dXMKV/cEkZGttjsTH
            """;

    private final List<Long> fetches = new CopyOnWriteArrayList<>();
    private byte[] bytes;
    private Path jar;
    private String sha256;

    @TempDir
    Path kept;

    @BeforeEach
    void makeJar(@TempDir Path folder) throws IOException {
        bytes = Jars.ofClasses(Sample.class);
        jar = Files.write(folder.resolve("app.jar"), bytes);
        sha256 = Jars.sha256(jar);
    }

    @Test
    void findsOnlyPublicConcreteAgents() throws IOException {
        assertThat(Jars.typesIn(jar, "app.jar")).containsExactly("Meter", "Relay");
    }

    @Test
    void saysWhyAFileCannotBeDeployed() throws IOException {
        Files.write(jar, Jars.ofClasses(Jars.class));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Jars.typesIn(jar, "app.jar"))
                .withMessageContaining("no public class that implements");

        Files.writeString(jar, "<project/>");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Jars.typesIn(jar, "app.jar"))
                .withMessageContaining("app.jar is not a jar");
    }

    @Test
    void eachVersionHasItsOwnClassesAndARollbackFetchesNothing() {
        BundleCode code = new BundleCode(new BuiltInCode(), kept, serving(_ -> bytes));

        require(code, 1).join();
        Class<?> first = code.instantiate("Relay").getClass();
        require(code, 2).join();
        assertThat(code.instantiate("Relay").getClass()).isNotIn(first, Sample.Relay.class);
        require(code, 1).join();

        assertThat(code.instantiate("Relay")).isExactlyInstanceOf(first);
        assertThat(fetches).containsExactly(1L, 2L);
    }

    @Test
    void aBundleSeesTheApiAndItsOwnResourcesButNotTheHost() throws Exception {
        BundleCode code = new BundleCode(new BuiltInCode(), kept, serving(_ -> bytes));
        require(code, 1).join();
        Class<?> relay = code.instantiate("Relay").getClass();

        assertThat(relay.getClassLoader().loadClass(Agent.class.getName())).isEqualTo(Agent.class);
        assertThatThrownBy(() -> relay.getClassLoader().loadClass(Code.class.getName()))
                .isInstanceOf(ClassNotFoundException.class);
        try (InputStream resource = relay.getResourceAsStream("Sample.class")) {
            assertThat(resource.readAllBytes()).startsWith(0xCA, 0xFE);
        }
    }

    @Test
    void aResourceCanBeReopenedListedAndMounted() throws Exception {
        BundleCode code = new BundleCode(new BuiltInCode(), kept.resolve("a b#c"), serving(_ -> bytes));
        require(code, 1).join();
        Class<?> relay = code.instantiate("Relay").getClass();
        URI resource = URI.create(relay.getResource("Sample.class").toString());

        try (InputStream reopened = resource.toURL().openStream();
                FileSystem _ = FileSystems.newFileSystem(resource, Map.of())) {
            assertThat(reopened.readAllBytes()).startsWith(0xCA, 0xFE).isEqualTo(Files.readAllBytes(Path.of(resource)));
        }
        assertThat(((JarURLConnection) resource.toURL().openConnection())
                        .getJarFile()
                        .size())
                .isGreaterThan(2);
        assertThat(Path.of(relay.getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toURI()))
                .hasBinaryContent(bytes);
    }

    @Test
    void signaturesThatShadingHasMadeVoidHideNoResource() throws Exception {
        try (FileSystem shaded = FileSystems.newFileSystem(jar)) {
            Path meta = Files.createDirectory(shaded.getPath("META-INF"));
            Files.writeString(meta.resolve("MANIFEST.MF"), "Manifest-Version: 1.0\r\n\r\n");
            Files.write(meta.resolve("LIBRARY.SF"), Base64.getMimeDecoder().decode(SIGNED));
            Files.write(meta.resolve("LIBRARY.EC"), Base64.getMimeDecoder().decode(SIGNATURE));
        }
        bytes = Files.readAllBytes(jar);
        sha256 = Jars.sha256(jar);
        BundleCode code = new BundleCode(new BuiltInCode(), kept, serving(_ -> bytes));
        require(code, 1).join();

        // As ServiceLoader and ResourceBundle read theirs.
        try (InputStream resource =
                code.instantiate("Relay").getClass().getResource("Sample.class").openStream()) {
            assertThat(resource.readAllBytes()).startsWith(0xCA, 0xFE);
        }
    }

    @Test
    void onlyTheLastTwoJarsAreKept() throws IOException {
        Files.writeString(kept.resolve("bundle-1.jar"), "of a process that was killed");
        BundleCode code = new BundleCode(new BuiltInCode(), kept, serving(_ -> bytes));

        for (long version : List.of(1, 2, 1, 3, 4, 3)) {
            require(code, version).join();
            assertThat(code.instantiate("Relay")
                            .getClass()
                            .getResource("Sample.class")
                            .openStream())
                    .isNotEmpty();
        }

        assertThat(kept.toFile().list()).hasSize(2);
    }

    /** A new process, whose {@link #fetches} are only those that carry bytes. */
    private BundleCode restart() {
        fetches.clear();
        return new BundleCode(new BuiltInCode(), kept, serving(_ -> bytes));
    }

    @Test
    void aStagedBundleIsFetchedOnceAndRunsOnlyWhenRequired() {
        BundleCode code = restart();
        require(code, 1).join();
        while (!code.prefetch(2)) {
            Download.pause(1);
        }

        assertThat(code.bundle()).isEqualTo(1);
        assertThat(require(code, 2)).isDone();
        assertThat(code.bundle()).isEqualTo(2);
        assertThat(fetches).containsExactly(1L, 2L);
    }

    @Test
    void aRollbackAsAFetchEndsLeavesNoBundleWithoutItsJar() throws IOException {
        CompletableFuture<Void> fetching = new CompletableFuture<>();
        CompletableFuture<Void> answer = new CompletableFuture<>();
        BundleCode code = new BundleCode(new BuiltInCode(), kept, serving(version -> {
            if (version == 3 && fetching.complete(null)) {
                answer.join();
            }
            return bytes;
        }));
        require(code, 1).join();
        require(code, 2).join();
        assertThat(code.prefetch(3)).isFalse();
        fetching.join();

        // The lock stops the fetch between naming its jar and handing it over.
        synchronized (code) {
            answer.complete(null);
            while (Thread.getAllStackTraces().keySet().stream()
                    .noneMatch(
                            each -> each.getName().equals("bundle-fetch") && each.getState() == Thread.State.BLOCKED)) {
                Download.pause(1);
            }
            assertThat(require(code, 1)).isDone();
        }
        require(code, 3).join();

        assertThat(code.instantiate("Relay")
                        .getClass()
                        .getResource("Sample.class")
                        .openStream())
                .isNotEmpty();
    }

    @Test
    void aRestartedHostFetchesNeitherItsJarNorTheOneBefore() {
        BundleCode first = restart();
        require(first, 1).join();
        require(first, 2).join();

        BundleCode second = restart();
        require(second, 2).join();
        require(second, 1).join();

        assertThat(second.instantiate("Relay")).isNotNull();
        assertThat(fetches).isEmpty();
    }

    @Test
    void aKeptJarThatIsDamagedOrAnotherClustersIsFetchedAgain() throws IOException {
        require(restart(), 1).join();
        Files.write(kept.toFile().listFiles()[0].toPath(), new byte[bytes.length]);
        require(restart(), 1).join();
        assertThat(fetches).containsExactly(1L);

        bytes[10] ^= 1;
        sha256 = Jars.sha256(Files.write(jar, bytes));
        require(restart(), 1).join();

        assertThat(fetches).containsExactly(1L);
        assertThat(kept.toFile().listFiles())
                .singleElement()
                .satisfies(file -> assertThat(file).hasBinaryContent(bytes));
    }

    @Test
    void aHostWithoutADiskRunsItsBundle() {
        BundleCode code = new BundleCode(new BuiltInCode(), jar.resolve("no folder"), serving(_ -> bytes));

        require(code, 1).join();

        assertThat(code.instantiate("Relay").getClass().getResource("Sample.class"))
                .isNotNull();
    }

    @Test
    void aJarWithAnotherDigestIsFetchedAgainAndNotLoaded() {
        byte[] altered = bytes.clone();
        // The time of the first entry, so that the jar still opens.
        altered[10] ^= 1;
        BundleCode code = new BundleCode(new BuiltInCode(), kept, serving(_ -> fetches.isEmpty() ? altered : bytes));

        require(code, 1).join();

        assertThat(fetches).containsExactly(1L, 1L);
    }

    @Test
    void aVersionThatCannotBeHadDoesNotHoldUpTheNext() {
        BundleCode code =
                new BundleCode(new BuiltInCode(), kept, serving(version -> version == 1 ? new byte[1] : bytes));

        CompletableFuture<Void> stuck = require(code, 1);
        assertThat(code.bundle()).isZero();
        require(code, 2).join();
        stuck.join();

        assertThat(code.bundle()).isEqualTo(2);
    }

    @Test
    void aDownloadGoesOnWhereACutOrARestartStoppedIt() {
        List<Integer> offsets = new CopyOnWriteArrayList<>();
        CompletableFuture<Void> killed = new CompletableFuture<>();
        Download.Source slices = new Download.Source() {
            @Override
            public Bundle describe(long version) {
                return bundle(version);
            }

            @Override
            public byte[] read(long version, int offset) {
                offsets.add(offset);
                if (offsets.size() == 2) {
                    throw new IllegalStateException("the line is cut");
                } else if (offsets.size() == 4) {
                    killed.complete(null);
                    new CompletableFuture<Void>().join();
                }
                return Arrays.copyOfRange(bytes, offset, offsets.size() < 4 ? offset + 100 : bytes.length);
            }
        };
        var _ = require(new BundleCode(new BuiltInCode(), kept, slices), 1);
        killed.join();

        require(new BundleCode(new BuiltInCode(), kept, slices), 1).join();

        assertThat(offsets).containsExactly(0, 100, 100, 200, 200);
    }

    private Bundle bundle(long version) {
        return new Bundle(version, "app.jar", sha256, bytes.length, List.of("Meter", "Relay"), 0, "admin");
    }

    private Download.Source serving(LongFunction<byte[]> jars) {
        return new Download.Source() {
            @Override
            public Bundle describe(long version) {
                return bundle(version);
            }

            @Override
            public byte[] read(long version, int offset) {
                byte[] content = jars.apply(version);
                fetches.add(version);
                return Arrays.copyOfRange(content, offset, content.length);
            }
        };
    }

    private static CompletableFuture<Void> require(Code code, long version) {
        CompletableFuture<Void> ready = new CompletableFuture<>();
        code.require(version, () -> ready.complete(null));
        return ready;
    }

    @Test
    void aBundleHasTheModulesOfJacksonThatTheHostLacksAndResourcesRelativeToEachOther(@TempDir Path folder)
            throws Exception {
        String name = "tools.jackson.dataformat.csv.CsvMapper";
        Path file = folder.resolve(name.replace('.', '/') + ".class");
        Files.createDirectories(file.getParent());
        Files.write(file, ClassFile.of().build(ClassDesc.of(name), _ -> {}));
        Files.writeString(folder.resolve("main schema"), "main");
        Files.writeString(folder.resolve("imported"), "imported");
        Files.createDirectories(folder.resolve("META-INF"));
        Files.writeString(folder.resolve(JarFile.MANIFEST_NAME), "Implementation-Version: 7\n");
        Files.write(jar, Jars.ofClassPath(folder));

        try (BundleLoader loader = new BundleLoader(jar)) {
            Class<?> library = loader.loadClass(name);
            assertThat(library.getPackage().getImplementationVersion()).isEqualTo("7");
            assertThat(library.getProtectionDomain().getCodeSource().getLocation())
                    .isNotNull();
            URL main = loader.getResource("main schema");
            assertThat(main.openStream()).hasContent("main");
            @SuppressWarnings("deprecation") // As libraries do.
            URL imported = new URL(main, "imported");
            assertThat(imported.openStream()).hasContent("imported");
        }
    }
}
