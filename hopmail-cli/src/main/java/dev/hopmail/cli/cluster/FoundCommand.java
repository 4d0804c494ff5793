package dev.hopmail.cli.cluster;

import dev.hopmail.cli.FolderOption;
import dev.hopmail.cli.Output;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.operate.Founder;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "found",
        description = "Tell a new cluster's servers to begin. Run it once, with the folder that \"hopmail init\" made.")
public final class FoundCommand implements Callable<Integer> {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration REDIAL = Duration.ofSeconds(1);

    @Mixin
    private final FolderOption folder = new FolderOption();

    @Mixin
    private final Output output = new Output();

    @Option(names = "--timeout", paramLabel = "TIME", description = "How long to wait for the servers. Default: 2m.")
    private Duration timeout = Duration.ofMinutes(2);

    @Option(
            names = "--afresh",
            description = "Begin with no agents on servers that are all empty, though the cluster may have run before.")
    private boolean afresh;

    @Override
    public Integer call() throws IOException {
        ClusterFolder here = folder.folder();
        ClusterMap map = here.map();
        // Any other folder would lack the note that the cluster has been founded.
        if (!here.hasAuthority()) {
            throw new IllegalArgumentException(
                    here.path() + " is not the folder that \"hopmail init\" made; name that with --dir");
        }
        Set<String> said = new HashSet<>();
        Consumer<String> progress = news -> {
            if (said.add(news)) {
                output.progress(news);
            }
        };
        long deadline = System.nanoTime() + timeout.toNanos();
        try (ClientNode client = awaitAnyServer(here, deadline, progress)) {
            new Founder(client, map, here.founding())
                    .found(afresh, Duration.ofNanos(deadline - System.nanoTime()), progress);
        }
        output.print(
                Map.of("founded", map.cluster()),
                "The cluster " + map.cluster() + " is founded. \"hopmail status\" shows when it is whole.");
        return 0;
    }

    /** The machines may have been started only a moment ago. */
    private static ClientNode awaitAnyServer(ClusterFolder here, long deadline, Consumer<String> progress) {
        while (true) {
            try {
                return Hopmail.connectDirectly(here.map().seeds(), here.credentials(ClusterFolder.ADMIN), CALL_TIMEOUT);
            } catch (HopmailException e) {
                if (e.problem() != Problem.TIMEOUT || System.nanoTime() - deadline > 0) {
                    throw e;
                }
                progress.accept("Waiting, since " + e.getMessage());
                LockSupport.parkNanos(REDIAL.toNanos());
            }
        }
    }
}
