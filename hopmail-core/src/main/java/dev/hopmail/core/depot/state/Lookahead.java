package dev.hopmail.core.depot.state;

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
public final class Lookahead {
    public static final int WIDTH = 64;

    private final DepotState state;
    private final @Nullable Resident[] agents = new Resident[WIDTH];
    private final @Nullable Resident[] receivers = new Resident[WIDTH];
    private final @Nullable Object[] items = new Object[WIDTH];
    // Stored, so that the compiler keeps the reads.
    long sink;

    Lookahead(DepotState state) {
        this.state = state;
    }

    /** Takes turns and envelopes, bare or in their records, and ignores anything else. */
    public void read(List<?> batch) {
        for (int from = 0; from < batch.size() - 1; from += WIDTH) {
            int count = Math.min(WIDTH, batch.size() - from);
            for (int i = 0; i < count; i++) {
                items[i] = unwrap(batch.get(from + i));
            }
            sink += readAhead(count);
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

    /** Each stage reads what the one before has found the address of. */
    private long readAhead(int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            agents[i] = items[i] instanceof HostFrame.Turned turn
                    ? state.attached(turn.attachment())
                    : items[i] instanceof Envelope envelope ? state.guess(envelope.to()) : null;
            receivers[i] = items[i] instanceof HostFrame.Turned turn ? receiverOf(turn) : null;
        }
        for (int i = 0; i < count; i++) {
            Resident agent = agents[i];
            Resident receiver = receivers[i];
            sum += (agent == null ? 0 : agent.turns + agent.snapshot) + (receiver == null ? 0 : receiver.snapshot);
        }
        for (int i = 0; i < count; i++) {
            sum += readParts(agents[i], items[i]) + readInbox(receivers[i]);
        }
        for (int i = 0; i < count; i++) {
            sum += readDetails(agents[i], items[i]);
        }
        return sum;
    }

    private @Nullable Resident receiverOf(HostFrame.Turned turn) {
        for (int i = 0; i < turn.actions().size(); i++) {
            if (turn.actions().get(i) instanceof Action.Send send) {
                return state.guess(send.receiver());
            }
        }
        return null;
    }

    private static long readParts(@Nullable Resident agent, @Nullable Object item) {
        if (agent == null) {
            return 0;
        }
        long sum = agent.mailbox.size() + agent.outbox.issued();
        if (item instanceof HostFrame.Turned) {
            sum += agent.memory.bytes() + agent.lanes.size();
        }
        Resident.LeaderData session = agent.session;
        if (session != null) {
            sum += agent.effects.size() + agent.lanes.size();
        }
        return session != null || item instanceof Envelope ? sum + agent.name.length() : sum;
    }

    private static long readInbox(@Nullable Resident receiver) {
        return receiver == null ? 0 : receiver.mailbox.size() + receiver.name.length();
    }

    private static long readDetails(@Nullable Resident agent, @Nullable Object item) {
        if (agent != null && item instanceof Envelope envelope) {
            return switch (envelope.body()) {
                case Body.Mail mail -> agent.lanes.peek(mail.letter().sender());
                case Body.Response response -> agent.outbox.peek(response.receiver());
                default -> 0;
            };
        }
        if (agent == null || !(item instanceof HostFrame.Turned turn)) {
            return 0;
        }
        long sum = turn.input().kind() == Input.Kind.ENTRY
                ? agent.lanes.peek(turn.input().key())
                : agent.memory.peekTimer();
        sum += agent.session == null ? 0 : agent.session.peek();
        for (int i = 0; i < turn.actions().size(); i++) {
            Action action = turn.actions().get(i);
            sum += action instanceof Action.Patch patch ? agent.memory.peek(patch) : 0;
            sum += action instanceof Action.Send send ? agent.outbox.peek(send.receiver()) : 0;
        }
        return sum;
    }
}
