package dev.hopmail.sim.cluster;

import dev.hopmail.api.Agent;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.host.BlackBox;
import dev.hopmail.core.host.Code;
import dev.hopmail.core.host.CommandStore;
import dev.hopmail.core.host.Confirmations;
import dev.hopmail.core.host.Handlers;
import dev.hopmail.core.host.Host;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.node.Canvass;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.spool.SpoolDisk;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimNode;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** A host: the production node, with handlers that run as simulated threads. */
public final class SimHost {
    private static final long ATTEMPT_NANOS = 10 * World.SECOND;
    private static final int BOX_BYTES = BlackBox.BYTES / 32;

    private final SimCluster cluster;
    private final Software software;
    private final SimMachine machine;
    private final CommandDisk commands;
    private final SimSpoolDisk spool;
    private final List<Long> boots = new ArrayList<>();

    private final List<String> confirmed = new ArrayList<>();
    private final Map<Integer, Seen.Kept> seen = new TreeMap<>();
    /** On its disk, as a real host has them: the servers that its depot last had, beyond its seeds. */
    private List<String> savedServers = List.of();

    private ByteBuffer box = ByteBuffer.allocate(0);
    private List<HostFrame.Crashed> lastCrash = List.of();
    private Era era = Era.NONE;
    private Canvass pledge = Canvass.NONE;
    private boolean blockingAllowed;
    private CompletableFuture<?> codeFetched = CompletableFuture.completedFuture(null);
    private long keptBundle = -1;
    private boolean metered;
    private @Nullable SimDownloads downloads;
    private int coreSharers = 1;
    private long heapBytes = Long.MAX_VALUE;
    private @Nullable HostProfile bareProfile;
    private @Nullable Host host;
    private @Nullable CompletableFuture<Void> described;

    SimHost(SimCluster cluster, ClusterMap.Host host, Software software) {
        this.cluster = cluster;
        this.software = software;
        commands = new CommandDisk(cluster.world());
        spool = new SimSpoolDisk(cluster.world());
        machine = new SimMachine(cluster.world(), host.name(), host.region());
    }

    public SimMachine machine() {
        return machine;
    }

    /** By group, the landmarks on its disk. */
    public Map<Integer, Seen.Kept> seen() {
        return seen;
    }

    public CommandDisk commands() {
        return commands;
    }

    public SimSpoolDisk spool() {
        return spool;
    }

    /** The highest that it has been in. */
    public Era era() {
        return era;
    }

    /** Only while it is down. */
    public void loseDisk() {
        commands.wipe();
        spool.wipe();
        spool.reboot();
        era = Era.NONE;
        pledge = Canvass.NONE;
        boots.clear();
        confirmed.clear();
        lastCrash = List.of();
    }

    public boolean ready() {
        return machine.up() && host != null && host.inSession() && (described == null || described.isDone());
    }

    /** Whether it would put off stopping. */
    public boolean occupied() {
        return host != null && host.agents() > 0;
    }

    /** Runs handlers as {@link Fiber}s, which is slower but lets them sleep. */
    public void allowBlocking(boolean allowed) {
        blockingAllowed = allowed;
    }

    /** Its handlers have a core for one part of the time in so many. */
    public void shareCores(int sharers) {
        coreSharers = sharers;
    }

    /** From now on it refuses agents that would not fit in that heap. */
    public void limitHeap(long bytes) {
        heapBytes = bytes;
    }

    /** Spares it the moment in which it would take its own clock for wrong. */
    public void allClocksWereSet() {
        if (host != null) {
            host.allClocksWereSet();
        }
    }

    /** Bundles that are deployed from now on reach it only then. */
    public void holdCodeUntil(CompletableFuture<?> fetched) {
        codeFetched = fetched;
    }

    /** From its next start it fetches each jar over its line, as a real host does. */
    public SimDownloads downloadBundles() {
        downloads = new SimDownloads(cluster.seeds());
        return downloads;
    }

    /** From now on, as {@link Host#meter}. */
    public void meter() {
        metered = true;
        if (host != null) {
            host.meter();
        }
    }

    /** From its next start it describes itself as a real host does, even if it has no labels and no devices. */
    public void reportRelease() {
        bareProfile = HostProfile.NONE;
    }

    /** That version is on its disk, so it is never held. */
    public void keepBundle(long version) {
        keptBundle = version;
    }

    /** What a real host does when the handler on this thread calls {@code System.exit}. */
    public void exit() {
        var _ = Objects.requireNonNull(host)
                .blameForExit(Thread.currentThread())
                .thenRun(machine::kill);
        Fiber.sleep(3_600 * World.SECOND);
    }

    /** Its process ends itself, as on {@code Runtime.halt} or a full heap. Unlike a kill, that leaves evidence. */
    public void crash() {
        if (machine.up()) {
            lastCrash = BlackBox.read(box);
            machine.kill();
        }
    }

    /** Starts another process under its name, on another machine. */
    public SimHost duplicate() {
        SimHost second =
                new SimHost(cluster, Objects.requireNonNull(cluster.founding().host(machine.name())), software);
        second.start();
        return second;
    }

    void start() {
        if (!machine.powered()) {
            spool.reboot();
        }
        SimProcess process = machine.boot(cluster.network(), new Identity(Identity.Role.HOST, machine.name()), era);
        List<Long> ended = new ArrayList<>(boots);
        CommandStore store = commands.openIn(process);
        SpoolDisk folder = spool.openIn(process);
        process.eras().failovers().pledges().resume(pledge, next -> {
            CompletableFuture<Boolean> synced = new CompletableFuture<>();
            process.background(World.MILLI, () -> {
                pledge = next;
                synced.complete(true);
            });
            return synced;
        });
        process.eras().onEntered(entered -> {
            boolean first = era.none();
            era = entered;
            if (!first) {
                process.background(World.MILLI, () -> {
                    long old = Objects.requireNonNull(host).boot();
                    // By then its connectors have ended every attempt.
                    process.background(ATTEMPT_NANOS, () -> ended.add(old));
                    begin(process, ended, store, folder);
                });
            }
        });
        begin(process, ended, store, folder);
    }

    private void begin(SimProcess process, List<Long> ended, CommandStore store, SpoolDisk folder) {
        SimNode node = process.newNode(Link.SUPERVISOR);
        box = ByteBuffer.allocate(BOX_BYTES);
        CopyOnWriteArrayList<String> knownServers = new CopyOnWriteArrayList<>(cluster.seeds());
        knownServers.addAllAbsent(savedServers);
        host = new Host(
                node,
                machine.name(),
                knownServers,
                new Types(),
                software.connectors().apply(process),
                new Threads(process),
                ended,
                new Confirmations(Set.copyOf(confirmed), confirmed::add),
                Seen.in(seen),
                store,
                folder,
                new BlackBox(box, lastCrash),
                cluster.shape().tuning());
        lastCrash = List.of();
        boots.add(host.boot());
        node.run(host);
        host.onDistrict(district -> {
            List<String> beyondSeeds = district.members().stream()
                    .map(ClusterMap.Server::address)
                    .filter(address -> !cluster.seeds().contains(address))
                    .toList();
            knownServers.addAllAbsent(beyondSeeds);
            savedServers = savedServers.containsAll(beyondSeeds) ? savedServers : beyondSeeds;
        });
        if (metered) {
            host.meter();
        }
        if (downloads != null) {
            downloads.startIn(process);
        }
        HostProfile profile = software.profiles().getOrDefault(machine.name(), bareProfile);
        described = profile == null ? null : describe(profile);
    }

    /** As {@link Host#describe}. */
    public CompletableFuture<Void> describe(HostProfile profile) {
        return Objects.requireNonNull(host).describe(profile);
    }

    private final class Threads implements Handlers {
        private final World world = cluster.world();
        private final SimProcess process;

        Threads(SimProcess process) {
            this.process = process;
        }

        @Override
        public void execute(Runnable task) {
            process.background(
                    world.dice().between(1, 50 * World.MICRO), blockingAllowed ? () -> Fiber.run(world, task) : task);
        }

        @Override
        public boolean tryHere(Task task) {
            boolean here = !blockingAllowed && world.dice().chance(0.75);
            if (here) {
                task.run();
            }
            return here;
        }

        @Override
        public long nanosWithoutCore(Thread thread) {
            return world.now() - world.now() / coreSharers;
        }

        @Override
        public long heapBytes() {
            return heapBytes;
        }
    }

    private final class Types implements Code {
        private long wanted;
        private long current;

        @Override
        public void require(long bundle, Runnable ready) {
            wanted = bundle;
            Runnable arrived = () -> {
                current = bundle == wanted ? bundle : current;
                ready.run();
            };
            if (bundle == keptBundle) {
                arrived.run();
            } else if (downloads != null) {
                var _ = downloads.fetch(bundle).thenRun(arrived);
            } else {
                var _ = codeFetched.thenRun(arrived);
            }
        }

        @Override
        public boolean prefetch(long bundle) {
            return (downloads == null ? codeFetched : downloads.fetch(bundle)).isDone();
        }

        @Override
        public long bundle() {
            return current;
        }

        @Override
        public Agent instantiate(String type, long bundle) {
            return Objects.requireNonNull(
                            cluster.typesOf(bundle)
                                    .getOrDefault(type, software.agents().get(type)),
                            () -> "no agent type is named " + type)
                    .apply(SimHost.this);
        }

        @Override
        public Agent instantiate(String type) {
            return instantiate(type, current);
        }
    }
}
