package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.node.Frame;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The steps of tests that put the devices of {@link Substations} off limits. It has three districts of two hosts. */
abstract class HeldGrid extends RestoredGrid {
    static final HoldScope TIE = HoldScope.ofDevice("tie");

    HeldGrid() {}

    HeldGrid(Consumer<SimCluster> beforeStart) {
        super(beforeStart);
    }

    static Effect close(String host) {
        return Effect.at(host, GATEWAY, "tie", "close");
    }

    HoldStatus hold(HoldScope scope) {
        return grid.await(grid.client.hold(scope, "Ana", "permit 4711"));
    }

    /** Answers after a second at the latest. */
    HoldStatus holdBriefly(HoldScope scope) {
        return grid.await(grid.client.hold(null, scope, "Ana", "permit 4711", Duration.ZERO));
    }

    List<HoldStatus> holds() {
        return grid.await(grid.client.knownHolds()).holds();
    }

    void release(HoldStatus status) {
        assertThat(grid.await(grid.client.releaseHold(status.hold().id()))).isEmpty();
    }

    /** Has the agent go to that host and close its tie, and gives the outcome. */
    Outcome closeAt(String host) {
        grid.outcomes.clear();
        order(turn -> {
            if (!turn.host().equals(host)) {
                turn.hop(host);
            }
            turn.effect(close(host));
        });
        assertThat(grid.outcomes).hasSize(1);
        return grid.outcomes.iterator().next();
    }

    void assertStopped(Outcome outcome, String id) {
        assertThat(outcome.status()).isEqualTo(Outcome.Status.REFUSED);
        assertThat(outcome.detail()).contains("hold " + id);
    }

    int depotOf(String host) {
        return grid.cluster.topology().host(host).depot();
    }

    DepotState stateOf(int depot) {
        return ((Depot) grid.cluster.leader(depot).orElseThrow().service()).state();
    }

    /** A host of another district than host-1's. */
    String farHost() {
        return grid.cluster.shape().hosts().stream()
                .filter(host -> depotOf(host) != depotOf("host-1"))
                .findFirst()
                .orElseThrow();
    }

    /** Loses each such frame until the returned action is run. */
    Runnable drop(Predicate<Frame> which) {
        Network.Tap tap = (_, _, frame, _) -> !which.test(frame);
        grid.cluster.network().tap(tap);
        return () -> grid.cluster.network().untap(tap);
    }

    /** Stops all but one of that group's members, until the returned action is run. */
    Runnable takeMajorityFrom(int group) {
        List<SimServer> servers = grid.cluster.servers().stream()
                .filter(server -> server.members().containsKey(group))
                .skip(1)
                .toList();
        servers.forEach(server -> server.members().get(group).thread().stall(3_600 * World.SECOND));
        grid.runSeconds(3);
        return () -> servers.forEach(server -> {
            server.machine().kill();
            grid.cluster.restart(server.machine());
            grid.runSeconds(5);
        });
    }
}
