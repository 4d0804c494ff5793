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
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.supervisor.Members;
import dev.hopmail.runtime.disk.FileStorage;
import dev.hopmail.runtime.disk.FoundingMarkFiles;
import dev.hopmail.runtime.disk.SpillFolder;
import dev.hopmail.runtime.net.Halt;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.NodeLoop;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A server's members, over its one store. All share a thread while they are light, but for the roster, which takes long steps. */
final class RunningMembers implements Members {
    private final String server;
    private final Network network;
    private final FileStorage storage;
    private final Seen seen;
    private final Observer observer;
    private final Tuning tuning;
    private final MemoryBudget memory = MemoryBudget.ofHeap(Runtime.getRuntime().maxMemory());
    private final SpillFolder spill;
    private final Map<Integer, Running> running = new HashMap<>();
    private final FoundingPermit permit = new FoundingPermit();
    private Map<String, List<String>> firstDevices = Map.of();
    private @Nullable FoundingMarkFiles marks;
    private List<ClusterMap.Group> groups = List.of();
    private @Nullable List<String> revoked;
    private Consumer<SpillDamage> onDamage = Halt::because;

    private record Running(NodeLoop loop, Member<?> member, SpillFolder.Share spilled) {}

    RunningMembers(String server, Network network, FileStorage storage, Seen seen, Observer observer, Tuning tuning)
            throws IOException {
        this.server = server;
        this.network = network;
        this.storage = storage;
        this.seen = seen;
        this.observer = observer;
        this.tuning = tuning;
        this.spill = storage.openSpill(memory.mailCacheBytes());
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
        start(group, topology, storage.group(group.id()));
    }

    void start(ClusterMap.Group group, Topology topology, Storage disk) {
        String thread = group.label().replace(' ', '-');
        NodeLoop loop = group.kind() == ClusterMap.Kind.ROSTER
                ? network.loop(thread, group.id())
                : network.sharingLoop(thread, group.id());
        SpillFolder.Share spilled = spill.share(group.id(), group.kind() == ClusterMap.Kind.DEPOT);
        loop.spillTo(spilled);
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
        running.put(group.id(), new Running(loop, member, spilled));
        loop.start(new Fuse(member, onDamage));
    }

    @Override
    public MemoryBudget memory() {
        return memory;
    }

    @Override
    public FoundingPermit permit() {
        return permit;
    }

    @Override
    public void update(Topology topology) {
        groups = topology.map().groups();
        network.list(topology.map());
        if (!topology.map().revoked().equals(revoked)) {
            revoked = topology.map().revoked();
            network.bar(topology.map());
        }
        running.values().forEach(each -> each.loop().execute(() -> each.member().update(topology)));
    }

    @Override
    public void linesMeasured(LineQuality lines) {
        running.values().forEach(each -> each.loop().execute(() -> each.member().linesMeasured(lines)));
    }

    @Override
    public void stop(int group) {
        Running stopped = Objects.requireNonNull(running.remove(group));
        stopped.loop().close();
        stopped.spilled().close();
        memory.report(group, 0);
    }

    /** Once the supervisor's thread has ended. */
    void stopAll() {
        List.copyOf(running.keySet()).forEach(this::stop);
    }

    @Override
    public void deleteStrays() {
        List.copyOf(storage.groups()).stream()
                .filter(group -> !running.containsKey(group))
                .forEach(storage::delete);
        if (marks != null) {
            marks.keepOnly(groups.stream().map(ClusterMap.Group::id).collect(Collectors.toSet()));
        }
    }

    @Override
    public boolean diskFails() {
        return storage.fails();
    }

    @Override
    public void visit(int group, Consumer<Member<?>> visitor) {
        Running each = running.get(group);
        if (each != null) {
            each.loop().execute(() -> visitor.accept(each.member()));
        }
    }
}
