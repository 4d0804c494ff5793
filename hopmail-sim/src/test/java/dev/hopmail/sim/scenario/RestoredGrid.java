package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.api.Turn;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.CommandDisk;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The steps of tests that restore {@link Substations} and look at its locks. */
abstract class RestoredGrid {
    static final Target BREAKER = Target.oneDevice("host-1", "breaker-7");
    static final Target HOST = Target.wholeHost("host-1");

    final Substations grid;
    private int senders;

    RestoredGrid() {
        this(_ -> {});
    }

    RestoredGrid(Consumer<SimCluster> beforeStart) {
        grid = new Substations(1, 2, Map.of(), beforeStart);
        // Hosts that called the roster before it had a leader call again, and only then can a backup name them.
        grid.runSeconds(3);
    }

    static Effect trip(String connector) {
        return Effect.of(connector, "breaker-7", "trip");
    }

    static void stepTap(Turn turn) {
        turn.effect(Effect.of(GATEWAY, "tap", "raise"));
    }

    /** Under a new name each time, since a restore fences senders. */
    void order(Consumer<Turn> turn) {
        grid.await(grid.client.sender("ops/" + ++senders).send(CREW, grid.script(turn)));
        grid.runSeconds(3);
    }

    void tripAgain() {
        order(turn -> turn.effect(trip(GATEWAY)));
    }

    void restore(Backup backup) {
        grid.outcomes.clear();
        backup.restore();
        settle();
    }

    void settle() {
        grid.runSeconds(8);
        // The client hears of the new era only when it next dials.
        grid.await(grid.client.topology());
    }

    /** Takes a backup, trips the breaker, and gives the backup. */
    Backup loseATrip() {
        Backup backup = new Backup(grid.cluster);
        int before = grid.operated.size();
        tripAgain();
        assertThat(grid.operated).hasSize(before + 1);
        return backup;
    }

    RosterAnswer.Locks listing() {
        return (RosterAnswer.Locks) grid.await(grid.client.call(ClusterMap.ROSTER, new RosterRequest.ListLocks("")));
    }

    List<Target> locked() {
        return listing().locks().stream().map(Lock::target).toList();
    }

    void unlock(Target target, boolean writeOff) {
        change(new RosterRequest.Unlock(target, writeOff));
    }

    void resolveAsActed() {
        grid.inspect().effects().forEach(effect -> grid.await(grid.client.resolve(CREW, effect.id(), true)));
        grid.runSeconds(3);
    }

    CommandDisk disk() {
        return grid.cluster.host("host-1").commands();
    }

    void restartHost(Runnable whileDown) {
        grid.kill("host-1");
        whileDown.run();
        grid.restart("host-1");
        grid.runSeconds(5);
    }

    void emptyServers() {
        List<SimServer> servers = grid.cluster.servers();
        servers.forEach(server -> server.machine().kill());
        servers.forEach(server -> server.swapFolder(server.folder().empty()));
        grid.cluster.found();
        servers.forEach(server -> grid.cluster.restart(server.machine()));
        grid.runSeconds(10);
    }

    void change(RosterRequest.Change change) {
        grid.await(grid.client.call(ClusterMap.ROSTER, change));
    }

    ClusterMap.Host addHost(String name) {
        ClusterMap.Host added = new ClusterMap.Host(
                name, "north", name, grid.cluster.founding().host("host-1").depot(), false);
        change(new RosterRequest.AddHosts(List.of(added), false));
        return added;
    }

    void tripAt(String host) {
        grid.runSeconds(5);
        grid.await(grid.client.move(CREW, host));
        tripAgain();
    }
}
