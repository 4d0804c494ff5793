package dev.hopmail.cli.agent;

import dev.hopmail.cli.Table;
import dev.hopmail.client.SourcePosition;
import dev.hopmail.core.client.ClientNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hopmail sources}. */
@Command(name = "sources", description = "Say how far an agent has got in each source, or forget that.")
public final class SourcesCommand extends AgentCommand {
    @Option(
            names = "--forget",
            paramLabel = "SOURCE",
            description =
                    "Forget SOURCE and SOURCE/anything. Any record of theirs is then new if it is later than all before.")
    private @Nullable String forget;

    @Option(
            names = "--accept-repeats",
            description =
                    "Forget the time too, which frees the source's place. A late copy of a record then takes effect again.")
    private boolean acceptsRepeats;

    record Listing(String agent, List<SourcePosition> sources) {}

    @Override
    protected void run(ClientNode client) {
        if (forget != null) {
            (acceptsRepeats ? client.forgetSourcesAcceptingRepeats(agent, forget) : client.forgetSources(agent, forget))
                    .join();
            done("forgotten", agent + " has forgotten " + forget + ". The audit trail records this.");
            return;
        }
        List<SourcePosition> sources = client.sources(agent).join();
        output.print(new Listing(agent, sources), () -> {
            Table table = new Table("SOURCE", "EPOCH", "POSITION", "PROBLEM");
            sources.forEach(each -> table.row(
                    each.source(),
                    each.epoch(),
                    each.position() < 0 ? "forgotten" : each.position(),
                    problemsOf(each)));
            table.print(output.out());
        });
    }

    private static String problemsOf(SourcePosition source) {
        List<String> problems = new ArrayList<>();
        if (source.reused()) {
            problems.add("has sent new records under old positions");
        }
        if (source.missed() > 0) {
            problems.add(source.missed() + " missed, last " + source.lastGap());
        }
        return String.join("; ", problems);
    }
}
