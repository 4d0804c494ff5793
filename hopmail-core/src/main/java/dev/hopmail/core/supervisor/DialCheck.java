package dev.hopmail.core.supervisor;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.RosterFrame;
import org.jspecify.annotations.Nullable;

/**
 * Dials another server afresh now and then, as a new caller would. Open links go on working on a server that is out of file
 * descriptors, or whose line drops large packets. See journal/unreachable-leader.md.
 */
final class DialCheck {
    private static final long SECOND = 1_000_000_000;
    private static final long INTERVAL_NANOS = 4 * SECOND;
    private static final long RETRY_NANOS = SECOND;
    private static final long PROMPT_NANOS = SECOND;
    private static final long FAILING_BEATS = 6 * SECOND / RosterFrame.HEARTBEAT_NANOS;
    /** A server whose processor keeps work waiting this long is slow, which is judged elsewhere. */
    private static final long STARVED_NANOS = 50_000_000;
    /** A crowd of callers that exhausts each leader in turn must not pass the lead round. */
    private static final long PROBATION_NANOS = 60 * SECOND;

    private final Env env;
    private final String server;
    private @Nullable Link link;
    private long heardAt;
    private long dialAt;
    private boolean trying;
    private long tryingSince;
    private long failedBeats;
    private boolean busy;
    private boolean prompt;
    private long probationEnds;

    DialCheck(Env env, String server) {
        this.env = env;
        this.server = server;
        probationEnds = env.nanos();
        dialAt = probationEnds + INTERVAL_NANOS;
        heardAt = probationEnds;
    }

    /** It has answered on a link that was open already, and said how busy it is. */
    void heard(RosterFrame.Pong pong) {
        // In a crowd a dial waits its turn, and an election would only add to the crowd.
        busy = pong.stallNanos() >= STARVED_NANOS || pong.crowded();
        if (silent()) {
            giveUp();
        }
        heardAt = env.nanos();
    }

    /** A server that is down, cut off or starved is judged by elections. It may also be this one that stood still. */
    boolean silent() {
        return env.nanos() - heardAt > PROMPT_NANOS;
    }

    void beat(String address) {
        long now = env.nanos();
        if (silent()) {
            giveUp();
            return;
        }
        failedBeats = !trying ? 0 : failedBeats + (busy ? 0 : 1);
        if (link == null && now - dialAt >= 0) {
            tryingSince = trying ? tryingSince : now;
            trying = true;
            dialAt = now + RETRY_NANOS;
            link = env.connect(server, address, Link.SUPERVISOR);
            link.send(new RosterFrame.Ping(now));
        }
        if (fails()) {
            probationEnds = now + PROBATION_NANOS;
        }
    }

    private void giveUp() {
        trying = false;
        prompt = false;
        hangUp();
    }

    private void hangUp() {
        if (link != null) {
            link.close();
            link = null;
        }
    }

    /** False if that is not the link that it dialled. */
    boolean answeredOn(Link answering) {
        if (!answering.equals(link)) {
            return false;
        }
        prompt = env.nanos() - tryingSince <= PROMPT_NANOS;
        trying = false;
        dialAt = env.nanos() + INTERVAL_NANOS;
        hangUp();
        return true;
    }

    void closed(Link ended) {
        link = ended.equals(link) ? null : link;
    }

    /** Whether it has answered on its open links for seconds, and taken no new one. */
    boolean fails() {
        return trying && failedBeats >= FAILING_BEATS;
    }

    boolean failedLately() {
        return env.nanos() - probationEnds < 0;
    }

    /** Whether it takes new links at once. An overloaded server does not. */
    boolean prompt() {
        return prompt && !failedLately() && !(trying && env.nanos() - tryingSince > PROMPT_NANOS);
    }
}
