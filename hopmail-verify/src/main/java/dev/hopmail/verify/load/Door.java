package dev.hopmail.verify.load;

import dev.hopmail.client.AgentState;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Location;
import dev.hopmail.client.Receipt;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Witness;
import dev.hopmail.verify.evidence.Evidence.Via;

/**
 * The calls that the Java client and the HTTP API share. They block, and fail with {@link HopmailException}.
 *
 * @param <L> what names a lane
 */
interface Door<L> {
    /** A lane, and the number of its next message. */
    record Opened<L>(L lane, long next) {}

    Via via();

    Opened<L> open(String sender, String agent);

    Receipt post(L lane, long number, Errand errand);

    void closeLane(L lane);

    Witness.Reply reply(L lane, long number);

    AgentState state(String agent, boolean afterMail);

    Location locate(String agent);

    void create(String agent);

    void pause(String agent);

    void retire(String agent);
}
