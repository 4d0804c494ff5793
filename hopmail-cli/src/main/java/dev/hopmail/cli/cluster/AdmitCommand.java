package dev.hopmail.cli.cluster;

import dev.hopmail.core.cluster.Admissions;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.runtime.operate.Operator;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "admit",
        description =
                "Let in clients, hosts and servers that a restore holds, since it could not tell who had been revoked. Revoked ones stay out.")
final class AdmitCommand extends OperatorCommand {
    @Parameters(paramLabel = "NAME", description = "The clients, hosts or servers.")
    private List<String> names = List.of();

    @Option(names = "--all", description = "Everyone. First repeat the revocations that came after the backup.")
    private boolean all;

    @Override
    int run(Operator operator) {
        if (all != names.isEmpty()) {
            throw new IllegalArgumentException("name whom to admit, or give --all");
        }
        Admissions admissions = new Admissions(operator.map().revoked());
        if (!admissions.holdsAny()) {
            output.print(Map.of("holding", false), "Nobody is held.");
            return 0;
        }
        for (String entry : all
                ? List.of(admissions.admittingAll())
                : names.stream().map(admissions::admitting).toList()) {
            operator.ask(new RosterRequest.Revoke(entry));
        }
        output.print(
                Map.of("holding", !all), "Admitted " + (all ? "everyone" : Names.summary(names)) + ", unless revoked.");
        return 0;
    }
}
