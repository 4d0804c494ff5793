package dev.hopmail.runtime.net;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.node.Carriage;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.parcel.ParcelFrame;

/**
 * A link between members of different groups, by way of their servers' {@link Exchange}s. Parcels' pieces keep their
 * order, and so do the other frames, but either may pass the other. On its node's thread.
 */
final class Circuit implements Link {
    record Key(String server, int group) {}

    private static final Codec<Frame> FRAMES = Codec.of(Frame.class);
    private static final int SMALL_BYTES = 1 << 10;
    private static final int FULL_BYTES = 128 << 10;
    private static final int BULKY_BYTES = 64 << 10;

    // Among many servers each link is nearly idle, and acknowledgments would be half of all packets.
    private static final long PATIENCE_NANOS = 25_000_000;

    // Mail follows a bulky letter as freight for this long. If it passed that letter, both would be sent again.
    private static final long FOLLOW_NANOS = 10_000_000_000L;

    final Key key;
    private final NodeLoop loop;
    private final Exchange exchange;
    private final Identity peer;
    private Out out = new Out(SMALL_BYTES);
    private long heldSince;
    private boolean followsBulk;
    private long bulkAt;
    private boolean urgent;
    private boolean ended;

    Circuit(NodeLoop loop, Exchange exchange, Key key) {
        this.loop = loop;
        this.exchange = exchange;
        this.key = key;
        peer = new Identity(Identity.Role.SERVER, key.server());
    }

    @Override
    public Identity peer() {
        return peer;
    }

    @Override
    public int peerGroup() {
        return key.group();
    }

    @Override
    public void send(Frame frame) {
        if (ended) {
            return;
        }
        if (frame instanceof ParcelFrame.Piece) {
            consign(exchange.freight, FRAMES.encode(frame));
            return;
        }
        int before = out.size();
        FRAMES.write(out, frame);
        if (out.size() - before >= BULKY_BYTES) {
            followsBulk = true;
            bulkAt = loop.nanos();
        }
        if (out.size() >= FULL_BYTES) {
            cut();
        } else if (!frame.patient() || out.size() > SMALL_BYTES) {
            if (!urgent) {
                urgent = true;
                loop.circuits().cutSoon(this);
            }
        } else if (before == 0) {
            heldSince = loop.nanos();
            loop.circuits().reviewLater();
        }
    }

    /** Says whether it still holds patient frames. */
    boolean review(long now) {
        if (now - heldSince >= PATIENCE_NANOS) {
            cut();
        }
        return out.size() > 0;
    }

    /** Passes on what has been sent. */
    void cut() {
        urgent = false;
        int size = out.size();
        if (size > 0) {
            followsBulk = followsBulk && loop.nanos() - bulkAt < FOLLOW_NANOS;
            consign(followsBulk ? exchange.freight : exchange.mail, out.toBytes());
            out = out.array().length > 8L * (size + SMALL_BYTES) ? new Out(size + SMALL_BYTES) : out;
            out.clear();
        }
    }

    private void consign(Trunks trunks, byte[] frames) {
        trunks.consign(key.server(), new Carriage(loop.group(), key.group(), frames));
        loop.circuits().dispatchSoon(trunks);
    }

    void received(byte[] frames) {
        for (In in = new In(frames); in.hasMore() && !ended; ) {
            try {
                loop.deliver(this, FrameReader.read(FRAMES, in));
            } catch (MalformedException e) {
                loop.network().warn(key.server() + " sent a malformed frame: " + e.getMessage());
                fail();
            }
        }
    }

    @Override
    public long backlogBytes() {
        return out.size() + exchange.mail.backlogBytes(key.server());
    }

    void fail() {
        if (!ended) {
            close();
            loop.node().closed(this);
        }
    }

    @Override
    public void whenDrained(long bytes, Runnable task) {
        loop.schedule(1_000_000, () -> {
            if (!ended && backlogBytes() <= bytes) {
                task.run();
            } else if (!ended) {
                whenDrained(bytes, task);
            }
        });
    }

    @Override
    public void close() {
        if (!ended) {
            cut();
            ended = true;
            loop.circuits().forget(this);
        }
    }
}
