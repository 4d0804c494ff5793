package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.flow.DelayWindow;
import dev.hopmail.core.group.GroupContext;
import java.util.HashSet;
import java.util.Set;

/**
 * This depot's mail that one other group has, or should get: what is unanswered, and what waits for credit. That group's grant
 * protects its leader from all its senders together, and the channel's own window protects the line between the two.
 */
final class Channel {
    // Well above what admission allows a commit, so that the receiver holds back its own timers before our mail.
    private static final long TARGET_NANOS = 300_000_000;
    private static final int LEAST_BYTES = 16 << 10;
    private static final int RESTART_BYTES = 256 << 10;
    // Mail that is handed to its host is answered up to this much later than mail that is saved at once.
    private static final long REORDERING_NANOS = 400_000_000;
    private static final long MOST_LOOKUP_GAP_NANOS = 15_000_000_000L;

    final int number;
    final int group;
    /** Large letters have a window of their own, or one of them would shut out all small mail. */
    final boolean bulk;

    final TransmissionList unanswered;
    final TransmissionList waiting;
    final DelayWindow window;

    long reviewedAt;

    private long unansweredBytes;
    private long grantedBytes;
    private long usualDelayNanos;
    /** When the newest mail or probe that has been answered was sent. */
    private long newestAnswered;

    private long probedBlindlyAt;
    private boolean connected;
    private long disconnectedAt;
    private long idleAt;
    // While it is disconnected: the receivers that their homes were lately asked about.
    private final Set<String> lookedUp = new HashSet<>();
    private long lookedUpSince;

    /** {@code wake} is run whenever it may have come to need ticks. */
    Channel(int number, int group, boolean bulk, GroupContext<?> context, Runnable wake) {
        unanswered = new TransmissionList(false, this::awaitedAnswer, wake);
        waiting = new TransmissionList(true, this::obstacle, wake);
        this.number = number;
        this.group = group;
        this.bulk = bulk;
        long now = context.env().nanos();
        window = new DelayWindow(TARGET_NANOS, RESTART_BYTES, now);
        disconnectedAt = now;
        newestAnswered = now;
        probedBlindlyAt = now;
        review(context, now);
        wake.run();
    }

    /** Lone letters need none, since their answers or their own expiry bring them back here. */
    boolean needsTicks() {
        return !connected || unanswered.size() > 0 || waiting.size() > 0;
    }

    void review(GroupContext<?> context, long now) {
        reviewedAt = now;
        if (connected) {
            disconnectedAt = now;
        }
        connected = context.connected(group);
        if (connected) {
            grantedBytes = context.grantFrom(group).mailBytes();
            window.review(now, LEAST_BYTES, Credits.MOST_BYTES);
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
        return !lookedUp.contains(receiver);
    }

    void lookedUp(String receiver) {
        lookedUp.add(receiver);
    }

    void answered(long sentAt, long now) {
        long delayNanos = now - sentAt;
        heardOf(sentAt);
        window.sample(delayNanos);
        usualDelayNanos += (delayNanos - usualDelayNanos) / 8;
    }

    /** Something that was sent at that time has been answered. */
    void heardOf(long sentAt) {
        newestAnswered = sentAt - newestAnswered > 0 ? sentAt : newestAnswered;
    }

    /** Whether later mail has been answered. Until then, silence shows a queue and not a loss. */
    boolean overtaken(long sentAt) {
        return newestAnswered - sentAt > REORDERING_NANOS;
    }

    /** One probe now and then finds out whether all that is under way has been lost. */
    boolean mayProbeBlindly(long now, long patienceNanos) {
        boolean may = now - probedBlindlyAt >= patienceNanos;
        probedBlindlyAt = may ? now : probedBlindlyAt;
        return may;
    }

    /** How long its answers have lately taken. */
    long usualDelayNanos() {
        return usualDelayNanos;
    }

    boolean hasCredit() {
        return connected && unansweredBytes < Math.min(window.size(), grantedBytes);
    }

    /** Whether a letter of that size may spend it. */
    boolean fits(GroupContext<?> context, int payloadBytes) {
        return !bulk || context.hasCreditFor(group, Credits.cost(payloadBytes), unansweredBytes);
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
