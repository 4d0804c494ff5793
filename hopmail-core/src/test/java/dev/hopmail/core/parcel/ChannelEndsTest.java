package dev.hopmail.core.parcel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.parcel.ChannelEnds.Channel;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChannelEndsTest {
    private static final int SOURCE = 4;
    private static final int TARGET = 5;

    private final ChannelEnds ends = new ChannelEnds();

    @Test
    void aParcelThatWasOvertakenMustBeKept() {
        ends.issued(SOURCE, Map.of(TARGET, 3L));
        ends.landed(TARGET, List.of(new Inbound.Landed(SOURCE, 1, List.of(3L))));
        assertThat(ends.withDropped()).containsExactly(new Channel(SOURCE, TARGET));

        ends.kept(SOURCE, new Parcel.Id(TARGET, 2));

        assertThat(ends.withDropped()).isEmpty();
        assertThat(ends.withUnsent()).isEmpty();
        assertThat(ends.hasLanded(SOURCE, new Parcel.Id(TARGET, 2))).isFalse();
        assertThat(ends.hasLanded(SOURCE, new Parcel.Id(TARGET, 3))).isTrue();
    }

    @Test
    void aParcelThatHasLandedMustHaveBeenIssued() {
        ends.issued(SOURCE, Map.of(TARGET, 1L));
        ends.landed(TARGET, List.of(new Inbound.Landed(SOURCE, 1, List.of(3L))));

        assertThat(ends.withUnsent()).containsExactly(new Channel(SOURCE, TARGET));
        assertThat(ends.withDropped()).isEmpty();
    }
}
