package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeployOrderTest {
    @Test
    void aHostHearsOfADeployBeforeItGetsAnAgentWithoutWaitingForItsNextBeat() {
        Rig rig = new Rig();
        rig.create("earlier", "host-1");
        rig.runSeconds(1);
        List<String> seen = new ArrayList<>();
        rig.drop(frame -> {
            if (frame instanceof DepotFrame.Redistricted update
                    && update.district().bundle() == 1) {
                seen.add("bundle");
            } else if (frame instanceof DepotFrame.Load) {
                seen.add("agent");
            }
            return frame instanceof HostFrame.Beat;
        });

        new RosterDesk(rig).deploy(1, "New");
        rig.runSeconds(0.3);
        rig.create("later", "host-1");
        rig.until(() -> seen.contains("agent"));

        assertThat(seen).startsWith("bundle");
    }

    @Test
    void aHostThatCannotLoadADeployHasAnAlertUntilItCan() {
        Rig rig = new Rig();
        CompletableFuture<Void> fetched = new CompletableFuture<>();
        rig.runSeconds(1);
        rig.cluster.host("host-1").holdCodeUntil(fetched);
        new RosterDesk(rig).deploy(1, "New");

        rig.runSeconds(50);
        assertThat(rig.alerts()).isEmpty();
        rig.runSeconds(15);
        assertThat(rig.alerts()).containsExactly("code-late host-1");
        fetched.complete(null);
        rig.runSeconds(2);
        assertThat(rig.alerts()).isEmpty();
    }
}
