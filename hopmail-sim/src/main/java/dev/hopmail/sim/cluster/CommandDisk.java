package dev.hopmail.sim.cluster;

import dev.hopmail.core.host.CommandStore;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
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

    /** Gives what puts it back as it is now, which may run only while its host is down. */
    public Runnable image() {
        List<CommandStore.Line> copy = List.copyOf(synced);
        return () -> {
            wipe();
            synced.addAll(copy);
        };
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
        return new Store(process);
    }

    private record Write(List<CommandStore.Line> lines, boolean replacing, CompletableFuture<Void> done) {
        void applyTo(List<CommandStore.Line> file) {
            if (replacing) {
                file.clear();
            }
            file.addAll(lines);
        }
    }

    private final class Store extends CommandStore {
        private final SimProcess process;
        private final Deque<Write> queue = new ArrayDeque<>();

        Store(SimProcess process) {
            this.process = process;
        }

        @Override
        public List<Line> load() {
            return List.copyOf(synced);
        }

        @Override
        public CompletableFuture<?> write(List<Line> lines, boolean replacing) {
            Write write = new Write(lines, replacing, new CompletableFuture<>());
            queue.add(write);
            if (queue.size() == 1) {
                beginNext();
            }
            return write.done();
        }

        private void beginNext() {
            process.background(world.dice().between(syncNanos / 10, syncNanos), () -> {
                Write write = queue.removeFirst();
                if (!queue.isEmpty()) {
                    beginNext();
                }
                if (readOnly) {
                    write.done().completeExceptionally(new IOException("Read-only file system"));
                } else {
                    write.applyTo(synced);
                    writes++;
                    write.done().complete(null);
                }
            });
        }
    }
}
