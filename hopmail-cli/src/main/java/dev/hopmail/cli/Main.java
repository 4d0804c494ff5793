package dev.hopmail.cli;

import dev.hopmail.cli.agent.AgentHistoryCommand;
import dev.hopmail.cli.agent.AgentsCommand;
import dev.hopmail.cli.agent.ApprovalsCommand;
import dev.hopmail.cli.agent.AuditCommand;
import dev.hopmail.cli.agent.BroadcastCommand;
import dev.hopmail.cli.agent.ClientCommand;
import dev.hopmail.cli.agent.EventsCommand;
import dev.hopmail.cli.agent.FeedsCommand;
import dev.hopmail.cli.agent.InspectCommand;
import dev.hopmail.cli.agent.LanesCommand;
import dev.hopmail.cli.agent.Orders;
import dev.hopmail.cli.agent.PurgeCommand;
import dev.hopmail.cli.agent.RecallCommand;
import dev.hopmail.cli.agent.RejectsCommand;
import dev.hopmail.cli.agent.RetryCommand;
import dev.hopmail.cli.agent.SendCommand;
import dev.hopmail.cli.agent.SourcesCommand;
import dev.hopmail.cli.agent.SpawnCommand;
import dev.hopmail.cli.agent.WatchCommand;
import dev.hopmail.cli.agent.WhyCommand;
import dev.hopmail.cli.backup.BackupCommand;
import dev.hopmail.cli.bench.BenchCommand;
import dev.hopmail.cli.bridge.BridgeCommand;
import dev.hopmail.cli.cluster.AllowCommand;
import dev.hopmail.cli.cluster.AuthCommand;
import dev.hopmail.cli.cluster.CredentialsCommand;
import dev.hopmail.cli.cluster.DevicesCommand;
import dev.hopmail.cli.cluster.DrainCommand;
import dev.hopmail.cli.cluster.FailoverCommand;
import dev.hopmail.cli.cluster.FoundCommand;
import dev.hopmail.cli.cluster.GrantCommand;
import dev.hopmail.cli.cluster.HoldCommand;
import dev.hopmail.cli.cluster.HostCommand;
import dev.hopmail.cli.cluster.HostsCommand;
import dev.hopmail.cli.cluster.InitCommand;
import dev.hopmail.cli.cluster.JoinCommand;
import dev.hopmail.cli.cluster.LocksCommand;
import dev.hopmail.cli.cluster.LoginCommand;
import dev.hopmail.cli.cluster.OperatorCommand;
import dev.hopmail.cli.cluster.OutstationCommand;
import dev.hopmail.cli.cluster.RejoinCommand;
import dev.hopmail.cli.cluster.RestoreCommand;
import dev.hopmail.cli.cluster.ServerCommand;
import dev.hopmail.cli.cluster.ServersCommand;
import dev.hopmail.cli.cluster.StartCommand;
import dev.hopmail.cli.cluster.StatusCommand;
import dev.hopmail.cli.cluster.TokenCommand;
import dev.hopmail.cli.cluster.TrustDiskCommand;
import dev.hopmail.cli.cluster.UnlockCommand;
import dev.hopmail.cli.cluster.UpCommand;
import dev.hopmail.cli.cluster.UpgradeCommand;
import dev.hopmail.cli.demo.DemoCommand;
import dev.hopmail.cli.project.DeployCommand;
import dev.hopmail.cli.project.NewCommand;
import dev.hopmail.runtime.HeadStart;
import dev.hopmail.runtime.Jvm;
import dev.hopmail.runtime.log.ProcessLog;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code hopmail} command. */
@Command(
        name = "hopmail",
        description = "Exactly-once mailboxes for wandering agents.",
        mixinStandardHelpOptions = true,
        version = "hopmail 0.8.0",
        scope = CommandLine.ScopeType.INHERIT,
        usageHelpAutoWidth = true,
        synopsisSubcommandLabel = "COMMAND")
public final class Main {
    /** In the order that help lists them. */
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            UpCommand.class,
            NewCommand.class,
            DeployCommand.class,
            SpawnCommand.class,
            SendCommand.class,
            BroadcastCommand.class,
            BridgeCommand.class,
            AgentsCommand.class,
            InspectCommand.class,
            WatchCommand.class,
            AgentHistoryCommand.class,
            WhyCommand.class,
            RejectsCommand.class,
            FeedsCommand.class,
            Orders.Move.class,
            Orders.Pause.class,
            Orders.Resume.class,
            RetryCommand.class,
            Orders.Skip.class,
            Orders.Resend.class,
            RecallCommand.class,
            PurgeCommand.class,
            LanesCommand.class,
            SourcesCommand.class,
            Orders.Retire.class,
            Orders.Resolve.class,
            Orders.Withdraw.class,
            ApprovalsCommand.class,
            ApprovalsCommand.Approve.class,
            HoldCommand.class,
            LocksCommand.class,
            UnlockCommand.class,
            AuditCommand.class,
            EventsCommand.class,
            StatusCommand.class,
            ConsoleCommand.class,
            DrainCommand.class,
            InitCommand.class,
            StartCommand.class,
            FoundCommand.class,
            FailoverCommand.class,
            RejoinCommand.class,
            ServerCommand.class,
            HostCommand.class,
            OutstationCommand.class,
            ServersCommand.class,
            HostsCommand.class,
            DevicesCommand.class,
            UpgradeCommand.class,
            CredentialsCommand.class,
            AuthCommand.class,
            LoginCommand.class,
            GrantCommand.class,
            AllowCommand.class,
            TokenCommand.class,
            JoinCommand.class,
            TrustDiskCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            PrepareCommand.class,
            SimCommand.class,
            BenchCommand.class,
            VerifyCommand.class,
            CommandLine.HelpCommand.class);

    /** Those that run until they are stopped, and whose output is only a log. */
    private static final List<String> SERVICES = List.of("server", "host", "bridge", "start", "up", "console");

    private Main() {}

    public static void main(String[] args) {
        try {
            Jvm.requireOneRelease();
        } catch (IllegalArgumentException mixed) {
            System.err.println("hopmail: " + mixed.getMessage());
            System.exit(CommandLine.ExitCode.USAGE);
        }
        if (args.length > 0 && SERVICES.contains(args[0])) {
            ProcessLog.neverBlock();
        }
        System.exit(parser(args).execute(args));
    }

    /** Most of a short command's time goes to building its parser and to initialising libraries, so those overlap. */
    private static CommandLine parser(String... args) {
        if (Arrays.equals(args, new String[] {"--version"})) {
            return Failures.reportedBy(new CommandLine(new Main()));
        }
        boolean connects =
                !Arrays.asList(args).contains("--help") && named(args).stream().anyMatch(Main::connects);
        return connects ? HeadStart.during(() -> commandLine(args)) : commandLine(args);
    }

    private static boolean connects(Class<?> command) {
        return ClientCommand.class.isAssignableFrom(command)
                || OperatorCommand.class.isAssignableFrom(command)
                || Arrays.stream(command.getAnnotation(Command.class).subcommands())
                        .anyMatch(Main::connects);
    }

    private static List<Class<?>> named(String... args) {
        String name = args.length == 0 || args[0].equals("help") ? "" : args[0];
        return COMMANDS.stream()
                .filter(command -> command.getAnnotation(Command.class).name().equals(name))
                .limit(1)
                .toList();
    }

    /** A parser for those arguments. Inspecting a subcommand is slow, so it holds only the one that they name. */
    public static CommandLine commandLine(String... args) {
        List<Class<?>> named = named(args);
        CommandLine line = new CommandLine(new Main());
        (named.isEmpty() ? COMMANDS : named).forEach(line::addSubcommand);
        return Failures.reportedBy(line);
    }
}
