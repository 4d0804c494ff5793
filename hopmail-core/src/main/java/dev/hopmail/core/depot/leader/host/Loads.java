package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.parcel.PieceWindow;
import dev.hopmail.core.parcel.Pieces;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.WorkingCopy;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Working copies on their way to hosts. Each is a whole copy of its agent's state, so it is made only once there is room. */
final class Loads {
    private static final int SMALL_BYTES = 16 << 10;
    private static final int BACKLOG_BYTES = 1 << 20;
    // About 350 Mbit/s. Faster, pieces that the host has yet to take could queue below the socket, where every other
    // link of the server waits too.
    private static final long PIECE_NANOS = 3_000_000;
    private static final int PIECES_AT_ONCE = 4;

    /** One host's share. */
    private static final class Line {
        final ArrayDeque<Loading> waiting = new ArrayDeque<>();
        long bytes;
    }

    private final GroupContext<?> context;
    private final Consumer<Resident> onLoaded;
    // Those of more than one piece, by attachment.
    private final Map<Long, Loading> underWay = new HashMap<>();
    // Hosts with loads that wait or are under way. The one that has waited longest for a turn is first.
    private final LinkedHashMap<HostSession, Line> lines = new LinkedHashMap<>();
    private final Map<Uplinks.Uplink, LineProbe> probes = new WeakHashMap<>();
    // Small copies need no room, and wait only for their line's probe.
    private final Map<Uplinks.Uplink, ArrayDeque<Loading>> small = new LinkedHashMap<>();
    private long bytes;

    Loads(GroupContext<?> context, Consumer<Resident> onLoaded) {
        this.context = context;
        this.onLoaded = onLoaded;
    }

    void add(Resident agent, HostSession session, Uplinks.Uplink uplink) {
        Loading loading = new Loading(agent, session, uplink);
        if (agent.memory().bytes() <= Math.min(SMALL_BYTES, context.tuning().pieceBytes())) {
            small.computeIfAbsent(uplink, _ -> new ArrayDeque<>(1)).add(loading);
            beginSmall(uplink);
        } else {
            lines.computeIfAbsent(session, _ -> new Line()).waiting.add(loading);
            beginLarge();
        }
    }

    /** Begins as many as there is room for, taking hosts in turn. */
    void admit() {
        if (!small.isEmpty()) {
            List.copyOf(small.keySet()).forEach(this::beginSmall);
        }
        beginLarge();
    }

    private void beginLarge() {
        while (!lines.isEmpty() && beginOne()) {}
    }

    /** One after another. */
    private void beginSmall(Uplinks.Uplink uplink) {
        for (ArrayDeque<Loading> waiting; (waiting = small.get(uplink)) != null; ) {
            Loading first = waiting.element();
            if (first.wanted() && first.pieces != null) {
                return;
            } else if (first.wanted() && first.sentBytes == 0) {
                first.begin(null);
            } else if (waiting.remove(first) && waiting.isEmpty()) {
                small.remove(uplink);
            }
        }
    }

    private boolean beginOne() {
        long room = context.headroom().transit();
        lines.values().removeIf(line -> {
            while (!line.waiting.isEmpty() && !line.waiting.element().wanted()) {
                line.waiting.remove();
            }
            return line.waiting.isEmpty() && line.bytes == 0;
        });
        for (Map.Entry<HostSession, Line> each : lines.entrySet()) {
            Line line = each.getValue();
            Loading next = line.waiting.peek();
            // A slow host takes at most half of the room.
            if (next != null
                    && next.uplink.link.backlogBytes() < BACKLOG_BYTES
                    && (line.bytes == 0 || probeOf(next.uplink) == null)
                    && (line.bytes == 0 || line.bytes + next.agent.memory().bytes() <= room / 2)) {
                long size = next.agent.memory().bytes();
                if (size > context.tuning().pieceBytes() && bytes > 0 && bytes + size > room) {
                    continue;
                }
                lines.putLast(each.getKey(), line);
                line.waiting.remove().begin(line);
                return true;
            }
        }
        return false;
    }

    /** Null once the line has proved wide. A host of the release before does not answer every piece. */
    private @Nullable LineProbe probeOf(Uplinks.Uplink uplink) {
        if (!Feature.BOUNDED_LISTS.existsAt(uplink.link.peerRelease().newest())) {
            return null;
        }
        LineProbe probe = probes.computeIfAbsent(
                uplink,
                _ -> new LineProbe(context.tuning().pieceBytes(), context.env().nanos()));
        return probe.over(context.env().nanos()) ? null : probe;
    }

    void tookPiece(HostSession session, long attachment) {
        LineProbe probe = probes.get(session.uplink);
        if (probe != null) {
            probe.answered(context.env().nanos());
        }
        Loading loading = underWay.get(attachment);
        if (loading != null && loading.session == session) {
            loading.taken();
        }
        if (session.uplink != null) {
            beginSmall(session.uplink);
        }
    }

    /** So that it delays nobody's mail, a piece goes only within its window, or else at a steady rate and onto an idle link. */
    private final class Loading {
        final Resident agent;
        final HostSession session;
        final Uplinks.Uplink uplink;
        private final long attachment;
        private final PieceWindow window = new PieceWindow(1);
        private @Nullable Pieces pieces;
        private @Nullable Line charged;
        private long startNanos;
        private int sentBytes;
        /** Whole pieces, on a wide line. */
        private int sent;

        Loading(Resident agent, HostSession session, Uplinks.Uplink uplink) {
            this.agent = agent;
            this.attachment = agent.attachment;
            this.session = session;
            this.uplink = uplink;
        }

        void begin(@Nullable Line line) {
            context.count(Counter.AGENTS_LOADED);
            pieces = new Pieces(
                    WorkingCopy.class,
                    agent.workingCopy(),
                    agent.memory().bytes(),
                    context.tuning().pieceBytes());
            startNanos = context.env().nanos();
            charged = line;
            charge(pieces.bytes());
            proceed();
        }

        private void charge(long more) {
            if (charged != null) {
                charged.bytes += more;
                bytes += more;
            }
        }

        private void proceed() {
            if (pieces != null && !wanted()) {
                end(pieces);
            }
            if (pieces != null
                    && !sentInProbe(pieces)
                    && (sent == 0
                            || uplink.link.backlogBytes() < context.tuning().pieceBytes())) {
                // A busy leader comes by late, and makes up for it.
                long due = 1 + (context.env().nanos() - startNanos) / PIECE_NANOS;
                sendUpTo(pieces, Math.clamp(due, sent + 1L, (long) sent + PIECES_AT_ONCE));
            }
            if (pieces != null) {
                underWay.put(attachment, this);
                context.env().schedule(PIECE_NANOS, this::proceed);
            }
        }

        void taken() {
            if (pieces == null || !wanted() || sentInProbe(pieces)) {
                return;
            }
            window.answered(context.env().nanos());
            while (window.open() && pieces != null && wanted()) {
                sendUpTo(pieces, sent + 1L);
            }
        }

        boolean wanted() {
            return agent.session instanceof AgentSession stay
                    && stay.host == session
                    && agent.attachment == attachment
                    && session.uplink == uplink
                    && uplink.open;
        }

        private void sendUpTo(Pieces copy, long count) {
            for (; sent < count && pieces != null; sent++) {
                window.sent(context.env().nanos());
                send(copy, copy.slice(sentBytes, context.tuning().pieceBytes()));
            }
        }

        /** Says whether the line's probe decides, and if so sends what that allows. */
        private boolean sentInProbe(Pieces copy) {
            LineProbe probe = probeOf(uplink);
            boolean whole = charged == null
                    && sentBytes == 0
                    && copy.bytes() <= context.tuning().pieceBytes();
            if (probe != null
                    && whole
                    && probe.spares(copy.bytes(), context.env().nanos())) {
                return false;
            }
            while (probe != null && pieces != null && probe.nextBytes() > 0) {
                startNanos = context.env().nanos();
                // A copy that came in one piece would get no answer.
                Slice piece = copy.slice(sentBytes, Math.min(probe.nextBytes(), copy.bytes() - 1));
                probe.sent(piece.length(), startNanos);
                send(copy, piece);
            }
            return probe != null;
        }

        private void send(Pieces copy, Slice piece) {
            session.send(new DepotFrame.Load(attachment, copy.bytes(), piece));
            sentBytes += piece.length();
            if (sentBytes == copy.bytes()) {
                end(copy);
                onLoaded.accept(agent);
            }
        }

        private void end(Pieces copy) {
            underWay.remove(attachment, this);
            charge(-copy.bytes());
            pieces = null;
        }
    }
}
