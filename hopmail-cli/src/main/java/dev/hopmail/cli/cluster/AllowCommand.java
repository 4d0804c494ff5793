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
        description =
                "Let a bridge, a client or a host create agents, or send under a source's name that is not its own.",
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

    @Option(
            names = "--source",
            paramLabel = "SOURCE",
            description =
                    "Let it send as SOURCE and SOURCE/anything, such as a former client's name or device:relay-7.")
    private String source = "";

    @Option(names = "--remove", description = "Take that grant back.")
    private boolean remove;

    @Override
    void prepare() {
        if (sender.isEmpty() != (type + source).isEmpty()
                || (sender.isEmpty() && remove)
                || (type.isEmpty() ? !prefix.isEmpty() : !source.isEmpty())) {
            throw new IllegalArgumentException(
                    "give a name and a type, as in: hopmail allow scada --create Feeder; or a name and a source, as in: hopmail allow scada-2 --source scada");
        }
    }

    @Override
    int run(Operator operator) {
        if (!sender.isEmpty()) {
            operator.allow(new CreationGrant(sender, type, prefix, source), !remove);
        }
        List<CreationGrant> grants = operator.map().grants();
        output.print(Map.of("grants", grants), () -> {
            Table table = new Table("NAME", "MAY CREATE", "NAMED", "MAY SEND AS");
            grants.forEach(grant -> table.row(
                    grant.sender(), grant.type(), grant.type().isEmpty() ? "" : grant.prefix() + "*", grant.source()));
            table.print(output.out());
        });
        return 0;
    }
}
