package dev.hopmail.cli.cluster;

import dev.hopmail.cli.FolderOption;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.runtime.Jvm;
import dev.hopmail.runtime.cluster.ChildProcess;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Durations;
import dev.hopmail.runtime.cluster.ProcessGroup;
import dev.hopmail.runtime.cluster.Supervisor;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "start",
        description = "Run and supervise this machine's servers and hosts. On SIGTERM it drains the hosts and stops.")
public final class StartCommand implements Callable<Integer> {
    /** What a host gets to end, beyond its time to drain. */
    private static final Duration GRACE = Duration.ofSeconds(5);

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec command;

    @Mixin
    private final FolderOption folder = new FolderOption();

    @Option(
            names = "--machine",
            paramLabel = "NAME",
            description = "Needed only if the folder has several machines' credentials.")
    private @Nullable String machine;

    @Option(names = "--large-hosts", description = "Size hosts' JVMs for thousands of agents each.")
    private boolean largeHosts;

    @Option(
            names = "--server-jvm",
            paramLabel = "FLAG",
            description = "A flag for servers' JVMs, as in --server-jvm=-Xmx8g.")
    private String[] serverJvm = {};

    @Option(names = "--host-jvm", paramLabel = "FLAG", description = "A flag for hosts' JVMs.")
    private String[] hostJvm = {};

    @Option(
            names = "--server-arg",
            paramLabel = "OPTION",
            description = "An option for each \"hopmail server\", as in --server-arg=--listen=0.0.0.0:7400.")
    private String[] serverArguments = {};

    @Option(names = "--host-arg", paramLabel = "OPTION", description = "An option for each \"hopmail host\".")
    private String[] hostArguments = {};

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = command.commandLine().getOut();
        ClusterFolder here = folder.folder();
        String share = share(here);
        ProcessGroup<ChildProcess> cluster = ProcessGroup.in(here)
                .machine(share)
                .hostProfile(largeHosts ? Jvm.Profile.LARGE_HOST : Jvm.Profile.HOST)
                .serverJvm(serverJvm)
                .hostJvm(hostJvm)
                .serverArguments(serverArguments)
                .hostArguments(hostArguments)
                .build();
        try (Supervisor supervisor = new Supervisor(cluster, share, patience(hostArguments), out::println)) {
            out.println("Starting " + cluster.servers().size() + " servers and "
                    + cluster.hosts().size() + " hosts on " + share + ", with logs in "
                    + here.path().resolve("logs"));
            supervisor.startWithoutWaiting();
            out.println("All started. \"hopmail status\" shows when the cluster is whole, or what it waits for.");
            supervisor.run();
        }
        return 0;
    }

    /** Any less, and a host would be killed in the middle of the drain that its options allow. */
    static Duration patience(String... hostArguments) {
        String option = "--drain-timeout";
        Duration drain = HostCommand.DRAIN_TIMEOUT;
        for (int i = 0; i < hostArguments.length; i++) {
            if (hostArguments[i].startsWith(option + "=")) {
                drain = Durations.parse(hostArguments[i].substring(option.length() + 1));
            } else if (i > 0 && hostArguments[i - 1].equals(option)) {
                drain = Durations.parse(hostArguments[i]);
            }
        }
        return drain.plus(GRACE);
    }

    private String share(ClusterFolder here) {
        List<String> possible = here.map().namesByMachine().entrySet().stream()
                .filter(entry -> entry.getValue().stream().anyMatch(here::hasCredentials))
                .map(Map.Entry::getKey)
                .toList();
        if (possible.isEmpty()) {
            throw new IllegalArgumentException(
                    here.path() + " has no server's or host's credentials; use \"hopmail join\"");
        }
        if (machine == null ? possible.size() > 1 : !possible.contains(machine)) {
            throw new IllegalArgumentException("say with --machine which of these this is: " + Names.summary(possible));
        }
        return machine == null ? possible.getFirst() : machine;
    }
}
