package dev.hopmail.bench.check;

import dev.hopmail.bench.agent.Control;
import dev.hopmail.bench.agent.Pages;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.Location;

/** What the checker keeps of an agent's committed state, as the client read it after the run. */
public record FinalState(Location location, Control control, long checksum) {
    public static FinalState of(AgentState state) {
        return new FinalState(
                state.location(),
                new Control(state.get(Control.KEY).orElseThrow(() -> new IllegalStateException("its state is empty"))),
                Pages.checksum(state));
    }
}
