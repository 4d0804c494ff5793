package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.RosterState;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.fault.RollingUpgrade;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A spool is lost before its agent knows which host feeds it. The device is at host-1, and the agents are on host-2. */
final class FirstEventsTest {
    private static final String HOST = "host-1";
    private static final String GAP = "gap 0";

    private Rig rig;

    private void start(Release release) {
        rig = new Rig(3, 3, 4, 2, Tuning.DEFAULT, cluster -> {
            cluster.machines().forEach(machine -> machine.install(release));
            cluster.hosts().forEach(SimHost::reportRelease);
        });
        rig.create("a", "host-2");
        rig.create("b", "host-2");
        assign(HOST);
    }

    private void order(RosterRequest request) {
        new RosterDesk(rig).ask(request);
        rig.runSeconds(2);
    }

    private void assign(String host) {
        order(new RosterRequest.AssignDevices(host, List.of("rtu"), true));
    }

    private void revoke(String host) {
        order(new RosterRequest.Revoke(RosterState.revocationOfHost(host)));
    }

    private void report(String host, String agent, String event) {
        rig.await(Objects.requireNonNull(rig.inlets.get(host)).spool("rtu").append(agent, null, event));
    }

    private List<String> heard(String agent) {
        rig.runSeconds(15);
        return rig.diary(agent);
    }

    private void restart(String host, Runnable stop) {
        stop.run();
        rig.inlets.remove(host);
        rig.cluster.restart(rig.machine(host));
        rig.until(() -> rig.inlets.containsKey(host));
    }

    /** The host takes an event during a cut, loses it in that way, and takes another. */
    private void loseFirstEvent(String host, Runnable loss) {
        Runnable mend = rig.isolate(rig.machine(host));
        report(host, "a", "lost");
        restart(host, () -> {
            rig.machine(host).cutPower();
            loss.run();
        });
        report(host, "a", "kept");
        mend.run();
    }

    private void upgrade() {
        rig.cluster.machines().stream()
                .filter(machine -> !rig.cluster.clientMachines().contains(machine))
                .forEach(machine -> {
                    machine.kill();
                    machine.install(Release.CURRENT);
                    rig.cluster.restart(machine);
                    rig.runSeconds(4);
                });
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Finalize(Release.CURRENT.newest(), List.of())));
    }

    @Test
    void inPlainUseNoGapComesFirst() {
        start(Release.CURRENT);
        restart(HOST, rig.machine(HOST)::kill);
        restart("host-3", rig.machine("host-3")::cutPower);
        revoke("host-4");
        report(HOST, "a", "first");

        assertThat(heard("a")).containsExactly("first");
    }

    @Test
    void anAgentThatHasHadNoEventHearsOfADiskThatWasReplaced() {
        start(Release.CURRENT);
        report(HOST, "b", "other");
        assertThat(heard("b")).containsExactly("other");
        loseFirstEvent(HOST, rig.cluster.host(HOST)::loseDisk);

        assertThat(heard("a")).containsExactly(GAP, "kept");
    }

    @KnownIssue
    void anAgentHearsOfALostDiskThoughItsDeviceStaysSilent() {
        start(Release.CURRENT);
        report(HOST, "a", "first");
        assertThat(heard("a")).containsExactly("first");
        Runnable mend = rig.isolate(rig.machine(HOST));
        report(HOST, "a", "lost");
        restart(HOST, () -> {
            rig.machine(HOST).cutPower();
            rig.cluster.host(HOST).loseDisk();
        });
        mend.run();
        List<String> diary = heard("a");

        ExpectedFailure.rightBehaviour(() -> assertThat(diary).containsExactly("first", GAP));
    }

    @Test
    void andOfAnImageFromBeforeItsFirstEvent() {
        start(Release.CURRENT);
        loseFirstEvent(HOST, rig.cluster.host(HOST).spool().image());

        assertThat(heard("a")).containsExactly(GAP, "kept");
    }

    @Test
    void andOfADiskThatWasReplacedJustAfterTheUpgrade() {
        start(RollingUpgrade.PREVIOUS);
        upgrade();
        loseFirstEvent(HOST, rig.cluster.host(HOST)::loseDisk);

        assertThat(heard("a")).containsExactly(GAP, "kept");
    }

    @Test
    void andOfAStandbysDisk() {
        start(Release.CURRENT);
        order(new RosterRequest.Allow(CreationGrant.ofSource("host-3", "device:rtu"), true));
        report("host-3", "b", "other");
        assertThat(heard("b")).containsExactly("other");
        loseFirstEvent("host-3", rig.cluster.host("host-3")::loseDisk);

        assertThat(heard("a")).containsExactly(GAP, "kept");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andOfAHostThatItsDeviceHasLeft(boolean removed) {
        start(Release.CURRENT);
        var _ = rig.isolate(rig.machine(HOST));
        report(HOST, "a", "lost");
        rig.machine(HOST).cutPower();
        rig.runSeconds(30);
        if (removed) {
            revoke(HOST);
        }
        assign("host-3");
        report("host-3", "a", "kept");

        assertThat(heard("a")).containsExactly(GAP, "kept");
    }

    @Test
    void anAgentHearsOfAHostThatIsRemovedJustAfterTheUpgradeAndOfNoOther() {
        start(RollingUpgrade.PREVIOUS);
        report(HOST, "a", "old");
        assertThat(heard("a")).containsExactly("old");
        upgrade();
        var _ = rig.isolate(rig.machine(HOST));
        report(HOST, "a", "lost");
        revoke("host-4");
        assertThat(heard("a")).containsExactly("old");
        revoke(HOST);
        assertThat(heard("a")).containsExactly("old", GAP);
        revoke("host-3");

        assertThat(heard("a")).containsExactly("old", GAP);
    }
}
