package dev.hopmail.core.group;

import dev.hopmail.core.log.ReplicatedLog;
import java.util.Iterator;

/**
 * One planned change of leader. The leader briefs its successor, stops taking new work, lets what is under way commit, and
 * only then hands over. An abrupt change loses that work, and its agents must be loaded again.
 */
final class Handover {
    private static final int BRIEFINGS_PER_TICK = 4;
    private static final int BRIEFING_BACKLOG_BYTES = 256 << 10;
    // The briefing only saves time, so a narrow line need not carry all of it.
    private static final long BRIEFING_NANOS = 3_000_000_000L;
    private static final long HURRIED_BRIEFING_NANOS = 200_000_000;
    private static final int FINISHING_TICKS = 10;
    private static final int GIVING_UP_TICKS = 20;

    private enum Phase {
        BRIEFING,
        FINISHING,
        FINISHED,
        GIVEN_UP
    }

    private final Service<?> service;
    private final ReplicatedLog log;
    private final Peers peers;
    private final Peers.Peer successor;
    private final Iterator<byte[]> briefing;
    private final long briefingEnd;
    private Phase phase = Phase.BRIEFING;
    private int ticks;

    static Handover planned(Service<?> service, ReplicatedLog log, Peers peers, Peers.Peer successor, long now) {
        return new Handover(service, log, peers, successor, now + BRIEFING_NANOS);
    }

    /** For a leader that holds its group up for as long as it stays. */
    static Handover hurried(Service<?> service, ReplicatedLog log, Peers peers, Peers.Peer successor, long now) {
        return new Handover(service, log, peers, successor, now + HURRIED_BRIEFING_NANOS);
    }

    private Handover(Service<?> service, ReplicatedLog log, Peers peers, Peers.Peer successor, long briefingEnd) {
        this.briefingEnd = briefingEnd;
        this.service = service;
        this.log = log;
        this.peers = peers;
        this.successor = successor;
        this.briefing = service.briefing();
    }

    /** False once it has been given up, and the service carries on. */
    boolean tick(long now) {
        ticks++;
        if (phase == Phase.BRIEFING) {
            brief(now);
        } else if (ticks >= GIVING_UP_TICKS) {
            phase = Phase.GIVEN_UP;
            service.resumeWork();
        } else if (ticks >= FINISHING_TICKS) {
            phase = Phase.FINISHED;
        }
        return phase != Phase.GIVEN_UP;
    }

    private void brief(long now) {
        for (int i = 0;
                i < BRIEFINGS_PER_TICK && briefing.hasNext() && peers.backlogBytes(successor) < BRIEFING_BACKLOG_BYTES;
                i++) {
            peers.send(successor, new GroupFrame.Briefing(briefing.next()));
        }
        boolean late = now - briefingEnd >= 0;
        if ((late || !briefing.hasNext()) && log.couldTransferTo(successor.server)) {
            phase = Phase.FINISHING;
            ticks = 0;
            service.finishWork(() -> phase = phase == Phase.FINISHING ? Phase.FINISHED : phase);
        } else if (late) {
            phase = Phase.GIVEN_UP;
        }
    }

    /** Before each flush of the log, since a transfer is tried only once. */
    void flush() {
        if (phase == Phase.FINISHED) {
            log.transferTo(successor.server);
        }
    }
}
