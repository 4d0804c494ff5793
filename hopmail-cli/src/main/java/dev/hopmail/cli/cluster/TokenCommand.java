package dev.hopmail.cli.cluster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Kit;
import dev.hopmail.runtime.operate.JoinToken;
import dev.hopmail.runtime.operate.Operator;
import dev.hopmail.runtime.tls.Authority;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "token",
        description =
                "Make a single-use token with which \"hopmail join\" fetches fresh credentials. Needs the folder with the authority.")
public final class TokenCommand extends OperatorCommand {
    @Parameters(paramLabel = "NAME", description = "Servers, hosts or clients that the token is for.")
    private List<String> names = List.of();

    @Option(
            names = "--machine",
            paramLabel = "NAME",
            description = "Make it for all of that machine's servers and hosts.")
    private @Nullable String machine;

    @Option(names = "--valid", paramLabel = "TIME", description = "Default: 1h.")
    private Duration valid = Duration.ofHours(1);

    @Override
    int run(Operator operator) throws IOException {
        ClusterMap map = operator.map();
        Set<String> wanted = new LinkedHashSet<>(names);
        if (machine != null) {
            List<String> onMachine = map.namesByMachine().get(machine);
            if (onMachine == null) {
                throw new IllegalArgumentException("the cluster has nothing on a machine named " + machine
                        + "; first use \"hopmail hosts add\" or \"hopmail servers add\"");
            }
            wanted.addAll(onMachine);
        }
        if (wanted.isEmpty()) {
            throw new IllegalArgumentException("name whom the token is for, or a machine with --machine");
        }
        ClusterFolder folder = connection.folder();
        Authority authority = folder.authority();
        if (!isOwnFolder(map)) {
            throw new IllegalArgumentException(folder.path() + " is not this cluster's folder; name that with --dir");
        }
        folder.refresh(map);
        Topology topology = new Topology(map);
        // Every name is checked before any is renewed.
        List<Identity> holders = wanted.stream()
                .map(name -> !names.contains(name) && topology.host(name) != null
                        ? new Identity(Identity.Role.HOST, name)
                        : folder.identity(topology, name))
                .toList();
        Map<String, Path> issued = new LinkedHashMap<>();
        holders.forEach(holder -> issued.put(holder.name(), folder.issueForKit(holder)));
        Kit kit = Kit.pack(issued, folder.read().with(map));
        String token = JoinToken.issue(operator, authority, kit, holders, valid);
        output.print(Map.of("token", token, "names", wanted, "validSeconds", valid.toSeconds()), token);
        return 0;
    }
}
