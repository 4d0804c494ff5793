package dev.hopmail.sim.cluster;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.LineQuality;
import dev.hopmail.core.group.Member;
import dev.hopmail.core.group.Service;
import dev.hopmail.core.home.Home;
import dev.hopmail.core.log.FoundingMark;
import dev.hopmail.core.log.FoundingPermit;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.log.Raft;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Eras;
import dev.hopmail.core.node.Fuse;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.MemoryBudget;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.store.MemorySpill;
import dev.hopmail.core.supervisor.Members;
import dev.hopmail.core.supervisor.ServerSupervisor;
import dev.hopmail.core.supervisor.Watchdog;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimNode;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A server: the production supervisor, and the members that it starts. */
public final class SimServer {
    public static final long AMPLE_MEMORY = 16L << 30;

    private static final long REBUILD_NANOS = 50 * World.MILLI;

    /** A member, with its thread and its state machine. */
    public record Running(SimNode thread, Member<?> member, Service<?> service) {
        /** Null unless it leads a depot. */
        public @Nullable DepotStatus depotStatus() {
            return service instanceof Depot depot ? depot.statusAtOnce() : null;
        }

        /** None unless it is of a depot. */
        public Stream<Resident> agents() {
            return service instanceof Depot depot ? depot.residents() : Stream.empty();
        }
    }

    private final SimCluster cluster;
    private final SimMachine machine;
    private final ClusterMap seed;
    private final SortedMap<Integer, Running> running = new TreeMap<>();
    private final Map<Integer, Long> foundingMarks = new TreeMap<>();
    private Folder folder;
    private MemorySpill spill = new MemorySpill();
    private long quotaBytes = Long.MAX_VALUE;
    private @Nullable LongFunction<SpillDisk.Sizes> spillSizes;
    private boolean spills = true;
    private boolean rebuilding;
    private long memoryBytes = AMPLE_MEMORY;
    private @Nullable ServerSupervisor steward;

    SimServer(SimCluster cluster, ClusterMap.Server server, ClusterMap seed) {
        this.cluster = cluster;
        this.seed = seed;
        machine = new SimMachine(cluster.world(), server.name(), server.region());
        folder = new Folder(cluster.world(), cluster.shape().snapshotBytes());
        cluster.network().listen(server.address(), machine);
    }

    public Watchdog.@Nullable Verdict verdict() {
        return steward == null ? null : steward.verdict();
    }

    public SimMachine machine() {
        return machine;
    }

    public Folder folder() {
        return folder;
    }

    /** Its memory budget from its next start. */
    public void memory(long bytes) {
        memoryBytes = bytes;
    }

    /** From now on its spill files take nothing, so that mail fills its heap. */
    public SimServer withoutSpill() {
        spills = false;
        spill.full(true);
        return this;
    }

    /** From its next start it spills when a real server would, and not by the dice. */
    public void useRealSpillSizes() {
        spillSizes(SpillDisk.Sizes::withCache);
    }

    /** Sets how it spills from its next start, given the cache that its memory allows. */
    public void spillSizes(LongFunction<SpillDisk.Sizes> forCacheBytes) {
        spillSizes = forCacheBytes;
    }

    /** Its members' spill files, which end with its process. */
    public MemorySpill spill() {
        return spill;
    }

    /** Its {@link SpillDisk#quotaBytes}, from now on. */
    public void quota(long bytes) {
        quotaBytes = bytes;
        spill.quota(bytes);
    }

    /** Whether a member has stopped at a damaged run, perhaps in the middle of a step. */
    boolean rebuilding() {
        return rebuilding;
    }

    /** Replaces its whole disk, so that its founding marks go too. Only while it is down. */
    public void swapFolder(Folder other) {
        swapData(other);
        loseFoundingMarks();
    }

    public void loseFoundingMarks() {
        foundingMarks.clear();
    }

    /** Replaces only its data folder, while it is down. */
    public void swapData(Folder other) {
        Invariant.check(!machine.up(), "a disk is swapped while its server is down");
        folder = other;
    }

    /** By group. None while it is down. */
    public SortedMap<Integer, Running> members() {
        return machine.up() ? Collections.unmodifiableSortedMap(running) : Collections.emptySortedMap();
    }

    /** The newest map that it has had. */
    public ClusterMap map() {
        return steward == null ? seed : steward.topology().map();
    }

    void start() {
        tally();
        running.clear();
        spill = new MemorySpill();
        spill.quota(quotaBytes);
        spill.full(!spills);
        rebuilding = false;
        Folder staged = folder.staged.get(folder.next.number());
        if (staged != null) {
            staged.era = folder.next;
            staged.staged.putAll(folder.staged);
            folder = staged;
            cluster.world().reach("a server switches to another era's folder");
        }
        if (folder.era.none()) {
            ClusterMap saved = folder.load();
            folder.era = saved != null ? saved.statedEra() : folder.blank() ? seed.statedEra() : Era.NONE;
        }
        folder.disks().values().forEach(machine.powered() ? MemoryStorage::crash : MemoryStorage::cutPower);
        folder.mend();
        SimProcess process =
                machine.boot(cluster.network(), new Identity(Identity.Role.SERVER, machine.name()), folder.era);
        Folder own = folder;
        process.levels().resume(own.level, level -> {
            own.level = level;
            return true;
        });
        Eras eras = process.eras();
        eras.holds(own::blank, own.enteredOnHearsay);
        eras.failovers().resume(own.failovers, history -> {
            own.failovers = history;
            return true;
        });
        eras.heard(folder.next);
        long stoppedFor = eras.stopped() ? folder.next.number() : 0;
        eras.onOutranked(_ -> process.background(World.MILLI, () -> follow(eras, stoppedFor)));
        SimNode thread = process.newNode(Link.SUPERVISOR);
        Seen seen = Seen.in(folder.seen());
        steward = new ServerSupervisor(
                thread, machine.name(), seed, folder, seen, new Crew(process, seen), new SimStaging(this, process));
        steward.signWith((_, key) -> CompletableFuture.completedFuture(key));
        ServerSupervisor started = steward;
        process.revokes(peer ->
                peer.role() == Identity.Role.SERVER && started.topology().revokes(peer));
        thread.run(steward);
    }

    /** A real server keeps its process, but nothing in it except its port. */
    private void follow(Eras eras, long stoppedFor) {
        Era next = eras.highest();
        Eras.Step step = eras.stepTo(next, folder.blank());
        if (!eras.superseded()) {
            return;
        } else if (step == Eras.Step.TAKE) {
            folder.era = next;
            eras.enter(next);
        } else if (step == Eras.Step.SWITCH || stoppedFor != next.number()) {
            if (step == Eras.Step.SWITCH) {
                folder.staged.computeIfAbsent(next.number(), _ -> {
                    Folder empty = folder.empty();
                    empty.enteredOnHearsay = eras.hearsay();
                    return empty;
                });
            }
            folder.next = next;
            machine.kill();
            start();
        }
    }

    /** Gives it a complete folder, to which it switches when it hears of that era. */
    public void stage(long era, Folder restored) {
        folder.staged.put(era, restored);
    }

    /** The era of the data that it has. */
    public Era era() {
        return folder.era;
    }

    /** Adds the members' counters to the world's. Called once, after their last turn. */
    public void tally() {
        running.values().forEach(this::tally);
    }

    private void tally(Running ended) {
        ended.member.counters().forEach(cluster.world()::reach);
    }

    private final class Crew implements Members {
        private final SimProcess process;
        private final Seen seen;

        private final FoundingPermit permit = new FoundingPermit();
        private final MemoryBudget memory = new MemoryBudget(memoryBytes);
        private final Map<Integer, MemorySpill.Disk> spilled = new TreeMap<>();

        Crew(SimProcess process, Seen seen) {
            this.seen = seen;
            this.process = process;
        }

        @Override
        public void start(ClusterMap.Group group, Topology topology) {
            switch (group.kind()) {
                case ROSTER -> start(group, topology, cluster::roster);
                case HOME -> start(group, topology, Home::new);
                case DEPOT -> start(group, topology, Depot::new);
            }
        }

        private <R> void start(
                ClusterMap.Group group, Topology topology, Function<GroupContext<R>, Service<R>> services) {
            SimNode thread = process.newNode(group.id());
            long seed = thread.nanos() + group.id();
            long cacheBytes =
                    memory.mailCacheBytes() / Math.max(1, topology.depots().size());
            MemorySpill.Disk disk = spill.disk(
                    spillSizes != null ? spillSizes.apply(cacheBytes) : SimSpill.sizes(seed, cacheBytes),
                    group.kind() == ClusterMap.Kind.DEPOT);
            spilled.put(group.id(), disk);
            thread.spillTo(disk);
            List<Service<R>> made = new ArrayList<>();
            Member<R> member = new Member<>(
                    thread,
                    group.id(),
                    machine.name(),
                    topology,
                    Raft.factory(
                            folder.disk(group.id()),
                            machine.name(),
                            group.founders(),
                            cluster.shape().logTuning(),
                            FoundingMark.of(group.id(), process.eras(), foundingMarks, (id, _) -> cluster.formed(id)),
                            () -> cluster.beingFounded(group.id()) || permit.covers(group.kind())),
                    context -> {
                        made.add(services.apply(context));
                        return made.getFirst();
                    },
                    cluster.observer(
                            process.eras(),
                            () -> Objects.requireNonNull(running.get(group.id()))
                                    .member()
                                    .appliedCut()),
                    cluster.shape().tuning(),
                    memory,
                    seen);
            running.put(group.id(), new Running(thread, member, made.getFirst()));
            thread.run(new Fuse(member, _ -> {
                rebuilding = true;
                process.background(REBUILD_NANOS, this::rebuild);
            }));
        }

        /** A real server keeps its process and its port. */
        private void rebuild() {
            cluster.world().reach("a damaged spill file rebuilds a server");
            machine.kill();
            SimServer.this.start();
        }

        @Override
        public MemoryBudget memory() {
            return memory;
        }

        @Override
        public RosterFrame.Backlog backlog() {
            Map<Integer, Long> used = new TreeMap<>();
            spilled.forEach((group, disk) -> used.put(group, disk.ownBytes()));
            used.values().removeIf(bytes -> bytes == 0);
            return new RosterFrame.Backlog(quotaBytes, used);
        }

        @Override
        public FoundingPermit permit() {
            return permit;
        }

        @Override
        public void update(Topology topology) {
            running.values().forEach(each -> each.thread.execute(() -> each.member.update(topology)));
        }

        @Override
        public void linesMeasured(LineQuality lines) {
            running.values().forEach(each -> each.thread.execute(() -> each.member.linesMeasured(lines)));
        }

        @Override
        public void stop(int group) {
            process.stopNode(group);
            Objects.requireNonNull(spilled.remove(group)).close();
            memory.report(group, 0);
            tally(Objects.requireNonNull(running.remove(group)));
        }

        @Override
        public void deleteStrays() {
            folder.keepOnly(running.keySet());
        }

        @Override
        public boolean diskFails() {
            return folder.disks().values().stream()
                    .anyMatch(disk -> !disk.fault().isEmpty());
        }

        @Override
        public void visit(int group, Consumer<Member<?>> visitor) {
            Running found = running.get(group);
            if (found != null) {
                found.thread.execute(() -> visitor.accept(found.member));
            }
        }
    }
}
