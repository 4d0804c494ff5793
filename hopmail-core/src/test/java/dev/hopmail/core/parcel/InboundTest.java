package dev.hopmail.core.parcel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.mail.MailStore;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class InboundTest {
    private static final Parcel.Id ID = new Parcel.Id(7, 1);

    private final Inbound inbound = new Inbound(new MailStore());
    private final Cargo cargo = new Newborn("relay-7", "Patrol", "host-0", "@admin", null, List.of());

    private List<ParcelFrame.Piece> cut(Position from, int pieceBytes) {
        return Parcels.cut(new Cutter(cargo, null), from, pieceBytes);
    }

    private List<Cargo> landedBy(List<ParcelFrame.Piece> pieces) {
        return pieces.stream()
                .map(piece -> inbound.add(7, piece))
                .filter(Objects::nonNull)
                .map(parcel -> parcel.takePart(Cargo.class))
                .toList();
    }

    @Test
    void aParcelHalfReceivedBeforeAnUpgradeStartsAgain() {
        inbound.add(7, new OldPieces.Piece(1, 0, 2, Slice.of(new byte[] {1, 2, 3}), null, 4, null));
        assertThat(inbound.have(ID)).isEqualTo(Position.START);
        assertThat(inbound.takenFrom(7)).isEqualTo(1);

        assertThat(landedBy(cut(Position.START, 8))).containsExactly(cargo);
        assertThat(inbound.have(ID)).isEqualTo(Position.END);
        assertThat(inbound.footprint()).isZero();
    }

    @Test
    void aLeaderWithAnotherSizeOfPiecesCarriesOn() {
        assertThat(landedBy(cut(Position.START, 5).subList(0, 3))).isEmpty();
        assertThat(inbound.takenFrom(7)).isEqualTo(1);

        assertThat(landedBy(cut(Position.START, 8))).isEmpty();
        assertThat(landedBy(cut(inbound.have(ID), 8))).containsExactly(cargo);
    }

    @Test
    void piecesThatComeEarlyOrTwiceAreIgnored() {
        List<ParcelFrame.Piece> pieces = cut(Position.START, 8);
        assertThat(landedBy(pieces.reversed())).isEmpty();
        assertThat(landedBy(pieces.reversed())).isEmpty();

        assertThat(landedBy(pieces)).containsExactly(cargo);
        assertThat(landedBy(pieces)).isEmpty();
    }
}
