package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.backup.Manifest;
import dev.hopmail.core.backup.MemoryStore;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.load.Backups;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Slow spells do no lasting harm. It runs for {@code -Dminutes=N}, and takes {@code -Dservers} and {@code -Drig.seed}. */
@EnabledIfSystemProperty(named = "minutes", matches = ".+")
final class SlowSpellsTest {
    private static final int SERVERS = Integer.getInteger("servers", 18);
    private static final int SECONDS = 60 * Integer.getInteger("minutes", 10);
    private static final int SECONDS_BETWEEN_SPELLS = Integer.getInteger("between", 540);
    private static final int BACKUP_SECONDS = 120;
    /** The longest spell, the longest rest of a server, and the ten minutes for which a lead is on loan. */
    private static final int CALM_SECONDS = 20 * 60;

    private final Fleet fleet = new Fleet(SERVERS, 0, 2 * SERVERS, 0, Capacity.UNLIMITED);
    private final SplittableRandom random = new SplittableRandom(Long.getLong("rig.seed", 1));
    private final Set<SimServer> inSpell = new HashSet<>();
    private int spells;
    private int copies;

    @Test
    void depotsEndAsWellSpreadAsTheyBeganAndEveryMoveAndBackupEnds() {
        fleet.team("all", 2 * SERVERS, fleet.hosts).rate(0, SERVERS).rate(SECONDS + CALM_SECONDS - 10, 0);
        fleet.start(10 * World.SECOND);
        fleet.runTo(60);
        IntSummaryStatistics founded = depotsOnServers();
        long used = serversWithDepots();
        ClientNode client = fleet.cluster.connect(fleet.cluster.addClientMachine(), Duration.ofSeconds(10));
        CompletableFuture<Manifest> backup = backUp(client);

        for (int second = 61; second <= SECONDS; second++) {
            fleet.cluster.servers().forEach(this::mayTurnSlow);
            runTo(second);
            if (second % BACKUP_SECONDS == 0) {
                assertThat(backup).as("the backup before second %d", second).isCompleted();
                backup = backUp(client);
            }
        }
        for (int second = SECONDS + 1; second <= SECONDS + CALM_SECONDS; second++) {
            runTo(second);
        }

        System.out.printf(
                ">> %d spells, %d copies. Depots on a server: %s on %d servers, and then %s on %d%n",
                spells, copies, founded, used, depotsOnServers(), serversWithDepots());
        assertThat(copies).isPositive();
        assertThat(backup).isCompleted();
        assertThat(fleet.cluster.topology().map().groups()).noneMatch(Group::moving);
        assertThat(fleet.depotsLed().values()).containsOnly(1L);
        assertThat(serversWithDepots()).isGreaterThanOrEqualTo(used);
        assertThat(depotsOnServers().getMax()).isLessThanOrEqualTo(founded.getMax());
        assertThat(fleet.traffic.drained(fleet.agents())).isTrue();
    }

    private static CompletableFuture<Manifest> backUp(ClientNode client) {
        return BackupJob.start(
                client, new MemoryStore(), BackupJob.Settings.once(Backups.AUTHORITY), BackupJob.Listener.NONE);
    }

    private void mayTurnSlow(SimServer server) {
        if (random.nextInt(SECONDS_BETWEEN_SPELLS) == 0 && inSpell.add(server)) {
            spells++;
            Runnable end = turnSlow(server.machine());
            fleet.world.after(random.nextLong(20, 300) * World.SECOND, () -> {
                end.run();
                inSpell.remove(server);
            });
        }
    }

    private Runnable turnSlow(SimMachine machine) {
        return switch (random.nextInt(3)) {
            case 0 -> {
                machine.withhold(random.nextInt(25, 51));
                yield () -> machine.withhold(0);
            }
            case 1 -> fleet.cluster.network().lengthen(machine, 40 * World.MILLI);
            default -> Objects.requireNonNull(machine.process()).starve(0.3);
        };
    }

    private void runTo(int second) {
        Topology before = fleet.cluster.topology();
        fleet.runTo(second);
        for (Group group : fleet.cluster.topology().map().groups()) {
            copies += before.members(group.id()).containsAll(group.members()) ? 0 : 1;
        }
    }

    private IntSummaryStatistics depotsOnServers() {
        Topology topology = fleet.cluster.topology();
        return topology.map().servers().stream()
                .mapToInt(server -> topology.depotsOn(server.name()).size())
                .filter(count -> count > 0)
                .summaryStatistics();
    }

    private long serversWithDepots() {
        return depotsOnServers().getCount();
    }
}
