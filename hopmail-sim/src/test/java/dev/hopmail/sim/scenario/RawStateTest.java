package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.client.AgentState;
import dev.hopmail.core.mail.RawValues;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Actions;
import dev.hopmail.core.uplink.HostFrame;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RawStateTest {
    private static final StateKey<byte[]> SET = StateKey.bytes("set");
    private static final StateKey<byte[]> PATCHED = StateKey.bytes("patched");
    private static final byte[] SEVENTEEN = {'1', '7'};

    @ParameterizedTest
    @ValueSource(ints = {1, 1_500_000})
    void bytesThatSpellJsonAreReadAsThoseBytesAndKnownAsRaw(int ballast) {
        Rig rig = Rig.brisk();
        rig.on("write", (turn, _) -> {
            turn.set(StateKey.bytes("ballast"), new byte[ballast]);
            turn.set(StateKey.of("number", Integer.class), 17);
            turn.set(SET, new byte[] {'1', '1'});
            turn.patch(SET, 1, new byte[] {'7'});
            turn.set(PATCHED, new byte[] {0, '7'});
            turn.patch(PATCHED, 0, turn.read(SET, 0, 1));
            turn.set(
                    StateKey.bytes("like a mark"),
                    RawValues.marked(turn.get(SET).orElseThrow()));
        });
        rig.create("a", "host-1");
        rig.send("a", "write");
        rig.move("a", "host-5");

        AgentState state = rig.await(rig.client.read("a"));
        assertThat(state.rawKeys()).containsExactlyInAnyOrder("set", "patched", "like a mark");
        assertThat(state.values())
                .containsEntry("set", SEVENTEEN)
                .containsEntry("patched", SEVENTEEN)
                .containsEntry("like a mark", RawValues.marked(SEVENTEEN));
    }

    /** Hosts wrote no mark below level 7. */
    @KnownIssue
    void soAreThoseThatWereStoredWithoutAMark() {
        Rig rig = Rig.brisk();
        rig.on("write", (turn, _) -> turn.set(SET, SEVENTEEN));
        rig.create("a", "host-1");
        Actions unmarked = Actions.of(List.of(new Action.Put("set", SEVENTEEN)));
        rig.network.forge((_, frame) -> frame instanceof HostFrame.Turned turn
                ? new HostFrame.Turned(turn.attachment(), turn.turn(), turn.input(), unmarked)
                : frame);
        rig.await(rig.sender.ask("a", "write"));

        AgentState state = rig.await(rig.client.read("a"));
        assertThat(state.values()).containsEntry("set", SEVENTEEN);
        ExpectedFailure.rightBehaviour(() -> assertThat(state.rawKeys()).contains("set"));
    }
}
