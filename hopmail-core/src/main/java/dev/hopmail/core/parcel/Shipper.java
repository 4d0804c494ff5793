package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.RoomLedger.Room;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.store.Footprint;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A leader's work on its outbound channels: sends each parcel until its target has committed it. A piece is sent again only when it is known to be lost. */
public final class Shipper {
    /** On its way a parcel is at its target three times: in pieces, joined, and decoded. */
    public static final int COPIES = 3;

    private static final int CREDIT_BULKY = 3;
    private static final long CREDIT_SMALL_BYTES = 8 << 20;
    private static final int LEAST_WINDOW_PIECES = 8;
    private static final long PATIENCE_NANOS = 500_000_000;
    private static final long MOST_PATIENCE_NANOS = 4_000_000_000L;
    private static final int TICKS_PER_REVIEW = 10;
    private static final int PROBES_PER_REVIEW = 256;

    /** Where a piece ends, and its cost in credit. */
    private record Sent(Position end, long cost) {}

    private static final class Shipment {
        final Parcel parcel;
        final long footprint;
        final Room room;
        final Observer.@Nullable Hop hop;

        @Nullable
        Cutter cutter;

        final PieceQueue<Shipment> queue;

        /** The pieces that have been sent and not yet committed. */
        final ArrayDeque<Sent> unanswered = new ArrayDeque<>(2);

        final PieceWindow window = new PieceWindow(LEAST_WINDOW_PIECES);
        Position committed = Position.START;
        long probeAt;
        long patience = PATIENCE_NANOS;

        Shipment(Parcel parcel, long backlogBytes, Observer.@Nullable Hop hop, PieceQueue<Shipment> queue) {
            this.parcel = parcel;
            this.queue = queue;
            this.footprint = parcel.cargo().footprint() + Math.min(backlogBytes, Parcel.BACKLOG_IN_HEAP_BYTES);
            this.hop = hop;
            this.room = roomFor(footprint, Math.max(0, backlogBytes - Parcel.BACKLOG_IN_HEAP_BYTES));
        }

        Position sent() {
            return unanswered.isEmpty() ? committed : unanswered.getLast().end();
        }

        /** If an earlier leader's pieces have taken the target elsewhere, those that are on their way will not fit. */
        void reached(Position next, long nanos) {
            committed = next;
            while (!unanswered.isEmpty()) {
                window.answered(nanos);
                Sent oldest = unanswered.remove();
                queue.charge(-oldest.cost());
                if (oldest.end().equals(next)) {
                    return;
                }
            }
            window.restart();
        }

        void forgetUnanswered() {
            unanswered.forEach(piece -> queue.charge(-piece.cost()));
            unanswered.clear();
        }

        boolean hasPieceToSend() {
            return window.open() && !sent().isEnd();
        }
    }

    private static final class Debt {
        // Apart, or one large agent would shut out all small ones.
        final PieceQueue<Shipment> small = new PieceQueue<>();
        final PieceQueue<Shipment> large = new PieceQueue<>();

        int parcels;
        int bulky;
        long bulkyBytes;
        long smallBytes;
        long landed;
    }

    private final GroupContext<?> context;
    private final Outbound outbound;
    private final Consumer<Parcel.Id> onLanded;
    private final Map<Parcel.Id, Shipment> shipments = new LinkedHashMap<>();
    private final Map<Integer, Debt> debts = new HashMap<>();
    private long encodedBytes;
    private long ticks;

    /** Resumes every parcel in {@code outbound}. {@code onLanded} must propose the record that removes one. */
    public Shipper(GroupContext<?> context, Outbound outbound, Consumer<Parcel.Id> onLanded) {
        this.context = context;
        this.outbound = outbound;
        this.onLanded = onLanded;
        outbound.parcels().forEach(parcel -> ship(parcel, null));
    }

    public boolean hasCredit(int target, long footprint) {
        return hasCredit(target, footprint, Grant.PARCELS);
    }

    public boolean hasCredit(int target, long footprint, int mostParcels) {
        if (context.unchecked().contains(target)) {
            return false;
        }
        Debt debt = debts.get(target);
        if (bulky(footprint) && !hasRoom(bulkyBytesMoving(), footprint)) {
            return false;
        }
        return debt == null
                || debt.parcels == 0
                || (debt.parcels < mostParcels
                        && (bulky(footprint) ? debt.bulky < CREDIT_BULKY : debt.smallBytes < CREDIT_SMALL_BYTES));
    }

    /** Those for a depot that is out of reach rest, as part of the budget, and must not hold up the others. */
    private long bulkyBytesMoving() {
        return debts.entrySet().stream()
                .filter(debt -> context.connected(debt.getKey()))
                .mapToLong(debt -> debt.getValue().bulkyBytes)
                .sum();
    }

    private boolean hasRoom(long used, long more) {
        return used == 0 || used + more <= context.headroom().transit();
    }

    /**
     * Whether that depot would take one more agent that only asked to go there. Between two that are as pressed as each
     * other hops go freely, or depots that all fell behind while agents were being created would shut each other out.
     */
    public boolean welcomesHop(int target) {
        Debt debt = debts.get(target);
        int granted = context.grantFrom(target).hops();
        // An agent runs while its hop waits, but not while its parcel does.
        return debt == null
                || (debt.small.isEmpty()
                        && (debt.parcels < Math.max(1, granted)
                                || context.grantFrom(context.group()).hops() <= granted));
    }

    /** As {@link Grant#largestBacklog}, by that group's tightest member. In steps, since each change is announced. */
    public static long largestBacklog(GroupContext<?> context) {
        // Members report a least quota, however full their disks are.
        SpillDisk own = context.env().spill();
        long room = Math.max(
                0,
                Math.min(
                        own.quotaBytes() / 8 * 7 - own.usedBytes(),
                        context.headroom().disk().reportedRoomAbove(8)));
        return room & -(Long.highestOneBit(room) / 4);
    }

    /** Whether that depot has disk for so much mail, if the large parcels that are on their way there have as much each. */
    public boolean hasDiskFor(int target, long backlog) {
        Debt debt = debts.get(target);
        return backlog * (1 + (debt == null ? 0 : debt.bulky))
                <= context.grantFrom(target).largestBacklog();
    }

    /** Whether that depot's servers have reserved room for the agent, or need not. The caller must ask again until they have. */
    public boolean hasReserved(int target, String agent, long footprint, long backlog) {
        if (!bulky(footprint)) {
            return true;
        }
        Room room = roomFor(footprint, backlog);
        return isSlight(target, room) || context.headroom().claims().has(target, agent, room);
    }

    private static Room roomFor(long footprint, long backlog) {
        return new Room(COPIES * footprint, backlog);
    }

    /** Whether every depot could send that much at once, and together take little of the room. */
    private boolean isSlight(int target, Room room) {
        Grant grant = context.grantFrom(target);
        int parts = 8 * context.topology().depots().size();
        return room.heap() / COPIES <= grant.largestParcel() / parts && room.disk() <= grant.largestBacklog() / parts;
    }

    /** How many parcels are on their way to that depot. */
    public int parcelsTo(int target) {
        Debt debt = debts.get(target);
        return debt == null ? 0 : debt.parcels;
    }

    /** Becomes true once as many parcels have landed there as are on their way now. */
    public BooleanSupplier whenAllLanded(int target) {
        Debt debt = debts.computeIfAbsent(target, _ -> new Debt());
        long all = debt.landed + debt.parcels;
        return () -> debt.landed >= all || debt.parcels == 0;
    }

    /** Whether a parcel of that footprint needs one of the few credits for large ones. */
    public boolean bulky(long footprint) {
        return footprint > Footprint.AGENT + 4L * context.tuning().pieceBytes();
    }

    /**
     * Takes credit for the parcel whose record has just been proposed, until that commits. Otherwise every agent that
     * waits would leave on the same free credit.
     */
    public void reserve(int target, long footprint) {
        charge(target, footprint, 1);
        context.afterCommit(() -> charge(target, footprint, -1));
    }

    private void charge(int target, long footprint, int parcels) {
        Debt debt = debts.computeIfAbsent(target, _ -> new Debt());
        debt.parcels += parcels;
        if (bulky(footprint)) {
            debt.bulky += parcels;
            debt.bulkyBytes += parcels * footprint;
        } else {
            debt.smallBytes += parcels * footprint;
        }
    }

    public void ship(Parcel parcel, Observer.@Nullable Hop hop) {
        Backlog backlog = outbound.backlog(parcel.id());
        long backlogBytes = backlog == null ? 0 : backlog.footprint();
        Debt debt = debts.computeIfAbsent(parcel.id().group(), _ -> new Debt());
        boolean large =
                parcel.cargo().footprint() + backlogBytes > context.tuning().pieceBytes();
        Shipment shipment = new Shipment(parcel, backlogBytes, hop, large ? debt.large : debt.small);
        shipments.put(parcel.id(), shipment);
        charge(parcel.id().group(), shipment.footprint, 1);
        pump(shipment);
    }

    private void pump(Shipment shipment) {
        Parcel parcel = shipment.parcel;
        Invariant.check(outbound.has(parcel.id()), "a parcel keeps its backlog while it is shipped");
        shipment.probeAt = context.env().nanos() + shipment.patience;
        if (!context.mayShipTo(parcel.id().group())) {
            return;
        }
        if (shipment.cutter == null) {
            // A new leader may find more parcels than it would have let go. Each review tries again.
            if (bulky(shipment.footprint) && !hasRoom(encodedBytes, shipment.footprint)) {
                return;
            }
            encodedBytes += bulky(shipment.footprint) ? shipment.footprint : 0;
            shipment.cutter = new Cutter(parcel.cargo(), outbound.backlog(parcel.id()));
        }
        if (shipment.hasPieceToSend()) {
            shipment.queue.add(shipment);
        }
        serve(parcel.id().group(), shipment.queue);
    }

    private void serve(int target, PieceQueue<Shipment> queue) {
        if (!queue.isEmpty() && context.mayShipTo(target)) {
            queue.serve(context.grantFrom(target).mailBytes(), this::sendPiece);
        }
    }

    private boolean sendPiece(Shipment shipment) {
        if (shipment.cutter == null || !shipment.hasPieceToSend()) {
            return false;
        }
        Parcel parcel = shipment.parcel;
        Position from = shipment.sent();
        Cutter.Cut cut = shipment.cutter.cut(from, context.tuning().pieceBytes());
        ParcelFrame.Piece piece = new ParcelFrame.Piece(
                parcel.id().number(),
                from,
                cut.to(),
                cut.fragments(),
                from.equals(Position.START) ? shipment.hop : null,
                Codec.FIRST_LEVEL,
                parcel.cargo().timed() ? context.steady() : null);
        long now = context.env().nanos();
        shipment.unanswered.add(new Sent(cut.to(), piece.cost()));
        shipment.queue.charge(piece.cost());
        shipment.window.sent(now);
        shipment.probeAt = now + shipment.patience;
        context.send(parcel.id().group(), piece);
        return shipment.hasPieceToSend();
    }

    private void dropEncoding(Shipment shipment) {
        if (shipment.cutter != null && bulky(shipment.footprint)) {
            encodedBytes -= shipment.footprint;
            shipment.cutter = null;
        }
    }

    public void acknowledged(int target, ParcelFrame.Have have) {
        Parcel.Id id = new Parcel.Id(target, have.number());
        Shipment shipment = shipments.get(id);
        if (shipment == null) {
            return;
        }
        if (have.next().isEnd()) {
            shipments.remove(id);
            shipment.forgetUnanswered();
            shipment.queue.remove(shipment);
            charge(target, shipment.footprint, -1);
            dropEncoding(shipment);
            debts.computeIfAbsent(target, _ -> new Debt()).landed++;
            onLanded.accept(id);
            serve(target, shipment.queue);
        } else if (shipment.committed.before(have.next())) {
            shipment.reached(have.next(), context.env().nanos());
            shipment.patience = PATIENCE_NANOS;
            pump(shipment);
        }
    }

    public void missing(int target, ParcelFrame.Missing missing) {
        Shipment shipment = shipments.get(new Parcel.Id(target, missing.number()));
        if (shipment != null) {
            if (shipment.committed.before(missing.next())) {
                shipment.reached(missing.next(), context.env().nanos());
            }
            repeat(shipment);
        }
    }

    public void leaderChanged(int target) {
        for (Shipment shipment : shipments.values()) {
            if (shipment.parcel.id().group() == target) {
                repeat(shipment);
            }
        }
    }

    public void tick() {
        // A grant may have grown.
        if (!shipments.isEmpty()) {
            debts.forEach((target, debt) -> {
                serve(target, debt.small);
                serve(target, debt.large);
            });
        }
        if (++ticks % TICKS_PER_REVIEW != 0) {
            return;
        }
        long now = context.env().nanos();
        int probes = 0;
        for (Shipment shipment : shipments.values()) {
            Parcel.Id id = shipment.parcel.id();
            if (bulky(shipment.footprint) && !isSlight(id.group(), shipment.room)) {
                context.headroom()
                        .claims()
                        .keep(id.group(), shipment.parcel.cargo().name(), shipment.room);
            }
            if (!context.connected(id.group())) {
                dropEncoding(shipment);
            } else if (shipment.cutter == null && hasRoom(encodedBytes, shipment.footprint)) {
                pump(shipment);
            } else if (now - shipment.probeAt >= 0
                    && !(shipment.unanswered.isEmpty() && shipment.queue.has(shipment))
                    && probes++ < PROBES_PER_REVIEW
                    && context.spendCredit(id.group(), Credits.OVERHEAD_BYTES)) {
                shipment.patience = Math.min(2 * shipment.patience, MOST_PATIENCE_NANOS);
                shipment.probeAt = now + shipment.patience;
                context.send(
                        id.group(),
                        new ParcelFrame.Probe(
                                id.number(), shipment.unanswered.isEmpty() ? Position.END : shipment.sent()));
            }
        }
    }

    private void repeat(Shipment shipment) {
        shipment.forgetUnanswered();
        shipment.window.restart();
        shipment.patience = PATIENCE_NANOS;
        pump(shipment);
    }
}
