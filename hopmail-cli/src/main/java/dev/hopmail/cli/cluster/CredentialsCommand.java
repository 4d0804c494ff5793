package dev.hopmail.cli.cluster;

import dev.hopmail.cli.FolderOption;
import dev.hopmail.cli.Output;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.Roster;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.MachinesFile;
import dev.hopmail.runtime.operate.Operator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "credentials",
        description = "Issue, renew or revoke credentials.",
        subcommands = {
            CredentialsCommand.Issue.class,
            CredentialsCommand.Renew.class,
            CredentialsCommand.Revoke.class,
            AdmitCommand.class,
            ExportCommand.class
        })
public final class CredentialsCommand {
    private CredentialsCommand() {}

    /** What a client may do. Each includes those before it. */
    enum ClientRole {
        GRANTED,
        READ,
        SEND,
        ADMIN
    }

    @Command(name = "issue", description = "Issue a client's credentials. Needs the folder with the authority.")
    static final class Issue implements Callable<Integer> {
        @Parameters(paramLabel = "NAME", description = "The client's name, under which it also sends.")
        private String name = "";

        @Option(
                names = "--role",
                required = true,
                paramLabel = "ROLE",
                description = "read, send or admin; or granted, for only what \"hopmail grant\" gives it.")
        private ClientRole role = ClientRole.READ;

        @Mixin
        private final FolderOption folder = new FolderOption();

        @Mixin
        private final Output output = new Output();

        @Override
        public Integer call() {
            ClusterFolder here = folder.folder();
            if (name.equals(Roster.SELF)
                    || here.hasCredentials(name)
                    || here.map().namesByMachine().values().stream().anyMatch(names -> names.contains(name))) {
                throw new IllegalArgumentException(
                        "the name " + name + " is taken; choose another, or use \"hopmail credentials renew\"");
            }
            Path issued = here.issue(new Identity(Identity.Role.valueOf(role.name()), name));
            output.print(
                    Map.of("name", name, "folder", issued.toString()),
                    "Issued " + issued + ". Use it with --credentials, or hand it over with: hopmail token " + name);
            return 0;
        }
    }

    @Command(
            name = "renew",
            description =
                    "Give identities new keys and certificates. Processes that use this folder pick them up as they run.")
    static final class Renew implements Callable<Integer> {
        @Parameters(
                paramLabel = "NAME",
                description =
                        "Default: every client in the folder, and every server and host that is still in the cluster.")
        private List<String> names = List.of();

        @Option(
                names = "--api-name",
                paramLabel = "HOST",
                description =
                        "Put this name, such as a load balancer's, in servers' certificates from now on. Repeat it for each; together they replace the earlier ones.")
        private List<String> apiNames = List.of();

        @Mixin
        private final FolderOption folder = new FolderOption();

        @Mixin
        private final Output output = new Output();

        @Override
        public Integer call() throws IOException {
            ClusterFolder here = folder.folder();
            Set<String> current = here.map().namesByMachine().values().stream()
                    .flatMap(List::stream)
                    .collect(Collectors.toSet());
            List<Identity> identities = (names.isEmpty() ? here.credentialNames() : names)
                    .stream()
                            .map(here::identity)
                            .filter(identity ->
                                    !names.isEmpty() || identity.isClient() || current.contains(identity.name()))
                            .toList();
            if (!apiNames.isEmpty()) {
                here.authority()
                        .setApiNames(
                                apiNames.stream().map(MachinesFile::checkHost).toList());
            }
            identities.forEach(here::issue);
            List<String> renewed = identities.stream().map(Identity::name).toList();
            output.print(
                    Map.of("renewed", renewed),
                    "Renewed " + Names.summary(renewed)
                            + ". Other machines get theirs by \"hopmail token\" and \"hopmail join\".");
            return 0;
        }
    }

    @Command(
            name = "revoke",
            description = "Bar a client or a host for good, and end its links. A revoked host leaves the cluster.")
    static final class Revoke extends OperatorCommand {
        @Parameters(paramLabel = "NAME", description = "The client or host.")
        private String name = "";

        @Option(names = "--client", description = "It is a client, although this folder has no credentials for it.")
        private boolean client;

        @Option(names = "--host", description = "It is a host, although this folder has no credentials for it.")
        private boolean host;

        private Identity meant(Topology topology) {
            if (client && host) {
                throw new IllegalArgumentException("give --client or --host, not both");
            } else if (host && topology.host(name) == null && !topology.removedHost(name)) {
                throw new IllegalArgumentException("there is no host named " + name);
            }
            return client || host
                    ? new Identity(host ? Identity.Role.HOST : Identity.Role.READ, name)
                    : connection.folder().toRevoke(topology, name);
        }

        @Override
        int run(Operator operator) throws IOException {
            Identity identity = meant(new Topology(operator.map()));
            operator.revoke(identity);
            refreshFolder(operator.map());
            output.print(
                    Map.of("revoked", ClusterMap.revocationOf(identity)),
                    "Revoked " + name + ". The name cannot be used again.");
            return 0;
        }
    }
}
