package dev.hopmail.cli.cluster;

import dev.hopmail.bench.agent.BenchAgent;
import dev.hopmail.runtime.host.BuiltInCode;
import java.util.List;

/** The agent types that a new cluster can create before any deploy. */
final class BuiltInTypes {
    private BuiltInTypes() {}

    /** The bench's agent runs only in the clusters that the bench plans. */
    static List<String> offered() {
        return new BuiltInCode()
                .types().stream().filter(type -> !type.equals(BenchAgent.TYPE)).toList();
    }
}
