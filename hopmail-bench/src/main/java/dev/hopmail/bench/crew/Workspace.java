package dev.hopmail.bench.crew;

import dev.hopmail.bench.deploy.Deployment;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A participant's temporary folders, which go when it is closed. */
final class Workspace implements AutoCloseable {
    private static final Path MEMORY = Path.of("/dev/shm");
    private static final long SPARE_BYTES = 2L << 30;
    private static final long RECORD_BYTES_PER_MESSAGE = 120;

    private final Path root;
    private final Path scratch;

    Workspace(Deployment deployment, Seating seating) throws IOException {
        root = Files.createTempDirectory(Files.createDirectories(seating.work()), "hopmail-bench-")
                .toAbsolutePath();
        // The trace and the record stay off the disk where there is room, since the servers' syncs are being timed.
        double needed = SPARE_BYTES
                + RECORD_BYTES_PER_MESSAGE
                        * deployment.workload().messagesDue()
                        / deployment.checkers().size();
        boolean roomy =
                Files.isWritable(MEMORY) && (double) Files.getFileStore(MEMORY).getUsableSpace() > needed;
        scratch = Files.createTempDirectory(roomy ? MEMORY : root, "hopmail-bench-");
        Files.createDirectory(trace());
    }

    ClusterFolder openCluster(Deployment deployment, @Nullable Path prepared) throws IOException {
        Path cluster = root.resolve("cluster");
        if (prepared == null) {
            deployment.prepare(cluster);
            return ClusterFolder.open(cluster);
        }
        if (!Files.isDirectory(prepared)) {
            throw new IllegalArgumentException(
                    "there is no folder " + prepared + "; make it with --prepare, and copy it to every machine");
        }
        // Links, so that data and logs go here and the prepared folder can serve again.
        Files.createDirectory(cluster);
        try (Stream<Path> entries = Files.list(prepared)) {
            for (Path entry : entries.toList()) {
                Files.createSymbolicLink(cluster.resolve(entry.getFileName()), entry.toAbsolutePath());
            }
        }
        ClusterFolder folder = ClusterFolder.open(cluster);
        if (!folder.map().servers().equals(deployment.map().servers())
                || !folder.map().hosts().equals(deployment.map().hosts())
                || !folder.map().groups().equals(deployment.map().groups())) {
            throw new IllegalArgumentException(prepared
                    + " was prepared for other machines, hosts or districts; run --prepare again with these arguments");
        }
        return folder;
    }

    Path trace() {
        return scratch.resolve("trace");
    }

    Path spool() {
        return scratch.resolve("record");
    }

    Path noticeboard() {
        return scratch.resolve("noticeboard");
    }

    Path backup() {
        return root.resolve("backup");
    }

    Path oldDisk(String server) {
        return root.resolve("old").resolve(server);
    }

    /** Deletes a file or a folder, if it exists. */
    static void delete(Path folder) throws IOException {
        if (Files.exists(folder)) {
            PrivateFiles.deleteTree(folder);
        }
    }

    @Override
    public void close() throws IOException {
        delete(scratch);
        delete(root);
    }
}
