package dev.hopmail.cli.agent;

import dev.hopmail.cli.Table;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.runtime.operate.Operator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hopmail agents}. */
@Command(name = "agents", description = "List agents in name order, a page at a time.")
public final class AgentsCommand extends ClientCommand {
    // The most that a depot lists at once. Each page costs it a pass over its agents.
    private static final int PAGE = 10_000;

    @Parameters(arity = "0..1", paramLabel = "PREFIX", description = "Only names that start with this.")
    private String prefix = "";

    @Option(names = "--type", paramLabel = "TYPE", description = "Only agents of this type.")
    private String type = "";

    @Option(names = "--host", paramLabel = "HOST", description = "Only agents on this host.")
    private String host = "";

    @Option(
            names = "--phase",
            paramLabel = "PHASE",
            description = "Only agents that are running, hopping, unseated, parked, paused or retiring.")
    private AgentInfo.@Nullable Phase phase;

    @Option(names = "--after", paramLabel = "NAME", description = "Start after this name.")
    private String after = "";

    @Mixin
    private final LimitOption limit = new LimitOption();

    /** {@code next} is the {@code --after} of the next page, or null on the last. */
    record Page(List<AgentInfo> agents, @Nullable String next) {}

    @Override
    protected void prepare() {
        limit.check();
    }

    @Override
    protected void run(ClientNode client) {
        if (!host.isEmpty()) {
            new Operator(client).requireHost(host);
        }
        Page page = fetch(client);
        output.print(page, () -> show(page));
    }

    private Page fetch(ClientNode client) {
        int most = limit.value();
        List<AgentInfo> found = new ArrayList<>();
        // One more than the limit tells whether there is a next page.
        while (found.size() <= most) {
            int wanted = (int) Math.min(PAGE, most + 1L - found.size());
            String from = found.isEmpty() ? after : found.getLast().name();
            List<AgentInfo> batch = client.agents(new ServerRequest.ListAgents(from, wanted, prefix, type, host, phase))
                    .join();
            found.addAll(batch);
            if (batch.size() < wanted) {
                return new Page(found, null);
            }
        }
        return new Page(found.subList(0, most), found.get(most - 1).name());
    }

    private void show(Page page) {
        if (page.agents().isEmpty()) {
            boolean filtered = phase != null || !(prefix + type + host + after).isEmpty();
            output.line(filtered ? "No agent matches." : "No agents yet. Create one with: hopmail spawn NAME TYPE");
            return;
        }
        Table table = new Table("NAME", "TYPE", "HOST", "INCARNATION", "PHASE", "MAILBOX", "TURNS", "PROBLEM");
        for (AgentInfo agent : page.agents()) {
            table.row(
                    agent.name(),
                    agent.type(),
                    agent.location().host().isEmpty() ? "-" : agent.location().host(),
                    agent.location().incarnation(),
                    Words.of(agent.phase()),
                    agent.mailbox(),
                    agent.turns(),
                    Words.shortened(agent.problem(), 60));
        }
        table.print(output.out());
        if (page.next() != null) {
            output.line("For the next page, add: --after " + Words.quoted(page.next()));
        }
    }
}
