package dev.hopmail.cli.cluster;

import dev.hopmail.cli.Table;
import dev.hopmail.cli.agent.Words;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.runtime.operate.Operator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code hopmail locks}. */
@Command(
        name = "locks",
        description = "List the devices that a restore has locked, with the commands lost and withheld.")
public final class LocksCommand extends OperatorCommand {
    static final String RESTORE_OPEN =
            "The last restore is open, so hosts and connectors that are added now are locked too."
                    + " To close it: hopmail unlock --all --write-off";

    @Parameters(arity = "0..1", paramLabel = "HOST", description = "Only this host's.")
    private String host = "";

    @Override
    int run(Operator operator) {
        RosterAnswer.Locks locks = operator.locks(host);
        output.print(locks, () -> describe(locks));
        return 0;
    }

    private void describe(RosterAnswer.Locks locks) {
        if (locks.total() == 0) {
            output.line(host.isEmpty() ? "Nothing is locked." : "No device of " + host + " is locked.");
        }
        for (Lock lock : locks.locks()) {
            show(this, lock);
            output.line((lock.balanced()
                            ? "Each lost command has had its repeat withheld: "
                            : "A repeat may still come. If you are sure that none will: ")
                    + unlocking(lock));
            output.line("");
        }
        if (locks.total() > locks.locks().size()) {
            output.line("There are " + (locks.total() - locks.locks().size()) + " more. Name a host to see its own.");
        }
        if (!locks.unreported().isEmpty()) {
            output.line("These hosts have not been heard since the restore, and may lock more when they are: "
                    + Names.summary(locks.unreported()));
        }
        if (locks.locks().stream().anyMatch(lock -> lock.concerns(Target.UNPROVED))) {
            output.line("To end every lock that has no known lost command: hopmail unlock --unproved --write-off");
        }
        if (locks.restoreOpen()) {
            output.line(RESTORE_OPEN);
        }
    }

    static void show(OperatorCommand command, Lock lock) {
        command.output.line("Locked: " + lock.target().label()
                + (lock.except().isEmpty() ? "" : ", except " + Names.summary(lock.except())) + ". Since the backup, "
                + lock.tally() + ".");
        Table table = new Table("", "RECORDED", "DEVICE", "AGENT", "COMMAND", "ID");
        addRows(table, "lost", lock.lost());
        addRows(table, "withheld", lock.withheld());
        if (!table.isEmpty()) {
            table.print(command.output.out());
        }
    }

    private static void addRows(Table table, String fate, List<CommandNote> commands) {
        commands.forEach(each -> table.row(
                "  " + fate, Words.time(each.micros()), each.device(), each.agent(), each.summary(), each.id()));
    }

    private static String unlocking(Lock lock) {
        Target target = lock.target();
        String what = target.connector().isEmpty()
                ? Words.quoted(target.host()) + (target.device().isEmpty() ? "" : " " + Words.quoted(target.device()))
                : "--connector " + Words.quoted(target.connector());
        return "hopmail unlock " + what + (lock.balanced() ? "" : " --write-off");
    }
}
