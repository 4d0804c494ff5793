package dev.hopmail.cli;

import dev.hopmail.cli.demo.Inspector;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.runtime.StartCache;
import dev.hopmail.runtime.bundle.Jars;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.fault.LocalCluster;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Gives the usual commands to a throwaway cluster, all in one JVM, which leaves {@link StartCache#COMMAND}. */
final class CommandRehearsal {
    /** None may issue a certificate. Bouncy Castle's jars are signed, and each start would then check them. */
    private static final List<String> COMMANDS = List.of(
            "spawn crew Inspector",
            "send crew RollCall {}",
            "send crew RollCall {} --json",
            "inspect crew",
            "inspect crew --json",
            "inspect nobody",
            "agents",
            "agents --json",
            "status",
            "status --json",
            "history crew",
            "pause crew",
            "resume crew",
            "hold add --all --reason rehearsal",
            "hold list",
            "approvals",
            "audit",
            "events",
            "feeds",
            "send --help");

    private CommandRehearsal() {}

    static void run(Path work) throws IOException, InterruptedException {
        Path folder = Files.createTempDirectory(work, "hopmail-prepare-");
        try {
            Path jar = Files.write(folder.resolve("agents.jar"), Jars.ofClasses(Inspector.class));
            ClusterMap map = Planner.local(List.of(1), Ports.free(3), Layout.DEFAULT, List.of());
            ClusterFolder files = ClusterFolder.create(folder.resolve("cluster"), map, Map.of());
            try (LocalCluster cluster = LocalCluster.of(files).build()) {
                cluster.start();
                StartCache.COMMAND.makeByRunning(
                        CommandRehearsal.class, List.of(files.path().toString(), jar.toString()), folder);
            }
        } finally {
            PrivateFiles.deleteTree(folder);
        }
    }

    /** Takes the cluster's folder and a jar of agents. A command that fails has still loaded most of what it needs. */
    public static void main(String[] args) {
        give(args[0], "deploy", args[1]);
        COMMANDS.forEach(command -> give(args[0], command.split(" ")));
        System.exit(0);
    }

    private static void give(String folder, String... command) {
        String[] args =
                Stream.concat(Stream.of(command), Stream.of("--dir", folder)).toArray(String[]::new);
        Main.parser(args).setOut(new PrintWriter(Writer.nullWriter())).execute(args);
    }
}
