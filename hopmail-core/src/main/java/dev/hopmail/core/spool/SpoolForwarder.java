package dev.hopmail.core.spool;

import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.core.client.SourceWriters;
import dev.hopmail.core.source.DeviceNames;
import dev.hopmail.core.source.Epoch;
import dev.hopmail.core.source.SourceMark;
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
    private static final int LETTER_BYTES = 40;

    private final SpoolContext context;
    private final QueueFiles files;
    private final SpoolQueue queue;
    /** Read from the oldest segment, and not yet settled. */
    private final Deque<SpooledEvent> unsettled = new ArrayDeque<>();

    /** A notice that the disk would not take. Such ones are numbered under a boot of their own. */
    private @Nullable SpooledEvent unwritten;

    private long unwrittenBoot;
    private long unwrittenPosition;
    private long readBytes;
    /** It begins at one record, so that a queue which is refused for days costs its line little. */
    private int windowBytes;

    private boolean busy;
    private boolean watchingIdle;

    SpoolForwarder(SpoolContext context, QueueFiles files, SpoolQueue queue) {
        this.context = context;
        this.files = files;
        this.queue = queue;
    }

    /** It goes after all that the segments hold, and stands for any earlier one that still waits. */
    void sendUnwritten(SpooledEvent notice) {
        if (unwrittenPosition == 0) {
            unwrittenBoot = context.env().random().nextLong();
            // The jump from 0 is how operators hear of it.
            unwrittenPosition = 1;
        }
        unwritten = notice;
        proceed();
    }

    void proceed() {
        while (!busy) {
            Segment oldest = files.segments.peek();
            if (!unsettled.isEmpty()) {
                send();
            } else if (oldest == null && unwritten != null) {
                unsettled.add(unwritten.numbered(unwrittenBoot, unwrittenPosition++));
                unwritten = null;
            } else if (oldest == null) {
                return;
            } else if (readBytes < oldest.bytes) {
                read(oldest);
            } else if (queue.isOpen(oldest)) {
                closeOnceIdle(oldest);
                return;
            } else {
                readBytes = 0;
                queue.forwarded(oldest);
                // One that stays is sent again after a restart, which does no harm.
                var _ = files.deleteOldest();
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

    private void read(Segment segment) {
        busy = true;
        long wanted = segment.bytes - readBytes;
        var _ = context.disk()
                .read(segment.file, readBytes)
                .whenCompleteAsync(
                        (bytes, failure) -> {
                            if (failure != null) {
                                context.warn(
                                        "read", "Events wait, since the spool cannot be read: " + failure.getMessage());
                                context.env().schedule(SpoolContext.RETRY_NANOS, this::goOn);
                                return;
                            }
                            if (bytes.length < wanted && readBytes > 0) {
                                // If it was deleted and begun again, its later events are at its start.
                                readBytes = 0;
                                goOn();
                                return;
                            }
                            byte[] synced = Arrays.copyOf(bytes, (int) Math.min(wanted, bytes.length));
                            Blocks.Scan<SpooledEvent> scan = Blocks.scan(segment.file, synced, SpooledEvent::decode);
                            unsettled.addAll(scan.items());
                            readBytes += wanted;
                            if (scan.damaged() || synced.length < wanted) {
                                queue.damaged();
                            }
                            goOn();
                        },
                        context.thread());
    }

    private void send() {
        busy = true;
        List<CompletableFuture<Boolean>> sent = new ArrayList<>();
        int bytes = 0;
        for (SpooledEvent event : unsettled) {
            bytes += LETTER_BYTES + event.payload().bytes().length;
            if (!sent.isEmpty() && bytes > windowBytes) {
                break;
            }
            sent.add(sourceOf(event)
                    .sendAfter(SourceMark.NONE, event.record())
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
                            if (settled == sent.size()) {
                                goOn();
                            } else {
                                context.env().schedule(SpoolContext.RETRY_NANOS, this::goOn);
                            }
                        },
                        context.thread());
    }

    private static String bootOf(SpooledEvent event) {
        return Long.toHexString(event.boot());
    }

    private SourceWriters.Handle sourceOf(SpooledEvent event) {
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
                    return !needless;
                });
        if (event.kind() == SpooledEvent.Kind.DOUBT) {
            return source.deliveredOnlyAfterJump();
        }
        return event.createAs().isEmpty() ? source : source.creating(event.createAs());
    }

    /**
     * An agent that does not exist has missed nothing, and the next event may be what creates it. A device may have gone to
     * another host long before a reboot.
     */
    private boolean isNeedless(SpooledEvent event, Receipt failure) {
        return (event.isNotice() && failure.problem() == Problem.UNKNOWN_AGENT)
                || (event.kind() == SpooledEvent.Kind.REBOOT
                        && failure.problem() == Problem.DENIED
                        && event.equals(unsettled.peek()));
    }

    /** Gives whether the spool may forget that record. */
    private CompletableFuture<Boolean> settle(SpooledEvent event, Receipt receipt) {
        boolean settles = Source.settles(receipt);
        if (event.isNotice() || receipt.acknowledged() || !settles) {
            return CompletableFuture.completedFuture(settles || isNeedless(event, receipt));
        }
        String device = event.name().device();
        context.warn("dead " + device, "An event of " + device + " cannot be delivered: " + receipt.detail());
        return context.disk()
                .keepDeadLetter(
                        DeviceNames.sourceOf(device + EventSpool.SUFFIX),
                        Epoch.ofBoot(bootOf(event)).text(),
                        event.record(),
                        receipt)
                .handle((_, failure) -> failure == null);
    }
}
