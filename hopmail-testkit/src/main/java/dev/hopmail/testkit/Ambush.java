package dev.hopmail.testkit;

import dev.hopmail.core.node.Observer;
import dev.hopmail.sim.cluster.SimCluster;

/** A crash that waits for one step of an agent's next hop. */
final class Ambush {
    static final String ADVICE =
            "A fault must happen before the test next reads a result, so arrange it just before the call that is to meet it";

    private final String agent;
    private final Observer.HopStep step;
    private final SimCluster.Party party;
    private boolean requested;
    private boolean arrived;
    private boolean struck;

    Ambush(String agent, Observer.HopStep step, SimCluster.Party party) {
        this.agent = agent;
        this.step = step;
        this.party = party;
    }

    void hopReached(Observer.HopStep reached, Observer.Hop hop, SimCluster cluster) {
        if (struck || !hop.agent().equals(agent)) {
            return;
        }
        requested |= reached == Observer.HopStep.REQUESTED || reached == Observer.HopStep.COMMITTED;
        arrived |= requested && reached == Observer.HopStep.BEFORE_LOAD;
        if (reached == step) {
            cluster.partyTo(hop, party).ifPresent(victim -> {
                struck = true;
                victim.kill();
            });
        }
    }

    boolean struck() {
        return struck;
    }

    /** Whether the agent has come to its new host unharmed. */
    boolean wasPassed() {
        return arrived && !struck;
    }

    AssertionError missed() {
        if (!requested) {
            return new AssertionError("crashMidHop killed nothing, since " + agent + " has not hopped. " + ADVICE);
        }
        return new AssertionError("crashMidHop killed nothing, since no hop of " + agent + " reached " + step
                + " with a " + party + " to kill. A hop inside one district has no parcel, and may not tell its home");
    }
}
