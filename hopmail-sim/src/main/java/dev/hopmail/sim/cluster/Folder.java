package dev.hopmail.sim.cluster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.MapHistory;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.FailoverHistory;
import dev.hopmail.core.supervisor.MapStore;
import dev.hopmail.sim.world.World;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A server's data folder: its last map, and a disk for each of its members. */
public final class Folder implements MapStore {
    private final World world;
    private final int snapshotBytes;
    private final SortedMap<Integer, MemoryStorage> disks = new TreeMap<>();
    private final Map<Integer, LogPosition> left = new TreeMap<>();
    private final Map<Integer, Seen.Kept> seen = new TreeMap<>();
    private @Nullable ClusterMap map;
    /** As in a real folder's identity. */
    Era era = Era.NONE;

    Era next = Era.NONE;
    boolean enteredOnHearsay;
    int level;
    FailoverHistory failovers = FailoverHistory.NONE;
    /** What restores have staged in it, by era. */
    final SortedMap<Long, Folder> staged = new TreeMap<>();
    /** What its server has promised to restores, by era. */
    final Map<Long, Map<String, String>> promises = new TreeMap<>();
    /** The eras whose announcement its server has taken. */
    final Set<Long> redeemed = new TreeSet<>();

    Folder(World world, int snapshotBytes) {
        this.world = world;
        this.snapshotBytes = snapshotBytes;
    }

    @Override
    public @Nullable ClusterMap load() {
        return map;
    }

    @Override
    public void save(MapHistory maps) {
        map = maps.topology().map();
    }

    /** A snapshot of its running machine, whose restart evidence lasts unless its power is cut. */
    public Folder copyWithMemory() {
        Folder image = copyToAnotherMachine();
        disks.forEach(
                (group, disk) -> Objects.requireNonNull(image.disks.get(group)).takeMemoryOf(disk));
        return image;
    }

    /** By group, the landmarks that its server has saved. */
    public Map<Integer, Seen.Kept> seen() {
        return seen;
    }

    public FailoverHistory failovers() {
        return failovers;
    }

    public Folder empty() {
        return new Folder(world, snapshotBytes);
    }

    /** Whether no log here has an entry or a snapshot. */
    boolean blank() {
        return disks.values().stream().allMatch(disk -> disk.end().index() == 0);
    }

    /** An image of what is durable now. */
    public Folder copy() {
        return copy(MemoryStorage::copy);
    }

    /** One that leaves no evidence of its use where this one can find it. */
    public Folder copyToAnotherMachine() {
        return copy(MemoryStorage::copyToAnotherMachine);
    }

    /** A copy of its files, which a server can tell from the folder itself. */
    public Folder copyFiles() {
        Folder copy = copy();
        copy.disks.values().forEach(MemoryStorage::markCopied);
        return copy;
    }

    private Folder copy(UnaryOperator<MemoryStorage> how) {
        Folder copy = empty();
        copy.map = map;
        copy.era = era;
        copy.next = next;
        staged.tailMap(era.number() + 1).forEach((number, restored) -> copy.staged.put(number, restored.copy(how)));
        copy.enteredOnHearsay = enteredOnHearsay;
        copy.level = level;
        copy.failovers = failovers;
        copy.promises.putAll(promises);
        copy.redeemed.addAll(redeemed);
        copy.left.putAll(left);
        copy.seen.putAll(seen);
        disks.forEach((group, disk) -> copy.disks.put(group, how.apply(disk)));
        return copy;
    }

    /** Replaces one group's disk, as if it had been copied at another moment. */
    public void put(int group, MemoryStorage disk) {
        disks.put(group, disk);
    }

    /** By group. */
    public Map<Integer, MemoryStorage> disks() {
        return Collections.unmodifiableMap(disks);
    }

    /** Sets how long syncs take, at most. */
    public void syncWithin(long nanos) {
        disks.values().forEach(disk -> disk.syncDelay(nanos / 10, nanos));
    }

    public void mend() {
        syncWithin(World.MILLI);
        disks.values().forEach(disk -> disk.fail(""));
    }

    MemoryStorage disk(int group) {
        MemoryStorage disk = disks.computeIfAbsent(
                group, _ -> new MemoryStorage(world.dice().split().nextLong()));
        disk.syncDelay(World.MILLI / 10, World.MILLI);
        disk.snapshotEvery(snapshotBytes);
        disk.rejoinAfter(left.getOrDefault(group, LogPosition.START));
        return disk;
    }

    /** Deletes the other groups' disks, as on leaving them. */
    public void keepOnly(Collection<Integer> groups) {
        disks.forEach((group, disk) -> {
            if (!groups.contains(group)) {
                left.put(group, disk.end());
            }
        });
        disks.keySet().retainAll(groups);
    }
}
