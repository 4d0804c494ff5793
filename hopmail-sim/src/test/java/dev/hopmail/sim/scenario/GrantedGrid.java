package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.client.Revocation;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.RightGrant;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The steps of tests that grant rights over {@link Substations}. Its agent begins in the region {@link #near}. */
abstract class GrantedGrid extends HeldGrid {
    final String near = grid.cluster.topology().regionOfHost("host-1");
    final String elsewhere = grid.cluster.shape().hosts().stream()
            .filter(host -> !grid.cluster.topology().regionOfHost(host).equals(near))
            .findFirst()
            .orElseThrow();

    GrantedGrid() {}

    GrantedGrid(Consumer<SimCluster> beforeStart) {
        super(beforeStart);
    }

    ClientNode person(String name, String... groups) {
        return grid.cluster.connect(
                grid.cluster.addClientMachine(),
                Duration.ofSeconds(10),
                new Identity(Identity.Role.GRANTED, Identity.PERSON + name, List.of(groups)));
    }

    void grant(String holder, String rights, String region, String prefix) {
        changePolicy(new RosterRequest.GrantRights(grants(holder, rights, region, prefix), true, false));
    }

    void remove(String holder, String rights, String region, String prefix) {
        changePolicy(new RosterRequest.GrantRights(grants(holder, rights, region, prefix), false, false));
    }

    static List<RightGrant> grants(String holder, String rights, String region, String prefix) {
        return RightGrant.of(holder, List.of(rights.split(",")), region, prefix);
    }

    void changePolicy(RosterRequest.Change change) {
        grid.await(Revocation.ofPolicy(grid.client, grid.client.call(ClusterMap.ROSTER, change)));
        grid.runSeconds(0.5);
    }

    void assertDenied(CompletableFuture<?> call, String words) {
        assertThatThrownBy(() -> grid.await(call))
                .hasMessageContaining(words)
                .matches(thrown ->
                        (thrown instanceof HopmailException own ? own : (HopmailException) thrown.getCause()).problem()
                                == Problem.DENIED);
    }
}
