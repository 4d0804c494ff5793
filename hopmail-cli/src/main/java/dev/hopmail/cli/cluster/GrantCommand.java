package dev.hopmail.cli.cluster;

import dev.hopmail.cli.Table;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.cluster.RightGrant;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.runtime.operate.Operator;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hopmail grant}. */
@Command(
        name = "grant",
        description = "Give rights to a client, a person or a group, or limit where a type of agent may command.",
        footer = {
            "",
            "Without a holder, it lists the grants. Examples:",
            "  hopmail grant group:control-room read,operate,hold --region east",
            "  hopmail grant client:contractor read --prefix feeder-12/",
            "  hopmail grant type:Incident command --region east"
        })
public final class GrantCommand extends OperatorCommand {
    /** As the HTTP API spells it. */
    record Row(String holder, String right, String region, String prefix) {}

    record Rights(List<Row> grants, List<String> limitedTypes) {}

    @Parameters(
            index = "0",
            arity = "0..1",
            paramLabel = "HOLDER",
            description = "client:NAME, user:NAME, group:NAME or type:NAME.")
    private @Nullable String holder;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "RIGHTS",
            description = "Some of status,read,send,operate,hold,approve,deploy,administer. For a type: command.")
    private @Nullable String rights;

    @Option(names = "--region", paramLabel = "NAME", description = "Only that region's hosts and the agents on them.")
    private @Nullable String region;

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Only agents whose names begin so.")
    private @Nullable String prefix;

    @Option(names = "--remove", description = "Take those grants back. Give the same limits as they have.")
    private boolean remove;

    @Option(names = "--undeployed", description = "The type has not been deployed yet.")
    private boolean undeployed;

    private List<RightGrant> grants = List.of();

    @Override
    void prepare() {
        if (holder != null && rights != null) {
            List<String> words =
                    Arrays.stream(rights.split(",", -1)).map(String::strip).toList();
            grants = RightGrant.of(holder, words, limit("--region", region), limit("--prefix", prefix));
        } else if (holder != null || region != null || prefix != null || remove || undeployed) {
            throw new IllegalArgumentException(
                    "give a holder and its rights, as in: hopmail grant group:control-room read,operate");
        }
    }

    /** An empty one is most likely a variable that was never set, and would grant the right everywhere. */
    private static String limit(String option, @Nullable String value) {
        if (value != null && value.isEmpty()) {
            throw new IllegalArgumentException(option + " is empty; leave it out to set no limit");
        }
        return value == null ? "" : value;
    }

    @Override
    int run(Operator operator) {
        if (!grants.isEmpty()) {
            operator.changePolicy(new RosterRequest.GrantRights(grants, !remove, undeployed));
        }
        Policy policy = operator.map().rules();
        List<Row> rows = policy.grants().stream()
                .map(grant -> new Row(grant.holder(), grant.right().word(), grant.region(), grant.prefix()))
                .toList();
        output.print(new Rights(rows, policy.limitedTypes()), () -> {
            Table table = new Table("HOLDER", "RIGHT", "REGION", "AGENTS");
            rows.forEach(row -> table.row(
                    row.holder(), row.right(), row.region().isEmpty() ? "any" : row.region(), row.prefix() + "*"));
            table.print(output.out());
            policy.limitedTypes().stream()
                    .filter(type -> policy.grants().stream()
                            .noneMatch(grant -> grant.type().equals(type)))
                    .forEach(type -> output.line("Agents of the type " + type + " may command nowhere."));
        });
        return 0;
    }
}
