package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.log.LogEntry;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.restore.LogCopy;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.core.restore.ServerLogs;
import dev.hopmail.sim.cluster.DiskCopy;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two members have different entries from one leader, under one index and term. */
class ForkedTermTest {
    private final Rig rig = new Rig();

    /** The follower that hears last gets what a lost future of the same leader might have sent it. */
    @BeforeEach
    void fork() {
        rig.create("a", "host-1");
        rig.runSeconds(2);
        AtomicInteger copies = new AtomicInteger();
        rig.network.forge((_, frame) -> {
            if (!(frame instanceof LogFrame.Append sent)) {
                return frame;
            }
            List<LogEntry> entries = sent.entries().stream()
                    .map(entry -> {
                        String text = new String(entry.data().toBytes(), StandardCharsets.ISO_8859_1);
                        return text.contains("second") && copies.incrementAndGet() == 2
                                ? new LogEntry(
                                        entry.term(),
                                        false,
                                        text.replace("second", "SECOND").getBytes(StandardCharsets.ISO_8859_1))
                                : entry;
                    })
                    .toList();
            return new LogFrame.Append(
                    sent.term(),
                    sent.attempt(),
                    sent.previousIndex(),
                    sent.previousTerm(),
                    entries,
                    Math.min(sent.commit(), sent.previousIndex()),
                    sent.round(),
                    sent.previousDigest());
        });
        rig.send("a", "second");
        rig.runSeconds(5);
    }

    @Test
    void aSalvageIsRefusedUntilASideIsChosen() {
        expectRefusal();
    }

    private void expectRefusal() {
        SimRestore restore = new SimRestore(rig.cluster);

        assertThatThrownBy(() -> new ServerLogs(restore, restore.site()).remains(null))
                .hasMessageContaining("group " + rig.depotOf("host-1") + " has one history on");
    }

    @Test
    void soIsOneOfMembersThatHaveRestartedAndNotHeardEachOther() {
        List<SimMachine> machines =
                rig.cluster.servers().stream().map(SimServer::machine).toList();
        var _ = rig.drop(frame -> frame instanceof LogFrame);
        machines.forEach(SimMachine::kill);
        machines.forEach(rig.cluster::restart);
        rig.runSeconds(1);

        expectRefusal();
    }

    @Test
    void soIsOneFromTheirDisksAlone() {
        List<LogCopy> disks = rig.cluster.servers().stream()
                .<LogCopy>flatMap(server -> DiskCopy.of(server).stream())
                .toList();

        assertThatThrownBy(() -> Remains.salvaged(disks, Map.of(), null))
                .hasMessageContainingAll(
                        "group " + rig.depotOf("host-1") + " has one history on", "server-1", "server-2", "server-3");
    }
}
