package dev.hopmail.cli;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code hopmail} command. */
@Command(
        name = "hopmail",
        description = "Exactly-once mailboxes for wandering agents.",
        mixinStandardHelpOptions = true,
        version = "hopmail 0.1.0",
        scope = CommandLine.ScopeType.INHERIT,
        usageHelpAutoWidth = true,
        synopsisSubcommandLabel = "COMMAND")
public final class Main {
    /** In the order that help lists them. */
    private static final List<Class<?>> COMMANDS = List.of(CommandLine.HelpCommand.class);

    private Main() {}

    public static void main(String[] args) {
        System.exit(commandLine(args).execute(args));
    }

    /** A parser for those arguments. Inspecting a subcommand is slow, so it holds only the one that they name. */
    public static CommandLine commandLine(String... args) {
        String name = args.length == 0 || args[0].equals("help") ? "" : args[0];
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> command.getAnnotation(Command.class).name().equals(name))
                .toList();
        CommandLine line = new CommandLine(new Main());
        (named.isEmpty() ? COMMANDS : named).forEach(line::addSubcommand);
        return Failures.reportedBy(line);
    }
}
