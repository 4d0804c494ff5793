package dev.hopmail.core.roster.compat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Losses;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.roster.state.LockRecord;
import dev.hopmail.core.roster.state.LockRecord.HostState;
import java.util.ArrayList;
import java.util.List;

/** Up to level 6 each member judged a host's report as it applied it, and took the host's disk at its word. */
public final class Format6Locks {

    private Format6Locks() {}

    /** What a host's first report in an era comes to. */
    public static List<LockRecord> judge(
            LockRecord.Reported report, HostState was, ClusterMap map, boolean anyUnreported) {
        Losses losses = report.losses();
        boolean restored = map.statedEra().restored();
        boolean predates = was.addedIn() != map.era() || losses.since().era() != map.era();
        boolean whole = restored
                ? predates && (was.gap() != 0 || !losses.reachBack(map.restores(), was.judgedIn()))
                : was.gap() != 0 || !losses.locks().isEmpty();
        List<Lock> locks = new ArrayList<>();
        List<CommandNote> ofHost = new ArrayList<>();
        for (Lock lock : losses.asLocks()) {
            if (whole && (lock.target().connector().isEmpty() || !restored)) {
                ofHost.addAll(lock.lost());
            } else {
                locks.add(lock);
            }
        }
        if (whole) {
            locks.add(Lock.of(Target.wholeHost(report.host()), false, 0, ofHost));
        }
        return List.of(
                new LockRecord.Shares(restored && (predates || anyUnreported) ? report.shared() : List.of()),
                new LockRecord.Judged(report.host(), locks, null));
    }

    /** A host told the roster of commands that its disk lacked, and again once the disk showed that. */
    public static HostState after(LockRecord.Gap gap, HostState was) {
        return new HostState(gap.host(), was.judgedIn(), was.addedIn(), was.bareIn(), gap.open() ? gap.id() : 0);
    }
}
