package dev.hopmail.core.supervisor;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.Snapshot;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Where a server keeps the data of an era that has not begun. Calls do not block, take effect in their order, and may
 * complete on any thread. After one has failed, all that write the folder fail until the next {@link #begin}.
 */
public interface StagingArea {
    /** Starts a folder with that map, and deletes those that can no longer be switched to. */
    CompletableFuture<?> begin(ClusterMap map);

    /** Starts a group's snapshot. */
    CompletableFuture<?> open(int group, Snapshot snapshot);

    /** Adds a chunk to it. With the last it becomes durable. */
    CompletableFuture<?> write(byte[] chunk, boolean last);

    /** Durably marks the folder as complete. */
    CompletableFuture<?> seal();

    /** The highest era that has a complete folder, or 0. Like {@link #promises}, it is for a server's start. */
    long highestSealed();

    /** Writes the next promise, with the addresses of the other servers by name. It binds nobody yet. */
    CompletableFuture<?> draftPromise(Map<String, String> others);

    /** Durably makes that draft a promise to that era's restore. */
    CompletableFuture<?> promise(long era);

    void forgetPromise(long era);

    /** Durably turns that promise into a note that its era has begun. It needs no room, and bears repeating. */
    CompletableFuture<?> redeem(long era);

    /** The eras so noted. Like {@link #promises}, it is for a server's start. */
    Set<Long> redeemed();

    /** Those that the folder has, by era. It blocks, and is for a server's start. */
    Map<Long, Map<String, String>> promises();
}
