package dev.hopmail.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.roster.protocol.RosterAnswer.BridgeNote;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.RosterRequest.SwapBridgeNote;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class BridgeDeskTest {
    private static final String KEY = "admin/mqtt/hopmail";

    private final LoneLeader leader =
            new LoneLeader(Planner.local(List.of(1, 1, 1), List.of("a:1", "b:1", "c:1"), Layout.DEFAULT, List.of()));

    private Answer swap(String key, String expected, String next) {
        return leader.ask(new SwapBridgeNote(key, expected, next));
    }

    private static Problem problemOf(Answer answer) {
        return ((ServerAnswer.Refused) answer).problem();
    }

    @Test
    void aLateCopyOfASwapChangesNothing() {
        assertThat(swap(KEY, "", "first")).isEqualTo(new BridgeNote("first"));
        assertThat(swap(KEY, "", "first")).isEqualTo(new BridgeNote("first"));
        assertThat(swap(KEY, "first", "second")).isEqualTo(new BridgeNote("second"));
        assertThat(swap(KEY, "", "first")).isEqualTo(new BridgeNote("second"));
    }

    @Test
    void aSnapshotKeepsTheNotes() {
        swap(KEY, "", "first");
        List<byte[]> chunks = new ArrayList<>();
        leader.roster.snapshot(1 << 20).forEachRemaining(chunks::add);
        leader.roster.clear();
        chunks.forEach(leader.roster::restore);
        assertThat(swap(KEY, "", "")).isEqualTo(new BridgeNote("first"));
    }

    @Test
    void aClientHasOnlyTheNotesOfNamesThatItMaySendUnder() {
        for (String key : List.of("scada/mqtt/hopmail", "admin-2/mqtt/hopmail", "admin", "")) {
            assertThat(problemOf(swap(key, "", "first"))).isEqualTo(Problem.DENIED);
        }
        leader.ask(new RosterRequest.Allow(CreationGrant.ofSource("admin", "scada"), true));
        assertThat(swap("scada/mqtt/hopmail", "", "first")).isEqualTo(new BridgeNote("first"));
    }

    private List<String> silentBridges() {
        return Objects.requireNonNull(leader.roster.rosterStatus()).alerts().stream()
                .filter(alert -> alert.kind().equals("bridge-silent"))
                .map(alert -> alert.subject())
                .toList();
    }

    @Test
    void aBridgeThatFallsSilentHasAnAlertForADayUnlessItWasStopped() {
        leader.roster.apply(new RosterRecord.LevelReached(9), leader.micros());
        List<String> groups = List.of("runs", "stopped", "cut");
        groups.forEach(group -> swap("admin/runs/kafka " + group, "", "runs"));
        swap("admin/runs/kafka stopped", "runs", "");
        leader.pass(40);
        assertThat(silentBridges()).isEmpty();
        swap("admin/runs/kafka runs", "", "runs");
        leader.pass(20);
        assertThat(silentBridges()).containsExactly("admin kafka cut");
        leader.clockAheadMicros += 86_400_000_000L;
        assertThat(silentBridges()).isEmpty();
    }

    @Test
    void notesAreBounded() {
        assertThat(problemOf(swap(KEY, "", "x".repeat(BridgeDesk.MOST_CHARS + 1))))
                .isEqualTo(Problem.INVALID);
        for (int i = 0; i < BridgeDesk.MOST_NOTES_OF_A_NAME; i++) {
            swap(KEY + i, "", "first");
        }
        assertThat(problemOf(swap(KEY, "", "first"))).isEqualTo(Problem.INVALID);
        assertThat(swap(KEY + 0, "first", "second")).isEqualTo(new BridgeNote("second"));
    }
}
