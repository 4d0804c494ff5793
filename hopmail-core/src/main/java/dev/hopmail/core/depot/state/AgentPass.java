package dev.hopmail.core.depot.state;

import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Goes through many agents, and brings a batch of them into the cache at a time, so that the waits for memory overlap.
 * A batch has a method of its own, which is soon compiled, whereas one long loop would mostly be interpreted.
 */
final class AgentPass {
    private AgentPass() {}

    static void forEach(DepotState state, Iterator<Resident> agents, Consumer<Resident> action) {
        while (agents.hasNext()) {
            nextBatch(state, agents, action);
        }
    }

    private static void nextBatch(DepotState state, Iterator<Resident> agents, Consumer<Resident> action) {
        Resident[] batch = new Resident[Lookahead.WIDTH];
        int size = 0;
        while (size < batch.length && agents.hasNext()) {
            batch[size++] = agents.next();
        }
        state.sink += read(batch);
        for (int i = 0; i < size; i++) {
            action.accept(batch[i]);
        }
    }

    /** Brings those agents and their sessions into the cache. The result means nothing. */
    static long read(@Nullable Resident[] batch) {
        long sum = 0;
        for (Resident agent : batch) {
            sum += agent == null ? 0 : agent.peekMailHeader() + agent.peekHeader() + agent.peekRest() + agent.traits;
        }
        for (Resident agent : batch) {
            sum += agent == null || agent.session == null ? 0 : agent.session.peekHeader();
        }
        return sum;
    }

    /** The same with all that a parcel takes, for the agents that depart in the records about to be applied. */
    static void readDepartures(DepotState state, RecordWindow window) {
        int[] hashes = null;
        int count = 0;
        for (int i = 0; i < window.size(); i++) {
            if (window.record(i).type == ParsedRecord.OTHER && window.decoded(i) instanceof DepotRecord.Depart depart) {
                hashes = hashes == null ? new int[window.size()] : hashes;
                hashes[count++] = depart.agent().hashCode();
            }
        }
        if (hashes != null && count > 1) {
            state.sink += readWhole(state, hashes, count);
        }
    }

    private static long readWhole(DepotState state, int[] nameHashes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += state.peekNamed(nameHashes[i]);
        }
        @Nullable Resident[] batch = new Resident[count];
        for (int i = 0; i < count; i++) {
            batch[i] = (Resident) state.guessNamed(nameHashes[i]);
        }
        sum += read(batch);
        for (Resident agent : batch) {
            if (agent != null) {
                agent.mailbox().foresee();
                sum += agent.foreseeAll() + agent.peekName() + state.peekAttached(agent.attachment);
            }
        }
        return sum + state.totals.mail.arena.readAhead();
    }
}
