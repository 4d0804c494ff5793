package dev.hopmail.sim.cluster;

import dev.hopmail.core.host.CommandStore;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A host's record of commands, which outlives its processes. A write that its process does not live to finish is lost. */
public final class CommandDisk {
    private final World world;
    private final List<CommandStore.Line> synced = new ArrayList<>();
    private boolean readOnly;
    private long syncNanos = World.MILLI;
    private long writes;

    CommandDisk(World world) {
        this.world = world;
    }

    /** Only while its host is down. */
    public void wipe() {
        synced.clear();
    }

    /** While so, nothing can be written or deleted. */
    public void readOnly(boolean now) {
        readOnly = now;
    }

    public void syncWithin(long nanos) {
        syncNanos = nanos;
    }

    public long writes() {
        return writes;
    }

    public int lines() {
        return synced.size();
    }

    CommandStore openIn(SimProcess process) {
        return new CommandStore() {
            private boolean failed;
            private long busyUntil;

            @Override
            public List<Line> load() {
                // Writes of the last era's host may be under way, whose commands it will not send.
                return synced.stream()
                        .filter(line -> !((readOnly || failed) && line instanceof Since))
                        .toList();
            }

            @Override
            public CompletableFuture<?> write(List<Line> lines, boolean replacing) {
                CompletableFuture<Void> done = new CompletableFuture<>();
                busyUntil = Math.max(busyUntil, world.now()) + world.dice().between(syncNanos / 10, syncNanos);
                process.background(busyUntil - world.now(), () -> {
                    failed = readOnly || (failed && !replacing);
                    if (readOnly) {
                        done.completeExceptionally(new IOException("Read-only file system"));
                        return;
                    }
                    if (replacing) {
                        synced.clear();
                    }
                    synced.addAll(lines);
                    writes++;
                    done.complete(null);
                });
                return done;
            }
        };
    }
}
