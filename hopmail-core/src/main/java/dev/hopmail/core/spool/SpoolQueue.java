package dev.hopmail.core.spool;

import dev.hopmail.core.spool.QueueFiles.Segment;
import dev.hopmail.core.spool.SpooledEvent.Kind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Numbers and stores one device's events for one agent. Each has a queue of its own, so that an agent which takes no mail
 * holds up no other. Whatever is lost is made known by a notice, before the next event that is kept.
 */
final class SpoolQueue {
    private static final int SEGMENT_BYTES = 32 << 10;
    private static final int LOAD_BYTES = 4 * SEGMENT_BYTES;
    private static final String FULL = "its host's spool was full";
    private static final String NEW = "its host's spool is new, so any events in an earlier one are lost";
    private static final String REBOOTED =
            "its host has rebooted, and cannot tell whether its disk went back or turned read-only";

    static final String RESTORED = "the cluster was restored, which loses the events that came after its backup";
    /** Refusals that are so far apart raise no alert. */
    private static final long PUT_OFF_NANOS = 20_000_000_000L;

    private static final int MOST_PUT_OFF_TIMES = 180;
    private static final String ALIKE =
            "after a new connection the device sent events that equal its last ones, and may be repeats or new";
    private static final String SECOND_REPORT =
            "after its host's restart the device sent a change that may be new, or the copy of an earlier one";
    /** How long a repeat may pause, while its events are not acknowledged. */
    private static final long REPEAT_PAUSE_NANOS = 1_000_000_000;

    /**
     * An event or a gap that has no number yet, the connection by which it came, and who waits for it.
     *
     * @param digestAt for a change that its device may report twice, as {@link Repeats#mayBeSecondReport}
     */
    record Offer(
            SpooledEvent event,
            @Nullable DeviceConnection line,
            @Nullable LongUnaryOperator digestAt,
            CompletableFuture<Void> synced) {}

    /** One write. {@code lost} and {@code doubt} are what its notices tell. */
    private static final class Batch {
        final Segment segment;
        final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        final List<SpooledEvent> records = new ArrayList<>();
        final List<Offer> offers = new ArrayList<>();
        long lost;

        @Nullable
        String doubt;

        Batch(Segment segment) {
            this.segment = segment;
        }
    }

    private final SpoolContext context;
    private final QueueFiles files;
    private final QueueNote note;
    private final SpoolForwarder forwarder;
    private final Queue<Offer> offers = new ArrayDeque<>();
    /** Those that are repeats if the rest of the tail follows. */
    private final List<Offer> unfinished = new ArrayList<>();
    /** Completes once a write has succeeded. */
    private CompletableFuture<Void> nextWrite = new CompletableFuture<>();
    /** The segment to which this process appends. It never goes on with an earlier one's, whose end may be torn. */
    private @Nullable Segment open;

    private @Nullable Segment beingWritten;
    private long boot;
    private long position;
    private long bytes;
    private long lost;
    private String lossCause = FULL;
    /** Why events may be missing, until a notice says so. */
    private @Nullable String doubt = NEW;

    private @Nullable Runnable loader;
    private final CompletableFuture<Void> loading = new CompletableFuture<>();
    /** The connection whose event it has last stored. */
    private @Nullable DeviceConnection lastLine;

    private boolean loaded;
    private boolean retrying;
    /** Whether a restore's gap was refused, and must come before the next event. */
    private boolean putOff;

    private long restoreAttempts;
    /** Whether a notice has gone from memory since the disk last took a write. */
    private boolean toldUnwritten;

    SpoolQueue(String id, SpoolContext context) {
        this.context = context;
        files = new QueueFiles(id, context);
        note = new QueueNote(id, context.disk(), files);
        forwarder = new SpoolForwarder(context, files, this);
        boot = context.env().random().nextLong();
    }

    /** Takes the files and the notes that earlier processes left, of which there may be none. {@link #load} reads them. */
    void found(Map<String, Long> sizes, @Nullable String noted, @Nullable String notedNext) {
        if (sizes.isEmpty() && noted == null) {
            loaded = true;
            loading.complete(null);
            checkEra();
            flush();
            return;
        }
        loader = () -> {
            var _ = files.load(sizes).thenAcceptBothAsync(note.load(noted, notedNext), this::loaded, context.thread());
        };
    }

    /** Completes once what it has found is read. */
    CompletableFuture<Void> load() {
        Runnable due = loader;
        loader = null;
        if (due != null) {
            context.loadRoom().take(LOAD_BYTES, due);
        }
        return loading;
    }

    private void loaded(boolean complete, QueueNote.Verdict verdict) {
        context.loadRoom().giveBack(LOAD_BYTES);
        doubt = verdict == QueueNote.Verdict.UNKNOWN ? REBOOTED : null;
        Counter next = note.resume();
        if (!complete || verdict == QueueNote.Verdict.INCOMPLETE) {
            suspect("its host's spool had lost events when the host stopped, lacks a file, or is an old copy");
        } else if (next != null && lost == 0) {
            boot = next.boot();
            position = next.position();
            if (!files.segments.isEmpty()) {
                // Records that the last process synced and did not note are about to be forwarded.
                note.synced(files.segments.getLast().file, next);
            }
        }
        files.segments.forEach(segment -> grow(segment.bytes));
        loaded = true;
        loading.complete(null);
        checkEra();
        context.thread().execute(() -> {
            forwarder.proceed();
            flush();
        });
    }

    @Nullable
    QueueName name() {
        return files.name();
    }

    /** Whether it may have an event or a gap that is not settled. */
    boolean holdsAny() {
        return !loaded || lost > 0 || beingWritten != null || !offers.isEmpty() || forwarder.hasWork();
    }

    /** Whether more waits than the events of the last moment. */
    boolean hasBacklog() {
        return !loaded || lost > 0 || forwarder.lags();
    }

    /** Deletes its files, if it has nothing left to do. Then it must not be used again. */
    boolean giveBack() {
        if (holdsAny() || !files.holdsNothing() || !unfinished.isEmpty() || (doubt != null && name() != null)) {
            return false;
        }
        files.deleteAll();
        note.delete();
        return true;
    }

    /** Its device is still on that connection, and has heard all that was acknowledged before the last call. */
    void heard(DeviceConnection line) {
        if (loaded && offers.isEmpty()) {
            enter(line);
            if (files.repeats.heard()) {
                files.saveHead();
            }
        }
    }

    private void enter(DeviceConnection line) {
        if (!files.repeats.isOn(line)) {
            files.repeats.begin(line);
            unfinished.forEach(offer -> offer.synced()
                    .completeExceptionally(new IllegalStateException("its device has a newer connection")));
            unfinished.clear();
        }
    }

    /** A restore may have lost events that the spool has forgotten. */
    void checkEra() {
        if (!loaded || context.usage().era == SpoolContext.NO_ERA) {
            return;
        }
        if (files.enterEra(context.usage().era)) {
            putOff = false;
            suspect(RESTORED);
        } else {
            files.updateMarker();
        }
    }

    /** The cluster has no such agent, or the device is not this host's. That may last, so the gap must not wait as events do. */
    void putOffRestore() {
        files.leaveEra();
        if (!putOff) {
            putOff = true;
            long attempt = ++restoreAttempts;
            context.env().schedule(PUT_OFF_NANOS * Math.min(attempt, MOST_PUT_OFF_TIMES), () -> {
                if (attempt == restoreAttempts) {
                    checkEra();
                }
            });
        }
    }

    /** Has the agent told that events may be missing, even if the host restarts first. */
    void suspect(String cause) {
        doubt = cause;
        var _ = markIncomplete(cause);
        flush();
    }

    private CompletableFuture<?> markIncomplete(String cause) {
        note.lost();
        return files.markIncomplete()
                .thenRunAsync(
                        () -> {
                            // As on a read-only disk. A reboot would leave no trace of the loss.
                            QueueName name = files.name();
                            if (files.whole() && (lost > 0 || doubt != null) && name != null) {
                                toldUnwritten = true;
                                var _ = forwarder.sendUnwritten(noticeOf(name, Kind.GAP, 0, cause));
                            }
                        },
                        context.thread());
    }

    void add(Offer offer) {
        if (putOff) {
            checkEra();
        }
        files.saw(offer.event());
        offers.add(offer);
        if (offers.size() == 1) {
            // Later, so that events which came together share a sync.
            context.thread().execute(this::flush);
        }
    }

    /** That event cannot be kept. Its connector hears that it is lost only once no restart would forget that. */
    void lose(Offer offer, String cause) {
        QueueName name = offer.event().name();
        files.saw(offer.event());
        if (offer.line() != null && !offer.event().isNotice()) {
            files.repeats.refused(offer.event(), offer.line());
        }
        owe(1);
        lossCause = cause;
        context.warn("lost " + name.device(), "Events of " + name.device() + " are being lost, because " + cause);
        CompletableFuture<?> remembered = markIncomplete(cause);
        if (!files.leavesTrace()) {
            remembered = remembered.thenComposeAsync(_ -> leaveTrace(offer, cause), context.thread());
        }
        var _ = remembered.thenRun(
                () -> offer.synced().completeExceptionally(new IOException("the event is lost, because " + cause)));
        retryLater();
    }

    /** For a queue that has no file yet. Completes once it has one, or its agent has been told. */
    private CompletableFuture<Object> leaveTrace(Offer offer, String cause) {
        context.env()
                .schedule(
                        SpoolContext.RETRY_NANOS,
                        () -> offer.synced()
                                .completeExceptionally(new IllegalStateException(
                                        "neither the event nor its loss can be kept, because " + cause)));
        CompletableFuture<Void> told = cause.equals(FULL) || beingWritten != null
                ? nextWrite
                : forwarder.sendUnwritten(noticeOf(offer.event().name(), Kind.GAP, 0, cause));
        // With the offer, so that the others do not keep it once it has ended.
        return CompletableFuture.anyOf(nextWrite, told, offer.synced());
    }

    /** Its oldest segment cannot be read, so later events must go to another. */
    void stuck() {
        open = null;
    }

    void damaged() {
        context.warn("damage", "A file of the spool is damaged, so events may be missing: " + files.name());
        // It may have been deleted and begun again, so that its offsets are wrong.
        open = null;
        suspect("a file of its host's spool was deleted, or damaged as by a power cut");
    }

    boolean isOpen(Segment segment) {
        return segment == open || segment == beingWritten;
    }

    /** Lets an idle segment be deleted, so that a restart need not send it again. */
    void closeIfIdle(Segment segment) {
        if (segment == open && beingWritten == null) {
            open = null;
        }
    }

    /** All of its oldest segment is settled. */
    void forwarded(Segment oldest) {
        note.forwarded(oldest.file);
        grow(-oldest.bytes);
    }

    private void grow(long more) {
        bytes += more;
        context.usage().bytes += more;
    }

    private void owe(long more) {
        lost += more;
        context.usage().lost += more;
    }

    /** So one queue takes at most half of the spool, and leaves room for the others. */
    private boolean hasRoom(long more) {
        return bytes + more <= context.disk().limitBytes() - context.usage().bytes - more;
    }

    private void retryLater() {
        if (!retrying) {
            retrying = true;
            context.env().schedule(SpoolContext.RETRY_NANOS, () -> {
                retrying = false;
                flush();
            });
        }
    }

    private void flush() {
        QueueName name = files.name();
        if (!loaded || beingWritten != null || name == null) {
            return;
        }
        Batch batch = new Batch(open == null || open.bytes >= SEGMENT_BYTES ? files.nextSegment() : open);
        if (doubt != null) {
            noticeDoubt(batch, name, doubt);
        }
        while (!offers.isEmpty() && batch.bytes.size() < SEGMENT_BYTES) {
            take(batch, offers.remove());
        }
        if (lost > 0 && hasRoom(batch.bytes.size() + SEGMENT_BYTES / 8)) {
            noticeLoss(batch, name);
        } else if (lost > 0) {
            retryLater();
        }
        if (batch.records.isEmpty()) {
            return;
        }
        beingWritten = batch.segment;
        open = batch.segment;
        var _ = files.append(batch.segment, batch.bytes.toByteArray())
                .whenCompleteAsync((_, failure) -> written(batch, failure), context.thread());
    }

    private void take(Batch batch, Offer offer) {
        SpooledEvent event = offer.event();
        if (offer.line() == null) {
            store(batch, offer, files.repeats.judge(event) == Repeats.Verdict.NEW ? event : null);
            return;
        }
        enter(offer.line());
        Repeats.Verdict verdict = files.repeats.judge(event);
        if (verdict == Repeats.Verdict.UNFINISHED) {
            unfinished.add(offer);
            context.env().schedule(REPEAT_PAUSE_NANOS, () -> endPause(offer));
            return;
        }
        SpooledEvent alike = noticeOf(event.name(), Kind.GAP, 0, ALIKE);
        List<Offer> earlier = List.copyOf(unfinished);
        unfinished.clear();
        earlier.forEach(each -> store(batch, each, verdict == Repeats.Verdict.REPEAT ? null : alike));
        if (verdict != Repeats.Verdict.NEW) {
            store(batch, offer, verdict == Repeats.Verdict.REPEAT ? null : alike);
        } else if (offer.digestAt() != null && files.repeats.mayBeSecondReport(event, offer.digestAt())) {
            store(batch, offer, noticeOf(event.name(), Kind.GAP, 0, SECOND_REPORT));
        } else {
            store(batch, offer, event);
        }
    }

    /** If nothing has followed that offer, it may be a new event that looks like an old one. */
    private void endPause(Offer last) {
        if (!unfinished.isEmpty() && unfinished.getLast().equals(last)) {
            add(new Offer(
                    noticeOf(last.event().name(), Kind.GAP, 0, ALIKE), last.line(), null, new CompletableFuture<>()));
        }
    }

    /** {@code record} is what is written for that offer, or null for a repeat. */
    private void store(Batch batch, Offer offer, @Nullable SpooledEvent record) {
        if (record == null && batch.offers.isEmpty()) {
            offer.synced().complete(null);
        } else if (record == null || (record.isNotice() && endsWith(batch, record))) {
            batch.offers.add(offer);
        } else if (hasRoom(batch.bytes.size() + record.payload().bytes().length)) {
            noticeLoss(batch, record.name());
            if (record.isNotice()) {
                position++;
            } else if (offer.line() != null) {
                files.repeats.passRefused();
            }
            put(batch, opening(record, offer.line()));
            batch.offers.add(offer);
        } else {
            lose(offer, FULL);
        }
    }

    /** Marks a connection's first event. */
    private SpooledEvent opening(SpooledEvent record, @Nullable DeviceConnection line) {
        SpooledEvent.Stamp stamp = record.stamp();
        if (stamp == null || line == null || line == lastLine) {
            return record;
        }
        lastLine = line;
        return record.stamped(stamp.opening());
    }

    private static boolean endsWith(Batch batch, SpooledEvent notice) {
        return !batch.records.isEmpty()
                && Arrays.equals(
                        batch.records.getLast().payload().bytes(),
                        notice.payload().bytes());
    }

    private void noticeDoubt(Batch batch, QueueName name, String cause) {
        batch.doubt = cause;
        doubt = null;
        if (cause.equals(REBOOTED)) {
            put(batch, noticeOf(name, Kind.REBOOT, 0, cause));
        } else {
            notice(batch, name, cause.equals(NEW) ? Kind.DOUBT : Kind.GAP, 0, cause);
        }
    }

    private void noticeLoss(Batch batch, QueueName name) {
        if (lost > 0) {
            notice(batch, name, Kind.GAP, lost, lossCause);
            batch.lost += lost;
            owe(-lost);
        }
    }

    /** The counter jumps before it, which is how operators hear of it. */
    private void notice(Batch batch, QueueName name, Kind kind, long missed, String cause) {
        position += Math.max(1, missed);
        put(batch, noticeOf(name, kind, missed, cause));
    }

    private SpooledEvent noticeOf(QueueName name, Kind kind, long missed, String cause) {
        return SpooledEvent.notice(kind, name, missed, cause, context.micros());
    }

    private void put(Batch batch, SpooledEvent event) {
        SpooledEvent record = event.numbered(boot, position++);
        batch.records.add(record);
        batch.bytes.writeBytes(record.encode(batch.segment.file, context.level()));
        files.repeats.add(record);
    }

    private void written(Batch batch, @Nullable Throwable failure) {
        if (failure != null) {
            failed(
                    batch,
                    failure instanceof CompletionException ? Objects.requireNonNull(failure.getCause()) : failure);
            return;
        }
        toldUnwritten = false;
        grow(batch.bytes.size());
        files.synced(batch.segment, batch.bytes.size());
        nextWrite.complete(null);
        nextWrite = new CompletableFuture<>();
        CompletableFuture<?> marked = CompletableFuture.completedFuture(true);
        if (lost == 0 && doubt == null) {
            note.synced(batch.segment.file, batch.records.getLast());
            marked = files.markWhole();
        }
        var _ = marked.thenRunAsync(
                () -> {
                    beingWritten = null;
                    batch.offers.forEach(offer -> offer.synced().complete(null));
                    forwarder.proceed();
                    flush();
                },
                context.thread());
    }

    private void failed(Batch batch, Throwable failure) {
        // Any of its records may be on the disk, and be forwarded after a restart. So their numbers are not used again.
        boot = context.env().random().nextLong();
        position = 0;
        files.repeats.writeFailed();
        open = null;
        beingWritten = null;
        if (batch.segment.bytes == 0) {
            files.discardNewest();
        }
        owe(batch.lost);
        doubt = doubt == null ? batch.doubt : doubt;
        batch.offers.forEach(offer -> lose(offer, "its host's spool could not be written: " + failure.getMessage()));
        if (batch.doubt != null && !batch.doubt.equals(NEW) && !toldUnwritten) {
            // The disk may stay read-only for good.
            toldUnwritten = true;
            var _ = forwarder.sendUnwritten(batch.records.getFirst());
        }
        forwarder.proceed();
        retryLater();
        if (!offers.isEmpty()) {
            context.thread().execute(this::flush);
        }
    }
}
