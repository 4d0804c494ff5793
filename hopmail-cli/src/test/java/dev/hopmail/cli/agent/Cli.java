package dev.hopmail.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.cli.Main;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.runtime.bundle.Jars;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.fault.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A small real cluster, and the command line pointed at it. */
public final class Cli implements AutoCloseable {
    public record Run(int exit, String out, String err) {}

    private final Path folder;
    private final LocalCluster cluster;

    public Cli(Path folder, Map<String, String> connectors) throws Exception {
        this.folder = folder;
        ClusterMap map = Planner.local(List.of(1, 1, 1), Ports.free(3), Layout.DEFAULT, List.of());
        cluster = LocalCluster.of(ClusterFolder.create(folder.resolve("cluster"), map, connectors))
                .build();
        cluster.start();
    }

    public LocalCluster cluster() {
        return cluster;
    }

    public Run run(String... words) {
        String[] args = Stream.concat(
                        Stream.of(words),
                        Stream.of("--dir", folder.resolve("cluster").toString()))
                .toArray(String[]::new);
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exit = Main.commandLine(args)
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(args);
        return new Run(exit, out.toString(), err.toString());
    }

    /** The output of a command that must succeed. */
    public String ok(String... words) {
        Run run = run(words);
        assertThat(run.exit()).as("%s: %s", List.of(words), run).isZero();
        return run.out();
    }

    /** The error of a command that must fail. */
    public String fails(String... words) {
        Run run = run(words);
        assertThat(run.exit()).as("%s: %s", List.of(words), run).isNotZero();
        assertThat(run.err()).doesNotContain("\tat ");
        return run.err();
    }

    public JsonNode json(String... words) {
        return JsonMapper.shared()
                .readTree(
                        ok(Stream.concat(Stream.of(words), Stream.of("--json")).toArray(String[]::new)));
    }

    public String jar(Class<?> agents) throws IOException {
        return Files.write(folder.resolve(agents.getSimpleName() + ".jar"), Jars.ofClasses(agents))
                .toString();
    }

    /** Repeats a check until it passes. The test's own timeout ends it otherwise. */
    public static void until(BooleanSupplier check) throws InterruptedException {
        while (!check.getAsBoolean()) {
            Thread.sleep(50);
        }
    }

    @Override
    public void close() {
        cluster.close();
    }
}
