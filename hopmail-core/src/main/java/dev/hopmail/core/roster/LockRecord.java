package dev.hopmail.core.roster;

import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Losses;
import dev.hopmail.core.lock.Target;
import java.util.List;

/** The roster's records about locked devices. */
public sealed interface LockRecord {
    /** A host's first report in an era. Later copies change nothing. */
    @Tag(1)
    record Reported(String host, Losses losses, List<String> shared) implements LockRecord {}

    /** A host has those shared connectors, which it did not have at its report. */
    @Tag(2)
    record Shares(List<String> shared) implements LockRecord {}

    /** A host would send those commands. Each that a lock covers is counted as withheld, once. */
    @Tag(3)
    record Asked(String host, List<CommandNote> commands) implements LockRecord {}

    /** Ends that lock, and excepts the target from its host's, if it is one device. */
    @Tag(4)
    record Unlocked(Target target) implements LockRecord {}

    /** A host has sent commands that it could not record, or its record has since been made to begin after them. */
    @Tag(5)
    record Gap(String host, long id, boolean open) implements LockRecord {}

    /** A host has no connector, and so puts its report off until it has one. */
    @Tag(10)
    record Bare(String host) implements LockRecord {}

    /** This and those below are only in snapshots. */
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
    record HostState(String host, long judgedIn, long addedIn, long bareIn, long gap) implements LockRecord {}

    /** The era in which a shared connector was last locked. */
    @Tag(8)
    record SharedState(String connector, long lockedIn) implements LockRecord {}

    /** {@code host} is empty for a shared connector's command, which any host may be given next. */
    @Tag(9)
    record Withheld(String host, String id) implements LockRecord {}
}
