package dev.hopmail.runtime.cluster;

import dev.hopmail.runtime.Jvm;
import dev.hopmail.runtime.fault.Puppet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Which of a cluster's processes a {@link LocalCluster} runs, and their command lines. */
public final class Launch {
    final ClusterFolder folder;
    private final List<Path> classPath = new ArrayList<>();
    private final List<String> serverJvm = new ArrayList<>();
    private final List<String> hostJvm = new ArrayList<>();
    private final List<Function<String, List<String>>> serverArguments = new ArrayList<>();
    private final List<Function<String, List<String>>> hostArguments = new ArrayList<>();
    private @Nullable String machine;
    private boolean testing;
    private Jvm.Profile hostProfile = Jvm.Profile.HOST;

    Launch(ClusterFolder folder) {
        this.folder = folder;
    }

    /** Runs only that machine's processes. By default it runs all that the folder has credentials for. */
    public Launch machine(String name) {
        machine = name;
        return this;
    }

    /** Turns on the processes' fault hooks. */
    public Launch testing() {
        testing = true;
        return this;
    }

    public Launch serverArguments(String... arguments) {
        return serverArguments(_ -> List.of(arguments));
    }

    /** Adds arguments to each server's command, by its name. */
    public Launch serverArguments(Function<String, List<String>> arguments) {
        serverArguments.add(arguments);
        return this;
    }

    public Launch hostArguments(String... arguments) {
        return hostArguments(_ -> List.of(arguments));
    }

    /** Adds arguments to each host's command, by its name. */
    public Launch hostArguments(Function<String, List<String>> arguments) {
        hostArguments.add(arguments);
        return this;
    }

    public Launch serverJvm(String... flags) {
        serverJvm.addAll(List.of(flags));
        return this;
    }

    public Launch hostJvm(String... flags) {
        hostJvm.addAll(List.of(flags));
        return this;
    }

    public Launch hostProfile(Jvm.Profile profile) {
        hostProfile = profile;
        return this;
    }

    /** Adds to this process's class path, which children get too. */
    public Launch classPath(Path entry) {
        classPath.add(entry.toAbsolutePath());
        return this;
    }

    /** Starts nothing yet. */
    public LocalCluster build() {
        return new LocalCluster(this);
    }

    boolean runs(String name, String onMachine) {
        return machine == null ? folder.hasCredentials(name) : machine.equals(onMachine);
    }

    Puppet server(String name) {
        return puppet(name, Jvm.Profile.SERVER, serverJvm, List.of("server", "--restartable"), serverArguments);
    }

    Puppet host(String name, ClusterFile file) {
        // Given its seeds, a host need not load a TOML parser. Connector settings may be secret, so they stay in the
        // file.
        List<String> command = file.connectors().isEmpty()
                ? List.of("host", "--seeds", String.join(",", file.map().seeds()))
                : List.of("host");
        return puppet(name, hostProfile, hostJvm, command, hostArguments);
    }

    private Puppet puppet(
            String name,
            Jvm.Profile profile,
            List<String> jvm,
            List<String> command,
            List<Function<String, List<String>>> extra) {
        List<String> arguments = new ArrayList<>(command);
        arguments.addAll(List.of(name, "--dir", folder.path().toString(), testing ? "--testing" : "--supervised"));
        extra.forEach(more -> arguments.addAll(more.apply(name)));
        return new Puppet(name, Jvm.command(profile, jvm, classPath, Jvm.MAIN_CLASS, arguments), folder.log(name));
    }
}
