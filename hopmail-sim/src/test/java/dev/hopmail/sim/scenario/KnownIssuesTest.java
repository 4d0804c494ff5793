package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static dev.hopmail.sim.scenario.WaitsEndTest.padded;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.SimServer;
import java.time.Duration;
import java.util.List;

/** The open bugs of docs/known-issues.md. Once one is fixed, its case moves beside the other tests of its mechanism. */
class KnownIssuesTest {
    private static final int MIB = 1 << 20;

    @KnownIssue
    void aMessageThatWouldFreeMemoryPassesAnotherSendersThatWaitsForIt() {
        Rig rig = Rig.forBacklogs();
        WaitsEndTest.limitMemory(rig, 8 * MIB);
        rig.create("collector", "host-1");
        rig.on("sample", (turn, _) -> turn.set(StateKey.bytes("page " + turn.get(Rig.COUNT, 0)), new byte[500_000]));
        rig.on("flush", (turn, _) -> Rig.numbered("page ", 20).forEach(page -> turn.remove(StateKey.bytes(page))));
        for (int i = 0; i < 16; i++) {
            rig.send("collector", "sample");
        }
        rig.until(() -> rig.alerts().contains("memory-held collector"));

        assertThat(rig.await(rig.client.sender("ops/other").send("collector", "flush"))
                        .acknowledged())
                .isTrue();
        rig.runSeconds(30);

        int waiting = rig.inspect("collector").mailbox();
        rightBehaviour(() -> assertThat(waiting).isZero());
    }

    @KnownIssue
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
        rightBehaviour(() -> assertThat(reporter.mailbox()).as("%s", reporter).isZero());
    }

    @KnownIssue
    void hopsFromSeveralDistrictsDoNotCountOnTheSameDisk() {
        Rig rig = new Rig(9, 3, 1, Tuning.DEFAULT);
        WaitsEndTest.limitMemory(rig, 64 * MIB);
        List<String> hosts = List.of("host-1", "host-2");
        SimServer small = onlyIn(rig, "host-3", hosts).getFirst();
        long quota = 32 * MIB;
        small.quota(quota);
        rig.on("load", (turn, _) -> Rig.numbered("", 64).forEach(_ -> turn.send("absent", padded("job", 32 << 10))));
        for (String host : hosts) {
            rig.create("from-" + host, host);
            Rig.numbered("", 12).forEach(_ -> rig.await(rig.sender.ask("from-" + host, "load")));
        }
        rig.runSeconds(3);

        for (String host : hosts) {
            var _ = rig.client.move("from-" + host, "host-3");
        }
        rig.runSeconds(15);

        rightBehaviour(() -> assertThat(small.spill().usedBytes()).isLessThanOrEqualTo(quota));
    }

    /** The servers of that host's depot which the others' depots do not have. */
    private static List<SimServer> onlyIn(Rig rig, String host, List<String> others) {
        return rig.cluster.servers().stream()
                .filter(server -> server.members().containsKey(rig.depotOf(host))
                        && others.stream().noneMatch(other -> server.members().containsKey(rig.depotOf(other))))
                .toList();
    }
}
