package dev.hopmail.core.parcel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Slice;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboundTest {
    @Test
    void aParcelHalfReceivedBeforeAnUpgradeStartsAgain() {
        Inbound inbound = new Inbound();
        Parcel.Id id = new Parcel.Id(7, 1);
        inbound.add(7, new ParcelFrame.Piece(1, 0, 2, Slice.of(new byte[] {1, 2, 3}), null, 0));
        assertThat(inbound.have(id)).isZero();

        Cargo cargo = new Newborn("relay-7", "Patrol", "host-0", "@admin", null, List.of());
        Pieces pieces = new Pieces(Cargo.class, cargo, 0, 8);
        Cargo landed = null;
        for (int i = 0; i < pieces.count(); i++) {
            landed = inbound.add(7, new ParcelFrame.Piece(1, i, pieces.count(), pieces.slice(i), null, Codec.FORMAT));
        }
        assertThat(landed).isEqualTo(cargo);
        assertThat(inbound.have(id)).isEqualTo(ParcelFrame.Have.ALL);
    }
}
