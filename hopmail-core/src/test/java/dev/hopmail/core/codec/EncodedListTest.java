package dev.hopmail.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import java.util.List;
import org.junit.jupiter.api.Test;

final class EncodedListTest {
    private final EncodedList<Action> list = new EncodedList<>(Codec.of(Action.class), 4);

    private static byte[] turnOf(List<Action> actions) {
        return Codec.of(HostFrame.class).encode(new HostFrame.Turned(1, 2, Input.ARRIVAL, actions));
    }

    @Test
    void itEncodesAsAPlainListOfWhatItWasGiven() {
        list.add(new Action.Retire());
        list.clear();
        byte[] note = {1, 2};
        list.add(new Action.Note(note));
        list.add(new Action.Hop("east"));
        note[0] = 9;

        assertThat(turnOf(list)).isEqualTo(turnOf(List.of(new Action.Note(new byte[] {1, 2}), new Action.Hop("east"))));
        assertThat(list.get(1)).isEqualTo(new Action.Hop("east"));
    }
}
