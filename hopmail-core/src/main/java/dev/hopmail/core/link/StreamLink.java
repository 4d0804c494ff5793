package dev.hopmail.core.link;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.node.Canvass;
import dev.hopmail.core.node.FailoverHistory;
import dev.hopmail.core.node.Failovers;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.FrameBytes;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Levels;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Pledges;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A link over anything that carries bytes. A subclass empties {@link #queue} and fills {@link #reader}. */
public abstract class StreamLink implements Link {
    private static final long RECEIPT_NANOS = 250_000_000;
    // More than this is worth a packet, and a window may be waiting for it.
    private static final int MOST_HELD_BYTES = 4 << 10;
    /** Far over a caller's, since commands and agents wait there too, and a host that is not read gets no lease. */
    private static final long MOST_UNREAD_HOST_BYTES = 32 << 20;

    private static final long WATCH_NANOS = 30_000_000_000L;
    private static final long NEVER = Long.MIN_VALUE;

    private record Waiter(long bytes, Runnable task) {}

    protected final FrameQueue queue;
    protected final FrameReader reader;
    private final LinkOwner owner;
    private final Levels levels;
    private final Failovers failovers;
    private final List<Waiter> waiters = new ArrayList<>(0);
    private long receiptAt;
    private long lastPacketAt;
    private long heldUntil = NEVER;
    private long wakeAt = NEVER;
    private int levelTold;
    private int levelHeard;
    private FailoverHistory failoversTold = FailoverHistory.NONE;
    private Canvass canvassTold = Canvass.NONE;
    // The two reasons to read nothing.
    private boolean awaitsPeer;
    private boolean heldByNode;

    private boolean watchesForSplit;
    private boolean excusing;
    private boolean heard;

    protected StreamLink(LinkOwner owner) {
        this.owner = owner;
        levels = owner.levels();
        failovers = owner.eras().failovers();
        reader = new FrameReader(
                owner::readsInPlace,
                () -> Math.min(
                        Math.max(levels.current(), level()), peerRelease().newest()),
                () -> peer().role().mostFrameItems());
        queue = new FrameQueue(owner.fragmentBytes());
        receiptAt = owner.nanos() - RECEIPT_NANOS;
        lastPacketAt = receiptAt;
    }

    public abstract boolean ended();

    /** Something has joined the queue. */
    protected abstract void writeSoon();

    /** What has left the queue and still counts as backlog. */
    protected abstract long unwrittenBytes();

    /** Ends the link, for a reason that an operator should hear of. */
    protected abstract void refuse(String cause);

    /** {@link #paused} has changed. */
    protected void pauseChanged() {}

    @Override
    public final void send(Frame frame) {
        send(frame, 0);
    }

    @Override
    public void sendSpaced(Frame frame, long gapNanos) {
        send(frame, gapNanos == 0 ? 0 : Math.max(0, lastPacketAt + gapNanos - owner.nanos()));
    }

    @Override
    public void send(Frame frame, long mayWaitNanos) {
        if (ended()) {
            return;
        }
        boolean first = queue.bytes() == 0;
        // Read once, so that the frame needs no more than the peer has been told. A link keeps its era's level.
        int known = Math.max(levels.known(), levelTold);
        if (known != levelTold && !tell(known)) {
            return;
        }
        tellFailovers();
        long waitNanos = frame.patient() ? Frame.PATIENCE_NANOS : mayWaitNanos;
        int length = queue.add(frame, levelFor(frame, known));
        owner.sent(frame, length);
        if (length > Frame.MAX_BYTES) {
            refuse("its " + frame.getClass().getSimpleName() + " of " + length + " bytes is too big to send");
        } else if (waitNanos > 0 && (first || holding()) && queue.bytes() <= MOST_HELD_BYTES) {
            long until = owner.nanos() + waitNanos;
            heldUntil = first || until - heldUntil < 0 ? until : heldUntil;
            wakeIn(waitNanos, until);
        } else if (first || holding()) {
            release();
        } else {
            writeSoon();
        }
    }

    private void release() {
        lastPacketAt = owner.nanos();
        heldUntil = NEVER;
        writeSoon();
    }

    /** Says that this process has reached that level, or ends the link if the peer cannot follow. */
    private boolean tell(int level) {
        if (levels.outgrown(peer(), peerRelease())) {
            leaveBehind(levels.tooOld(peer(), peerRelease()));
            return false;
        }
        levelTold = level;
        // A client that is one behind is told of no level that it lacks.
        queue.addLevel(Math.min(level, peerRelease().newest()));
        return true;
    }

    /** Queues what the peer has not been told, and says whether there was any. A server's level precedes it on the link. */
    @SuppressWarnings("ReferenceEquality")
    private boolean tellFailovers() {
        FailoverHistory history = failovers.history();
        if (history == failoversTold) {
            return false;
        }
        int level = failovers.ofServer() ? Math.min(levelTold, peerRelease().newest()) : levelHeard;
        if (!Feature.FAILOVER.existsAt(level)) {
            return false;
        }
        failoversTold = history;
        queue.add(new FailoverNews.Known(history), level);
        return true;
    }

    /** As {@link dev.hopmail.core.node.Env#canvassHosts}. Each host is asked once on a link. */
    public final void canvassHost() {
        Canvass canvass = failovers.pledges().open();
        if (toHost() && heard && !canvass.equals(Canvass.NONE) && !canvass.equals(canvassTold)) {
            canvassTold = canvass;
            send(new FailoverNews.Ask(canvass));
        }
    }

    private void take(FailoverNews news) {
        Pledges pledges = failovers.pledges();
        switch (news) {
            case FailoverNews.Known(FailoverHistory theirs) -> take(theirs);
            case FailoverNews.Ask(Canvass canvass)
            when !failovers.ofServer() -> {
                var _ = pledges.answer(canvass, failovers.history())
                        .thenAccept(given -> owner.execute(() -> send(new FailoverNews.Pledge(canvass, given))));
            }
            case FailoverNews.Pledge(Canvass canvass, boolean given)
            when toHost() -> pledges.heard(peer().name(), canvass, given);
            default -> refuse("it has no say in a failover");
        }
    }

    private void take(FailoverHistory theirs) {
        failovers.heard(peer().role(), theirs);
        answerWithFailovers();
        if (!watchesForSplit) {
            // No later frame may follow: a client may have nothing more to ask, and a split server's members stand
            // still.
            watchesForSplit = true;
            cancelOnceEnded(failovers.onSplit(() -> owner.execute(this::answerWithFailovers)));
        }
    }

    private void cancelOnceEnded(Runnable cancel) {
        owner.schedule(WATCH_NANOS, ended() ? cancel : () -> cancelOnceEnded(cancel));
    }

    /** At once, since a client may never send another frame. */
    private void answerWithFailovers() {
        if (!ended() && tellFailovers()) {
            release();
        }
    }

    /** Ends the link to a peer that is too old. */
    protected void leaveBehind(String cause) {
        refuse(cause);
    }

    /** A call is judged by its receiver, since its sender may not have heard of the level yet. */
    private int levelFor(Frame frame, int known) {
        int level = Math.max(known, levels.release().oldest());
        if (frame instanceof CallFrame.Return) {
            return Math.min(level, peerRelease().newest());
        }
        return frame instanceof CallFrame.Call ? levels.release().newest() : level;
    }

    @Override
    public final int level() {
        return Math.max(levelHeard, levels.release().oldest());
    }

    private void take(LinkLevel said) {
        switch (said) {
            case LinkLevel.EarlyCall(long id, int level) ->
                send(CallFrame.Return.of(
                        id,
                        new ServerAnswer.Refused(
                                Problem.CONFLICT, Levels.notYet("this request", level, levels.current()))));
            // Nobody else's word may end the time in which a cluster can go back.
            case LinkLevel.Reached _ when peer().role() != Identity.Role.SERVER -> {}
            case LinkLevel.Reached(int level) when level > levels.release().newest() -> outpaced(level);
            case LinkLevel.Reached(int level) -> {
                levels.heard(level, owner.era());
                levelHeard = level;
                answerWithFailovers();
            }
        }
    }

    /** The level rose while this link was being dialled. */
    private void outpaced(int level) {
        leaveBehind(Levels.tooOld(
                "this process", levels.release(), level, peerRelease().name()));
    }

    /** Whether all that is queued is waiting for company. */
    protected final boolean holding() {
        return heldUntil != NEVER;
    }

    private void wakeIn(long nanos, long at) {
        if (wakeAt == NEVER || at - wakeAt < 0) {
            wakeAt = at;
            owner.schedule(nanos, () -> wake(at));
        }
    }

    private void wake(long at) {
        if (at != wakeAt) {
            return;
        }
        wakeAt = NEVER;
        if (!holding() || queue.bytes() == 0 || ended()) {
            return;
        }
        long left = heldUntil - owner.nanos();
        if (left > 0) {
            wakeIn(left, heldUntil);
        } else {
            release();
        }
    }

    @Override
    public final long backlogBytes() {
        return ended() ? 0 : queue.bytes() + unwrittenBytes();
    }

    @Override
    public final void whenDrained(long bytes, Runnable task) {
        waiters.add(new Waiter(bytes, task));
        backlogFell();
    }

    protected final void backlogFell() {
        if (waiters.isEmpty()) {
            return;
        }
        long backlog = backlogBytes();
        waiters.removeIf(waiter -> {
            if (backlog <= waiter.bytes) {
                owner.execute(() -> {
                    if (!ended()) {
                        waiter.task.run();
                    }
                });
            }
            return backlog <= waiter.bytes;
        });
    }

    /** Gives the node all that {@link #reader} holds. */
    protected final void readFrames() {
        for (Frame frame = nextFrame(); frame != null; frame = nextFrame()) {
            if (frame instanceof LinkLevel said) {
                take(said);
            } else if (frame instanceof FailoverNews news) {
                take(news);
            } else {
                heard = true;
                deliver(frame);
            }
            // Two servers must not wait for each other. A host always reads, and may be answered for any frame.
            if ((frame instanceof CallFrame.Call || frame instanceof LinkLevel.EarlyCall || toHost()) && swamped()) {
                awaitPeer();
            }
        }
        boolean progress = reader.takeProgress();
        if (reader.takeReceipt() || progress) {
            signOfLife(progress);
        }
    }

    /** Tells the node that the line works. If that is by {@code progress} of the peer's bytes, it tells the peer too. */
    protected final void signOfLife(boolean progress) {
        if (ended()) {
            return;
        }
        if (progress && owner.nanos() - receiptAt >= RECEIPT_NANOS) {
            receiptAt = owner.nanos();
            queue.addReceipt();
            writeSoon();
        }
        heard = true;
        owner.node().arriving(this);
    }

    private void deliver(Frame frame) {
        try {
            owner.deliver(this, frame, reader.lastBytes());
        } catch (MalformedException e) {
            // Any other frame was checked as it was decoded, so the fault is the node's own.
            if (!(frame instanceof FrameBytes)) {
                throw e;
            }
            refuse("it sent a malformed frame: " + e.getMessage());
        }
    }

    private @Nullable Frame nextFrame() {
        try {
            return paused() || ended() ? null : reader.next(peer().role().mostFrameBytes());
        } catch (MalformedException e) {
            refuse("it sent a malformed frame: " + e.getMessage());
            return null;
        }
    }

    private boolean toHost() {
        return peer().role() == Identity.Role.HOST;
    }

    /** The backlog past which it is {@link #swamped}. */
    protected long mostUnreadBytes() {
        return toHost() ? MOST_UNREAD_HOST_BYTES : MOST_UNREAD_ANSWER_BYTES;
    }

    @Override
    public final boolean swamped() {
        return backlogBytes() > mostUnreadBytes();
    }

    @Override
    public final long takeReadWeight() {
        return reader.takeWeight();
    }

    @Override
    public final void hold(boolean held) {
        heldByNode = held;
        if (held) {
            stopReading();
        } else {
            owner.execute(this::readOn);
        }
    }

    private void awaitPeer() {
        awaitsPeer = true;
        stopReading();
        whenDrained(mostUnreadBytes() / 2, () -> {
            awaitsPeer = false;
            readOn();
        });
    }

    private void stopReading() {
        if (ended()) {
            return;
        }
        pauseChanged();
        if (!excusing) {
            excuseSilence();
        }
    }

    private void readOn() {
        readFrames();
        if (!ended()) {
            pauseChanged();
        }
    }

    /** The peer's beats lie unread. So it counts as heard while it is held, or takes what it is sent. */
    private void excuseSilence() {
        excusing = paused() && !ended();
        if (excusing) {
            long before = takenBytes();
            owner.schedule(RECEIPT_NANOS, () -> {
                if (heldByNode || takenBytes() > before) {
                    signOfLife(true);
                }
                excuseSilence();
            });
        }
    }

    private long takenBytes() {
        return Stream.of(Frame.Priority.values()).mapToLong(queue::taken).sum();
    }

    /** Whether its node has asked it to read nothing. */
    protected final boolean heldByNode() {
        return heldByNode;
    }

    /** Whether it wants no more bytes for now. */
    protected final boolean paused() {
        return awaitsPeer || heldByNode;
    }

    /** Whether the node has been given anything from this link. */
    protected final boolean heard() {
        return heard;
    }

    /** Gives back memory that has not been needed since the last call. */
    protected final void trim() {
        queue.trim();
        reader.trim();
    }
}
