package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Effect;
import dev.hopmail.client.FeedPage;
import dev.hopmail.client.FeedQuery;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.node.Tuning;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** History is only a record, so neither its size nor its home's absence may hold up the work that it tells of. */
class HistoryStopsNothingTest {
    private final Rig rig = new Rig(4, 6, 2, Tuning.DEFAULT);

    @BeforeEach
    void createAgents() {
        WaitsEndTest.limitMemory(rig, 32 << 20);
        rig.create("a", "host-1");
        rig.create("peer", "host-5");
    }

    private void emitLarge(int records) {
        rig.on("emit", (turn, _) -> turn.emit("noise", new byte[60_000]));
        for (int i = 0; i < records; i++) {
            rig.await(rig.sender.ask("a", "emit"));
        }
        rig.until(() -> rig.sum(DepotStatus::outbox) == 0);
    }

    @Test
    void historyThatAFullDiskRefusedLeavesTheHeapOnceThereIsRoom() {
        rig.cluster.servers().forEach(server -> server.spill().full(true));
        emitLarge(50);
        rig.cluster.servers().forEach(server -> server.spill().full(false));
        rig.runSeconds(5);

        assertThat(rig.leaderOf(rig.home()).spill().usedBytes()).isGreaterThan(50 * 60_000);
        assertThat(rig.await(rig.client.feed(FeedQuery.of("emits"), FeedPage.START))
                        .records())
                .hasSize(50);
    }

    @Test
    void aHomeThatIsDownHoldsNoTimerOrCommandAndItsWaitingHistoryIsReported() {
        Rig wide = new Rig(6, 6, 1, Tuning.DEFAULT);
        List<String> lost = wide.cluster.founding().members(wide.home()).subList(0, 2);
        String host = Rig.numbered("host-", 6).stream()
                .filter(name -> wide.cluster.founding().host(name) != null)
                .filter(name ->
                        Collections.disjoint(lost, wide.cluster.founding().members(wide.depotOf(name))))
                .findFirst()
                .orElseThrow();
        wide.create("a", host);
        Rig.Reaction tick = (turn, _) -> {
            Rig.numbered("reading ", 500).forEach(reading -> turn.emit("readings", reading));
            turn.effect(Effect.of("breaker", "s1", "open"));
            if (wide.breakerActions.size() < 50) {
                turn.setTimer("tick", Duration.ofMillis(200));
            }
        };
        wide.on("start", tick);
        wide.on("timer tick", tick);
        wide.await(wide.sender.ask("a", "start"));

        wide.cluster.servers().stream()
                .filter(server -> lost.contains(server.machine().name()))
                .forEach(server -> wide.isolate(server.machine()));

        wide.runSeconds(3);

        int depot = wide.depotOf(host);
        assertThat(wide.leaderOf(depot).members().get(depot).depotStatus().alerts())
                .map(alert -> alert.kind() + " " + alert.subject())
                .contains("mail-held group-" + wide.home());
        wide.until(() -> wide.breakerActions.size() >= 50);
    }

    @Test
    void aFeedIsNotEnlargedPastItsServersDisks() {
        rig.cluster.servers().forEach(server -> server.quota(200 << 20));
        rig.runSeconds(3);

        assertThatThrownBy(() -> rig.await(rig.client.keepFeed("emits", 1 << 30)))
                .hasMessageContaining("disk");
        rig.await(rig.client.keepFeed("emits", 100 << 20));
        rig.cluster.servers().forEach(server -> server.quota(0));
        rig.runSeconds(3);
        rig.await(rig.client.keepFeed("emits", 90 << 20));
    }

    @Test
    void historyThatPassesTheDiskQuotaHoldsNoTimerMailOrCommand() {
        emitLarge(200);
        rig.cluster.servers().forEach(server -> server.quota(8 << 20));
        rig.runSeconds(5);

        rig.on("start", (turn, _) -> turn.setTimer("trip", Duration.ZERO));
        rig.on("timer trip", (turn, _) -> {
            turn.emit("waveform", new byte[20_000]);
            Rig.numbered("alarm ", 50).forEach(alarm -> turn.send("peer", alarm));
            turn.effect(Effect.of("breaker", "s1", "open"));
        });
        rig.send("a", "start");
        rig.runSeconds(30);

        assertThat(rig.breakerActions).as("with the alerts %s", rig.alerts()).hasSize(1);
        assertThat(rig.diary("peer")).hasSize(50);
        assertThat(rig.alerts()).isEmpty();
    }
}
