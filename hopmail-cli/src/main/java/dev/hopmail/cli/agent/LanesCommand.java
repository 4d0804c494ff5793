package dev.hopmail.cli.agent;

import dev.hopmail.cli.Table;
import dev.hopmail.client.OpenLane;
import dev.hopmail.core.client.ClientNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hopmail lanes}. */
@Command(name = "lanes", description = "List an agent's outside senders, or close their lanes.")
public final class LanesCommand extends AgentCommand {
    @Option(
            names = "--close",
            paramLabel = "SENDER",
            description = "Close the lanes of SENDER and of SENDER/anything. Their saved mail is still handled.")
    private @Nullable String close;

    @Option(
            names = "--forget",
            paramLabel = "SENDER",
            description =
                    "Forget the closed lanes of SENDER and of SENDER/anything. A repeat of their mail then acts again.")
    private @Nullable String forget;

    record Listing(String agent, List<OpenLane> lanes) {}

    @Override
    protected void run(ClientNode client) {
        if (close != null && forget != null) {
            throw new IllegalArgumentException("give --close or --forget, not both");
        } else if (forget != null) {
            client.forgetClosedLanes(agent, forget).join();
            done(
                    "forgotten",
                    "Forgot the closed lanes of " + forget + " to " + agent + ". The audit trail records this.");
            return;
        } else if (close != null) {
            client.closeLanes(agent, close).join();
            done("closed", "Closed the lanes of " + close + " to " + agent + ". The audit trail records this.");
            return;
        }
        List<OpenLane> lanes = client.lanes(agent).join();
        output.print(new Listing(agent, lanes), () -> {
            Table table = new Table("SENDER", "LAST NUMBER");
            lanes.forEach(lane -> table.row(lane.sender(), lane.last()));
            table.print(output.out());
        });
    }
}
