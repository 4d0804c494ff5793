package dev.hopmail.sim.load;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldList;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A person in the control room, who places holds through a run's faults, looks at them, and releases them again. */
public final class Dispatcher {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final long MEAN_GAP_NANOS = 1_500 * World.MILLI;

    private final Stage stage;
    private final SimCluster cluster;
    private final Dice dice;
    private final SimMachine machine;

    /** By id, when each hold that it has heard of is to be released. */
    private final Map<String, Long> releaseAt = new HashMap<>();

    private @Nullable ClientNode client;

    /** Its dice are its own. */
    public Dispatcher(Stage stage, SimCluster cluster, long seed) {
        this.stage = stage;
        this.cluster = cluster;
        this.dice = new Dice(Long.reverse(seed) + 7);
        this.machine = cluster.addClientMachine();
    }

    public void start() {
        stage.world.after(dice.around(MEAN_GAP_NANOS / 3), this::act);
    }

    private void act() {
        if (!stage.busy()) {
            machine.kill();
            return;
        }
        if (client == null || !machine.up()) {
            client = cluster.connect(machine, TIMEOUT);
        }
        ClientNode now = client;
        // A restore gives up if a hold is placed while it runs.
        if (dice.chance(1.0 / 3) && !stage.restoring) {
            Duration wait = Duration.ofMillis(dice.between(0, 4_000));
            hear(now, now.hold(null, anyScope(), "dispatcher", "work", wait).thenApply(List::of));
        } else {
            hear(now, now.knownHolds().thenApply(HoldList::holds));
        }
        start();
    }

    private HoldScope anyScope() {
        String host = dice.pick(stage.hosts);
        String device = stage.lastDevice;
        return switch (dice.between(0, 7)) {
            case 0 -> HoldScope.EVERYTHING;
            case 1 -> HoldScope.ofRegion(cluster.founding().regionOfHost(host));
            case 2, 3 -> HoldScope.ofHost(host);
            case 4 -> new HoldScope("", host, device);
            default -> HoldScope.ofDevice(device);
        };
    }

    private void hear(ClientNode asked, CompletableFuture<List<HoldStatus>> call) {
        int changes = stage.eraChanges;
        var _ = call.thenAccept(statuses -> stage.world.after(0, () -> {
            if (changes == stage.eraChanges && changes % 2 == 0) {
                statuses.forEach(status -> consider(asked, status));
            }
        }));
    }

    private void consider(ClientNode asked, HoldStatus status) {
        String id = status.hold().id();
        long era = stage.era == 0 ? cluster.founding().map().era() : stage.era;
        stage.holds.told(era, status, cluster.founding());
        long due = releaseAt.computeIfAbsent(id, _ -> stage.world.now() + dice.anyScale(World.MILLI, 6 * World.SECOND));
        if (stage.world.now() >= due && !id.equals(Hold.RESTORE) && machine.up()) {
            stage.holds.releasing(id, stage.ledger.effectsOnce().unfinished());
            var _ = asked.releaseHold(id).thenAccept(unconfirmed -> {
                if (unconfirmed.isEmpty()) {
                    stage.ledger.effectsOnce().releasedEverywhere(id, this::depotsAreOld);
                }
            });
        }
    }

    /** Before level 9, a new depot takes every past hold for one that its first commands have outwaited. */
    private boolean depotsAreOld() {
        return stage.eraChanges == 0
                && cluster.founding()
                        .usedDepots()
                        .containsAll(cluster.topology().usedDepots());
    }
}
