package dev.hopmail.cli.cluster;

import dev.hopmail.cli.Table;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.runtime.operate.Operator;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hopmail allow}. */
@Command(
        name = "allow",
        description = "Let a bridge, a client or a host create the agents that its records are for.",
        footer = {"", "Without a name, it lists what is allowed."})
public final class AllowCommand extends OperatorCommand {
    @Parameters(arity = "0..1", paramLabel = "NAME", description = "The name in its credentials.")
    private String sender = "";

    @Option(names = "--create", paramLabel = "TYPE", description = "The type of agent that it may create.")
    private String type = "";

    @Option(
            names = "--prefix",
            paramLabel = "TEXT",
            description = "What those agents' names begin with. Default: anything.")
    private String prefix = "";

    @Option(names = "--remove", description = "Take that grant back.")
    private boolean remove;

    @Override
    void prepare() {
        if (sender.isEmpty() != type.isEmpty() || (sender.isEmpty() && (remove || !prefix.isEmpty()))) {
            throw new IllegalArgumentException("give a name and a type, as in: hopmail allow scada --create Feeder");
        }
    }

    @Override
    int run(Operator operator) {
        if (!sender.isEmpty()) {
            operator.allow(new CreationGrant(sender, type, prefix), !remove);
        }
        List<CreationGrant> grants = operator.map().grants();
        output.print(Map.of("grants", grants), () -> {
            Table table = new Table("NAME", "MAY CREATE", "NAMED");
            grants.forEach(grant -> table.row(grant.sender(), grant.type(), grant.prefix() + "*"));
            table.print(output.out());
        });
        return 0;
    }
}
