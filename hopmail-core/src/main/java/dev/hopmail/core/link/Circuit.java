package dev.hopmail.core.link;

import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.link.TrunkFrame.Carriage;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Frame.Priority;
import dev.hopmail.core.node.Identity;

/**
 * One half of a link between members of different groups, by way of their servers' {@link Exchange}s. It sends only a
 * window ahead of what the other member has taken in, so a slow member fills nothing that others share.
 */
final class Circuit extends StreamLink {
    record Key(String server, int group) {}

    // In fragments: 4 MiB for each of the two lanes of data, and credit for every 64 KiB.
    private static final int WINDOW = 256;
    private static final int CREDIT_STEP = 4;

    // What found no company here may yet find some among the other circuits to that server.
    static final long PATIENT_GAP_NANOS = 10_000_000;
    private static final byte[] NO_BYTES = {};

    final Key key;
    private final LinkOwner owner;
    private final Circuits circuits;
    private final Identity peer;
    private final long half;
    private final long windowBytes;
    private final long creditStepBytes;
    private final FrameQueue.Sink sink = this::consign;
    private final long[] read = new long[Priority.values().length];
    private long otherHalf;
    private long ordinaryCredited;
    private long bulkCredited;
    private long ordinaryReported;
    private long bulkReported;
    private boolean due;
    private long trunkWaitNanos = Frame.LEISURE_NANOS;
    private boolean ended;

    Circuit(LinkOwner owner, Circuits circuits, Key key, long half) {
        super(owner);
        this.owner = owner;
        this.circuits = circuits;
        this.key = key;
        this.half = half;
        peer = new Identity(Identity.Role.SERVER, key.server());
        windowBytes = (long) WINDOW * owner.fragmentBytes();
        creditStepBytes = (long) CREDIT_STEP * owner.fragmentBytes();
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
    public boolean ended() {
        return ended;
    }

    /**
     * Only a patient frame waits here. Others wait for a gap on the trunk, where all circuits to that server share a packet. So does one
     * at leisure, unless that would take patient ones along early.
     */
    @Override
    public void send(Frame frame, long mayWaitNanos) {
        if (mayWaitNanos < Frame.LEISURE_NANOS) {
            long gapNanos = frame.patient() ? Math.max(PATIENT_GAP_NANOS, mayWaitNanos) : mayWaitNanos;
            trunkWaitNanos = Math.min(trunkWaitNanos, gapNanos);
            super.send(frame, 0);
        } else if (queue.bytes() > 0 || due) {
            super.send(frame, mayWaitNanos);
        } else {
            super.send(frame, 0);
            writeSoon();
        }
    }

    @Override
    protected void writeSoon() {
        if (!due) {
            due = true;
            circuits.writeSoon(this);
        }
    }

    /** Passes on what it has credit for, and any credit that it owes. */
    void write() {
        boolean more = !ended;
        while (more) {
            more = queue.take(sink, ordinaryInFlight() < windowBytes, bulkInFlight() < windowBytes);
        }
        if (!ended && owesCredit()) {
            consign(Priority.CONTROL, NO_BYTES, 0, 0);
        }
        due = false;
        trunkWaitNanos = Frame.LEISURE_NANOS;
        backlogFell();
    }

    private void consign(Priority lane, byte[] bytes, int offset, int length) {
        ordinaryReported = read[Priority.ORDINARY.ordinal()];
        bulkReported = read[Priority.BULK.ordinal()];
        Slice slice = new Slice(bytes, offset, length);
        circuits.consign(
                key.server(),
                new Carriage(ends(), lane, queue.taken(lane) - length, ordinaryReported, bulkReported, slice),
                trunkWaitNanos);
    }

    private TrunkFrame.Ends ends() {
        return new TrunkFrame.Ends(circuits.group, key.group(), half, otherHalf);
    }

    /** Bulk is credited at once, since frames are held behind it until then. */
    private boolean owesCredit() {
        return read[Priority.BULK.ordinal()] > bulkReported
                || read[Priority.ORDINARY.ordinal()] - ordinaryReported >= creditStepBytes;
    }

    private long ordinaryInFlight() {
        return queue.taken(Priority.ORDINARY) - ordinaryCredited;
    }

    private long bulkInFlight() {
        return queue.taken(Priority.BULK) - bulkCredited;
    }

    /** The last step's bytes may never be credited, and must not look like a backlog for ever. */
    @Override
    protected long unwrittenBytes() {
        return bulkInFlight() + Math.max(0, ordinaryInFlight() - creditStepBytes);
    }

    /** Whether a frame that came with these ends is from this circuit's other half. */
    boolean joins(TrunkFrame.Ends ends) {
        return otherHalf == 0 ? ends.toHalf() == half : ends.fromHalf() == otherHalf;
    }

    /** Whether it has yet to hear from any other half. */
    boolean unjoined() {
        return otherHalf == 0;
    }

    void received(Carriage carriage) {
        otherHalf = carriage.ends().fromHalf();
        int lane = carriage.priority().ordinal();
        if (carriage.offset() != read[lane]) {
            fail();
            return;
        }
        Slice bytes = carriage.bytes();
        read[lane] += bytes.length();
        boolean credited = carriage.ordinaryRead() > ordinaryCredited || carriage.bulkRead() > bulkCredited;
        ordinaryCredited = Math.max(ordinaryCredited, carriage.ordinaryRead());
        bulkCredited = Math.max(bulkCredited, carriage.bulkRead());
        if (credited) {
            queue.confirm(bulkCredited);
            backlogFell();
        }
        if (owesCredit() || (credited && queue.bytes() > 0 && !holding())) {
            trunkWaitNanos = 0;
            writeSoon();
        }
        reader.lend(bytes.array(), bytes.from(), bytes.length());
        readFrames();
        reader.keepRest();
    }

    @Override
    protected void refuse(String cause) {
        owner.warn("closed a link with " + key.server() + ": " + cause);
        close();
        owner.execute(() -> owner.node().closed(this));
    }

    /** Ends it, and tells both members. */
    void fail() {
        if (!ended) {
            close();
            owner.node().closed(this);
        }
    }

    @Override
    public void close() {
        if (!ended) {
            ended = true;
            circuits.forget(this);
            circuits.consign(key.server(), new TrunkFrame.Hangup(ends()), 0);
        }
    }
}
