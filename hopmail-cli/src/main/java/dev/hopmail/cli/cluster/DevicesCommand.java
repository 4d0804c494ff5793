package dev.hopmail.cli.cluster;

import dev.hopmail.cli.Table;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.runtime.operate.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "devices",
        description = "Say which host has each device, for agents to find it by.",
        subcommands = {
            DevicesCommand.Listing.class,
            DevicesCommand.Assign.class,
            DevicesCommand.Unassign.class,
            DevicesCommand.RequireApproval.class
        })
public final class DevicesCommand {
    private DevicesCommand() {}

    @Command(name = "list", description = "List the devices that are assigned, or that a host reports.")
    static final class Listing extends OperatorCommand {
        @Override
        int run(Operator operator) {
            List<RosterAnswer.Device> devices = new ArrayList<>();
            RosterAnswer.Devices page;
            do {
                String after = devices.isEmpty() ? "" : devices.getLast().name();
                page = (RosterAnswer.Devices)
                        operator.ask(new RosterRequest.ListDevices(after, RosterRequest.ListDevices.MOST));
                devices.addAll(page.devices());
            } while (page.more());
            output.print(devices, () -> {
                Table table = new Table("DEVICE", "ASSIGNED TO", "REPORTED BY");
                devices.forEach(device ->
                        table.row(device.name(), device.host().isEmpty() ? "-" : device.host(), reporters(device)));
                table.print(output.out());
            });
            return 0;
        }

        private static String reporters(RosterAnswer.Device device) {
            int more = device.reports() - device.reportedBy().size();
            return device.reports() == 0
                    ? "-"
                    : String.join(", ", device.reportedBy()) + (more == 0 ? "" : " and " + more + " more");
        }
    }

    @Command(name = "assign", description = "Assign devices to a host.")
    static final class Assign extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "HOST", description = "The host that is wired to them.")
        private String host = "";

        @Parameters(index = "1..*", paramLabel = "DEVICE", arity = "1..*", description = "Their names.")
        private List<String> devices = List.of();

        @Option(names = "--move", description = "Take them from any other host that they are assigned to.")
        private boolean move;

        @Override
        int run(Operator operator) {
            operator.ask(new RosterRequest.AssignDevices(host, devices, move));
            output.print(
                    Map.of("host", host, "assigned", devices),
                    "Assigned " + Names.summary(devices) + " to " + host + ". Agents see that within 10 s.");
            return 0;
        }
    }

    @Command(name = "unassign", description = "Take devices off the register.")
    static final class Unassign extends OperatorCommand {
        @Parameters(paramLabel = "DEVICE", arity = "1..*", description = "Their names.")
        private List<String> devices = List.of();

        @Override
        int run(Operator operator) {
            operator.ask(new RosterRequest.UnassignDevices(devices));
            output.print(Map.of("unassigned", devices), "No host is assigned " + Names.summary(devices) + " now.");
            return 0;
        }
    }

    @Command(
            name = "require-approval",
            description = "Have each command to those devices wait for a second person. With no name, list them.")
    static final class RequireApproval extends OperatorCommand {
        @Parameters(paramLabel = "DEVICE", description = "Their names, at any host.")
        private List<String> devices = List.of();

        @Option(names = "--off", description = "End that. Commands that wait are then sent.")
        private boolean off;

        @Override
        int run(Operator operator) {
            if (!devices.isEmpty()) {
                operator.changePolicy(new RosterRequest.RequireApproval(devices, !off));
            } else if (off) {
                throw new IllegalArgumentException("name the devices that are to need no approval");
            }
            List<String> all = operator.map().rules().approvalDevices();
            output.print(
                    Map.of("approvalDevices", all),
                    all.isEmpty()
                            ? "No device requires approval."
                            : "These require approval: " + String.join(", ", all));
            devices.stream()
                    .filter(device -> !off && !operator.knowsDevice(device))
                    .forEach(device ->
                            output.progress("Check the name: no host is assigned " + device + " or reports it."));
            return 0;
        }
    }
}
