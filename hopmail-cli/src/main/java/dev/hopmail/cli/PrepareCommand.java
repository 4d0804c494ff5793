package dev.hopmail.cli;

import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.runtime.Jvm;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.LocalCluster;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.fault.Puppet;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs one host in a throwaway cluster, and has its JVM save the classes that it loaded. */
@Command(
        name = "prepare",
        description = "Make hosts and commands start faster on this machine. Run it after each install or build.")
final class PrepareCommand implements Callable<Integer> {
    @Mixin
    private final Output output = new Output();

    @Override
    public Integer call() throws IOException {
        Path archive = Jvm.classArchive();
        if (archive == null || !Files.isWritable(archive.resolveSibling("."))) {
            throw new IllegalArgumentException(
                    "run this through the hopmail launcher, as a user who may write to its lib folder");
        }
        // A JVM that uses an archive cannot write one.
        Files.deleteIfExists(archive);
        Path draft = archive.resolveSibling(archive.getFileName() + ".new");
        Path scratch = Files.createTempDirectory("hopmail-prepare");
        output.progress("Rehearsing a host's start");
        ClusterFolder folder =
                ClusterFolder.create(scratch, Planner.local(List.of(1), Ports.free(3), Layout.DEFAULT, List.of()));
        try (LocalCluster cluster = LocalCluster.of(folder)
                .hostJvm("-XX:ArchiveClassesAtExit=" + draft)
                .hostArguments("--drain-timeout", "0s")
                .build()) {
            cluster.start();
            Puppet host = cluster.hosts().getFirst();
            host.stop();
            host.exited().join();
            if (!Files.exists(draft)) {
                throw new IOException("this JVM saved no class archive: see " + host.log());
            }
        }
        Files.move(draft, archive, StandardCopyOption.ATOMIC_MOVE);
        PrivateFiles.deleteTree(scratch);
        output.print(Map.of("archive", archive.toString()), "Saved " + archive);
        return 0;
    }
}
