package dev.hopmail.runtime.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.cli.agent.Cli;
import dev.hopmail.cli.project.AskingRelease;
import dev.hopmail.cli.project.Release1;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.runtime.operate.Operator;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** It is in this module since a real cluster needs the command line. */
@Timeout(240)
final class StepCheckTest {
    private static final int MAJOR_VERSION_AT = 7;

    @TempDir
    Path folder;

    @Test
    void refusesWhatItCannotShowToBeSafe() throws Exception {
        try (Cli cli = new Cli(folder, Map.of());
                ClientNode client = cli.cluster().connect()) {
            aWaitThatBeginsDuringTheUploadCounts(client);
            anActiveJarThatCannotBeReadNamesTheWayOut(client);
        }
    }

    private void aWaitThatBeginsDuringTheUploadCounts(ClientNode client) throws Exception {
        Bundles bundles = new Bundles(client);
        bundles.deploy(jarOf(AskingRelease.class), "asking.jar", false);
        Bundles.Uploaded stepless = bundles.upload(jarOf(Release1.class), "stepless.jar", false, _ -> {});
        // A server may not have heard of the type yet.
        Cli.until(() -> client.create("meter", "Meter")
                .handle((_, failure) -> failure == null)
                .join());
        client.sender("admin/test").ask("meter", "nobody").join();

        assertThatThrownBy(() -> bundles.deploy(stepless)).hasMessageContaining("lacks the step Meter.answered");
    }

    private void anActiveJarThatCannotBeReadNamesTheWayOut(ClientNode client) throws IOException {
        Path jar = compiledForALaterJava(jarOf(Release1.class));
        String sha256 = Jars.sha256(jar);
        byte[] bytes = Files.readAllBytes(jar);
        Operator operator = new Operator(client);
        operator.ask(new RosterRequest.PutPiece(sha256, bytes.length, 0, bytes));
        operator.ask(new RosterRequest.Deploy(sha256, bytes.length, "later.jar", List.of("Meter"), true, 0, ""));

        assertThatThrownBy(() -> new Bundles(client).rollBack())
                .hasMessageContainingAll("cannot read version 2", "--drop-steps");
        assertThat(new Bundles(client).dropSteps(true).rollBack().active()).isEqualTo(1);
    }

    private Path jarOf(Class<?> agents) throws IOException {
        return Files.write(folder.resolve(agents.getSimpleName() + ".jar"), Jars.ofClasses(agents));
    }

    private static Path compiledForALaterJava(Path jar) throws IOException {
        try (FileSystem files = FileSystems.newFileSystem(jar)) {
            Path meter = files.getPath(Release1.Meter.class.getName().replace('.', '/') + ".class");
            byte[] code = Files.readAllBytes(meter);
            code[MAJOR_VERSION_AT] = Byte.MAX_VALUE;
            Files.write(meter, code);
        }
        return jar;
    }
}
