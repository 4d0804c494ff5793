package dev.hopmail.core.depot.leader.admission;

import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.leader.host.Uplinks;
import java.util.ArrayDeque;
import java.util.function.ObjLongConsumer;

/**
 * Hosts' pings, whose answers let more timers fire. While the leader is saturated they are answered in turn, as mail is taken
 * or time is left over, so that work which has begun is finished first. Each host's own window has a floor, and a large
 * district's floors add up to more than a depot can do. See journal/receiver-credit.md.
 */
final class PingQueue {
    /** Three ticks. */
    private static final long LATE_NANOS = 30_000_000;
    /** A pause and the burst that follows it are no saturation. */
    private static final int LATE_TICKS = 4;
    /** Reached after six ticks in a row with time left over. */
    private static final int SPARE_TO_END = 16;
    /** So timers are never starved, yet send less than is taken. */
    private static final int MAIL_BYTES_PER_TIMER_BYTE = 4;
    /** If the mail for one answer has not come in this many late ticks, mail is not what makes them late. */
    private static final int MOST_UNPAID_TICKS = 16;

    private record Ping(HostSession session, Uplinks.Uplink uplink, long nanos) {}

    private final ArrayDeque<Ping> waiting = new ArrayDeque<>();
    private final ObjLongConsumer<HostSession> answer;
    private boolean holding;
    private int lateTicks;
    /** How many may be answered at the next tick that has time left over. */
    private int spare;
    /** The mail that must be taken before the next answer. */
    private long owedBytes;

    private int unpaidTicks;

    PingQueue(ObjLongConsumer<HostSession> answer) {
        this.answer = answer;
    }

    void add(HostSession session, Uplinks.Uplink uplink, long nanos) {
        waiting.add(new Ping(session, uplink, nanos));
        answerDue();
    }

    void mailTaken(long bytes) {
        owedBytes = Math.max(0, owedBytes - bytes);
        unpaidTicks = owedBytes == 0 ? 0 : unpaidTicks;
        answerDue();
    }

    /** {@code waitNanos} is how long work has had to wait for the leader. */
    void tick(long waitNanos) {
        if (waitNanos > LATE_NANOS) {
            holding |= ++lateTicks >= LATE_TICKS;
            spare = 0;
            unpaidTicks += waiting.isEmpty() ? 0 : 1;
            // More and more, the longer that lasts.
            for (int left = unpaidTicks / MOST_UNPAID_TICKS; left > 0 && !waiting.isEmpty(); left--) {
                answerNext();
            }
            return;
        }
        lateTicks = 0;
        unpaidTicks = 0;
        if (holding) {
            spare = spare + spare / 2 + 1;
            for (int left = spare; left > 0 && !waiting.isEmpty(); left--) {
                answerNext();
            }
            holding = !waiting.isEmpty() || spare < SPARE_TO_END;
            owedBytes = holding ? owedBytes : 0;
        }
    }

    private void answerDue() {
        while (owedBytes == 0 && !waiting.isEmpty()) {
            answerNext();
        }
    }

    private void answerNext() {
        Ping next = waiting.remove();
        if (next.session.uplink == next.uplink) {
            // Its host will send about as much again.
            owedBytes = holding ? MAIL_BYTES_PER_TIMER_BYTE * next.session.timerWeight : 0;
            next.session.timerWeight = 0;
            answer.accept(next.session, next.nanos);
        }
    }
}
