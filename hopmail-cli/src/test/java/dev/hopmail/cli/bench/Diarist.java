package dev.hopmail.cli.bench;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.bench.agent.KeyedRandom;
import dev.hopmail.core.node.Tuning;
import java.nio.charset.StandardCharsets;

/** Writes down every line that it gets, and hops when a line names a host. */
public final class Diarist implements Agent {
    static final StateKey<byte[]> DIARY = StateKey.bytes("diary");
    static final StateKey<byte[]> LUGGAGE = StateKey.bytes("luggage");

    /** Enough for a parcel of several pieces. */
    static byte[] luggage() {
        return new KeyedRandom(1).fill(new byte[3 * Tuning.DEFAULT.pieceBytes()], 0);
    }

    @Override
    public void onArrival(Turn turn, Arrival arrival) {
        if (arrival.cause() == Arrival.Cause.CREATED) {
            turn.set(LUGGAGE, luggage());
        }
    }

    @Override
    public void onMessage(Turn turn, Message message) {
        String line = new String(message.payload().bytes(), StandardCharsets.UTF_8);
        String diary = new String(turn.get(DIARY, new byte[0]), StandardCharsets.UTF_8);
        turn.set(DIARY, (diary + line + "\n").getBytes(StandardCharsets.UTF_8));
        if (line.startsWith("host-")) {
            turn.hop(line);
        }
    }
}
