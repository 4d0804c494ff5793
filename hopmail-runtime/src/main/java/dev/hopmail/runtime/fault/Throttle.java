package dev.hopmail.runtime.fault;

import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One direction of one link under bandwidth caps. Links take turns at a cap a slice at a time, as TCP's flows do. */
final class Throttle {
    private static final int SLICE_BYTES = 8 << 10;
    // Makes up for timers that fire late, which would otherwise lower the cap.
    private static final long CREDIT_NANOS = 1_000_000;

    private final EventLoop loop;
    private final Supplier<List<Faults.Rule>> rules;
    private final boolean outbound;
    private final Consumer<ByteBuffer> next;
    private final ArrayDeque<ByteBuffer> held = new ArrayDeque<>();
    private long pacedUntil = System.nanoTime();
    private long heldBytes;
    private boolean waiting;

    Throttle(EventLoop loop, Supplier<List<Faults.Rule>> rules, boolean outbound, Consumer<ByteBuffer> next) {
        this.loop = loop;
        this.rules = rules;
        this.outbound = outbound;
        this.next = next;
    }

    void offer(ByteBuffer bytes) {
        if (!holdsBack()) {
            next.accept(bytes);
            return;
        }
        held.add(copy(bytes));
        heldBytes += bytes.remaining();
        pump();
    }

    static ByteBuffer copy(ByteBuffer bytes) {
        return ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
    }

    boolean holdsBack() {
        if (!held.isEmpty()) {
            return true;
        }
        List<Faults.Rule> current = rules.get();
        for (int i = 0; i < current.size(); i++) {
            Impairment impairment = current.get(i).impairment();
            if (impairment.bitsPerSecond() > 0 || (outbound && impairment.peersBitsPerSecond() > 0)) {
                return true;
            }
        }
        return false;
    }

    private void pump() {
        while (!waiting && !held.isEmpty()) {
            int length = Math.min(SLICE_BYTES, held.peek().remaining());
            long wait = reserve(length);
            if (wait <= 0) {
                pass(length);
            } else {
                waiting = true;
                var _ = loop.schedule(
                        () -> {
                            waiting = false;
                            pass(length);
                            pump();
                        },
                        wait,
                        TimeUnit.NANOSECONDS);
            }
        }
    }

    /** Returns how long it is until every cap has let that many bytes through. */
    private long reserve(int length) {
        long now = System.nanoTime();
        long wait = 0;
        for (Faults.Rule rule : rules.get()) {
            long bitsPerSecond = rule.impairment().bitsPerSecond();
            if (bitsPerSecond > 0) {
                long cost = length * 8_000_000_000L / bitsPerSecond;
                AtomicLong freeAt = outbound ? rule.outboundFreeAt() : rule.inboundFreeAt();
                long done = freeAt.updateAndGet(free -> Math.max(free, now - CREDIT_NANOS) + cost);
                wait = Math.max(wait, done - now);
            }
            long peersBitsPerSecond = rule.impairment().peersBitsPerSecond();
            if (outbound && peersBitsPerSecond > 0) {
                // A slice leaves as it starts to cross, since the peer charges for the crossing.
                long start = Math.max(pacedUntil, now - CREDIT_NANOS);
                pacedUntil = start + length * 8_000_000_000L / peersBitsPerSecond;
                wait = Math.max(wait, start - now);
            }
        }
        return wait;
    }

    private void pass(int length) {
        ByteBuffer head = held.peek();
        if (head != null) {
            heldBytes -= length;
            ByteBuffer slice = head.duplicate().limit(head.position() + length);
            if (!head.position(slice.limit()).hasRemaining()) {
                held.remove();
            }
            next.accept(slice);
        }
    }

    long heldBytes() {
        return heldBytes;
    }

    void clear() {
        held.clear();
        heldBytes = 0;
    }
}
