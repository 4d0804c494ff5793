package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.api.StateKey;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.sim.cluster.SimServer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that waits goes on by itself once its cause has gone, and never waits for what only it could free. */
class WaitsEndTest {
    private final Rig rig = new Rig();

    private void limitMemory(long budget) {
        limitMemory(rig, budget);
    }

    static void limitMemory(Rig rig, long budget) {
        limitMemory(rig, budget, true);
    }

    static void limitMemory(Rig rig, long budget, boolean spills) {
        for (SimServer server : rig.cluster.servers()) {
            (spills ? server : server.withoutSpill()).memory(budget);
            server.machine().kill();
            rig.cluster.restart(server.machine());
        }
        rig.runSeconds(4);
    }

    /** A payload of that length that reads as that text. */
    static Payload padded(String text, int bytes) {
        String json = ('"' + text + '"') + " ".repeat(bytes - text.length() - 2);
        return new Payload(Payload.of(text).kind(), json.getBytes(StandardCharsets.UTF_8));
    }

    private void sendWhilePaused(String agent, String text, int count) {
        rig.await(rig.client.pause(agent));
        Stream.generate(() -> rig.sender.send(agent, text))
                .limit(count)
                .toList()
                .forEach(rig::await);
        rig.await(rig.client.resume(agent));
    }

    private void writeToRetiredArchive() {
        rig.create("reporter", "host-1");
        rig.create("archive", "host-3");
        rig.await(rig.client.retire("archive"));
        rig.on("order", (turn, _) -> turn.send("archive", padded("report", 1_000_000)));
        sendWhilePaused("reporter", "order", 200);
    }

    @Test
    void returnedMailThatPilesUpBehindTheOrdersThatCauseItStaysWithinTheBudget() {
        limitMemory(3L * Limits.QUEUE_BYTES);
        writeToRetiredArchive();
        long[] most = {0};
        SimServer leader = rig.leaderOf(rig.depotOf("host-1"));
        rig.network.tap((_, _, _, _) -> {
            most[0] = Math.max(
                    most[0],
                    leader.members().get(rig.depotOf("host-1")).service().footprint());
            return true;
        });

        assertThat(rig.awaitDiary("reporter", 400))
                .filteredOn("returned report"::equals)
                .hasSize(200);
        assertThat(most[0]).isLessThan(3L * Limits.QUEUE_BYTES);
    }

    @Test
    void returnedMailFarLargerThanMemoryIsAllHandled() {
        limitMemory(24 << 20);
        writeToRetiredArchive();

        assertThat(rig.awaitDiary("reporter", 400)).hasSize(400);
    }

    /** The archive's last depot must pass the letter to a home, which grants it less than that. */
    @Test
    void aLargeLetterThatFollowsAnOldHintComesBack() {
        limitMemory(24 << 20);
        rig.create("reporter", "host-1");
        rig.create("archive", "host-3");
        rig.on("note", (turn, _) -> turn.send("archive", "hello"));
        rig.on("order", (turn, _) -> turn.send("archive", padded("report", 1_000_000)));
        rig.send("reporter", "note");
        rig.awaitDiary("archive", 1);
        rig.await(rig.client.retire("archive"));
        rig.runSeconds(3);

        rig.send("reporter", "order");

        assertThat(rig.awaitDiary("reporter", 3)).contains("returned report");
    }

    @Test
    void returnedMailDoesNotPassTheMessageThatCreatedItsAgent() {
        limitMemory(16 << 20);
        rig.create("creator", "host-3");
        rig.create("archive", "host-3");
        rig.await(rig.client.retire("archive"));
        rig.on("create", (turn, _) -> turn.create("newborn", Rig.TYPE, "host-1", "first"));
        rig.on("arrival", (turn, _) -> turn.send("archive", "hello"));
        rig.on("first", (turn, _) -> turn.set(StateKey.bytes("ballast"), new byte[20 << 20]));
        rig.send("creator", "create");
        rig.until(() -> rig.alerts().contains("memory-held newborn"));
        rig.runSeconds(3);

        assertThat(rig.diary("newborn")).isEmpty();
        assertThat(rig.inspect("newborn").mailbox()).isEqualTo(2);
    }

    /** Sends those in turn to a paused agent until the disk is short, and says how many were saved. */
    private int fillDisk(Payload... messages) {
        limitMemory(16 << 20);
        rig.cluster.servers().forEach(server -> server.quota(32 << 20));
        rig.create("forwarder", "host-1");
        rig.create("sink", "host-3");
        rig.await(rig.client.pause("forwarder"));
        int saved = 0;
        while (rig.await(rig.sender.send("forwarder", messages[saved % messages.length]))
                .acknowledged()) {
            saved++;
        }
        return saved;
    }

    @Test
    void aForwarderIsCreditedWithTheMessageThatItConsumed() {
        int saved = fillDisk(padded("small", 100), padded("large", 2_000_000));
        rig.on("small", (turn, _) -> turn.send("sink", padded("short", 100)));
        rig.on("large", (turn, _) -> turn.send("sink", padded("long", 2_000_000)));
        rig.await(rig.client.resume("forwarder"));

        assertThat(rig.awaitDiary("sink", saved)).hasSize(saved);
    }

    @Test
    void anAgentThatSendsMoreThanItConsumesCanEmptyTheMailboxThatFillsTheDisk() {
        int saved = fillDisk(padded("order", 50_000));
        rig.on("order", (turn, _) -> turn.send("sink", padded("report", 200_000)));
        rig.await(rig.client.resume("forwarder"));

        assertThat(rig.awaitDiary("sink", saved)).hasSize(saved);
    }

    @Test
    void heldTimersFireOnceTheCrowdThatShrankTheirShareHasGone() {
        limitMemory(16 << 20);
        List<String> crowd = Rig.numbered("reporter-", 30);
        rig.on("report", (turn, _) -> turn.send("hub", "reading"));
        crowd.forEach(name -> rig.create(name, "host-2"));
        crowd.forEach(name -> rig.send(name, "report"));
        rig.create("planner", "host-1");
        rig.on("plan", (turn, _) -> {
            turn.send("crew", padded("plan", 200_000));
            turn.setTimer("call out", Duration.ofSeconds(3));
        });
        rig.send("planner", "plan");
        rig.runSeconds(5);
        assertThat(rig.diary("planner")).containsExactly("plan");

        rig.create("hub", "host-3");
        assertThat(rig.awaitDiary("planner", 2)).endsWith("timer call out");
        assertThat(rig.alerts()).noneMatch(alert -> alert.startsWith("senders-held"));
    }

    /** Sends a missing crew that many megabytes, and has it created when a timer fires. */
    private void planFor(String crew, int megabytes) {
        rig.on("plan", (turn, _) -> {
            for (int i = 0; i < megabytes; i++) {
                turn.send(crew, padded("sheet", 1_000_000));
            }
            turn.setTimer("call out", Duration.ofSeconds(3));
        });
        rig.on("timer call out", (turn, _) -> turn.send("office", "hire"));
        rig.on("hire", (turn, _) -> turn.create(crew, Rig.TYPE, "host-5", "hired"));
        rig.send("planner", "plan");
        rig.runSeconds(10);
    }

    @Test
    void aTimerFiresThoughItsAgentsMailWaitsForTheReceiverThatItWouldCreate() {
        rig.create("planner", "host-1");
        rig.create("office", "host-3");
        planFor("small-crew", 1);
        assertThat(rig.diary("small-crew")).containsExactly("hired", "sheet");

        planFor("large-crew", 9);
        rig.runSeconds(600);
        List<String> diary = rig.diary("planner");

        assertThat(diary).containsExactly("plan", "timer call out", "plan", "timer call out");
    }

    @Test
    void timersBehindMailForAMissingNameFireEverMoreRarely() {
        rig.create("planner", "host-1");
        rig.on("tick", (turn, _) -> turn.setTimer("tick", Duration.ofSeconds(1)));
        rig.on("timer tick", (turn, _) -> turn.setTimer("tick", Duration.ZERO));
        rig.on(
                "write",
                (turn, _) -> Rig.numbered("", Limits.OUTBOX_MESSAGES / 10).forEach(text -> turn.send("nobody", text)));
        rig.send("planner", "write");
        rig.send("planner", "tick");
        rig.runSeconds(200);

        assertThat(rig.diary("planner")).filteredOn("timer tick"::equals).hasSizeBetween(3, 5);
    }

    @Test
    void aTimerAddsToALongQueueForAMissingNameAndLetsItsAgentHandleMail() {
        rig.create("planner", "host-1");
        rig.on("write", (turn, _) -> {
            Rig.numbered("", Limits.OUTBOX_MESSAGES).forEach(text -> turn.send("nobody", text));
            turn.setTimer("one more", Duration.ofSeconds(1));
            turn.setTimer("later", Duration.ofDays(1));
        });
        rig.on("timer one more", (turn, _) -> turn.send("nobody", "last"));
        rig.send("planner", "write");
        rig.runSeconds(30);
        rig.send("planner", "hello");

        assertThat(rig.awaitDiary("planner", 3)).containsExactly("write", "timer one more", "hello");
    }

    @Test
    void aTimerFiresThoughMailAheadOfItMakesALongQueueForAMissingName() {
        rig.create("planner", "host-1");
        rig.create("office", "host-3");
        rig.on("write", (turn, _) -> turn.send("crew", padded("sheet", 1_000_000)));
        rig.on("plan", (turn, _) -> turn.setTimer("call out", Duration.ofSeconds(8)));
        rig.on("timer call out", (turn, _) -> turn.send("office", "hire"));
        rig.on("hire", (turn, _) -> turn.create("crew", Rig.TYPE, "host-5", "hired"));
        rig.send("planner", "plan");
        rig.send("planner", "write");
        rig.runSeconds(1);
        sendWhilePaused("planner", "write", 39);
        rig.runSeconds(60);

        assertThat(rig.awaitDiary("crew", 41)).hasSize(41);
    }

    @Test
    void oneLargeTurnDoesNotKeepItsAgentFromEmptyingTheMailboxThatFillsTheDisk() {
        int saved = fillDisk(padded("order", 50_000));
        rig.on("order", (turn, _) -> {
            if (turn.get(Rig.COUNT, 0) == 1) {
                turn.send("sink", padded("report", 2_000_000));
            }
        });
        rig.await(rig.client.resume("forwarder"));
        rig.runSeconds(600);
        List<String> handled = rig.diary("forwarder");
        List<String> alerts = rig.alerts();

        assertThat(handled).as("with the alerts %s", alerts).hasSize(saved);
    }

    @Test
    void oneLargeValueDoesNotKeepItsAgentFromEmptyingTheMailboxThatFillsTheDisk() {
        int saved = fillDisk(padded("order", 50_000));
        rig.on("order", (turn, _) -> {
            if (turn.get(Rig.COUNT, 0) == 1) {
                turn.set(StateKey.bytes("table"), new byte[2_000_000]);
            }
        });
        rig.await(rig.client.resume("forwarder"));

        assertThat(rig.awaitDiary("forwarder", saved)).hasSize(saved);
    }

    @Test
    void oneMessageToItselfDoesNotKeepAnAgentFromEmptyingTheMailboxThatFillsTheDisk() {
        int saved = fillDisk(padded("order", 50_000));
        rig.on("order", (turn, _) -> {
            if (turn.get(Rig.COUNT, 0) == 1) {
                turn.send("forwarder", padded("note", 500_000));
            }
        });
        rig.await(rig.client.resume("forwarder"));

        assertThat(rig.awaitDiary("forwarder", saved + 1)).hasSize(saved + 1);
    }

    @Test
    void anAgentThatGrowsWithEachMessageCannotTurnItsBacklogIntoStatePastTheBudget() {
        fillDisk(padded("order", 50_000));
        rig.on("order", (turn, _) -> turn.set(StateKey.bytes("copy " + turn.get(Rig.COUNT, 0)), new byte[500_000]));
        rig.await(rig.client.resume("forwarder"));
        rig.runSeconds(30);

        assertThat(rig.inspect("forwarder").stateBytes()).isBetween(6L << 20, 12L << 20);
        assertThat(rig.alerts()).contains("memory-held forwarder");
    }

    @ParameterizedTest
    @ValueSource(strings = {"host-2", "host-3"})
    void aDispatcherFinishesOrdersWhoseResultsOutgrowMemory(String workersHost) {
        limitMemory(64 << 20);
        rig.create("dispatcher", "host-1");
        Rig.numbered("worker-", 4).forEach(worker -> rig.create(worker, workersHost));
        rig.on("order", (turn, _) -> turn.send("worker-" + turn.get(Rig.COUNT, 0) % 4, padded("job", 500_000)));
        rig.on("job", (turn, _) -> turn.send("dispatcher", padded("result", 500_000)));
        sendWhilePaused("dispatcher", "order", 300);

        assertThat(rig.awaitDiary("dispatcher", 600)).hasSize(600);
        assertThat(rig.alerts()).isEmpty();
    }

    @Test
    void aDispatcherFinishesThoughItsOwnWorkersSendItsOrders() {
        limitMemory(16 << 20);
        rig.create("dispatcher", "host-1");
        rig.on("begin", (turn, _) -> Rig.numbered("", 200).forEach(_ -> turn.send("dispatcher", "order")));
        rig.on("order", (turn, _) -> turn.send("worker-" + turn.get(Rig.COUNT, 0) % 4, padded("job", 50_000)));
        rig.on("job", (turn, _) -> turn.send("dispatcher", padded("result", 50_000)));
        rig.await(rig.client.pause("dispatcher"));
        for (String worker : Rig.numbered("worker-", 4)) {
            rig.create(worker, "host-3");
            rig.await(rig.sender.ask(worker, "begin"));
        }

        rig.await(rig.client.resume("dispatcher"));

        assertThat(rig.awaitDiary("dispatcher", 1_600)).hasSize(1_600);
    }

    @ParameterizedTest
    @CsvSource({"3, 100, 500000", "100, 3, 500000", "3, 2000, 3000"})
    void aDispatcherFinishesTheOrdersOfManyAgents(int offices, int orders, int bytes) {
        dispatch(offices, orders, 1, bytes);

        rig.until(() -> dispatched() == 2 * offices * orders);
    }

    @Test
    void aDispatcherFinishesOrdersThatEachBecomeSeveralSmallJobs() {
        dispatch(1, 5_000, 2, 1_500);
        rig.runSeconds(60);

        assertThat(dispatched()).isEqualTo(3 * 5_000);
    }

    @Test
    void aDispatcherFinishesTheOrdersOfManyAgentsThatEachBecomeSeveralSmallJobs() {
        dispatch(10, 500, 2, 1_500);

        rig.until(() -> dispatched() == 3 * 5_000);
    }

    @Test
    void aCascadeComesToRest() {
        limitMemory(8 << 20);
        rig.cluster.servers().forEach(server -> server.quota(8 << 20));
        List<String> crowd = Rig.numbered("f", 6);
        crowd.forEach(name -> rig.create(name, "host-" + (1 + crowd.indexOf(name))));
        rig.on("fan", (turn, _) -> {
            Rig.forgetLastLine(turn);
            for (int i = 0; i < 2; i++) {
                turn.send(crowd.get((2 * turn.get(Rig.COUNT, 0) + i) % 6), padded("fan", 500));
            }
        });
        rig.send("f0", "fan");
        rig.runSeconds(100);
        long loads = rig.count(Counter.AGENTS_LOADED);
        AtomicInteger calls = new AtomicInteger();
        rig.network.tap((_, _, frame, _) -> calls.addAndGet(frame instanceof RouteFrame.Room ? 1 : 0) >= 0);
        rig.runSeconds(20);

        assertThat(rig.count(Counter.AGENTS_LOADED)).isEqualTo(loads);
        assertThat(calls).hasValueLessThan(60);
    }

    private int dispatched() {
        return rig.await(rig.client.peek("dispatcher")).get(Rig.COUNT).orElse(0);
    }

    /** Each order becomes that many jobs, and each job a result of the same size. */
    private void dispatch(int offices, int orders, int jobs, int bytes) {
        limitMemory(bytes < 100_000 ? 16 << 20 : 64 << 20);
        rig.create("dispatcher", "host-1");
        Rig.numbered("worker-", 4).forEach(worker -> rig.create(worker, "host-3"));
        rig.on("begin", (turn, _) -> Rig.numbered("", orders).forEach(_ -> turn.send("dispatcher", "order")));
        rig.on("order", (turn, _) -> {
            Rig.forgetLastLine(turn);
            for (int i = 0; i < jobs; i++) {
                turn.send("worker-" + turn.get(Rig.COUNT, 0) % 4, padded("job", bytes));
            }
        });
        rig.on("job", (turn, _) -> {
            Rig.forgetLastLine(turn);
            turn.send("dispatcher", padded("result", bytes));
        });
        rig.on("result", (turn, _) -> Rig.forgetLastLine(turn));
        rig.await(rig.client.pause("dispatcher"));
        for (String office : Rig.numbered("office-", offices)) {
            rig.create(office, "host-2");
            rig.await(rig.sender.ask(office, "begin"));
        }
        rig.await(rig.client.resume("dispatcher"));
    }

    /** Each turn adds a line to its agent's diary, and that many bytes to the token. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void aMeshThatFillsMemoryFinishesThoughEachTurnAddsALittle(int added) {
        limitMemory(64 << 20);
        List<String> mesh = Rig.numbered("node-", 4);
        List<String> stages = List.of("order", "first", "second", "last");
        for (int stage = 1; stage < stages.size(); stage++) {
            Payload token = padded(stages.get(stage), 500_000 + stage * added);
            rig.on(stages.get(stage - 1), (turn, _) -> {
                int next = mesh.indexOf(turn.self()) + 1 + turn.get(Rig.COUNT, 0) % 3;
                turn.send(mesh.get(next % 4), token);
            });
        }
        rig.on("last", (turn, _) -> turn.send("tally", "done"));
        rig.create("tally", "host-6");
        for (String node : mesh) {
            rig.create(node, "host-" + (1 + mesh.indexOf(node)));
            rig.send(node, "hello");
            rig.awaitDiary(node, 1);
            rig.await(rig.client.pause(node));
            Rig.numbered("", 60).forEach(_ -> rig.send(node, "order"));
        }
        mesh.stream().map(rig.client::resume).toList().forEach(rig::await);
        rig.runSeconds(60);

        assertThat(rig.awaitDiary("tally", 240)).hasSize(240);
    }

    @Test
    void aMeshThatFillsMemoryFinishesThoughEachTurnNotesOverA64thOfItsMessage() {
        startMeshThatNotes(2, 250, 20_000, 1_000);

        assertThat(rig.awaitDiary("tally", 1_000)).hasSize(1_000);
    }

    @Test
    void aMeshThatNotesFinishesThoughTwoDepotsHaveFilledMemoryAtOnce() {
        startMeshThatNotes(4, 1_000, 5_000, 100);

        assertThat(rig.awaitDiary("tally", 4_000)).hasSize(4_000);
    }

    private void startMeshThatNotes(int hosts, int orders, int tokenBytes, int noteBytes) {
        limitMemory(16 << 20);
        List<String> mesh = Rig.numbered("node-", 4);
        List<String> stages = List.of("order", "first", "second", "last");
        for (int stage = 1; stage < stages.size(); stage++) {
            Payload token = padded(stages.get(stage), tokenBytes);
            rig.on(stages.get(stage - 1), (turn, _) -> {
                int count = turn.get(Rig.COUNT, 0);
                turn.set(StateKey.bytes("note " + count), new byte[noteBytes]);
                turn.send(mesh.get((mesh.indexOf(turn.self()) + 1 + count % 3) % 4), token);
            });
        }
        rig.on("last", (turn, _) -> turn.send("tally", "done"));
        rig.create("tally", "host-6");
        for (String node : mesh) {
            rig.create(node, "host-" + (1 + mesh.indexOf(node) % hosts));
            rig.await(rig.sender.ask(node, "hello"));
            rig.await(rig.client.pause(node));
            Rig.numbered("", orders).forEach(_ -> rig.send(node, "order"));
        }
        mesh.stream().map(rig.client::resume).toList().forEach(rig::await);
    }

    @Test
    void largeMailThatIsHeldInItsTurnIsNotDrawnIntoTheLastOfTheBudget() {
        rig.create("archive", "host-1");
        rig.await(rig.sender.ask("archive", "hello"));
        rig.await(rig.client.pause("archive"));
        rig.on("report", (turn, _) -> turn.set(StateKey.bytes("copies"), new byte[4_000_000]));
        rig.on("read", (turn, _) -> turn.send("archive", padded("report", 400_000)));
        rig.create("hoarder", "host-5");
        rig.on("grow", (turn, _) -> turn.set(StateKey.bytes("ballast"), new byte[9_000_000]));
        List<String> meters = Rig.numbered("meter-", 15);
        meters.forEach(meter -> rig.create(meter, "host-3"));
        Runnable deliver = rig.drop(frame -> Rig.carries(frame, Body.Mail.class));
        rig.await(rig.sender.ask("hoarder", "grow"));
        meters.forEach(meter -> rig.await(rig.sender.ask(meter, "read")));
        limitMemory(rig, 16 << 20, false);
        deliver.run();
        rig.await(rig.client.resume("archive"));
        rig.runSeconds(30);

        assertThat(rig.alerts()).contains("memory-held archive");
        assertThat(rig.inspect("archive").mailbox()).isBetween(1, 3);
    }

    @Test
    void aMessageThatGoesRoundForEverGrowsItsAgentOnlyByItsShareWhileMemoryIsShort() {
        rig.create("juggler", "host-2");
        rig.on("ball", (turn, _) -> {
            turn.set(StateKey.bytes("note " + turn.get(Rig.COUNT, 0)), new byte[2_000]);
            turn.send("juggler", padded("ball", 500_000));
        });
        rig.await(rig.client.pause("juggler"));
        rig.await(rig.sender.send("juggler", padded("ball", 500_000)));
        rig.create("hoarder", "host-5");
        rig.on("grow", (turn, _) -> turn.set(StateKey.bytes("ballast"), new byte[12_500_000]));
        rig.await(rig.sender.ask("hoarder", "grow"));
        limitMemory(16 << 20);

        rig.await(rig.client.resume("juggler"));
        rig.runSeconds(30);

        assertThat(rig.alerts()).contains("memory-held juggler");
        assertThat(rig.inspect("juggler").stateBytes()).isBetween(2_000L, 10_000L);
    }

    @Test
    void noMailPassesAMessageThatWaitsForMemory() {
        limitMemory(16 << 20);
        rig.create("keeper", "host-1");
        rig.on("huge", (turn, _) -> turn.set(StateKey.bytes("ballast"), new byte[20 << 20]));
        List.of("first", "huge", "behind").forEach(text -> rig.send("keeper", text));
        rig.await(rig.client.sender("ops/other").send("keeper", "other"));

        assertThat(rig.awaitDiary("keeper", 1)).containsExactly("first");
        assertThat(rig.alerts()).containsExactly("memory group-2", "memory-held keeper");

        limitMemory(64 << 20);
        assertThat(rig.awaitDiary("keeper", 4)).containsExactly("first", "huge", "behind", "other");
    }
}
