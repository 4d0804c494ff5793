package dev.hopmail.runtime.server;

import dev.hopmail.core.log.Storage;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.roster.protocol.RosterFrame;
import java.util.Set;

/** Where a server's members keep their data. Called on the supervisor's thread. */
public interface MemberDisks {
    Storage log(int group);

    /** For a member that starts. Those that hold mail share the cache. */
    SpillDisk spill(int group, boolean holdsMail);

    default RosterFrame.Backlog backlog() {
        return RosterFrame.Backlog.UNBOUNDED;
    }

    /** Frees what that member spilled. */
    void stopped(int group);

    /** Deletes the logs of all other groups. */
    void keepOnly(Set<Integer> groups);

    /** Whether no log can be written now. */
    boolean fails();
}
