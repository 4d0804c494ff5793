package dev.hopmail.core.group;

import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.log.ReplicatedLog;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.Levels;
import dev.hopmail.core.store.Footprint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers a leader's records into log entries, and applies committed entries on every member.
 *
 * <pre>entry = {@link EntryHeader}, records</pre>
 */
final class Batches<R> implements OpenEntry {
    private static final int FULL_BYTES = 1 << 20;
    /** An entry's records share the times in its header, so one that follows a pause begins another. */
    private static final long LONGEST_OPEN_NANOS = 200_000_000;

    private static final int MAX_UNCOMMITTED = 128;

    /** {@code settings} is the steady clock's count as the entry was opened, and {@code addedNanos} the time of its last record. */
    private record Batch(Slice entry, int records, List<Runnable> afterwards, int settings, long addedNanos) {}

    private final GroupContext<R> context;
    private final RecordLayout<R> layout;
    private final BatchPace pace;
    private final GroupState state;
    private final CutNumber cut;
    private final SteadyClock clock;
    private final Levels levels;
    private final ArrayDeque<Batch> full = new ArrayDeque<>();
    private final ArrayDeque<Batch> uncommitted = new ArrayDeque<>();
    private final Out header = new Out(64);
    private Out open = new Out(4096);
    private int records;
    private List<Runnable> afterwards = new ArrayList<>();
    private long micros;
    private long openedNanos;
    private long lastAddedNanos;
    private SteadyTime openSteady = SteadyTime.NONE;
    private int openSettings;
    private int headerBytes;
    private long openCut;
    private int openRevocations;
    private boolean urgent;
    private boolean wakeScheduled;
    private long pendingBytes;
    private long pendingRecords;
    private long waitingSince;
    private long proposedEntries;
    private long proposedBytes;

    Batches(GroupContext<R> context, Service<R> service, GroupState state, CutNumber cut, SteadyClock clock) {
        this.clock = clock;
        this.state = state;
        this.cut = cut;
        this.levels = context.env().levels();
        this.context = context;
        this.layout = service.layout();
        this.pace = new BatchPace(context.tuning().batchMicros());
    }

    void add(R record, boolean awaited) {
        OpenEntry entry = addInPlace(awaited);
        layout.write(entry.out(), record, entry.micros());
    }

    OpenEntry addInPlace(boolean awaited) {
        if (open.size() >= FULL_BYTES) {
            close(Slice.of(sealed().toBytes()));
        }
        lastAddedNanos = begin();
        records++;
        pendingRecords++;
        urgent |= awaited;
        return this;
    }

    @Override
    public Out out() {
        return open;
    }

    @Override
    public long micros() {
        return micros;
    }

    void afterCommit(Runnable action) {
        begin();
        afterwards.add(action);
        urgent = true;
    }

    /** Returns the monotonic clock's time. */
    private long begin() {
        int revocations = context.topology().revocations();
        long now = context.env().nanos();
        // What follows may rest on the frame that raised one of these.
        boolean raised = openCut != cut.get() || openRevocations != revocations || open.format() != levels.current();
        if (open.size() > 0 && (raised || now - openedNanos > LONGEST_OPEN_NANOS)) {
            close(Slice.of(sealed().toBytes()));
        }
        if (open.size() == 0) {
            micros = context.env().micros();
            openedNanos = now;
            lastAddedNanos = now;
            openSteady = clock.now();
            openSettings = clock.settings();
            openCut = cut.get();
            openRevocations = revocations;
            open.useFormat(levels.current());
            writeHeader(open, openSteady);
            headerBytes = open.size();
        }
        return now;
    }

    private void writeHeader(Out out, SteadyTime steady) {
        new EntryHeader(open.format(), micros, openCut, steady, openRevocations).write(out);
    }

    /** Gives the entry the steady time of its last record. A command's age counts from that, and must never be too high. */
    private Out sealed() {
        if (openSteady.run() != 0 && lastAddedNanos != openedNanos) {
            header.clear();
            writeHeader(header, openSteady.plusMicros(Math.ceilDiv(lastAddedNanos - openedNanos, 1_000)));
            if (header.size() != headerBytes) {
                int recordBytes = open.size() - headerBytes;
                open.resize(header.size() + recordBytes);
                System.arraycopy(open.array(), headerBytes, open.array(), header.size(), recordBytes);
            }
            System.arraycopy(header.array(), 0, open.array(), 0, header.size());
        }
        return open;
    }

    private void close(Slice entry) {
        open.checkWhole();
        full.add(new Batch(entry, records, afterwards, openSettings, lastAddedNanos));
        pendingBytes += open.size();
        open = open.size() > 2 * FULL_BYTES ? new Out(4096) : open;
        open.clear();
        records = 0;
        afterwards = new ArrayList<>();
        urgent = false;
    }

    /** Lazy records wait no longer than a tick. */
    void tick() {
        urgent |= open.size() > 0;
    }

    /** Proposes at once after a quiet spell. Otherwise records gather for a moment, to share a sync and a packet. */
    void flush(ReplicatedLog log) {
        pace.burst();
        if (urgent || !full.isEmpty()) {
            clock.review();
        }
        if (urgent && clock.settledAt(lastAddedNanos) && uncommitted.size() < MAX_UNCOMMITTED) {
            long now = context.env().nanos();
            long wait = pace.untilCut(
                    now,
                    uncommitted.size(),
                    context.gathering().batchNanos(),
                    context.env().tickNanos());
            if (wait <= 0) {
                pace.cut(now, records);
                // The log takes its copy below, before anything else is added.
                Out entry = sealed();
                close(new Slice(entry.array(), 0, entry.size()));
            } else if (!wakeScheduled) {
                wakeScheduled = true;
                context.env().schedule(wait, () -> wakeScheduled = false);
            }
        }
        while (!full.isEmpty() && clock.settledAt(full.getFirst().addedNanos())) {
            Batch batch = restamped(full.remove());
            if (uncommitted.isEmpty()) {
                waitingSince = context.env().nanos();
            }
            uncommitted.add(batch);
            proposedEntries++;
            proposedBytes += batch.entry().length();
            log.propose(batch.entry());
        }
    }

    /** If the steady clock has caught up since that entry was opened, its commands would count as older by as much. */
    private Batch restamped(Batch batch) {
        if (batch.settings() == clock.settings()) {
            return batch;
        }
        Slice entry = batch.entry();
        In in = new In(entry.array(), entry.from(), entry.length());
        EntryHeader old = EntryHeader.read(in);
        SteadyTime added =
                clock.now().plusMicros((batch.addedNanos() - context.env().nanos()) / 1_000);
        Out out = new Out(entry.length());
        new EntryHeader(old.format(), old.micros(), old.cut(), added, old.revocations()).write(out);
        out.writeRaw(in.array(), in.position(), in.remaining());
        pendingBytes += out.size() - entry.length();
        return new Batch(
                Slice.of(out.toBytes()), batch.records(), batch.afterwards(), clock.settings(), batch.addedNanos());
    }

    void apply(Slice entry) {
        Batch own = uncommitted.poll();
        if (own != null) {
            Invariant.check(own.entry().length() == entry.length(), "a leader applies what it proposed");
            pendingBytes -= entry.length();
            pendingRecords -= own.records();
            waitingSince = context.env().nanos();
        }
        state.apply(entry);
        if (own != null) {
            own.afterwards().forEach(Runnable::run);
        }
    }

    void abandon() {
        open.clear();
        records = 0;
        afterwards.clear();
        full.clear();
        uncommitted.clear();
        urgent = false;
        pendingBytes = 0;
        pendingRecords = 0;
    }

    long readPaceNanos() {
        return pace.readNanos();
    }

    boolean hostsMayWait() {
        return pace.hostsMayWait();
    }

    /** How long its proposals have waited without any commit. */
    long stallNanos() {
        return uncommitted.isEmpty() ? 0 : context.env().nanos() - waitingSince;
    }

    long pendingBytes() {
        return pendingBytes;
    }

    boolean overloaded() {
        return pendingBytes > Credits.MOST_PROPOSED_BYTES;
    }

    /** What is proposed is held in the log and on its links, and a small record may add far more than its size. */
    long pendingFootprint() {
        return 2 * (pendingBytes + open.size()) + pendingRecords * Footprint.QUEUE;
    }

    long proposedEntries() {
        return proposedEntries;
    }

    long proposedBytes() {
        return proposedBytes;
    }
}
