package dev.hopmail.sim.station;

import dev.hopmail.client.HopmailException;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.source.DeviceNames;
import dev.hopmail.sim.Plan;
import dev.hopmail.sim.Report;
import dev.hopmail.sim.check.DepotsAgree;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimSpoolDisk;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.fault.Nemesis;
import dev.hopmail.sim.fault.RollingUpgrade;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One seed in which a station that bounces and repeats reports to an agent through spools, under the usual faults. */
public final class StationSimulation {
    private static final List<String> HOSTS = List.of("host-1", "host-2");
    private static final long PATIENCE_NANOS = 180 * World.SECOND;

    private enum Story {
        /** Some events have no time. */
        UNTIMED,
        /** A third of these upgrade. */
        ONE_HOST,
        FAILING_DISK,
        /** The station sends each event twice, once to each host. */
        STANDBY,
        /** The device moves to and fro, and its new host gets repeats. */
        SPARE,
        /** The station reports each change with and without its time. Its device moves, and its hosts' spools are emptied. */
        TWO_FORMS
    }

    private final long seed;
    private final World world;
    private final Dice dice;
    private final Story story;
    private final Station station;
    private final SortedMap<Integer, Object> heard = new TreeMap<>();
    private boolean storm = true;
    private boolean moving;

    public StationSimulation(long seed) {
        this.seed = seed;
        world = new World(seed);
        dice = world.dice();
        // Nine seeds in fifty tell the sixth story, so that the others keep theirs.
        story = Math.floorMod(seed, 50) > 40 ? Story.TWO_FORMS : Story.values()[Math.floorMod(seed, 5)];
        station = new Station(world, story == Story.UNTIMED);
    }

    public StationSimulation tracing(Consumer<String> lines) {
        world.traceTo(lines);
        return this;
    }

    public Report run() {
        return Report.of(seed, world, () -> play(Plan.draw(dice))).replayedWith("--stations");
    }

    private void play(Plan plan) {
        world.trace(() -> "story " + story);
        SimCluster cluster = new SimCluster(
                world,
                plan.shape(),
                new Software(
                        Map.of(Bay.TYPE, _ -> new Bay(heard, plan.shape().hosts())),
                        process -> Map.of("rtu", new Master(world, station, process))));
        Nemesis nemesis = new Nemesis(cluster, plan.faults());
        new DepotsAgree(cluster).start();
        RollingUpgrade upgrade = story == Story.ONE_HOST ? new RollingUpgrade(cluster, seed) : null;
        if (story == Story.FAILING_DISK) {
            cluster.hosts().forEach(SimHost::reportRelease);
        }
        cluster.start();
        commission(cluster);
        if (upgrade != null) {
            upgrade.start(plan.stormNanos());
        }
        nemesis.start(plan.faultGapNanos());
        world.repeat(dice.anyScale(10 * World.MILLI, 200 * World.MILLI), () -> storm, () -> {
            if (!moving && story == Story.TWO_FORMS) {
                station.changeTwice(seed % 2 == 0);
            } else if (!moving) {
                station.change();
            }
        });
        world.repeat(dice.anyScale(300 * World.MILLI, 2 * World.SECOND), () -> storm, () -> strike(cluster));
        for (int part = 0; part < 3; part++) {
            world.runFor(plan.stormNanos() / 3);
            if ((story == Story.SPARE || story == Story.TWO_FORMS) && part < 2) {
                nemesis.heal();
                move(cluster);
                nemesis.start(plan.faultGapNanos());
            }
        }
        storm = false;
        nemesis.heal();
        if (upgrade != null) {
            upgrade.finish();
        }
        world.runFor(5 * World.SECOND);
        station.buffers.forEach(Station.Buffer::hangUp);
        awaitAllSent();
        awaitMark();
        world.runFor(15 * World.SECOND);
        EventsOnce.checkNoneTwice(station.events, heard.values());
        if (story == Story.TWO_FORMS) {
            EventsOnce.checkChanges(station.events, heard.values());
        } else if (story == Story.STANDBY && station.hasCoarseClock()) {
            // Once two hosts have lost their places in a tick, a gap may stand for any of its events.
            EventsOnce.checkTicks(station.events, heard.values(), station::tickOf);
            EventsOnce.checkPlaces(station.events, heard.values(), _ -> true);
        } else {
            EventsOnce.checkPlaces(station.events, heard.values(), this::mayBeLost);
        }
    }

    /** With sound disks, only an event that looks like another may become a gap. */
    private boolean mayBeLost(Station.Event event) {
        return story == Story.FAILING_DISK || Collections.frequency(station.events, event) > 1;
    }

    private void commission(SimCluster cluster) {
        order(cluster, new RosterRequest.AssignDevices(HOSTS.getFirst(), List.of(Station.NAME), false));
        HOSTS.forEach(host -> order(cluster, new RosterRequest.Allow(new CreationGrant(host, Bay.TYPE, ""), true)));
        if (story == Story.STANDBY) {
            CreationGrant grant = CreationGrant.ofSource(HOSTS.getLast(), DeviceNames.sourceOf(Station.NAME));
            order(cluster, new RosterRequest.Allow(grant, true));
            station.buffers.add(new Station.Buffer(HOSTS.getLast()));
        }
        station.buffers.add(new Station.Buffer(HOSTS.getFirst()));
        if (story == Story.FAILING_DISK) {
            // A disk may be lost before the agent has had any event, but not before the roster has heard of it.
            world.runFor(World.SECOND);
        } else {
            awaitMark();
        }
    }

    private void order(SimCluster cluster, RosterRequest request) {
        long giveUpAt = world.now() + PATIENCE_NANOS;
        while (true) {
            try {
                orderOnce(cluster, request);
                return;
            } catch (HopmailException refusal) {
                // A move waits until the old host has said that its spool is empty.
                if (world.now() > giveUpAt) {
                    throw refusal;
                }
                world.runFor(World.SECOND);
            }
        }
    }

    private void orderOnce(SimCluster cluster, RosterRequest request) {
        world.await(
                cluster.connect(cluster.addClientMachine(), Duration.ofMinutes(2))
                        .call(ClusterMap.ROSTER, request),
                PATIENCE_NANOS);
    }

    private void strike(SimCluster cluster) {
        if (moving) {
            return;
        }
        Station.Buffer buffer = dice.pick(station.buffers);
        SimHost host = cluster.host(buffer.host);
        int fault = dice.between(0, story == Story.FAILING_DISK ? 9 : story == Story.TWO_FORMS ? 5 : 4);
        world.trace(() -> "station fault " + fault + " at " + buffer.host + " after " + station.events.size());
        switch (fault) {
            case 0, 1, 2 -> {
                buffer.deaf = true;
                world.after(dice.anyScale(World.MILLI, World.SECOND), buffer::hangUp);
            }
            case 3 -> buffer.hangUp();
            case 4 -> restart(cluster, host.machine(), () -> {});
            case 5 ->
                restart(cluster, host.machine(), () -> {
                    world.reach("a spool was emptied");
                    host.spool().wipe();
                });
            default -> failDisk(host.spool());
        }
    }

    private void restart(SimCluster cluster, SimMachine machine, Runnable meanwhile) {
        if (machine.up()) {
            if (dice.chance(0.5)) {
                machine.cutPower();
            } else {
                machine.kill();
            }
            meanwhile.run();
            world.after(dice.anyScale(World.MILLI, World.SECOND), () -> cluster.restart(machine));
        }
    }

    private void failDisk(SimSpoolDisk disk) {
        List<Consumer<Boolean>> faults = List.of(disk::full, disk::readOnly, disk::syncsFail, disk::readsFail);
        int which = dice.between(0, faults.size() - 1);
        world.trace(() -> "spool fault " + which);
        world.reach("a spool's disk failed");
        faults.get(which).accept(true);
        world.after(
                dice.anyScale(10 * World.MILLI, 4 * World.SECOND),
                () -> faults.get(which).accept(false));
    }

    /** Once the old host has forwarded its last events, whose acknowledgments are lost. */
    private void move(SimCluster cluster) {
        Station.Buffer buffer = station.buffers.getFirst();
        moving = true;
        awaitAllSent();
        buffer.deaf = true;
        if (story == Story.SPARE) {
            station.change();
        }
        awaitMark();
        String spare = HOSTS.get(1 - HOSTS.indexOf(buffer.host));
        buffer.host = "";
        buffer.hangUp();
        order(cluster, new RosterRequest.AssignDevices(spare, List.of(Station.NAME), true));
        world.runFor(2 * World.SECOND);
        buffer.host = spare;
        world.reach("a device moved");
        moving = false;
    }

    private void awaitAllSent() {
        if (!world.runUntil(
                () -> station.buffers.stream().allMatch(buffer -> buffer.acknowledged == station.events.size()),
                PATIENCE_NANOS)) {
            throw new Violation("Progress", "the station's events are not acknowledged");
        }
    }

    private boolean comes(Station.Event mark, long nanos) {
        return world.runUntil(() -> heard.reversed().values().stream().limit(8).anyMatch(mark::equals), nanos);
    }

    private void awaitMark() {
        // A new disk's first events may pass for second reports.
        if (story == Story.TWO_FORMS && comes(station.mark(), 20 * World.SECOND)) {
            return;
        }
        Station.Event mark = station.mark();
        if (!comes(mark, PATIENCE_NANOS)) {
            throw new Violation("Progress", mark + " has not come, but only " + heard.lastEntry());
        }
    }
}
