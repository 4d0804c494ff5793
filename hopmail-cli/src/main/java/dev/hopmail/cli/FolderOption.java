package dev.hopmail.cli;

import dev.hopmail.runtime.cluster.ClusterFolder;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A mixin that finds the cluster's folder. */
public final class FolderOption {
    @Option(
            names = "--dir",
            paramLabel = "FOLDER",
            defaultValue = "${env:HOPMAIL_DIR:-${sys:user.home}/.hopmail}",
            description = "The cluster's folder. Default: HOPMAIL_DIR, or else ~/.hopmail.")
    @SuppressWarnings("NullAway.Init")
    private Path path;

    public ClusterFolder folder() {
        return ClusterFolder.open(path);
    }
}
