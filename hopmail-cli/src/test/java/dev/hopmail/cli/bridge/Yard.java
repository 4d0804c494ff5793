package dev.hopmail.cli.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.cli.Main;
import dev.hopmail.client.AgentState;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.Jvm;
import dev.hopmail.runtime.bundle.Jars;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.fault.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import tools.jackson.databind.json.JsonMapper;

/** A real cluster, and the brokers and bridges around it. The bridges' client has only the send role. */
final class Yard implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    final Path home;
    final LocalCluster cluster;
    final ClientNode client;
    List<String> jvmFlags = List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx1g");
    private final ClusterFolder folder;
    private final Path scada;
    private final List<Process> processes = new ArrayList<>();
    private final Map<String, Process> latest = new HashMap<>();

    Yard(Path home) throws Exception {
        this(home, Map.of());
    }

    Yard(Path home, Map<String, String> connectors) throws Exception {
        this.home = home;
        folder = ClusterFolder.create(
                home.resolve(".hopmail"),
                Planner.local(List.of(1, 1, 1), Ports.free(3), Layout.DEFAULT, List.of()),
                connectors);
        scada = folder.issue(new Identity(Identity.Role.SEND, "scada"));
        cluster = LocalCluster.of(folder).build();
        cluster.start();
        client = cluster.connect();
        admin("deploy " + Files.write(home.resolve("app.jar"), Jars.ofClasses(Sequence.class)));
        admin("allow scada --create Sequence --prefix f-");
    }

    void admin(String command) {
        String[] words = (command + " --dir " + folder.path()).split(" ", -1);
        assertThat(Main.commandLine(words).execute(words)).as(command).isZero();
    }

    /** Its output is appended to the file of that name. */
    Process start(String name, List<String> command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(home.toFile())
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(home.resolve(name).toFile()));
        // Java would announce them in its output.
        builder.environment().remove("JAVA_TOOL_OPTIONS");
        Process process = builder.start();
        processes.add(process);
        latest.put(name, process);
        return process;
    }

    Process java(String name, String arguments) throws IOException {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(List.of("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"));
        command.addAll(jvmFlags);
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(arguments.split(" ", -1)));
        return start(name, command);
    }

    /** Its dead letters go to the file {@code NAME.dead}. */
    Process bridge(String name, String arguments) throws IOException {
        return java(
                name,
                "%s bridge %s --dir .hopmail --kind Event --dead-letters %s.dead --credentials %s"
                        .formatted(Jvm.MAIN_CLASS, arguments, name, scada));
    }

    /** Lets the latest process of that name shut down. */
    void stop(String name) {
        Process process = Objects.requireNonNull(latest.get(name));
        process.destroy();
        exitOf(name, process);
    }

    static void kill(Process process) {
        process.destroyForcibly().onExit().join();
    }

    static String event(long seq, String note) {
        return "{\"seq\": %d, \"note\": \"%s\"}".formatted(seq, note);
    }

    String text(String file) {
        try {
            return Files.exists(home.resolve(file)) ? Files.readString(home.resolve(file)) : "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<String> deadCodes(String bridge) {
        String text = text(bridge + ".dead");
        // The last line may be half written.
        return text.substring(0, text.lastIndexOf('\n') + 1)
                .lines()
                .map(line -> JsonMapper.shared().readTree(line).get("code").stringValue())
                .toList();
    }

    /** 0 while the agent cannot be read. */
    long count(String agent) {
        return client.peek(agent)
                .thenApply(state -> state.get(Sequence.COUNT).orElse(0L))
                .exceptionally(_ -> 0L)
                .join();
    }

    void awaitExactly(String bridge, String agent, long count) {
        await(bridge, () -> count(agent) >= count);
        AgentState state = client.read(agent).join();
        assertThat(state.get(Sequence.COUNT)).hasValue(count);
        assertThat(state.get(Sequence.WRONG)).isEmpty();
    }

    int exitOf(String file, Process process) {
        await(file, () -> !process.isAlive());
        return process.exitValue();
    }

    void awaitText(String file, String wanted) {
        await(file, () -> text(file).contains(wanted));
    }

    /** A failure shows that file. */
    void await(String file, BooleanSupplier condition) {
        for (Instant deadline = Instant.now().plus(PATIENCE);
                !condition.getAsBoolean();
                LockSupport.parkNanos(10_000_000)) {
            assertThat(Instant.now()).as(() -> text(file)).isBefore(deadline);
        }
    }

    @Override
    public void close() {
        processes.forEach(Yard::kill);
        client.close();
        cluster.close();
    }
}
