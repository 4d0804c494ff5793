package dev.hopmail.core.log;

import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.node.BytePool;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Link;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A member of a {@link TestGroup}. Its state machine is a list of values, and checks the log's promises as it goes. */
final class TestMember implements StateMachine {
    final String name;
    final List<Long> values = new ArrayList<>();
    final BytePool pool = BytePool.unlimited();
    MemoryStorage disk;
    ReplicatedLog log;
    boolean leading;
    int restoredChunks;
    int reads;
    long pausedUntil;
    /** Added to the delay of every frame to or from it. */
    long distanceNanos;

    private final TestGroup group;
    private final ArrayDeque<Long> proposed = new ArrayDeque<>();
    private final ArrayDeque<Runnable> heldBack = new ArrayDeque<>();
    private boolean flushDue;
    private int boots;
    private int snapshots;

    TestMember(TestGroup group, String name) {
        this.group = group;
        this.name = name;
        emptyDisk();
    }

    void emptyDisk() {
        disk = new MemoryStorage(group.random.nextLong());
    }

    void start() {
        ReplicatedLog.Network network = new ReplicatedLog.Network() {
            @Override
            public void send(String member, LogFrame frame) {
                group.send(name, member, frame);
            }

            @Override
            public long backlogBytes(String member) {
                return 0;
            }
        };
        log = Raft.factory(disk, name, group.founders, group.tuning).create(new Boot(), network, this);
        log.aimFor(group.goal());
        act(ReplicatedLog::start);
    }

    /** Peers hear nothing. */
    void powerCut() {
        disk.cutPower();
        stop();
    }

    private void stop() {
        disk.crash();
        boots++;
        log = null;
        leading = false;
        pausedUntil = 0;
        flushDue = false;
        heldBack.clear();
        values.clear();
    }

    void kill() {
        stop();
        for (TestMember other : group.members.values()) {
            group.after(group.random.nextLong(3 * TestGroup.MILLI), () -> other.act(its -> its.linkClosed(name)));
        }
    }

    void pause(long nanos) {
        pausedUntil = group.now + nanos;
        group.after(nanos, () -> act(_ -> {}));
    }

    /** Does something on the member's thread, if it is up. A flush ends each burst. */
    void act(Consumer<ReplicatedLog> action) {
        if (log == null) {
            return;
        }
        heldBack.add(() -> action.accept(log));
        if (group.now < pausedUntil) {
            return;
        }
        while (!heldBack.isEmpty()) {
            heldBack.remove().run();
        }
        if (log.elected()) {
            String winner = group.leaderOfTerm.computeIfAbsent(log.term(), _ -> name + "/" + boots);
            check(winner.equals(name + "/" + boots), "a term has one leader");
        }
        if (!flushDue) {
            flushDue = true;
            int boot = boots;
            group.after(10_000, () -> {
                if (boot == boots) {
                    flushDue = false;
                    log.flush();
                }
            });
        }
    }

    long propose() {
        return propose(8);
    }

    long propose(int leastBytes) {
        long value = group.nextValue();
        act(its -> {
            if (leading) {
                proposed.add(value);
                its.propose(Slice.of(ByteBuffer.allocate(leastBytes + group.random.nextInt(64))
                        .putLong(value)
                        .array()));
            }
        });
        return value;
    }

    void read() {
        act(its -> {
            int appliedAnywhere = group.history.size();
            its.confirm(() -> {
                reads++;
                check(leading && values.size() >= appliedAnywhere, "a confirmed read misses nothing");
            });
        });
    }

    @Override
    public void apply(Slice entry) {
        long value = ByteBuffer.wrap(entry.toBytes()).getLong();
        if (values.size() == group.history.size()) {
            check(log.elected(), "a leader applies an entry first");
            group.history.add(value);
        }
        check(!leading || Long.valueOf(value).equals(proposed.poll()), "a leader applies what it proposed, in order");
        take(value);
    }

    private void take(long value) {
        check(group.history.get(values.size()) == value, "all members apply the same values");
        values.add(value);
    }

    @Override
    public Iterator<byte[]> snapshot(int stepBytes) {
        int size = values.size();
        int mine = ++snapshots;
        return new Iterator<>() {
            private int next;

            @Override
            public boolean hasNext() {
                check(mine == snapshots, "an abandoned snapshot is left alone");
                return next < size;
            }

            @Override
            public byte[] next() {
                ByteBuffer chunk = ByteBuffer.allocate(8 * Math.min(group.chunkValues, size - next));
                while (chunk.hasRemaining()) {
                    chunk.putLong(values.get(next++));
                }
                return chunk.array();
            }
        };
    }

    @Override
    public BytePool pool() {
        return pool;
    }

    @Override
    public void clear() {
        check(!leading, "a leading machine is not cleared");
        snapshots++;
        values.clear();
    }

    @Override
    public void restore(byte[] chunk) {
        restoredChunks++;
        for (ByteBuffer in = ByteBuffer.wrap(chunk); in.hasRemaining(); ) {
            take(in.getLong());
        }
    }

    @Override
    public void leadershipChanged(boolean leads) {
        check(leads != leading, "leadership alternates");
        leading = leads;
        proposed.clear();
    }

    private void check(boolean holds, String promise) {
        if (!holds) {
            throw new AssertionError(name + " broke: " + promise + "; " + group.describe());
        }
    }

    private final class Boot implements Env {
        private final int boot = boots;

        @Override
        public long nanos() {
            return group.now;
        }

        @Override
        public long micros() {
            return group.now / 1_000;
        }

        @Override
        public RandomGenerator random() {
            return group.random;
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            group.after(delayNanos, () -> {
                if (boot == boots) {
                    act(_ -> task.run());
                }
            });
        }

        @Override
        public void execute(Runnable task) {
            schedule(20_000, task);
        }

        @Override
        public Link connect(String server, String address, int wanted) {
            throw new UnsupportedOperationException("the log dials nobody");
        }
    }
}
