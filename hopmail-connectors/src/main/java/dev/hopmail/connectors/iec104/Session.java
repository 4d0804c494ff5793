package dev.hopmail.connectors.iec104;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One connection's numbering, window and timers, for either end. It runs on its channel's thread. */
final class Session extends SimpleChannelInboundHandler<Apdu> {
    static final CompletableFuture<?> KEPT = CompletableFuture.completedFuture(true);

    private static final int MODULUS = 1 << 15;
    // Far past any station's window.
    private static final int MOST_UNKEPT = MODULUS / 2;
    private static final long TICK_MILLIS = 100;

    /** Hears of a session, on its thread. */
    interface Listener {
        /** Numbered frames may be sent from now on. */
        void started(Session session);

        /** The frame is acknowledged once that future completes. If it fails, the connection ends. */
        CompletableFuture<?> received(byte[] asdu);

        /** Any frame has come. */
        default void heard() {}

        /** The peer has acknowledged that many more frames. */
        void acknowledged(int frames);

        /** Nothing more leaves this end. */
        void ended(String reason);
    }

    private final Channel channel;
    private final Station.Timers timers;
    private final boolean controlling;
    private final Listener listener;
    /** When each unacknowledged frame was sent. */
    private final Queue<Long> sentNanos = new ArrayDeque<>();

    private final Queue<CompletableFuture<?>> unkept = new ArrayDeque<>();
    private @Nullable Future<?> ticker;
    /** The confirmation that the peer owes since {@link #askedNanos}. */
    private Apdu.@Nullable Unnumbered awaited;

    private long askedNanos;
    private long heardNanos;
    private int nextSend;
    /** The number that follows the last frame that may be acknowledged, and the one that the peer has been told. */
    private int kept;

    private int told;
    private boolean started;
    private boolean ended;

    private Session(Channel channel, Station.Timers timers, boolean controlling, Listener listener) {
        this.channel = channel;
        this.timers = timers;
        this.controlling = controlling;
        this.listener = listener;
    }

    /** For a channel that is not yet active. */
    static Session attach(Channel channel, Station.Timers timers, boolean controlling, Listener listener) {
        Session session = new Session(channel, timers, controlling, listener);
        channel.pipeline().addLast(new Apdu.Decoder(), session);
        return session;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        heardNanos = System.nanoTime();
        ticker =
                channel.eventLoop().scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        if (controlling) {
            ask(Apdu.Unnumbered.START_ACT, Apdu.Unnumbered.START_CON);
        }
    }

    private void ask(Apdu.Unnumbered request, Apdu.Unnumbered answer) {
        awaited = answer;
        askedNanos = System.nanoTime();
        write(request);
    }

    private void tick() {
        long now = System.nanoTime();
        long t1 = timers.t1().toNanos();
        if ((awaited != null && now - askedNanos > t1) || (!sentNanos.isEmpty() && now - sentNanos.element() > t1)) {
            abort("it did not answer within t1");
        } else if (awaited == null && now - heardNanos > timers.t3().toNanos()) {
            ask(Apdu.Unnumbered.TEST_ACT, Apdu.Unnumbered.TEST_CON);
        }
    }

    /** Whether a frame would leave at once. */
    boolean canSend() {
        return started && !ended && sentNanos.size() < timers.k() && channel.isWritable();
    }

    void send(Asdu asdu) {
        if (!canSend()) {
            throw new IllegalStateException("the window is closed");
        }
        Apdu frame = new Apdu.Information(nextSend, kept, asdu.encode());
        sentNanos.add(System.nanoTime());
        nextSend = (nextSend + 1) % MODULUS;
        told = kept;
        write(frame);
    }

    private void write(Apdu frame) {
        var _ = channel.writeAndFlush(frame.encode()).addListener(written -> {
            if (!written.isSuccess()) {
                // Later, so that whoever sends does not hear of the end in the middle of a step.
                channel.eventLoop().execute(() -> abort(reasonOf(written.cause())));
            }
        });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Apdu frame) {
        heardNanos = System.nanoTime();
        if (ended) {
            return;
        } else if (!channel.isWritable()) {
            abort("it does not read what it is sent");
            return;
        }
        listener.heard();
        switch (frame) {
            case Apdu.Information numbered -> take(numbered);
            case Apdu.Supervisory(int received) -> acknowledgedUpTo(received);
            case Apdu.Unnumbered function -> obey(function);
        }
    }

    private void take(Apdu.Information frame) {
        int expected = (kept + unkept.size()) % MODULUS;
        if (!started || frame.send() != expected || unkept.size() >= MOST_UNKEPT) {
            abort("it sent frame " + frame.send()
                    + (started ? " where " + expected + " was due" : " before the start"));
            return;
        }
        acknowledgedUpTo(frame.received());
        if (!ended) {
            CompletableFuture<?> keeping = listener.received(frame.asdu());
            unkept.add(keeping);
            var _ = keeping.whenCompleteAsync((_, _) -> acknowledgeKept(), channel.eventLoop());
        }
    }

    /** At once, which is within any t2 and w. */
    private void acknowledgeKept() {
        while (!unkept.isEmpty() && unkept.element().isDone()) {
            if (unkept.element().isCompletedExceptionally()) {
                abort("its events could not be kept");
                return;
            }
            var _ = unkept.remove();
            kept = (kept + 1) % MODULUS;
        }
        if (told != kept && !ended) {
            told = kept;
            write(new Apdu.Supervisory(kept));
        }
    }

    private void acknowledgedUpTo(int received) {
        int frames = Math.floorMod(received - nextSend + sentNanos.size(), MODULUS);
        if (frames > sentNanos.size()) {
            abort("it acknowledged a frame that was never sent");
        } else if (frames > 0) {
            IntStream.range(0, frames).forEach(_ -> sentNanos.remove());
            listener.acknowledged(frames);
        }
    }

    private void obey(Apdu.Unnumbered function) {
        boolean starts = controlling
                ? function == Apdu.Unnumbered.START_CON && awaited == function
                : function == Apdu.Unnumbered.START_ACT;
        if (function == awaited) {
            awaited = null;
        } else if (function == Apdu.Unnumbered.TEST_ACT) {
            write(Apdu.Unnumbered.TEST_CON);
        } else if (starts) {
            write(Apdu.Unnumbered.START_CON);
        } else if (function == Apdu.Unnumbered.STOP_ACT && !controlling) {
            started = false;
            write(Apdu.Unnumbered.STOP_CON);
        }
        if (starts) {
            started = true;
            listener.started(this);
        }
    }

    /** Resets the connection. After an ordinary close, the kernel would go on resending a command. */
    void abort(String reason) {
        if (ended) {
            return;
        }
        ended = true;
        if (ticker != null) {
            ticker.cancel(false);
        }
        // Past TLS, which would first try to say goodbye.
        ChannelHandlerContext first = channel.pipeline().firstContext();
        var _ = first == null ? channel.close() : first.close();
        listener.ended(reason);
    }

    static String reasonOf(Throwable failure) {
        Throwable cause =
                failure instanceof DecoderException && failure.getCause() != null ? failure.getCause() : failure;
        return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        abort(reasonOf(failure));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        abort("it closed the connection");
    }
}
