package dev.hopmail.cli.project;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.hopmail.api.Payload;
import dev.hopmail.cli.agent.Cli;
import dev.hopmail.client.Sender;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.runtime.bundle.Bundles;
import dev.hopmail.runtime.bundle.Jars;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.fault.LocalCluster;
import dev.hopmail.runtime.host.HostLock;
import dev.hopmail.runtime.net.Halt;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What real hosts owe to deployed code, and how they survive it. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DeployedCodeTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static ClientNode client;
    private static Sender sender;

    @BeforeAll
    static void deployAndCreateAtOnce() throws IOException {
        ClusterMap map = Planner.local(List.of(3), Ports.free(3), Layout.DEFAULT, List.of());
        cluster = LocalCluster.of(ClusterFolder.create(folder.resolve("cluster"), map, Map.of()))
                .hostArguments(host -> host.equals("host-2") ? List.of("--tuning", "handlerMillis=2000") : List.of())
                .build();
        cluster.start();
        client = cluster.connect();
        sender = client.sender("admin/test");
        deploy(0);
        List.of(0, 1, 2).parallelStream()
                .forEach(i ->
                        client.create("first-" + i, "Unruly", "host-" + i, null).join());
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @Test
    @Order(1) // Before any host has ended.
    void anAgentCreatedRightAfterADeployRunsWithItsBundleAsContextLoader() {
        for (int i = 0; i < 3; i++) {
            assertThat(ask("first-" + i, "loader").as(Boolean.class)).isTrue();
            assertThat(cluster.process("host-" + i).log()).content().doesNotContain("no agent type");
        }
    }

    @Test
    void oldBundlesAreFreedThoughIdleAgentsAndThreadLocalsUsedThem() throws Exception {
        for (int version = 1; version <= 5; version++) {
            deploy(version);
            client.create("idle-" + version, "Unruly", "host-0", null).join();
            for (int i = 0; i < 5; i++) {
                assertThat(ask("idle-" + version, "cache")
                                .as(Unruly.Answer.class)
                                .number())
                        .isOne();
            }
        }
        // The active one, and the one kept for a rollback.
        Cli.until(() -> ask("first-0", "versions").as(Long.class) == 2);
    }

    @Test
    void aHandlerThatCallsExitEndsItsHostWithoutADrain() {
        client.create("quitter", "Unruly", "host-1", null).join();
        sender.send("quitter", "exit").join();

        assertThat(cluster.process("host-1").exited().join()).isEqualTo(Halt.STATUS);
        assertThat(cluster.process("host-1").log())
                .content()
                .contains("System.exit")
                .doesNotContain("handing");
        assertThat(client.inspect("quitter").join().problem()).contains("System.exit");
    }

    @Test
    @Order(1) // Before any host has ended.
    void aRunningHostKeepsASecondProcessOutOfItsFolder() {
        assertThatIOException()
                .isThrownBy(() -> HostLock.take(cluster.folder().data("host-0")))
                .withMessageContaining("another process runs this host");
    }

    @Test
    void aHostWithAHandlerThatIgnoresItsInterruptDrainsAndEndsForARestart() {
        client.create("spinner", "Unruly", "host-2", null).join();
        sender.send("spinner", "spin").join();

        assertThat(cluster.process("host-2").exited().join()).isEqualTo(Halt.RESTART_STATUS);
        assertThat(cluster.process("host-2").log())
                .content()
                .contains("a handler of spinner", "stopping with 0 agents");
    }

    private static Payload ask(String agent, String what) {
        return sender.ask(agent, what).join().orElseThrow();
    }

    private static void deploy(int version) throws IOException {
        Path jar = Files.write(folder.resolve("app.jar"), Jars.ofClasses(Unruly.class));
        try (FileSystem inside = FileSystems.newFileSystem(jar)) {
            Files.writeString(inside.getPath("version"), "" + version);
        }
        new Bundles(client).deploy(jar, "app.jar", false);
    }
}
