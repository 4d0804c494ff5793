package dev.hopmail.core.group;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Feature;
import java.util.Iterator;
import java.util.Map;

/**
 * Sends one briefing, as fast as the line and the successor take it in. It shares that line with the log, so its window grows only
 * while answers show no queue. See journal/briefing.md.
 */
final class Briefer {
    /** In one burst, so that mail does not wait for it. */
    private static final int STEP_PIECES = 16;

    private static final int MOST_WINDOW_PIECES = 256;
    private static final long QUEUE_NANOS = 20_000_000;
    private static final int BACKLOG_BYTES = 256 << 10;

    private final Env env;
    private final Peers peers;
    private final Peers.Peer successor;
    private final Iterator<GroupFrame.Briefing> pieces;
    /** Below that level only the backlog paces it. */
    private final boolean answers;

    private int window = 1;
    private int sent;
    private int answered;
    private long leastTripNanos = Long.MAX_VALUE;
    private boolean stopped;

    /** {@code leaders} is as in {@link GroupFrame.Prepare}. */
    Briefer(
            Env env,
            Peers peers,
            Peers.Peer successor,
            Map<Integer, String> leaders,
            Iterator<GroupFrame.Briefing> pieces) {
        this.env = env;
        this.peers = peers;
        this.successor = successor;
        this.pieces = pieces;
        this.answers = env.levels().has(Feature.ANSWERED_BRIEFINGS);
        if (answers) {
            peers.send(successor, new GroupFrame.Prepare(leaders));
            ask();
        }
    }

    boolean getsAnswers() {
        return answers;
    }

    void step() {
        int before = sent;
        while (hasMore()
                && sent - before < STEP_PIECES
                && (!answers || sent - answered < window)
                && peers.backlogBytes(successor) < BACKLOG_BYTES) {
            peers.send(successor, pieces.next());
            sent++;
        }
        if (answers && sent > before) {
            ask();
        }
    }

    /** Also makes up for any question or answer that was lost. */
    void ask() {
        peers.send(successor, new GroupFrame.AskBriefed(env.nanos(), sent));
    }

    void heard(GroupFrame.Briefed answer) {
        long tripNanos = env.nanos() - answer.askedNanos();
        leastTripNanos = Math.min(leastTripNanos, tripNanos);
        int gained = Math.clamp(answer.pieces() - (long) answered, 0, sent - answered);
        answered += gained;
        if (tripNanos - leastTripNanos < QUEUE_NANOS) {
            window = Math.min(window + gained, MOST_WINDOW_PIECES);
        }
    }

    /** Leaves the rest unsent. */
    void stop() {
        stopped = true;
    }

    private boolean hasMore() {
        return !stopped && pieces.hasNext();
    }

    /** For people. */
    String progress() {
        return (pieces.hasNext() ? "only the first " : "all ") + sent + " pieces";
    }

    /** Whether no piece is left to send, or could hold up what follows it. */
    boolean done() {
        return !hasMore() && (!answers || answered == sent);
    }
}
