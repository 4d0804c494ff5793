package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Observer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A leader's work on its outbound channels: repeats each parcel until its target has committed it. */
public final class Shipper {
    // The credit that every target gives every source in advance. It paces a drain.
    private static final int CREDIT_PARCELS = 512;
    private static final int CREDIT_BULKY = 3;
    private static final int WINDOW_PIECES = 8;
    private static final long RETRY_NANOS = 300_000_000;
    private static final long MAX_RETRY_NANOS = 2_400_000_000L;

    private static final class Shipment {
        final Parcel parcel;
        final Observer.@Nullable Hop hop;

        @Nullable
        Pieces pieces;

        int sent;
        int committed;
        long retryAt;
        long patience = RETRY_NANOS;

        Shipment(Parcel parcel, Observer.@Nullable Hop hop) {
            this.parcel = parcel;
            this.hop = hop;
        }
    }

    private static final class Debt {
        int parcels;
        int bulky;
    }

    private final GroupContext<?> context;
    private final Consumer<Parcel.Id> onLanded;
    private final Map<Parcel.Id, Shipment> shipments = new LinkedHashMap<>();
    private final Map<Integer, Debt> debts = new HashMap<>();

    /** Resumes every parcel in {@code outbound}. {@code onLanded} must propose the record that removes one. */
    public Shipper(GroupContext<?> context, Outbound outbound, Consumer<Parcel.Id> onLanded) {
        this.context = context;
        this.onLanded = onLanded;
        outbound.parcels().forEach(parcel -> ship(parcel, null));
    }

    public boolean hasCredit(int target, long weight) {
        Debt debt = debts.get(target);
        return debt == null || (debt.parcels < CREDIT_PARCELS && (!bulky(weight) || debt.bulky < CREDIT_BULKY));
    }

    private boolean bulky(long weight) {
        return weight > 4L * context.tuning().pieceBytes();
    }

    private void charge(Parcel parcel, int parcels) {
        Debt debt = debts.computeIfAbsent(parcel.id().group(), _ -> new Debt());
        debt.parcels += parcels;
        debt.bulky += bulky(parcel.cargo().weight()) ? parcels : 0;
    }

    public void ship(Parcel parcel, Observer.@Nullable Hop hop) {
        Shipment shipment = new Shipment(parcel, hop);
        shipments.put(parcel.id(), shipment);
        charge(parcel, 1);
        pump(shipment);
    }

    private void pump(Shipment shipment) {
        Parcel parcel = shipment.parcel;
        if (shipment.pieces == null) {
            shipment.pieces = new Pieces(
                    Cargo.class,
                    parcel.cargo(),
                    parcel.cargo().weight(),
                    context.tuning().pieceBytes());
        }
        Pieces pieces = shipment.pieces;
        while (shipment.sent < Math.min(pieces.count(), shipment.committed + WINDOW_PIECES)) {
            int index = shipment.sent++;
            context.send(
                    parcel.id().group(),
                    new ParcelFrame.Piece(
                            parcel.id().number(),
                            index,
                            pieces.count(),
                            pieces.get(index),
                            index == 0 ? shipment.hop : null,
                            Codec.FORMAT));
        }
        shipment.retryAt = context.env().nanos() + shipment.patience;
    }

    public void acknowledged(int target, ParcelFrame.Have have) {
        Parcel.Id id = new Parcel.Id(target, have.number());
        Shipment shipment = shipments.get(id);
        if (shipment == null) {
            return;
        }
        if (have.pieces() == ParcelFrame.Have.ALL) {
            shipments.remove(id);
            charge(shipment.parcel, -1);
            onLanded.accept(id);
        } else if (have.pieces() > shipment.committed) {
            shipment.committed = have.pieces();
            shipment.sent = Math.max(shipment.sent, shipment.committed);
            shipment.patience = RETRY_NANOS;
            pump(shipment);
        }
    }

    public void leaderChanged(int target) {
        for (Shipment shipment : shipments.values()) {
            if (shipment.parcel.id().group() == target) {
                repeat(shipment, RETRY_NANOS);
            }
        }
    }

    public void tick() {
        long now = context.env().nanos();
        for (Shipment shipment : shipments.values()) {
            if (now - shipment.retryAt >= 0) {
                repeat(shipment, Math.min(2 * shipment.patience, MAX_RETRY_NANOS));
            }
        }
    }

    private void repeat(Shipment shipment, long patience) {
        shipment.sent = shipment.committed;
        shipment.patience = patience;
        pump(shipment);
    }
}
