package dev.hopmail.core.roster;

import dev.hopmail.client.CanaryStatus;
import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.hold.HoldAnswer;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.roster.state.DeviceLocks;
import dev.hopmail.core.roster.state.LockRecord;
import dev.hopmail.core.roster.state.RosterChunks;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.roster.state.RosterState;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns the roster's replayed state into the first state of a new era. */
public final class RosterRewrite {
    // Eras are numbered by the millisecond, so each one's book of holds begins far above the versions of those before.
    private static final int ERA_SHIFT = 16;

    private final RosterState state = new RosterState();

    /** Takes the chunks of its snapshot, which are none if the roster is lost. */
    public RosterRewrite(Iterator<byte[]> chunks) {
        chunks.forEachRemaining(chunk -> state.apply(RosterChunks.decode(chunk), 0));
    }

    /** Null if it was never founded. */
    public @Nullable ClusterMap map() {
        return state.founded() ? state.map() : null;
    }

    /** Whether the register gives that host a device, or it reports one. */
    public boolean hasDevices(String host) {
        return state.register.countOf(host) > 0
                || !state.directory.profile(host).devices().isEmpty();
    }

    /** Adds what the servers know of holds, and stops all switching. Each depot gets this book before it releases a command. */
    public void keepHolds(HoldAnswer.Known later, String operator, long micros, long era) {
        Hold stop = new Hold(
                Hold.RESTORE,
                HoldScope.EVERYTHING,
                operator,
                "the cluster was restored, and its holds are yet to be reviewed",
                operator,
                Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
        state.holds.book.forgetRestore();
        state.apply(state.holds.next(later.holds(), later.released()), 0);
        state.apply(state.holds.next(List.of(stop), List.of()), 0);
        // Every restored command outwaits the stop. A depot must not refuse it for an older hold before a lock has
        // counted it.
        state.holds.past.clear();
        state.apply(state.holds.pass(era << ERA_SHIFT), 0);
        Invariant.check(state.holds.book.active().get(Hold.RESTORE) != null, "a restore stops all switching");
        Invariant.check(
                later.holds().stream().noneMatch(state.holds.book::lacks), "a restore forgets no hold that is known");
    }

    /**
     * Gives the snapshot's chunks. Join tokens are gone, since the lost future may have used them.
     *
     * @param builtInTypes those that need no jar. A roster that is rebuilt must not take the lost jar's for such.
     * @param level the one at which the era begins, which may be above the data's
     * @param recorded the commands that the restored agents have recorded. The roster's part of a cut ends last, and may have more.
     */
    public Iterator<byte[]> finish(
            ClusterMap map, List<String> builtInTypes, int level, Predicate<CommandNote> recorded, AuditEntry audit) {
        if (!state.founded()) {
            state.apply(
                    new RosterRecord.Founded(map.withCode(
                            map.agentTypes().stream()
                                    .filter(builtInTypes::contains)
                                    .toList(),
                            0)),
                    0);
        }
        CanaryStatus canary = state.canary();
        if (canary != null && canary.running()) {
            state.apply(
                    new RosterRecord.CanaryChanged(
                            canary.then(CanaryStatus.State.WITHDRAWN, canary.share(), "the cluster was restored"), 0),
                    0);
        }
        state.apply(new RosterRecord.LevelReached(level), 0);
        state.apply(new RosterRecord.Resumed(map.restoreStamp()), 0);
        state.locks.apply(DeviceLocks.opening(map.era()), state);
        List.copyOf(state.locks.all())
                .forEach(lock -> state.locks.apply(new LockRecord.Held(lock.withOnlyRepeats(recorded)), state));
        LockDesk.bequests(state, map.revoked(), _ -> true).forEach(lock -> state.apply(lock, 0));
        state.apply(RosterRecord.Edited.ofRevoked(map.revoked()), 0);
        state.apply(new RosterRecord.Audited(audit), 0);
        Invariant.check(state.tokens.isEmpty(), "no join token outlasts a restore");
        state.met.clear();
        state.owed.clear();
        return state.asRecords().stream()
                .map(record -> record instanceof RosterRecord.Restored last
                        ? new RosterRecord.Restored(map, last.builtInTypes(), last.previousBundle())
                        : record)
                .map(RosterChunks::encode)
                .iterator();
    }
}
