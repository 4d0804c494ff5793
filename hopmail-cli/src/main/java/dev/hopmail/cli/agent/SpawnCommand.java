package dev.hopmail.cli.agent;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Location;
import dev.hopmail.core.client.ClientNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hopmail spawn}. */
@Command(name = "spawn", description = "Create an agent, perhaps with a first message.")
public final class SpawnCommand extends AgentCommand {
    @Parameters(index = "1", paramLabel = "TYPE", description = "The simple name of the agent's class.")
    private String type = "";

    @Parameters(index = "2", arity = "0..1", paramLabel = "KIND", description = MessageArguments.KIND)
    private @Nullable String kind;

    @Parameters(index = "3", arity = "0..1", paramLabel = "JSON", description = MessageArguments.FIELDS)
    private @Nullable String fields;

    @Option(names = "--host", paramLabel = "HOST", description = "Where it starts. Default: any host.")
    private @Nullable String host;

    @Mixin
    private final MessageArguments message = new MessageArguments();

    private @Nullable Payload first;

    record Spawned(String agent, String type, @Nullable Location location) {}

    @Override
    protected void prepare() throws IOException {
        Limits.checkName("an agent's", agent);
        if (kind != null) {
            first = message.payload(kind, fields);
        } else if (message.hasFile()) {
            throw new IllegalArgumentException("--file needs the first message's KIND after the agent's TYPE");
        }
    }

    @Override
    protected void run(ClientNode client) {
        client.create(agent, type, host, first).join();
        // It exists now, even if it cannot be found: its first message may have retired it already.
        Location location = client.locate(agent).exceptionally(_ -> null).join();
        String where =
                location == null ? "" : location.host().isEmpty() ? "; it waits for a host" : " on " + location.host();
        output.print(new Spawned(agent, type, location), "Created " + agent + where + ".");
    }
}
