package dev.hopmail.core.roster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.lock.Claim;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Losses;
import dev.hopmail.core.lock.Presence;
import dev.hopmail.core.lock.Proof;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.core.roster.state.DeviceLocks;
import dev.hopmail.core.roster.state.LockRecord;
import dev.hopmail.core.roster.state.RosterState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one host's question about locks leads to. After a restore only proof frees a device, and the only proof is a
 * living process that the backup names. So whatever has gone missing, the worst that follows is a lock.
 */
final class LockJudge {
    private final DeviceLocks locks;
    private final ClusterMap map;
    private final String host;
    private final SupervisorRequest.CheckLocks check;
    private final @Nullable Claim claim;
    private final LockRecord.HostState known;
    private final List<LockRecord> records = new ArrayList<>();

    private LockJudge(RosterState state, String host, SupervisorRequest.CheckLocks check) {
        this.locks = state.locks;
        this.map = state.map();
        this.host = host;
        this.check = check;
        this.claim = check.claim();
        this.known = locks.host(host);
    }

    static List<LockRecord> recordsFor(RosterState state, String host, SupervisorRequest.CheckLocks check) {
        return new LockJudge(state, host, check).decide();
    }

    private List<LockRecord> decide() {
        lockWhenFirstNamed(check.shared());
        boolean judged = known.judgedIn() == map.era() || hearReport();
        // Until then the roster must keep what the backup says of the host.
        if (claim != null && (judged || !map.statedEra().restored())) {
            hear(claim);
        }
        if (judged) {
            count(check.commands());
        }

        return records;
    }

    /** No host can say what all the others have sent through a shared connector. */
    private void lockWhenFirstNamed(List<String> shared) {
        List<String> unlocked = locks.yetToLock(shared, map);
        if (!unlocked.isEmpty()) {
            records.add(new LockRecord.Shares(unlocked));
        }
    }

    /** Says whether the host is judged now. */
    private boolean hearReport() {
        Losses losses = check.losses();
        if (losses == null) {
            if (check.bare() && map.statedEra().restored() && known.bareIn() != map.era()) {
                records.add(new LockRecord.Bare(host));
            }
            return false;
        }
        lockWhenFirstNamed(losses.locks().stream()
                .map(lock -> lock.target().connector())
                .filter(connector -> !connector.isEmpty())
                .toList());
        Proof proof = proof(losses);
        List<Lock> verdict = locksFor(losses.asLocks(), proof != null);
        Invariant.check(
                lostCount(verdict) == lostCount(losses.locks()),
                "each command that a host reports lost is under a lock");
        records.add(new LockRecord.Judged(host, verdict, proof));
        return true;
    }

    private static long lostCount(List<Lock> some) {
        return some.stream().mapToLong(Lock::lostCount).sum();
    }

    private @Nullable Proof proof(Losses losses) {
        Presence named = locks.presence(host);
        return claim != null
                        && named != null
                        && named.vouchesFor(claim)
                        && losses.reachBack(map.restores(), known.judgedIn())
                ? new Proof(claim.local())
                : null;
    }

    /** Known losses keep locks of their own, so that writing off the unknown ones frees none of them. */
    private List<Lock> locksFor(List<Lock> losses, boolean proved) {
        List<Lock> verdict = new ArrayList<>();
        losses.forEach(loss -> verdict.add(hasOwnLock(loss.target()) ? loss : loss.widenedTo(host)));
        if (!proved && locks.needsProof(host, map)) {
            verdict.add(Lock.unproved(Target.wholeHost(host)));
        }
        return verdict;
    }

    /**
     * Without a restore, as after a second upgrade, only hosts know that anything went back, and one's word must not lock a
     * connector for all. A connector that the host no longer shares does not keep it from those devices. One that has
     * been unlocked cannot be locked again, since other hosts have heard that it is free.
     */
    private boolean hasOwnLock(Target lost) {
        return map.statedEra().restored()
                && (lost.connector().isEmpty() || (check.shared().contains(lost.connector()) && isLockable(lost)));
    }

    private boolean isLockable(Target shared) {
        return locks.has(shared)
                || !locks.yetToLock(List.of(shared.connector()), map).isEmpty();
    }

    private void hear(Claim latest) {
        Presence heard = Presence.of(latest, map.era());
        Presence noted = locks.presence(host);
        if (!Presence.after(noted, heard).equals(noted)) {
            records.add(new LockRecord.Present(host, heard));
        }
        Proof proof = locks.proof(host);
        if (proof != null && !proof.connectors().containsAll(latest.local())) {
            records.add(new LockRecord.Reconfigured(host));
        }
    }

    /** After a restore, a shared connector's command counts against its host's locks too. */
    private void count(List<CommandNote> commands) {
        if (!commands.isEmpty()) {
            Stream<CommandNote> alsoLocal = commands.stream()
                    .filter(command -> command.shared() && map.statedEra().restored())
                    .map(CommandNote::asLocal);
            records.add(new LockRecord.Asked(
                    host, Stream.concat(commands.stream(), alsoLocal).toList()));
        }
    }
}
