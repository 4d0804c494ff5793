package dev.hopmail.sim.fault;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Observer;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Injects faults at random, and heals them all on request. */
public final class Nemesis {
    private static final long MOST_SKEW_MICROS = 3_600_000_000L;
    private static final int MOST_DEPOTS = 5;

    private final World world;
    private final Dice dice;
    private final SimCluster cluster;
    private final Network network;
    private final Repairs repairs;
    private final DiskTrouble disks;
    private final List<Fault> faults;
    private Observer.@Nullable HopStep ambush;
    private boolean active;

    public Nemesis(SimCluster cluster, List<Fault> faults) {
        this.cluster = cluster;
        this.faults = faults;
        world = cluster.world();
        dice = world.dice();
        network = cluster.network();
        repairs = new Repairs(world);
        disks = new DiskTrouble(cluster, repairs);
        cluster.observe(new Observer() {
            @Override
            public void hopReached(HopStep step, Hop hop) {
                if (active && step == ambush) {
                    ambush = null;
                    strike(step, hop);
                }
            }
        });
    }

    public void start(long meanGapNanos) {
        active = true;
        world.repeat(meanGapNanos, () -> active && !faults.isEmpty(), () -> inject(dice.pick(faults)));
    }

    /** While so, no disk loses anything. */
    public void spareDisks(boolean spared) {
        disks.spared = spared;
    }

    public void heal() {
        world.trace(() -> "healing");
        active = false;
        repairs.makeAll();
        if (faults.contains(Fault.CLOCK_JUMP)) {
            // Timers and lanes stamped by a clock that was ahead rightly wait for that time, so skip to beyond it.
            // The clocks still disagree afterwards: progress must not need them right.
            cluster.machines().forEach(machine -> machine.skewClock(2 * MOST_SKEW_MICROS + dice.between(0, 500_000)));
        }
    }

    private void inject(Fault fault) {
        world.trace(() -> "fault " + fault);
        Runnable injection = switch (fault) {
            case LINK_BREAK -> () -> onAnyProcess(process -> process.breakLinks(dice.chance(0.5) ? 1 : 0.3));
            case BAD_WEATHER -> this::badWeather;
            case NARROW_LINE ->
                () -> repairs.later(network.bandwidth(List.of(anyMachine()), dice.anyScale(200_000, 20_000_000)));
            case LONG_LINE ->
                () -> repairs.later(network.lengthen(
                        dice.pick(cluster.servers()).machine(), dice.anyScale(10 * World.MILLI, 150 * World.MILLI)));
            case PARTITION -> () -> partition(true);
            case ONE_WAY_PARTITION -> () -> partition(false);
            case LEADER_CUT_OFF -> this::cutOffLeader;
            case PAUSE -> () -> onAnyProcess(process -> process.pause(repairs.outage()));
            case STARVED_SERVER -> this::starveServer;
            case HOST_CRASH -> () -> crash(dice.pick(cluster.hosts()).machine());
            case SERVER_CRASH -> () -> crash(dice.pick(cluster.servers()).machine());
            case CLIENT_CRASH -> this::crashClient;
            case BLACKOUT -> () -> blackout(dice.chance(0.3));
            case BLACKOUT_WHILE_SYNCING -> this::blackoutWhileSyncing;
            case STRIKE_MID_HOP -> () -> ambush = dice.pick(List.of(Observer.HopStep.values()));
            case OLD_DISK -> disks::rollBack;
            case EMPTY_DISK -> disks::wipe;
            case DAMAGED_DISK -> disks::damage;
            case SLOW_DISK -> disks::slow;
            case FAILED_SYNC -> disks::failSyncs;
            case MEMBERSHIP_CHANGE -> disks::changeServers;
            case CLOCK_JUMP -> this::jumpClock;
            case DRAIN -> this::drain;
            case HOST_MOVE -> this::moveHosts;
            case SLOW_HANDLERS -> this::slowHandlers;
        };
        injection.run();
    }

    private SimMachine anyMachine() {
        return dice.chance(0.5) ? dice.pick(cluster.servers()).machine() : dice.pick(cluster.machines());
    }

    private void onAnyProcess(Consumer<SimProcess> action) {
        SimProcess process = anyMachine().process();
        if (process != null) {
            action.accept(process);
        }
    }

    private void starveServer() {
        SimProcess process = dice.pick(cluster.servers()).machine().process();
        if (process != null) {
            repairs.later(process.starve(dice.oneOf(50, 70, 92) / 100.0));
        }
    }

    private void badWeather() {
        network.weather(new Network.Weather(
                dice.oneOf(0, 2, 10, 30) / 100.0,
                dice.oneOf(0, 2, 10, 30) / 100.0,
                dice.oneOf(0, 2, 20) / 100.0,
                dice.anyScale(5 * World.MILLI, World.SECOND)));
        repairs.later(() -> network.weather(Network.Weather.CALM));
    }

    private void partition(boolean bothWays) {
        SimMachine victim = anyMachine();
        List<SimMachine> inside = new ArrayList<>();
        List<SimMachine> outside = new ArrayList<>();
        int style = dice.between(0, 3);
        for (SimMachine machine : cluster.machines()) {
            boolean withVictim = machine.equals(victim)
                    || (style == 0 && machine.region().equals(victim.region()))
                    || (style == 1 && dice.chance(0.5));
            if (withVictim) {
                inside.add(machine);
            } else if (style != 2 || dice.chance(0.5)) {
                outside.add(machine);
            }
        }
        repairs.later(
                dice.chance(0.5)
                        ? network.partition(inside, outside, bothWays)
                        : network.partition(outside, inside, bothWays));
    }

    /** Clients can still reach it, so it has every chance to answer from a state that has moved on. */
    private void cutOffLeader() {
        int group = dice.pick(cluster.topology().map().groups()).id();
        cluster.leadingServer(group).map(SimServer::machine).ifPresent(leader -> {
            List<SimMachine> others = new ArrayList<>(cluster.machines());
            others.remove(leader);
            others.removeAll(cluster.clientMachines());
            repairs.later(network.partition(List.of(leader), others, true));
        });
    }

    private void crash(SimMachine machine) {
        stop(machine, dice.chance(0.5));
    }

    private void stop(SimMachine machine, boolean silently) {
        if (!machine.up()) {
            return;
        } else if (silently) {
            machine.cutPower();
        } else {
            machine.kill();
        }
        repairs.later(() -> cluster.restart(machine));
    }

    // The first client is the operator's console, which has to see the run through.
    private void crashClient() {
        List<SimMachine> clients = cluster.clientMachines();
        dice.pick(clients.subList(1, clients.size())).kill();
    }

    /** With quick disks there is hardly ever an unsynced write to lose on every member at once. */
    private void blackoutWhileSyncing() {
        cluster.servers().forEach(server -> server.folder().syncWithin(200 * World.MILLI));
        repairs.later(() -> blackout(true));
    }

    private void blackout(boolean everywhere) {
        String region = anyMachine().region();
        for (SimMachine machine : cluster.machines()) {
            if ((everywhere || machine.region().equals(region))
                    && !cluster.clientMachines().contains(machine)) {
                stop(machine, true);
            }
        }
    }

    private void strike(Observer.HopStep step, Observer.Hop hop) {
        Optional<SimMachine> victim = cluster.partyTo(hop, dice.pick(List.of(SimCluster.Party.values())));
        victim.ifPresent(machine -> {
            world.reach("struck at " + step);
            crash(machine);
        });
    }

    private void jumpClock() {
        if (dice.chance(0.2)) {
            // As when their one time server is mended. No clock is left to show it.
            long back = dice.anyScale(World.SECOND, 30 * World.SECOND) / World.MICRO;
            world.trace(() -> "every clock is set back by " + back + " us");
            cluster.machines().forEach(each -> each.skewClock(each.skewMicros() - back));
            return;
        }
        SimMachine machine = anyMachine();
        long micros = dice.anyScale(1_000, MOST_SKEW_MICROS) * (dice.chance(0.5) ? 1 : -1);
        world.trace(() -> machine.name() + "'s clock is off by " + micros + " us");
        machine.skewClock(micros);
        machine.drift(dice.between(-50, 50));
        repairs.later(() -> machine.skewClock(micros % 500_000));
    }

    private void drain() {
        List<String> hosts = new ArrayList<>();
        for (int left = dice.between(1, 3); left > 0; left--) {
            hosts.add(dice.pick(cluster.hosts()).machine().name());
        }
        cluster.administrator().drain(hosts, true);
        repairs.later(() -> cluster.administrator().drain(hosts, false));
    }

    /** Often back again, perhaps before the move has ended. */
    private void moveHosts() {
        Topology topology = cluster.topology();
        ClusterMap.Host first = dice.pick(topology.map().hosts());
        List<String> hosts =
                List.of(first.name(), dice.pick(topology.map().hosts()).name()).subList(0, dice.between(1, 2));
        boolean newDistrict = topology.depots().size() < MOST_DEPOTS && dice.chance(0.15);
        cluster.administrator().moveHosts(hosts, newDistrict ? 0 : dice.pick(topology.depots()));
        if (dice.chance(0.5)) {
            repairs.later(() -> cluster.administrator().moveHosts(hosts, first.depot()));
        }
    }

    private void slowHandlers() {
        SimHost host = dice.pick(cluster.hosts());
        host.allowBlocking(true);
        repairs.later(() -> host.allowBlocking(false));
    }
}
