package dev.hopmail.runtime.operate;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.UndeclaredSource;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.util.List;

/** What an operator does in a rolling upgrade. Each call blocks, and a refusal is a {@code HopmailException}. */
public final class Upgrades {
    private final Operator operator;

    public Upgrades(Operator operator) {
        this.operator = operator;
    }

    public RosterAnswer.Upgrade progress() {
        return (RosterAnswer.Upgrade) operator.ask(new RosterRequest.ReadUpgrade());
    }

    /** One page. {@code behind} leaves out those whose releases have the newest level of any server's. */
    public RosterAnswer.Processes processes(String after, int limit, boolean behind) {
        int below = behind ? progress().offered() : Integer.MAX_VALUE;
        return (RosterAnswer.Processes) operator.ask(new RosterRequest.ListProcesses(after, limit, below));
    }

    /** Those whose records would be refused at level 8, as far as the running servers have seen. */
    public List<UndeclaredSource> undeclaredSources() {
        return UndeclaredSource.among(operator.events());
    }

    /**
     * Does nothing if the cluster has that level already.
     *
     * @param letSourcesWait whether to go on in spite of {@link #undeclaredSources}
     */
    public RosterAnswer.Upgrade finalise(int level, List<String> without, boolean letSourcesWait) {
        if (!letSourcesWait
                && Feature.SOURCE_EPOCHS.existsAt(level)
                && !Feature.SOURCE_EPOCHS.existsAt(progress().level())) {
            refuseFor(undeclaredSources());
        }
        operator.ask(new RosterRequest.Finalize(level, without));
        return progress();
    }

    private static void refuseFor(List<UndeclaredSource> sources) {
        if (!sources.isEmpty()) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    "these sources have not declared how their positions go on, so level 8 would refuse their records: "
                            + Names.summary(
                                    sources.stream().map(UndeclaredSource::text).toList())
                            + ". Declare them first, as docs/recipes/sources.md says. If only bridges of 0.6.0 and retired programs"
                            + " are left, add --let-sources-wait (letSourcesWait over HTTP), and then upgrade the bridges");
        }
    }
}
