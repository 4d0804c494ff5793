package dev.hopmail.runtime.operate;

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

    /** Does nothing if the cluster has that level already. */
    public RosterAnswer.Upgrade finalise(int level, List<String> without) {
        operator.ask(new RosterRequest.Finalize(level, without));
        return progress();
    }
}
