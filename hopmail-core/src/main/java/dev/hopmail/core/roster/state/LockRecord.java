package dev.hopmail.core.roster.state;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.lock.Claim;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Losses;
import dev.hopmail.core.lock.Presence;
import dev.hopmail.core.lock.Proof;
import dev.hopmail.core.lock.Target;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The roster's records about locked devices. */
public sealed interface LockRecord {
    /** The verdict on a host's first report in an era. Later copies change nothing. */
    @Tag(11)
    @Since(Claim.LEVEL)
    record Judged(String host, List<Lock> locks, @Nullable Proof proof) implements LockRecord {}

    /** That process has begun a session under the host's name. */
    @Tag(12)
    @Since(Claim.LEVEL)
    record Present(String host, Presence presence) implements LockRecord {}

    /** A host has a local connector that its proof does not cover, and is locked whole instead. */
    @Tag(13)
    @Since(Claim.LEVEL)
    record Reconfigured(String host) implements LockRecord {}

    /** In place of {@link Judged}, for a report of level 6. */
    @Tag(1)
    record Reported(String host, Losses losses, List<String> shared) implements LockRecord {}

    /** Locks each of those shared connectors, once in an era. */
    @Tag(2)
    record Shares(List<String> shared) implements LockRecord {}

    /** A host would send those commands. Each that a lock covers is counted as withheld, once. */
    @Tag(3)
    record Asked(String host, List<CommandNote> commands) implements LockRecord {}

    /** Ends that lock, and excepts the target from its host's, if it is one device. */
    @Tag(4)
    record Unlocked(Target target) implements LockRecord {}

    /** A host of 0.5.0 has sent commands that it could not record, or its record has since been made to begin after them. */
    @Tag(5)
    record Gap(String host, long id, boolean open) implements LockRecord {}

    /** A host has no connector, and so puts its report off until it has one. */
    @Tag(10)
    record Bare(String host) implements LockRecord {}

    /** This and those below set a part of the state outright, as a snapshot does. */
    @Tag(6)
    record Held(Lock lock) implements LockRecord {}

    /**
     * What is known of one host.
     *
     * @param judgedIn the era of its last report, or 0
     * @param addedIn the restored era in which it was added, or 0
     * @param bareIn the era in which it was last {@link Bare}, or 0
     * @param gap the id of its open {@link Gap}, or 0
     */
    @Tag(7)
    record HostState(String host, long judgedIn, long addedIn, long bareIn, long gap) implements LockRecord {
        public HostState judged(long era) {
            return new HostState(host, era, addedIn, 0, gap);
        }
    }

    /** Kept only while the restore is open. */
    @Tag(14)
    @Since(Claim.LEVEL)
    record Proved(String host, Proof proof) implements LockRecord {}

    /**
     * The era in which a shared connector was last locked. The empty name stands for all that has yet to be named, and so has
     * the era whose restore is open. A backup of any level can be restored with that.
     */
    @Tag(8)
    record SharedState(String connector, long lockedIn) implements LockRecord {}

    /** {@code host} is empty for a shared connector's command, which any host may be given next. */
    @Tag(9)
    record Withheld(String host, String id) implements LockRecord {}
}
