package dev.hopmail.runtime.net;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;

/** A link between members of different groups, by way of their servers' {@link Exchange}s. On its node's thread. */
final class Circuit implements Link {
    record Key(Exchange.Trunk trunk, int group) {}

    private static final Codec<Frame> FRAMES = Codec.of(Frame.class);
    private static final int SMALL_BYTES = 1 << 10;
    private static final int FULL_BYTES = 128 << 10;

    // Among many servers each link is nearly idle, and acknowledgments would be half of all packets.
    private static final long PATIENCE_NANOS = 25_000_000;

    final Key key;
    private final NodeLoop loop;
    private final Circuits circuits;
    private Out out = new Out(SMALL_BYTES);
    private long heldSince;
    private boolean urgent;
    private boolean ended;

    Circuit(NodeLoop loop, Circuits circuits, Key key) {
        this.loop = loop;
        this.circuits = circuits;
        this.key = key;
    }

    @Override
    public Identity peer() {
        return key.trunk().server;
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
        boolean first = out.size() == 0;
        FRAMES.write(out, frame);
        if (out.size() >= FULL_BYTES) {
            cut();
        } else if (!frame.patient() || out.size() > SMALL_BYTES) {
            if (!urgent) {
                urgent = true;
                circuits.cutSoon(this);
            }
        } else if (first) {
            heldSince = loop.nanos();
            circuits.reviewLater();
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
            circuits.consign(key, out.toBytes());
            out = out.array().length > 8 * (size + SMALL_BYTES) ? new Out(size + SMALL_BYTES) : out;
            out.clear();
        }
    }

    void received(byte[] frames) {
        for (In in = new In(frames); in.hasMore() && !ended; ) {
            try {
                loop.deliver(this, FrameReader.read(FRAMES, in));
            } catch (MalformedException e) {
                loop.network().warn(peer().name() + " sent a malformed frame: " + e.getMessage());
                fail();
            }
        }
    }

    @Override
    public long backlogBytes() {
        return out.size() + key.trunk().backlogBytes;
    }

    void fail() {
        if (!ended) {
            close();
            loop.node().closed(this);
        }
    }

    @Override
    public void close() {
        if (!ended) {
            cut();
            ended = true;
            circuits.forget(this);
        }
    }
}
