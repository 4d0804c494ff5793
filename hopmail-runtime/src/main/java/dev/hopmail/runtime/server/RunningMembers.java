package dev.hopmail.runtime.server;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.group.LineQuality;
import dev.hopmail.core.group.Member;
import dev.hopmail.core.home.Home;
import dev.hopmail.core.log.FoundingMark;
import dev.hopmail.core.log.FoundingPermit;
import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.log.Raft;
import dev.hopmail.core.log.ReplicatedLog;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.log.Storage;
import dev.hopmail.core.node.Fuse;
import dev.hopmail.core.node.MemoryBudget;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.SpillDamage;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.Roster;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.supervisor.Members;
import dev.hopmail.runtime.disk.FileStorage;
import dev.hopmail.runtime.disk.FoundingMarkFiles;
import dev.hopmail.runtime.net.Halt;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.NodeLoop;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A server's members, over its one store. All share a thread while they are light, but for the roster, which takes long steps. */
public final class RunningMembers implements Members {
    private final String server;
    private final Network network;
    private final MemberDisks disks;
    private final Seen seen;
    private final Observer observer;
    private final Tuning tuning;
    private final MemoryBudget memory;
    private final Map<Integer, Running> running = new ConcurrentHashMap<>();
    private final FoundingPermit permit = new FoundingPermit();
    private Map<String, List<String>> firstDevices = Map.of();
    private @Nullable FoundingMarkFiles marks;
    private volatile @Nullable Topology topology;
    private volatile long stallNanos;
    private volatile boolean rehearsing;
    private @Nullable List<String> revoked;
    private Consumer<SpillDamage> onDamage = Halt::because;

    private record Running(NodeLoop loop, Member<?> member) {}

    public RunningMembers(
            String server,
            Network network,
            MemberDisks disks,
            MemoryBudget memory,
            Seen seen,
            Observer observer,
            Tuning tuning) {
        this.server = server;
        this.network = network;
        this.disks = disks;
        this.memory = memory;
        this.seen = seen;
        this.observer = observer;
        this.tuning = tuning;
    }

    /** With the whole heap. */
    static RunningMembers on(
            FileStorage files, String server, Network network, Seen seen, Observer observer, Tuning tuning)
            throws IOException {
        MemoryBudget memory = MemoryBudget.ofHeap(Runtime.getRuntime().maxMemory());
        return new RunningMembers(
                server, network, new FileDisks(files, memory.mailCacheBytes()), memory, seen, observer, tuning);
    }

    /** Before any member starts. As for a {@link Fuse}. */
    void onDamage(Consumer<SpillDamage> rebuild) {
        onDamage = rebuild;
    }

    /** Before any member starts. */
    void foundWith(Map<String, List<String>> devices) {
        firstDevices = devices;
    }

    /** Before any member starts. */
    void markIn(FoundingMarkFiles files) {
        marks = files;
    }

    @Override
    public void start(ClusterMap.Group group, Topology topology) {
        start(group, topology, disks.log(group.id()));
    }

    void start(ClusterMap.Group group, Topology topology, Storage disk) {
        String thread = group.label().replace(' ', '-');
        NodeLoop loop = group.kind() == ClusterMap.Kind.ROSTER
                ? network.loop(thread, group.id())
                : network.sharingLoop(thread, group.id());
        loop.spillTo(disks.spill(group.id(), group.kind() == ClusterMap.Kind.DEPOT));
        FoundingMark mark = marks == null ? FoundingMark.NONE : marks.of(group.id(), network.eras());
        ReplicatedLog.Factory log = Raft.factory(
                disk, server, group.founders(), LogTuning.DEFAULT, mark, () -> permit.covers(group.kind()));
        Member<?> member = switch (group.kind()) {
            case ROSTER ->
                new Member<RosterRecord>(
                        loop,
                        group.id(),
                        server,
                        topology,
                        log,
                        context -> new Roster(context, firstDevices),
                        observer,
                        tuning,
                        memory,
                        seen);
            case HOME ->
                new Member<>(loop, group.id(), server, topology, log, Home::new, observer, tuning, memory, seen);
            case DEPOT ->
                new Member<>(loop, group.id(), server, topology, log, Depot::new, observer, tuning, memory, seen);
        };
        running.put(group.id(), new Running(loop, member));
        loop.start(new Fuse(member, onDamage));
    }

    @Override
    public MemoryBudget memory() {
        return memory;
    }

    @Override
    public RosterFrame.Backlog backlog() {
        return disks.backlog();
    }

    @Override
    public FoundingPermit permit() {
        return permit;
    }

    @Override
    public void update(Topology topology) {
        this.topology = topology;
        network.list(topology.map());
        if (!topology.map().revoked().equals(revoked)) {
            revoked = topology.map().revoked();
            network.bar(topology.map());
        }
        running.values().forEach(each -> each.loop().execute(() -> each.member().update(topology)));
    }

    @Override
    public void linesMeasured(LineQuality lines) {
        stallNanos = lines.lenient().stallNanos();
        running.values().forEach(each -> each.loop().execute(() -> each.member().linesMeasured(lines)));
    }

    @Override
    public void stop(int group) {
        Running stopped = Objects.requireNonNull(running.remove(group));
        stopped.loop().close();
        disks.stopped(group);
        memory.report(group, 0);
    }

    /** Once the supervisor's thread has ended. */
    void stopAll() {
        List.copyOf(running.keySet()).forEach(this::stop);
    }

    @Override
    public void deleteStrays() {
        disks.keepOnly(running.keySet());
        Topology known = topology;
        if (marks != null && known != null) {
            marks.keepOnly(
                    known.map().groups().stream().map(ClusterMap.Group::id).collect(Collectors.toSet()));
        }
    }

    /** The last that it was given, if any. On any thread. */
    public @Nullable Topology topology() {
        return topology;
    }

    /** The groups whose members run. On any thread. */
    public Set<Integer> groups() {
        return Set.copyOf(running.keySet());
    }

    /** How late a thread with no load has lately been woken, one time in four. On any thread. */
    public long stallNanos() {
        return stallNanos;
    }

    /** On any thread. */
    public void noteRehearsing(boolean now) {
        rehearsing = now;
    }

    @Override
    public boolean rehearsing() {
        return rehearsing;
    }

    @Override
    public boolean diskFails() {
        return disks.fails();
    }

    /** On any thread. */
    @Override
    public void visit(int group, Consumer<Member<?>> visitor) {
        Running each = running.get(group);
        if (each != null) {
            each.loop().execute(() -> visitor.accept(each.member()));
        }
    }
}
