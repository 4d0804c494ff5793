package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.depot.leader.host.AgentSession;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The rounds of the letters that {@link LoneLetters} has lately sent. A round is its letter's number here, and its answer
 * echoes it, so no one need look for its sender.
 */
final class LoneRounds {
    /** One letter. It holds no references, since storing one into a long-lived object costs a memory fence. */
    static final class Sent {
        long round;
        long attachment;
        long seq;
        long sentAt;
        /** The round of its sender's previous one. */
        long earlier;
        /** Its channel's number. */
        int channel;
        // As in a Transmission.
        int sentTo;
        int legs;
        /** What that channel is charged for it here. 0 once it is answered or a transmission has taken it over. */
        int charge;
        // Its receiver's place.
        int depot;
        long incarnation;
        /** The key of its receiver's hint if an answer should renew that, and otherwise 0. */
        long hintKey;

        boolean saved;

        boolean unanswered() {
            return charge != 0;
        }
    }

    /** Above all rounds that transmissions start. */
    private static final long LEAST_ROUND = 1L << 32;

    /** By their rounds here, the transmissions that await the answer to a letter that they have taken over. */
    final Long2ObjectHashMap<Transmission> takenOver = new Long2ObjectHashMap<>();

    private Sent[] ring = {new Sent()};
    private long oldest;
    private long next;

    LoneRounds(RandomGenerator random) {
        // Random, so that an answer meant for another leader matches nothing here.
        next = (random.nextLong() >>> 3) + LEAST_ROUND;
        oldest = next;
    }

    static boolean isRound(long round) {
        return round >= LEAST_ROUND;
    }

    /** The caller fills in the rest. */
    Sent add(AgentSession sender, long seq) {
        if (next - oldest == ring.length) {
            grow();
        }
        Sent sent = at(next);
        sent.round = next++;
        sent.seq = seq;
        sent.saved = false;
        sent.earlier = sender.lastLoneRound;
        sender.lastLoneRound = sent.round;
        return sent;
    }

    private void grow() {
        Sent[] larger = new Sent[2 * ring.length];
        for (long round = oldest; round < oldest + larger.length; round++) {
            larger[(int) round & (larger.length - 1)] = round < next ? at(round) : new Sent();
        }
        ring = larger;
    }

    private Sent at(long round) {
        return ring[(int) round & (ring.length - 1)];
    }

    @Nullable
    Sent inRound(long round) {
        return round >= oldest && round < next ? at(round) : null;
    }

    /** That sender's letter with that number. */
    @Nullable
    Sent find(AgentSession sender, long seq) {
        Sent sent = inRound(sender.lastLoneRound);
        while (sent != null && sent.seq > seq) {
            sent = inRound(sent.earlier);
        }
        return sent != null && sent.seq == seq ? sent : null;
    }

    void forEachUnanswered(Consumer<Sent> action) {
        for (long round = oldest; round < next; round++) {
            if (at(round).unanswered()) {
                action.accept(at(round));
            }
        }
    }

    /** Forgets those sent before that time, and shows each that is still unanswered first. */
    void expire(long before, Consumer<Sent> unanswered) {
        for (; oldest < next && at(oldest).sentAt - before < 0; oldest++) {
            if (at(oldest).unanswered()) {
                unanswered.accept(at(oldest));
            }
        }
    }
}
