package dev.hopmail.cli.agent;

import dev.hopmail.cli.Table;
import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hopmail agents}. */
@Command(name = "agents", description = "List agents in name order, a page at a time.")
public final class AgentsCommand extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "PREFIX", description = "Only names that start with this.")
    private String prefix = "";

    @Mixin
    private final FilterOptions options = new FilterOptions();

    @Option(
            names = "--phase",
            paramLabel = "PHASE",
            description = "Only agents that are running, hopping, unseated, parked, paused or retiring.")
    private AgentInfo.@Nullable Phase phase;

    @Option(names = "--after", paramLabel = "NAME", description = "Start after this name.")
    private String after = "";

    @Option(names = "--names", description = "Print only names, and all of them: those that a broadcast would reach.")
    private boolean namesOnly;

    @Mixin
    private final LimitOption limit = new LimitOption();

    private AgentFilter filter = AgentFilter.all();

    /** {@code next} is the {@code --after} of the next page, or null on the last. */
    record Page(List<AgentInfo> agents, @Nullable String next) {}

    @Override
    protected void prepare() {
        limit.check();
        filter = options.filter(prefix.isEmpty() ? null : prefix);
        if (namesOnly && (phase != null || limit.given())) {
            throw new IllegalArgumentException("--names takes neither --phase nor --limit");
        }
    }

    @Override
    protected void run(ClientNode client) {

        if (namesOnly) {
            List<String> names = client.find(filter, after, Integer.MAX_VALUE).join();
            output.print(
                    names, () -> names.forEach(name -> output.out().append(name).append('\n')));
        } else {
            Page page = fetch(client);
            output.print(page, () -> show(page));
        }
    }

    private Page fetch(ClientNode client) {
        int most = Math.min(limit.value(), Integer.MAX_VALUE - 1);
        // One more than the limit tells whether there is a next page.
        List<AgentInfo> found = client.agents(new ServerRequest.ListAgents(after, most + 1, filter, phase, false))
                .join();
        return found.size() > most
                ? new Page(found.subList(0, most), found.get(most - 1).name())
                : new Page(found, null);
    }

    private void show(Page page) {
        if (page.agents().isEmpty()) {
            boolean filtered = phase != null || !after.isEmpty() || !filter.equals(AgentFilter.all());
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
