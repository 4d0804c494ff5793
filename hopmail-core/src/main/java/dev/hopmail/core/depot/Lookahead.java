package dev.hopmail.core.depot;

import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a batch of records is about to touch. Handled one by one, each record waits for a chain of cache misses.
 * In these short loops the processor overlaps the misses of many records.
 */
final class Lookahead {
    static final int WIDTH = 64;

    private final DepotState state;
    private final @Nullable Resident[] agents = new Resident[WIDTH];
    private final @Nullable Object[] items = new Object[WIDTH];
    // Stored, so that the compiler keeps the reads.
    long sink;

    Lookahead(DepotState state) {
        this.state = state;
    }

    /** Takes turns and envelopes, bare or in their records, and ignores anything else. */
    void read(List<?> batch) {
        for (int from = 0; from < batch.size() - 1; from += WIDTH) {
            int count = Math.min(WIDTH, batch.size() - from);
            for (int i = 0; i < count; i++) {
                items[i] = unwrap(batch.get(from + i));
            }
            sink += readAgents(count) + readDetails(count);
        }
    }

    private static Object unwrap(Object item) {
        if (item instanceof DepotRecord.SaveAndCommit both) {
            return both.turn();
        } else if (item instanceof DepotRecord.Accept accept) {
            return accept.envelope();
        }
        return item instanceof DepotRecord.Commit commit ? commit.turn() : item;
    }

    private long readAgents(int count) {
        for (int i = 0; i < count; i++) {
            agents[i] = items[i] instanceof HostFrame.Turned turn
                    ? state.attached(turn.attachment())
                    : items[i] instanceof Envelope envelope ? state.guess(envelope.to()) : null;
        }
        long sum = 0;
        for (int i = 0; i < count; i++) {
            Resident agent = agents[i];
            if (agent != null) {
                sum += agent.memory.bytes() + agent.mailbox.size() + agent.lanes.size() + agent.outbox.issued();
                sum += agent.duty == null
                        ? 0
                        : agent.duty.handed.size() + agent.duty.undelivered.size() + agent.effects.size();
            }
        }
        return sum;
    }

    private long readDetails(int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            Resident agent = agents[i];
            if (agent != null && items[i] instanceof HostFrame.Turned turn) {
                sum += turn.input().kind() == Input.Kind.ENTRY
                        ? agent.lanes.peek(turn.input().key())
                        : agent.memory.peekTimer();
            } else if (agent != null && items[i] instanceof Envelope envelope) {
                sum += envelope.body() instanceof Body.Mail mail
                        ? agent.lanes.peek(mail.letter().sender())
                        : agent.outbox.peek();
            }
        }
        for (int i = 0; i < count; i++) {
            Resident agent = agents[i];
            if (agent != null && (agent.duty != null || items[i] instanceof Envelope)) {
                Express.Handed handed = agent.duty == null ? null : agent.duty.handed.peek();
                sum += agent.name.length()
                        + (handed == null ? 0 : handed.mail.letter().sender().length());
            }
        }
        for (int i = 0; i < count; i++) {
            Resident agent = agents[i];
            if (agent != null && items[i] instanceof HostFrame.Turned turn) {
                for (int a = 0; a < turn.actions().size(); a++) {
                    sum += turn.actions().get(a) instanceof Action.Patch patch ? agent.memory.peek(patch) : 0;
                }
            }
        }
        return sum;
    }
}
