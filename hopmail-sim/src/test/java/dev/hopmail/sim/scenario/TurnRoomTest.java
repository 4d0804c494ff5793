package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host runs no more heavy turns at once than its heap can hold, at up to four copies of each. */
class TurnRoomTest {
    private static final int HEAP_BYTES = 32 << 20;
    private static final int PAGE_BYTES = 256 << 10;
    private static final int MOST_PAGES = HEAP_BYTES / 4 / PAGE_BYTES;

    private final Rig rig = new Rig(3, 3, Tuning.DEFAULT);
    private int pagesUnderWay;
    private int mostPagesUnderWay;
    private int runs;

    private List<String> create(int count) {
        rig.allowBlocking();
        rig.cluster.host("host-1").limitHeap(HEAP_BYTES);
        List<String> agents = Rig.numbered("agent-", count);
        agents.forEach(agent -> rig.create(agent, "host-1"));
        return agents;
    }

    /** Slowly, and over one key, so that the turn is heavy and the agent stays small. */
    private void write(Turn turn, int pages) {
        int written = 0;
        runs++;
        try {
            for (; written < pages; written++) {
                turn.set(StateKey.bytes("page"), rig.noise(PAGE_BYTES));
                mostPagesUnderWay = Math.max(mostPagesUnderWay, ++pagesUnderWay);
                Fiber.sleep(20 * World.MILLI);
            }
        } finally {
            pagesUnderWay -= written;
        }
    }

    private void sendAtOnce(List<String> agents, String text) {
        agents.stream().map(agent -> rig.sender.send(agent, text)).toList().forEach(rig::await);
    }

    @Test
    void heavyTurnsThatBeginTogetherTakeTurns() {
        rig.on("write", (turn, _) -> write(turn, 10));
        List<String> agents = create(8);

        sendAtOnce(agents, "write");
        sendAtOnce(agents, "write");

        agents.forEach(agent -> assertThat(rig.awaitDiary(agent, 2)).containsExactly("write", "write"));
        assertThat(mostPagesUnderWay).isBetween(20, MOST_PAGES);
        assertThat(rig.alerts()).isEmpty();
    }

    @Test
    void turnsThatWaitForTheirDepotKeepTheirRoom() {
        List<String> agents = create(8);
        Runnable release = rig.network.hold(frame -> frame instanceof DepotFrame.Room);
        int[] finished = {0};
        rig.on("write", (turn, _) -> {
            write(turn, 10);
            finished[0]++;
        });

        for (String agent : agents) {
            rig.send(agent, "write");
            rig.runSeconds(0.4);
        }

        assertThat(10 * finished[0]).isBetween(10, MOST_PAGES);
        release.run();
        agents.forEach(agent -> assertThat(rig.awaitDiary(agent, 1)).containsExactly("write"));
    }

    @Test
    void aTurnThatItsHostCannotHoldRunsOnAnother() {
        rig.on("write", (turn, _) -> write(turn, MOST_PAGES + 1));
        create(1);

        rig.send("agent-0", "write");

        assertThat(rig.awaitDiary("agent-0", 1)).containsExactly("write");
        assertThat(rig.hostOf("agent-0")).isNotEqualTo("host-1");
    }

    @Test
    void oneThatMustStayWaitsWithAnAlertAndIsNotPaused() {
        rig.on("arrival", (turn, _) -> turn.stay());
        rig.on("write", (turn, _) -> write(turn, MOST_PAGES + 1));
        create(1);

        rig.send("agent-0", "write");
        rig.runSeconds(60);

        assertThat(rig.diary("agent-0")).isEmpty();
        assertThat(rig.alerts()).containsExactly("no-room agent-0");
        rig.cluster.host("host-1").limitHeap(2 * HEAP_BYTES);
        assertThat(rig.awaitDiary("agent-0", 1)).containsExactly("write");
    }

    @Test
    void aHandlerThatCatchesItsRefusalCommitsNothingOfThatRun() {
        rig.on("write", (turn, _) -> {
            try {
                write(turn, MOST_PAGES + 1);
                turn.set(StateKey.of("whole", Boolean.class), true);
            } catch (Throwable ignored) {
                // As a handler might that logs whatever goes wrong.
            }
        });
        create(1);

        rig.send("agent-0", "write");

        assertThat(rig.awaitDiary("agent-0", 1)).containsExactly("write");
        assertThat(rig.await(rig.client.peek("agent-0")).get(StateKey.of("whole", Boolean.class)))
                .contains(true);
    }

    @Test
    void aLargeAgentRunsAgainWithoutALoadForWhichThereMayBeNoRoom() {
        rig.on("grow", (turn, _) -> turn.set(StateKey.bytes("archive"), rig.noise(1 << 20)));
        rig.on("write", (turn, _) -> write(turn, 12));
        List<String> agents = create(6);
        for (String text : List.of("grow", "rest")) {
            agents.forEach(agent -> rig.await(rig.sender.ask(agent, text)));
        }
        rig.drop(frame -> frame instanceof HostFrame.Reload);

        sendAtOnce(agents, "write");

        agents.forEach(agent -> assertThat(rig.awaitDiary(agent, 3)).containsExactly("grow", "rest", "write"));
        assertThat(runs).isGreaterThan(agents.size());
        assertThat(agents).map(rig::hostOf).containsOnly("host-1");
    }

    private List<String> createVisitors(int count, int bytes) {
        rig.on("grow", (turn, _) -> turn.set(StateKey.bytes("archive"), rig.noise(bytes)));
        List<String> visitors = Rig.numbered("visitor-", count);
        for (String visitor : visitors) {
            rig.create(visitor, "host-2");
            rig.await(rig.sender.ask(visitor, "grow"));
        }
        return visitors;
    }

    @Test
    void visitorsThatWaitForATurnDoNotDriveItsAgentAway() {
        rig.on("write", (turn, _) -> {
            write(turn, MOST_PAGES - 12);
            Fiber.sleep(3 * World.SECOND);
            write(turn, 1);
        });
        create(1);
        List<String> visitors = createVisitors(2, 4 << 20);
        // An agent that is given up may come back, and its alert is then gone. This way it stays given up.
        rig.drop(frame -> frame instanceof HostFrame.NoRoom);

        rig.send("agent-0", "write");
        rig.runSeconds(1);
        visitors.forEach(visitor -> rig.move(visitor, "host-1"));

        assertThat(rig.awaitDiary("agent-0", 1)).containsExactly("write");
        visitors.forEach(visitor -> rig.await(rig.sender.ask(visitor, "there")));
        assertThat(rig.hostOf("agent-0")).isEqualTo("host-1");
        assertThat(visitors).map(rig::hostOf).containsOnly("host-1");
        assertThat(rig.alerts()).isEmpty();
    }

    @Test
    void aVisitorGetsItsRoomAmongSteadyHeavyTurns() {
        rig.on("begin", (turn, _) -> turn.setTimer("tick", turn.now(), ""));
        rig.on("timer tick", (turn, _) -> {
            write(turn, 4);
            turn.setTimer("tick", turn.now(), "");
        });
        List<String> agents = create(8);
        String visitor = createVisitors(1, 6 << 20).getFirst();
        sendAtOnce(agents, "begin");
        rig.runSeconds(1);

        rig.move(visitor, "host-1");
        rig.await(rig.sender.ask(visitor, "there"));

        assertThat(rig.hostOf(visitor)).isEqualTo("host-1");
        assertThat(rig.alerts()).isEmpty();
    }

    @Test
    void anAgentThatHasLeftCountsWhileItsHandlerStillRuns() {
        rig.on("grow", (turn, _) -> turn.set(StateKey.bytes("page " + turn.get(Rig.COUNT, 0)), new byte[2 << 20]));
        rig.on("sleep", (_, host) -> Fiber.sleep(host.machine().name().equals("host-1") ? 10 * World.SECOND : 1));
        rig.on("arrival", (turn, _) -> turn.stay());
        rig.on("write", (turn, _) -> write(turn, MOST_PAGES - 8));
        create(2);
        for (int i = 0; i < 4; i++) {
            rig.await(rig.sender.ask("agent-0", "grow"));
        }
        rig.send("agent-0", "sleep");
        rig.move("agent-0", "host-2");

        rig.send("agent-1", "write");
        rig.runSeconds(5);

        assertThat(rig.diary("agent-1")).isEmpty();
        assertThat(rig.awaitDiary("agent-1", 1)).containsExactly("write");
    }

    @Test
    void aTurnThatNeedsAllTheRoomGetsItAmongSteadyHeavyTurns() {
        rig.on("arrival", (turn, _) -> turn.stay());
        rig.on("begin", (turn, _) -> turn.setTimer("tick", turn.now(), ""));
        rig.on("timer tick", (turn, _) -> {
            // Every other turn is light, so that the heavy ones cannot be foreseen.
            write(turn, turn.get(Rig.COUNT, 0) % 2 * 3);
            turn.setTimer("tick", turn.now(), "");
        });
        rig.on("write", (turn, _) -> write(turn, MOST_PAGES - 4));
        List<String> agents = create(5);
        sendAtOnce(agents.subList(1, 5), "begin");
        rig.runSeconds(1);

        rig.await(rig.sender.ask("agent-0", "write"));

        assertThat(mostPagesUnderWay).isLessThanOrEqualTo(MOST_PAGES);
    }
}
