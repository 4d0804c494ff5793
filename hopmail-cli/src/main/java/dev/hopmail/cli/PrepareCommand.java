package dev.hopmail.cli;

import dev.hopmail.bench.Rehearsal;
import dev.hopmail.runtime.StartCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "prepare",
        description =
                "Make servers, hosts and commands start and warm up faster on this machine. Run it after each install or build.")
final class PrepareCommand implements Callable<Integer> {
    @Mixin
    private final Output output = new Output();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path folder = StartCache.writableFolder();
        if (folder == null) {
            throw new IllegalArgumentException(
                    "run this through the hopmail launcher, as a user who may write to its lib folder");
        }
        output.progress("Rehearsing a small cluster, for about half a minute");
        Rehearsal.run(Path.of(System.getProperty("java.io.tmpdir")));
        output.print(Map.of("archive", folder.toString()), "Saved the caches in " + folder);
        return 0;
    }
}
