package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.flow.DelayWindow;
import dev.hopmail.core.group.GroupContext;
import java.util.HashSet;
import java.util.Set;

/**
 * This depot's mail to one other group: what is unanswered, and what waits for credit. Each answer returns its letter's
 * credit, wherever the letter was forwarded to, so the window also bounds every queue on the way.
 */
final class Channel {
    // Well above what admission allows a commit, so that the receiver holds back its own timers before our mail.
    private static final long TARGET_NANOS = 300_000_000;
    private static final int LEAST_BYTES = 16 << 10;
    // After an outage every other depot has a full window waiting, which would swamp the leader that has just come
    // back.
    private static final int RESTART_BYTES = 256 << 10;
    private static final long MOST_LOOKUP_GAP_NANOS = 15_000_000_000L;

    final int number;
    final int group;
    /** Large letters have a window of their own, or one of them would shut out all small mail. */
    final boolean bulk;

    final TransmissionList unanswered = new TransmissionList(false, this::awaitedAnswer);
    final TransmissionList waiting = new TransmissionList(true, this::obstacle);
    final DelayWindow window;

    private long unansweredBytes;
    private long usualDelayNanos;
    private boolean connected;
    private long disconnectedAt;
    private long idleAt;
    // While it is disconnected: the receivers that their homes were lately asked about.
    private final Set<String> lookedUp = new HashSet<>();
    private long lookedUpSince;

    Channel(int number, int group, boolean bulk, GroupContext<?> context) {
        this.number = number;
        this.group = group;
        this.bulk = bulk;
        long now = context.env().nanos();
        window = new DelayWindow(TARGET_NANOS, RESTART_BYTES, now);
        disconnectedAt = now;
        review(context, now);
    }

    void review(GroupContext<?> context, long now) {
        if (connected) {
            disconnectedAt = now;
        }
        connected = context.connected(group);
        if (connected) {
            window.review(now, LEAST_BYTES, context.grantFrom(group).mailBytes());
        } else {
            window.restart();
        }
        if (waiting.size() == 0) {
            idleAt = now;
        }
        // Homes soon know all that they will, so questions get rarer as an outage goes on.
        if (now - lookedUpSince > Math.min(disconnectedNanos(now) / 2, MOST_LOOKUP_GAP_NANOS)) {
            lookedUp.clear();
            lookedUpSince = now;
        }
    }

    boolean connected() {
        return connected;
    }

    long disconnectedNanos(long now) {
        return connected ? 0 : now - disconnectedAt;
    }

    /** For how long mail has been waiting without a break. */
    long busyNanos(long now) {
        return now - idleAt;
    }

    /** Whether to ask where that receiver is. The answer leaves a hint that serves all its senders. */
    boolean shouldLookUp(String receiver) {
        return lookedUp.add(receiver);
    }

    void answeredAfter(long delayNanos) {
        window.sample(delayNanos);
        usualDelayNanos += (delayNanos - usualDelayNanos) / 8;
    }

    /** How long its answers have lately taken. */
    long usualDelayNanos() {
        return usualDelayNanos;
    }

    boolean hasCredit() {
        return connected && unansweredBytes < window.size();
    }

    void charge(long bytes) {
        unansweredBytes += bytes;
        window.used(unansweredBytes);
    }

    private String awaitedAnswer() {
        return connected ? "sent by way of group " + group + ", and not yet answered" : obstacle();
    }

    private String obstacle() {
        return "group " + group + (connected ? " takes mail more slowly than it is sent" : " is out of reach");
    }
}
