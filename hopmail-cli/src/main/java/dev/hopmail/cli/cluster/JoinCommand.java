package dev.hopmail.cli.cluster;

import dev.hopmail.cli.FolderOption;
import dev.hopmail.cli.Output;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.operate.JoinToken;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "join",
        description = "Use up a token, and write the cluster file and credentials that it was made for.")
public final class JoinCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "TOKEN",
            description = "The token, or - to read it from standard input, where other users cannot see it.")
    private String token = "";

    @Mixin
    private final FolderOption folder = new FolderOption();

    @Mixin
    private final Output output = new Output();

    @Option(names = "--timeout", paramLabel = "TIME", description = "Default: 30s.")
    private Duration timeout = Duration.ofSeconds(30);

    @Override
    public Integer call() throws IOException {
        String text = token.equals("-") ? new String(System.in.readNBytes(1 << 16), StandardCharsets.UTF_8) : token;
        ClusterFolder here = folder.folder();
        List<String> names = List.copyOf(
                JoinToken.parse(text).redeem(here, timeout).credentials().keySet());
        boolean runsSomething =
                !names.stream().allMatch(name -> here.identity(name).isClient());
        output.print(
                Map.of("names", names, "folder", here.path().toString()),
                "Joined as " + Names.summary(names) + ". Next: hopmail " + (runsSomething ? "start" : "status")
                        + " --dir " + here.path());
        return 0;
    }
}
