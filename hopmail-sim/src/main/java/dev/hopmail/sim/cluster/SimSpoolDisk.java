package dev.hopmail.sim.cluster;

import dev.hopmail.client.Receipt;
import dev.hopmail.client.SourceRecord;
import dev.hopmail.core.spool.SpoolDisk;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A host's spool folder, which outlives its processes. An append that its process does not live to finish leaves any part of its bytes. */
public final class SimSpoolDisk {
    private static final byte[] EMPTY = {};

    private final World world;
    private final Map<String, byte[]> files = new TreeMap<>();
    private final Map<String, String> notes = new TreeMap<>();
    private final List<SourceRecord> deadLetters = new ArrayList<>();
    private @Nullable Runnable tear;
    private long limitBytes = 512 << 20;
    private long syncNanos = World.MILLI;
    private boolean full;
    private boolean readOnly;
    private boolean syncsFail;
    private boolean readsFail;
    private final Set<String> unreadable = new HashSet<>();

    SimSpoolDisk(World world) {
        this.world = world;
    }

    public void limit(long bytes) {
        limitBytes = bytes;
    }

    public void syncWithin(long nanos) {
        syncNanos = nanos;
    }

    /** While so, an append fails and is cut back. Files can still be deleted. */
    public void full(boolean now) {
        full = now;
    }

    /** While so, nothing can be written or deleted. */
    public void readOnly(boolean now) {
        readOnly = now;
    }

    /** While so, an append fails and leaves any part of its bytes, and nothing else can be written. */
    public void syncsFail(boolean now) {
        syncsFail = now;
    }

    /** While so, nothing can be read or listed. */
    public void readsFail(boolean now) {
        readsFail = now;
    }

    /** That file can never be read again. */
    public void spoil(String file) {
        unreadable.add(file);
    }

    /** As an operator might, at any time. */
    public void delete(String file) {
        files.remove(file);
    }

    /** Only while its host is down. */
    public void wipe() {
        files.clear();
        tear = null;
    }

    /** Its machine's memory is lost. */
    void reboot() {
        notes.clear();
    }

    /** Gives what puts a copy of it, as it is now, in its place. That may run only while its host is down. */
    public Runnable copy() {
        Map<String, byte[]> copy = new TreeMap<>(files);
        copy.keySet().removeIf(file -> file.endsWith(SpoolDisk.WHOLE));
        return puttingBack(copy);
    }

    /** The same for an image of its whole disk, which nothing tells from the original. */
    public Runnable image() {
        return puttingBack(new TreeMap<>(files));
    }

    private Runnable puttingBack(Map<String, byte[]> copy) {
        return () -> {
            wipe();
            files.putAll(copy);
        };
    }

    /** Flips a bit in a segment, if there is any. */
    public void damage() {
        List<String> segments = segments();
        if (!segments.isEmpty()) {
            String file = segments.get((int) world.dice().between(0, segments.size() - 1L));
            byte[] bytes = files.getOrDefault(file, EMPTY).clone();
            bytes[(int) world.dice().between(0, bytes.length - 1L)] ^= 4;
            files.put(file, bytes);
        }
    }

    /** Those that are not empty. */
    public List<String> segments() {
        return files.entrySet().stream()
                .filter(file -> file.getKey().endsWith(".events") && file.getValue().length > 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    public List<SourceRecord> deadLetters() {
        return deadLetters;
    }

    SpoolDisk openIn(SimProcess process) {
        if (tear != null) {
            tear.run();
            tear = null;
        }
        return new Folder(process);
    }

    private void add(String file, byte[] bytes, int length) {
        byte[] before = files.getOrDefault(file, EMPTY);
        byte[] after = Arrays.copyOf(before, before.length + length);
        System.arraycopy(bytes, 0, after, before.length, length);
        files.put(file, after);
    }

    private void addSome(String file, byte[] bytes) {
        add(
                file,
                bytes,
                world.dice().chance(0.3) ? bytes.length : (int) world.dice().between(0, bytes.length));
    }

    private final class Folder implements SpoolDisk {
        private record Call(Runnable work, @Nullable Runnable ifTorn) {}

        private final SimProcess process;
        private final Queue<Call> calls = new ArrayDeque<>();

        Folder(SimProcess process) {
            this.process = process;
        }

        private <T> CompletableFuture<T> inTurn(Callable<T> step, @Nullable Runnable ifTorn) {
            CompletableFuture<T> done = new CompletableFuture<>();
            Runnable work = () -> {
                try {
                    done.complete(step.call());
                } catch (Exception e) {
                    done.completeExceptionally(e);
                }
            };
            calls.add(new Call(work, ifTorn));
            if (calls.size() == 1) {
                beginNext();
            }
            return done;
        }

        private void beginNext() {
            tear = calls.element().ifTorn();
            process.background(world.dice().between(syncNanos / 10, syncNanos), () -> {
                tear = null;
                Call call = calls.remove();
                if (!calls.isEmpty()) {
                    beginNext();
                }
                call.work().run();
            });
        }

        private void requireWritable() throws IOException {
            if (readOnly) {
                throw new IOException("Read-only file system");
            }
        }

        private void requireRoom() throws IOException {
            requireWritable();
            if (full || syncsFail) {
                throw new IOException(full ? "No space left on device" : "Input/output error");
            }
        }

        private void requireReadable(String file) throws IOException {
            if (readsFail || unreadable.contains(file)) {
                throw new IOException("Input/output error");
            }
        }

        @Override
        public long limitBytes() {
            return limitBytes;
        }

        @Override
        public CompletableFuture<Map<String, Long>> list() {
            Callable<Map<String, Long>> list = () -> {
                requireReadable("");
                Map<String, Long> sizes = new TreeMap<>();
                files.forEach((file, bytes) -> sizes.put(file, (long) bytes.length));
                return sizes;
            };
            return files.isEmpty() && calls.isEmpty()
                    ? CompletableFuture.completedFuture(Map.of())
                    : inTurn(list, null);
        }

        @Override
        public CompletableFuture<byte[]> read(String file, long offset) {
            return inTurn(
                    () -> {
                        requireReadable(file);
                        byte[] bytes = files.getOrDefault(file, EMPTY);
                        return Arrays.copyOfRange(bytes, (int) Math.min(offset, bytes.length), bytes.length);
                    },
                    null);
        }

        @Override
        public CompletableFuture<?> append(String file, byte[] bytes) {
            return inTurn(
                    () -> {
                        requireWritable();
                        if (syncsFail) {
                            addSome(file, bytes);
                        }
                        requireRoom();
                        add(file, bytes, bytes.length);
                        return file;
                    },
                    () -> addSome(file, bytes));
        }

        @Override
        public CompletableFuture<?> replace(String file, byte[] bytes) {
            return inTurn(
                    () -> {
                        requireRoom();
                        return files.put(file, bytes);
                    },
                    null);
        }

        @Override
        public CompletableFuture<?> delete(String file) {
            return inTurn(
                    () -> {
                        requireWritable();
                        return files.remove(file);
                    },
                    null);
        }

        @Override
        public Map<String, String> notes() {
            return new TreeMap<>(notes);
        }

        @Override
        public void note(String queue, String text) {
            notes.compute(queue, (_, _) -> text.isEmpty() ? null : text);
        }

        @Override
        public CompletableFuture<?> keepDeadLetter(String source, String epoch, SourceRecord event, Receipt receipt) {
            return inTurn(
                    () -> {
                        requireRoom();
                        return deadLetters.add(event);
                    },
                    null);
        }
    }
}
