package dev.hopmail.core.spool;

import dev.hopmail.api.EventGap;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.core.client.SourceWriters;
import dev.hopmail.core.source.DeviceNames;
import dev.hopmail.core.source.Epoch;
import dev.hopmail.core.spool.QueueFiles.Segment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends a queue's records from its oldest segment on, and deletes each segment once all of it is settled. */
final class SpoolForwarder {
    private static final long IDLE_NANOS = 10_000_000_000L;
    private static final long LAG_MICROS = 1_000_000;
    private static final int LETTER_BYTES = 40;
    private static final int READS_BEFORE_GAP = 3;
    private static final String UNREADABLE = "its host's spool cannot be read, so its events are late or lost";

    private record Unwritten(SpooledEvent notice, CompletableFuture<Void> told) {}

    private final SpoolContext context;
    private final QueueFiles files;
    private final SpoolQueue queue;
    /** Read from the oldest segment, and not yet settled. */
    private final Deque<SpooledEvent> unsettled = new ArrayDeque<>();

    /** A notice that the disk would not take. Such ones are numbered under a boot of their own. */
    private @Nullable SpooledEvent unwritten;

    private CompletableFuture<Void> unwrittenTold = new CompletableFuture<>();
    /** The one that is under way, which is sent again until it is settled. */
    private @Nullable Unwritten passing;

    private long unwrittenBoot;
    private long unwrittenPosition;
    private long readBytes;
    /** Where the last read began, and how many of its records are settled. They are read again after their room was given up. */
    private long readFrom;

    private int settledOfRead;
    private long roomBytes;
    private int failedReads;
    /** It begins at one record, so that a queue which is refused for days costs its line little. */
    private int windowBytes;

    private @Nullable Segment damageTold;
    /** No record that it has yet to settle was taken before then. */
    private long frontMicros;

    private boolean caughtUp;
    private boolean busy;
    private boolean watchingIdle;

    SpoolForwarder(SpoolContext context, QueueFiles files, SpoolQueue queue) {
        this.context = context;
        this.files = files;
        this.queue = queue;
    }

    /**
     * It goes after all that can be read of the segments, and stands for any earlier one that still waits. The future completes
     * once it is settled.
     */
    CompletableFuture<Void> sendUnwritten(SpooledEvent notice) {
        if (unwrittenPosition == 0) {
            unwrittenBoot = context.env().random().nextLong();
            // The jump from 0 is how operators hear of it.
            unwrittenPosition = 1;
        }
        unwritten = notice;
        CompletableFuture<Void> told = unwrittenTold;
        proceed();
        return told;
    }

    /** Whether any record is not settled. */
    boolean hasWork() {
        Segment oldest = files.segments.peek();
        return busy || unwritten != null || (oldest != null && (files.segments.size() > 1 || readBytes < oldest.bytes));
    }

    /** Whether a record has waited for longer than a busy device's do on a sound line. */
    boolean lags() {
        return hasWork() && Math.abs(context.micros() - frontMicros) > LAG_MICROS;
    }

    void proceed() {
        frontMicros = caughtUp ? context.micros() : frontMicros;
        advance();
        caughtUp = !hasWork();
    }

    private void advance() {
        while (!busy) {
            Segment oldest = files.segments.peek();
            if (!unsettled.isEmpty()) {
                send();
            } else if (unwritten != null && (oldest == null || failedReads >= READS_BEFORE_GAP)) {
                passing = new Unwritten(unwritten.numbered(unwrittenBoot, unwrittenPosition++), unwrittenTold);
                unsettled.add(passing.notice());
                unwritten = null;
                unwrittenTold = new CompletableFuture<>();
            } else if (oldest == null) {
                return;
            } else if (readBytes < oldest.bytes) {
                busy = true;
                long wanted = oldest.bytes - readBytes;
                context.room().take(wanted, () -> read(oldest, wanted));
            } else if (queue.isOpen(oldest)) {
                closeOnceIdle(oldest);
                return;
            } else {
                readBytes = 0;
                settledOfRead = 0;
                queue.forwarded(oldest);
                // One that stays is sent again after a restart, which does no harm.
                files.deleteOldest();
            }
        }
    }

    private void closeOnceIdle(Segment segment) {
        if (!watchingIdle) {
            watchingIdle = true;
            long bytes = segment.bytes;
            context.env().schedule(IDLE_NANOS, () -> {
                watchingIdle = false;
                if (segment.bytes == bytes) {
                    queue.closeIfIdle(segment);
                }
                proceed();
            });
        }
    }

    private void goOn() {
        busy = false;
        proceed();
    }

    private void giveRoomBack() {
        long bytes = roomBytes;
        roomBytes = 0;
        context.room().giveBack(bytes);
    }

    private void read(Segment segment, long wanted) {
        roomBytes = wanted;
        var _ = context.disk()
                .read(segment.file, readBytes)
                .whenCompleteAsync(
                        (bytes, failure) -> {
                            if (failure == null) {
                                take(segment, wanted, bytes);
                            } else {
                                readFailed(segment, failure);
                            }
                        },
                        context.thread());
    }

    private void take(Segment segment, long wanted, byte[] bytes) {
        failedReads = 0;
        if (bytes.length < wanted && readBytes > 0) {
            // If it was deleted and begun again, its later events are at its start.
            readBytes = 0;
            settledOfRead = 0;
        } else {
            byte[] synced = Arrays.copyOf(bytes, (int) Math.min(wanted, bytes.length));
            Blocks.Scan<SpooledEvent> scan = SpooledEvent.scan(segment.file, synced);
            boolean damaged = scan.damaged() || synced.length < wanted;
            // After damage the count may be wrong, and to send a record again does no harm.
            settledOfRead = damaged ? 0 : settledOfRead;
            scan.items().stream().skip(settledOfRead).forEach(unsettled::add);
            scan.items().stream().limit(1).forEach(record -> files.name(record.name()));
            readFrom = readBytes;
            readBytes += wanted;
            if (damaged && segment != damageTold) {
                damageTold = segment;
                queue.damaged();
            }
        }
        if (unsettled.isEmpty()) {
            settledOfRead = 0;
            giveRoomBack();
        }
        goOn();
    }

    /** A segment is given up only if a later one can be read. Otherwise the disk may get better. */
    private void readFailed(Segment segment, Throwable failure) {
        giveRoomBack();
        context.warn("read", "Events wait, since the spool cannot be read: " + failure.getMessage());
        QueueName name = files.name();
        if (++failedReads == READS_BEFORE_GAP && name != null) {
            queue.stuck();
            var _ = sendUnwritten(SpooledEvent.notice(SpooledEvent.Kind.GAP, name, 0, UNREADABLE, context.micros()));
        }
        Segment newest = files.segments.getLast();
        if (failedReads <= READS_BEFORE_GAP || newest == segment || newest.bytes == 0) {
            context.env().schedule(SpoolContext.RETRY_NANOS, this::goOn);
            return;
        }
        long offset = readBytes;
        // In that order, so that a disk which has just got better loses nothing.
        var _ = context.disk()
                .read(newest.file, newest.bytes - 1)
                .thenComposeAsync(
                        _ -> context.disk().read(segment.file, offset).handle((_, again) -> again != null),
                        context.thread())
                .whenCompleteAsync(
                        (alone, _) -> {
                            if (Boolean.TRUE.equals(alone)) {
                                readBytes = segment.bytes;
                                queue.damaged();
                            }
                            context.env().schedule(SpoolContext.RETRY_NANOS, this::goOn);
                        },
                        context.thread());
    }

    private void send() {
        frontMicros = unsettled.element().takenMicros();
        busy = true;
        CompletableFuture<Void> checking = context.clock().checking();
        if (!checking.isDone()) {
            var _ = checking.thenRunAsync(this::goOn, context.thread());
            return;
        }
        boolean own = passing == null && files.segments.element().own;
        List<CompletableFuture<Boolean>> sent = new ArrayList<>();
        int bytes = 0;
        for (SpooledEvent event : unsettled) {
            bytes += LETTER_BYTES + event.payload().bytes().length;
            if (!sent.isEmpty() && bytes > windowBytes) {
                break;
            }
            sent.add(sourceOf(event)
                    .sendSpooled(event.record(), Sightings.of(event, own, context))
                    .thenCompose(receipt -> settle(event, receipt)));
        }
        int sentBytes = bytes;
        var _ = CompletableFuture.allOf(sent.toArray(CompletableFuture<?>[]::new))
                .thenRunAsync(
                        () -> {
                            long settled = sent.stream()
                                    .takeWhile(CompletableFuture::join)
                                    .count();
                            sent.stream().limit(settled).forEach(_ -> unsettled.remove());
                            windowBytes = Math.clamp(2L * sentBytes, windowBytes, PacedCarrier.WINDOW_BYTES);
                            sent((int) settled, settled == sent.size());
                            if (settled == sent.size()) {
                                goOn();
                            } else {
                                context.env().schedule(SpoolContext.RETRY_NANOS, this::goOn);
                            }
                        },
                        context.thread());
    }

    private void sent(int settled, boolean all) {
        Unwritten notice = passing;
        if (notice != null) {
            if (all) {
                passing = null;
                notice.told().complete(null);
            }
        } else if (unsettled.isEmpty()) {
            settledOfRead = 0;
            giveRoomBack();
        } else {
            settledOfRead += settled;
            if (!all && context.room().isWanted()) {
                unsettled.clear();
                readBytes = readFrom;
                giveRoomBack();
            }
        }
    }

    private static String bootOf(SpooledEvent event) {
        return Long.toHexString(event.boot());
    }

    private SourceWriters.Handle sourceOf(SpooledEvent event) {
        String createAs = createAsOf(event);
        SourceWriters.Handle source = context.sources()
                .apply(event.name().device())
                .boot(bootOf(event))
                .counting(0)
                .retrying((record, failure) -> {
                    boolean needless = isNeedless(event, failure);
                    if (!needless) {
                        context.warn(
                                "spooled " + failure.problem(),
                                "Spooled events for " + record.agent() + " wait: " + failure.detail());
                    }
                    boolean yields = context.room().isWanted() && context.host().hasUplink();
                    if (!needless && (yields || !createAs.equals(createAsOf(event)))) {
                        context.withdraw().accept(event.name());
                    }
                    return !needless;
                });
        if (event.kind() == SpooledEvent.Kind.DOUBT) {
            source = source.deliveredOnlyAfterJump();
        }
        return createAs.isEmpty() ? source : source.creating(createAs);
    }

    /** A gap creates its agent, as the events that it stands for would have. */
    private String createAsOf(SpooledEvent event) {
        return event.isNotice() && event.kind() != SpooledEvent.Kind.REBOOT ? files.createAs() : event.createAs();
    }

    /**
     * A reboot means nothing to an agent that does not exist, and the next event may be what creates it. A device may have
     * gone to another host long before.
     */
    private boolean isNeedless(SpooledEvent event, Receipt failure) {
        return (event.kind() == SpooledEvent.Kind.REBOOT || isLastOfRestore(event))
                && (failure.problem() == Problem.UNKNOWN_AGENT
                        || (failure.problem() == Problem.DENIED && event.equals(unsettled.peek())));
    }

    /** Whether it is a restore's gap, behind which no event is known to wait. */
    private boolean isLastOfRestore(SpooledEvent event) {
        Segment oldest = files.segments.peek();
        return event.kind() == SpooledEvent.Kind.GAP
                && event.payload().as(EventGap.class).cause().equals(SpoolQueue.RESTORED)
                && unsettled.stream().allMatch(SpooledEvent::isNotice)
                && (oldest == null || readBytes >= oldest.bytes);
    }

    /** Gives whether the spool may forget that record. */
    private CompletableFuture<Boolean> settle(SpooledEvent event, Receipt receipt) {
        boolean settles = Source.settles(receipt);
        if (event.isNotice() || receipt.acknowledged() || !settles) {
            boolean needless = !settles && isNeedless(event, receipt);
            if (needless && event.kind() == SpooledEvent.Kind.GAP) {
                queue.putOffRestore();
            }
            return CompletableFuture.completedFuture(settles || needless);
        }
        String device = event.name().device();
        context.warn("dead " + device, "An event of " + device + " cannot be delivered: " + receipt.detail());
        if (receipt.problem() != Problem.RETIRED) {
            queue.suspect("an event could not be delivered, and is among its host's dead letters");
        }
        return context.disk()
                .keepDeadLetter(
                        DeviceNames.sourceOf(device + DeviceNames.SPOOL),
                        Epoch.ofBoot(bootOf(event)).text(),
                        event.record(),
                        receipt)
                .handle((_, failure) -> failure == null);
    }
}
