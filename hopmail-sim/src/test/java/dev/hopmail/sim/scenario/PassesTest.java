package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.WaitsEndTest.padded;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.client.AgentFilter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A turn that waits for room holds up only its own sender's mail. */
class PassesTest {
    private static final int MIB = 1 << 20;
    private static final StateKey<Boolean> FLUSHED = StateKey.of("flushed", Boolean.class);

    /** Each sender has sent its samples, and the collector has no room for them all. */
    private static Rig fillCollector(int senders) {
        Rig rig = Rig.forBacklogs();
        WaitsEndTest.limitMemory(rig, 8 * MIB);
        rig.await(rig.client.create("collector", Rig.TYPE, "host-1", "first"));
        rig.on("sample", (turn, _) -> turn.set(StateKey.bytes("page " + turn.get(Rig.COUNT, 0)), new byte[500_000]));
        rig.on("flush", (turn, _) -> Rig.numbered("page ", 20).forEach(page -> turn.remove(StateKey.bytes(page))));
        var meters = Rig.numbered("ops/meter-", senders).stream()
                .map(rig.client::sender)
                .toList();
        for (int i = 0; i < 16; i++) {
            rig.await(meters.get(i % senders).send("collector", "sample"));
        }
        rig.until(() -> rig.alerts().contains("memory-held collector"));
        rig.runSeconds(5);
        return rig;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 16})
    void aMessageThatWouldFreeMemoryPassesAnotherSendersThatWaitsForIt(int senders) {
        Rig rig = fillCollector(senders);
        rig.send("collector", "flush");
        rig.runSeconds(30);

        assertThat(rig.inspect("collector").mailbox()).isZero();
        assertThat(rig.diary("collector")).hasSize(18);
    }

    /** It fills the heap with the first of the samples that it brings to a depot, while the others are still in its tail. */
    private static Rig fillCollectorAfterAHop() {
        Rig rig = Rig.forBacklogs();
        WaitsEndTest.limitMemory(rig, 8 * MIB);
        rig.create("collector", "host-1");
        String sample = "sample" + " ".repeat(1_000);
        rig.on(sample, (turn, _) -> {
            if (!turn.get(FLUSHED, false)) {
                turn.set(StateKey.bytes("page " + turn.get(Rig.COUNT, 0)), new byte[50_000]);
            }
        });
        rig.on("flush", (turn, _) -> {
            turn.set(FLUSHED, true);
            Rig.numbered("page ", 400).forEach(page -> turn.remove(StateKey.bytes(page)));
        });
        Runnable unblock = rig.block("collector");
        var meter = rig.client.sender("ops/meter");
        for (int i = 0; i < 1_000; i++) {
            rig.await(meter.send("collector", sample));
        }
        rig.move("collector", "host-3");
        unblock.run();
        rig.until(() -> rig.alerts().contains("memory-held collector"));
        return rig;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 15})
    void soDoesOneThatIsSavedBehindATail(int secondsLater) {
        Rig rig = fillCollectorAfterAHop();
        WaitsEndTest.limitMemory(rig, 7 * MIB);
        rig.runSeconds(secondsLater);
        rig.send("collector", "flush");
        rig.runSeconds(40);

        assertThat(rig.inspect("collector").mailbox()).isZero();
        assertThat(rig.handled("collector")).isEqualTo(1_001);
    }

    @ParameterizedTest
    @ValueSource(ints = {5_000_000, 4_600_000})
    void soItDoesWithLessThanAnEighthOfTheBudgetLeft(int budget) {
        Rig rig = fillCollectorAfterAHop();
        WaitsEndTest.limitMemory(rig, budget);
        rig.send("collector", "flush");
        rig.runSeconds(40);

        assertThat(rig.inspect("collector").mailbox()).isZero();
        assertThat(rig.handled("collector")).isEqualTo(1_001);
    }

    @Test
    void mailThatPassesKeepsItsOrderAndTakesNoRoomThatIsNotThere() {
        Rig rig = fillCollector(1);
        int waiting = rig.inspect("collector").mailbox();
        List<String> notes = Rig.numbered("note ", 8);
        notes.forEach(note -> rig.send("collector", note));
        rig.send("collector", "sample");
        rig.send("collector", "flush");
        rig.runSeconds(40);

        assertThat(rig.inspect("collector").mailbox()).isEqualTo(waiting + 2);
        WaitsEndTest.limitMemory(rig, 64 * MIB);
        rig.runSeconds(5);
        assertThat(rig.diary("collector")).hasSize(27).containsSequence(notes);
    }

    @Test
    void aSourceUnderANewNameDoesNotPassItsOldOne() {
        Rig rig = fillCollector(1);
        int waiting = rig.inspect("collector").mailbox();
        long era = rig.await(rig.client.era());
        rig.await(rig.client.source("ops/relay/boot-1", era).neverRestarts().send("collector", 1, "sample"));
        assertThat(rig.await(rig.client
                                .source("ops/relay/boot-2", era)
                                .neverRestarts()
                                .send("collector", 1, "closed"))
                        .acknowledged())
                .isTrue();
        rig.send("collector", "note");
        rig.runSeconds(40);

        assertThat(rig.inspect("collector").mailbox()).isEqualTo(waiting + 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void broadcastsKeepTheirOrderAndSoDoSendsFromACommandLine(boolean broadcasts) {
        Rig rig = fillCollector(1);
        int waiting = rig.inspect("collector").mailbox();
        for (String text : List.of("passes", "sample", "clear")) {
            if (broadcasts) {
                rig.await(rig.client.broadcast(text, AgentFilter.all().ofType(Rig.TYPE), text));
                rig.until(() -> rig.await(rig.client.broadcastStatus(text)).done());
            } else {
                rig.await(rig.client.sender("ops/cli-" + text).send("collector", text));
            }
        }
        rig.runSeconds(40);

        assertThat(rig.inspect("collector").mailbox()).isEqualTo(waiting + 2);
    }

    /** Its samples do not fit beside what it has, and its flush is due last. */
    private static Rig collectorOnTimers(Rig.Reaction flush, String... samples) {
        Rig rig = new Rig();
        WaitsEndTest.limitMemory(rig, 8 * MIB);
        rig.create("collector", "host-1");
        rig.on("begin", (turn, _) -> {
            turn.set(StateKey.bytes("old"), new byte[3_500_000]);
            List.of(samples).forEach(sample -> turn.setTimer(sample, Duration.ofSeconds(3)));
            turn.setTimer("flush", Duration.ofSeconds(5));
        });
        Rig.Reaction grow = (turn, _) -> turn.set(StateKey.bytes("new"), new byte[3_500_000]);
        List.of(samples).forEach(sample -> rig.on("timer " + sample, grow));
        rig.on("grow", grow);
        rig.on("timer flush", flush);
        rig.await(rig.sender.ask("collector", "begin"));
        return rig;
    }

    @Test
    void aTimerThatWouldFreeMemoryFiresWhileAnotherWaitsForIt() {
        Rig rig = collectorOnTimers((turn, _) -> turn.remove(StateKey.bytes("old")), "sample");
        rig.runSeconds(30);

        assertThat(rig.alerts()).doesNotContain("memory-held collector");
        assertThat(rig.diary("collector")).containsExactly("begin", "timer flush", "timer sample");
    }

    @Test
    void itDoesSoBehindSeveralTimersAndAMessage() {
        Rig rig = collectorOnTimers((turn, _) -> turn.remove(StateKey.bytes("old")), "one", "two", "three");
        rig.send("collector", "grow");
        rig.runSeconds(60);

        assertThat(rig.alerts()).doesNotContain("memory-held collector");
        assertThat(rig.diary("collector"))
                .containsExactlyInAnyOrder("begin", "timer flush", "timer one", "timer two", "timer three", "grow");
    }

    @Test
    void aTimerThatIsCancelledWaitsForRoomNoLonger() {
        Rig rig = collectorOnTimers((turn, _) -> turn.cancelTimer("sample"), "sample");
        rig.runSeconds(30);

        assertThat(rig.alerts()).doesNotContain("memory-held collector");
        assertThat(rig.diary("collector")).containsExactly("begin", "timer flush");
    }

    @Test
    void timersKeepTheirOrderThroughAShortWait() {
        Rig rig = collectorOnTimers((_, _) -> {}, "sample");
        rig.runSeconds(9);
        WaitsEndTest.limitMemory(rig, 64 * MIB);

        assertThat(rig.awaitDiary("collector", 3)).containsExactly("begin", "timer sample", "timer flush");
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 40, 100})
    void timersThatHaveAllHadToWaitFireOnceThereIsRoom(int seconds) {
        Rig rig = collectorOnTimers((_, _) -> {}, "one", "two", "three");
        rig.runSeconds(seconds);
        WaitsEndTest.limitMemory(rig, 64 * MIB);
        rig.runSeconds(5);

        assertThat(rig.diary("collector"))
                .containsExactlyInAnyOrder("begin", "timer flush", "timer one", "timer two", "timer three");
    }

    @Test
    void aTimerThatWouldFreeTheDiskFiresWhileAMessageWaitsForIt() {
        Rig rig = Rig.forBacklogs();
        WaitsEndTest.limitMemory(rig, 16 * MIB);
        rig.cluster.servers().forEach(server -> server.quota(16 * MIB));
        rig.create("reporter", "host-1");
        rig.on("begin", (turn, _) -> {
            Rig.numbered("", 500).forEach(_ -> turn.send("reporter", "order"));
            turn.setTimer("found", Duration.ofSeconds(10));
        });
        rig.on("order", (turn, _) -> turn.send("archive", padded("report", 50_000)));
        rig.on("timer found", (turn, _) -> turn.create("archive", Rig.TYPE, "host-3", "first"));
        rig.send("reporter", "begin");
        rig.until(() -> rig.alerts().contains("memory-held reporter"));

        rig.runSeconds(60);

        var reporter = rig.inspect("reporter");
        assertThat(reporter.mailbox()).as("%s", reporter).isZero();
    }
}
