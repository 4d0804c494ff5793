package dev.hopmail.runtime.fault;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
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
    private final Consumer<ByteBuf> next;
    private final ArrayDeque<ByteBuf> held = new ArrayDeque<>();
    private long pacedUntil = System.nanoTime();
    private long heldBytes;
    private boolean waiting;

    Throttle(EventLoop loop, Supplier<List<Faults.Rule>> rules, boolean outbound, Consumer<ByteBuf> next) {
        this.loop = loop;
        this.rules = rules;
        this.outbound = outbound;
        this.next = next;
    }

    void offer(ByteBuf bytes) {
        if (!holdsBack()) {
            next.accept(bytes);
            return;
        }
        held.add(bytes);
        heldBytes += bytes.readableBytes();
        pump();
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
            int length = Math.min(SLICE_BYTES, held.peek().readableBytes());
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
        ByteBuf head = held.peek();
        if (head != null) {
            heldBytes -= length;
            next.accept(length == head.readableBytes() ? held.remove() : head.readRetainedSlice(length));
        }
    }

    long heldBytes() {
        return heldBytes;
    }

    void clear() {
        held.forEach(ByteBuf::release);
        held.clear();
        heldBytes = 0;
    }
}
