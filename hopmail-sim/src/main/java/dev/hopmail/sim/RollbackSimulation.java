package dev.hopmail.sim;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.Turn;
import dev.hopmail.client.Sender;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.sim.check.NoFalseAlarm;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.check.WitnessesHeard;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.fault.Fault;
import dev.hopmail.sim.fault.Nemesis;
import dev.hopmail.sim.fault.Rollback;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One seed in which disks go back, amid other faults. Mail may then be lost, so the usual checkers cannot watch. What must hold
 * is that witnesses stop the groups that have lost commits.
 */
public final class RollbackSimulation {
    private static final String TYPE = "Wanderer";
    /** These could take a disk or a witness back a second time, or end the only client. */
    private static final Set<Fault> LEFT_OUT =
            EnumSet.of(Fault.OLD_DISK, Fault.EMPTY_DISK, Fault.DAMAGED_DISK, Fault.CLIENT_CRASH);

    private final long seed;
    private final World world;
    private final Dice dice;
    private int agents;

    /** Hops to the host that each message names. */
    private static final class Wanderer implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.hop(message.as(String.class));
        }
    }

    public RollbackSimulation(long seed) {
        this.seed = seed;
        world = new World(seed);
        dice = world.dice();
    }

    public Report run() {
        return Report.of(seed, world, () -> play(Plan.draw(dice)));
    }

    private void play(Plan plan) {
        SimCluster cluster =
                new SimCluster(world, plan.shape(), new Software(Map.of(TYPE, _ -> new Wanderer()), _ -> Map.of()));
        Nemesis nemesis = new Nemesis(
                cluster,
                plan.faults().stream()
                        .filter(fault -> !LEFT_OUT.contains(fault))
                        .toList());
        Rollback rollback = new Rollback(cluster);
        cluster.start();
        ClientNode client = cluster.connect(cluster.addClientMachine(), Duration.ofSeconds(5));
        Sender sender = client.sender("ops");
        world.repeat(100 * World.MILLI, () -> true, () -> work(cluster, client, sender));
        nemesis.start(2 * plan.faultGapNanos());
        for (int moments = dice.between(1, 4); moments > 0; moments--) {
            rollback.takeImages();
            world.runFor(dice.anyScale(100 * World.MILLI, 8 * World.SECOND));
        }
        new NoFalseAlarm(cluster).check();

        rollback.strike();
        WitnessesHeard witnesses = new WitnessesHeard(cluster);
        cluster.network().onHandled(witnesses);
        cluster.machines()
                .forEach(machine ->
                        world.after(dice.anyScale(World.MILLI, 5 * World.SECOND), () -> cluster.restart(machine)));
        world.runFor(plan.stormNanos() / 2);
        nemesis.heal();
        world.runFor(10 * World.SECOND);
        trustBadDisks(cluster, client);
        world.runFor(15 * World.SECOND);

        for (SimServer server : cluster.servers()) {
            server.members().forEach((group, running) -> {
                if (running.member().leading() && witnesses.lostByHosts(group)) {
                    throw new Violation(
                            "WitnessesHeard", running.thread() + " serves, though its host saw a lost entry");
                } else if (!running.member().logStatus().halt().isEmpty()) {
                    world.reach("halted " + running.service().getClass().getSimpleName());
                }
            });
        }
    }

    private void work(SimCluster cluster, ClientNode client, Sender sender) {
        String host = dice.pick(cluster.hosts()).machine().name();
        if (agents == 0 || dice.chance(0.2)) {
            var _ = client.create("agent-" + agents++, TYPE, host, null);
        } else if (dice.chance(0.05)) {
            cluster.administrator().drain(List.of(host), false);
        } else {
            var _ = sender.send("agent-" + dice.between(0, agents - 1), host);
        }
    }

    private void trustBadDisks(SimCluster cluster, ClientNode client) {
        for (SimServer server : cluster.servers()) {
            server.members().forEach((group, running) -> {
                LogStatus log = running.member().logStatus();
                if (!log.verified() && LogStatus.needsOperator(log.waitingFor())) {
                    world.reach("bad disks trusted");
                    var _ = client.callMember(
                            server.machine().name(), group, new ServerRequest.TrustDisk(log.boot(), true));
                }
            });
        }
    }
}
