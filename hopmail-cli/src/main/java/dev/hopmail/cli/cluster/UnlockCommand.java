package dev.hopmail.cli.cluster;

import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.runtime.operate.Operator;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hopmail unlock}. */
@Command(
        name = "unlock",
        description = "Let commands reach devices that a restore has locked. The audit trail records it.")
public final class UnlockCommand extends OperatorCommand {
    @Parameters(index = "0", arity = "0..1", paramLabel = "HOST", description = "The host whose devices to unlock.")
    private String host = "";

    @Parameters(index = "1", arity = "0..1", paramLabel = "DEVICE", description = "Only this one of them.")
    private String device = "";

    @Option(names = "--connector", paramLabel = "NAME", description = "Unlock a shared connector instead.")
    private String connector = "";

    @Option(names = "--unproved", description = "End every lock that has no known lost command.")
    private boolean unproved;

    @Option(
            names = "--all",
            description =
                    "End every lock. With --write-off, also close the restore, so that new hosts and connectors are free.")
    private boolean all;

    @Option(
            names = "--write-off",
            description =
                    "Even if a lost command has had no repeat withheld, or the lost are not known. An agent may then send one of them again.")
    private boolean writeOff;

    record Unlocked(List<Lock> unlocked, List<String> unreported) {}

    @Override
    void prepare() {
        if (Stream.of(!host.isEmpty(), !connector.isEmpty(), unproved, all)
                        .filter(given -> given)
                        .count()
                != 1) {
            throw new IllegalArgumentException(
                    "name a host, or give --connector, --unproved or --all; \"hopmail locks\" lists what is locked");
        }
    }

    @Override
    int run(Operator operator) {
        Target target = unproved ? Target.UNPROVED : new Target(host, device, connector);
        RosterAnswer.Locks before = operator.locks(host);
        List<Lock> chosen =
                before.locks().stream().filter(lock -> lock.concerns(target)).toList();
        if (!output.json()) {
            chosen.forEach(lock -> LocksCommand.show(this, lock));
            output.out().flush();
        }
        operator.unlock(target, writeOff);
        output.print(new Unlocked(chosen, before.unreported()), () -> {
            output.line("Unlocked " + target.label()
                    + ". Withheld commands are not sent: settle each with hopmail resolve.");
            if (!before.unreported().isEmpty()) {
                output.line("These hosts have not been heard since the restore, and may lock more when they are: "
                        + Names.summary(before.unreported()));
            }
        });
        return 0;
    }
}
