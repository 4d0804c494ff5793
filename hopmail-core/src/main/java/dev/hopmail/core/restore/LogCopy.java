package dev.hopmail.core.restore;

import dev.hopmail.core.group.GroupState;
import dev.hopmail.core.log.Fingerprints;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.Pedigree;
import java.util.List;

/** One member's snapshot and log, which no longer change. */
public interface LogCopy {
    int group();

    String server();

    LogPosition end();

    Pedigree pedigree();

    Fingerprints fingerprints();

    /** By its last roll. */
    List<String> voters();

    /** False if it is known to have lost some of what its member had. */
    boolean whole();

    /** Gives the state all of it, committed or not. It blocks, and may be repeated. */
    void replayInto(GroupState state);
}
