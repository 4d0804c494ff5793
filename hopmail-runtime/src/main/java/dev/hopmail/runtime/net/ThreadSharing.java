package dev.hopmail.runtime.net;

import dev.hopmail.runtime.CoreWaits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Which of a server's members share the exchange's thread, and which run on their own. See journal/clocked-loop.md. */
final class ThreadSharing {
    static final long REVIEW_NANOS = 100_000_000;

    private static final double FULL = 0.8;
    private static final double ROOMY = 0.62;
    private static final long CALM_NANOS = 2_000_000_000;

    private ThreadSharing() {}

    /**
     * The part of a thread's busy time that its nodes answer for. More threads would only lengthen its waits for a core. Some of
     * those fall between bursts, so at least its time on a core counts.
     */
    static double counted(long busyNanos, CoreWaits.Times thread) {
        long own = Math.max(thread.runNanos(), busyNanos - thread.waitNanos());
        return Math.clamp((double) own / Math.max(1, busyNanos), 0, 1);
    }

    /** Those that must leave: any that stalls the others, and then the busiest, while the thread is full. */
    static List<NodeLoad> leavers(NodeLoad exchange, List<NodeLoad> members) {
        List<NodeLoad> lightestFirst = new ArrayList<>(members);
        lightestFirst.sort(Comparator.comparingDouble(NodeLoad::share));
        List<NodeLoad> leavers = new ArrayList<>();
        double taken = exchange.share();
        for (NodeLoad member : lightestFirst) {
            if (member.stalls() || taken + member.share() > FULL) {
                member.disturbed();
                leavers.add(member);
            } else {
                taken += member.share();
            }
        }
        return leavers;
    }

    /** Whether a member that runs alone may join those. */
    static boolean mayJoin(NodeLoad member, List<NodeLoad> sharing) {
        double taken = member.usualShare();
        for (NodeLoad other : sharing) {
            taken += other.usualShare();
        }
        return member.calmNanos() >= CALM_NANOS && taken < ROOMY;
    }
}
