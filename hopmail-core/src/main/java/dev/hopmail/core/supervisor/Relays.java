package dev.hopmail.core.supervisor;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The requests that a supervisor has passed to the roster. Pieces of bundles are kept, and fetched once however many
 * hosts ask, so a deployment costs the roster one copy for each server.
 */
final class Relays {
    private static final long PATIENCE_NANOS = 2_000_000_000L;
    private static final int MOST_WAITING = 20_000;
    // Or one host could fill the roster's queue, and the order to revoke it would be refused.
    private static final int MOST_OF_A_CALLER = 16;
    private static final int MOST_PIECES = Bundle.MAX_BYTES / Bundle.PIECE_BYTES;

    private final Env env;
    private final RosterLink roster;
    private final Map<Long, Waiting> waiting = new LinkedHashMap<>();
    private final Map<SupervisorRequest, Waiting> fetching = new HashMap<>();
    private final SequencedMap<SupervisorRequest, Answer> pieces = new LinkedHashMap<>();
    private final Map<Identity, Integer> byCaller = new HashMap<>();
    private long lastId;

    private record Waiting(
            Identity caller, SupervisorRequest request, long sinceNanos, List<Consumer<Answer>> replies) {}

    Relays(Env env, RosterLink roster) {
        this.env = env;
        this.roster = roster;
    }

    void fetch(Identity caller, SupervisorRequest.FetchPiece fetch, Consumer<Answer> reply) {
        Answer piece = pieces.get(fetch);
        Waiting others = fetching.get(fetch);
        if (piece != null) {
            reply.accept(piece);
        } else if (others == null) {
            pass(caller, fetch, reply);
        } else if (others.replies().size() < MOST_WAITING) {
            others.replies().add(reply);
        }
    }

    /** Drops the request if it cannot be passed on. Its caller repeats it. */
    void pass(Identity caller, SupervisorRequest request, Consumer<Answer> reply) {
        if (waiting.size() < MOST_WAITING
                && byCaller.getOrDefault(caller, 0) < MOST_OF_A_CALLER
                && roster.send(new RosterFrame.Relay(++lastId, caller, request))) {
            Waiting relay = new Waiting(caller, request, env.nanos(), new ArrayList<>(List.of(reply)));
            waiting.put(lastId, relay);
            byCaller.merge(caller, 1, Integer::sum);
            if (request instanceof SupervisorRequest.FetchPiece) {
                fetching.put(request, relay);
            }
        }
    }

    void answered(CallFrame.Return answer) {
        Waiting relay = waiting.remove(answer.id());
        if (relay == null) {
            return;
        }
        ended(relay);
        if (answer.answer() instanceof RosterAnswer.Piece) {
            pieces.put(relay.request(), answer.answer());
            if (pieces.size() > MOST_PIECES) {
                pieces.pollFirstEntry();
            }
        }
        relay.replies().forEach(reply -> reply.accept(answer.answer()));
    }

    void expire() {
        for (Iterator<Waiting> oldestFirst = waiting.values().iterator(); oldestFirst.hasNext(); ) {
            Waiting relay = oldestFirst.next();
            if (env.nanos() - relay.sinceNanos() < PATIENCE_NANOS) {
                return;
            }
            oldestFirst.remove();
            ended(relay);
        }
    }

    private void ended(Waiting relay) {
        fetching.remove(relay.request());
        byCaller.computeIfPresent(relay.caller(), (_, count) -> count == 1 ? null : count - 1);
    }
}
