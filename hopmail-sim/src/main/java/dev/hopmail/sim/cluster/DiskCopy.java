package dev.hopmail.sim.cluster;

import dev.hopmail.core.group.GroupState;
import dev.hopmail.core.log.DiskFingerprints;
import dev.hopmail.core.log.Fingerprints;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.log.Pedigree;
import dev.hopmail.core.log.Storage;
import dev.hopmail.core.restore.LogCopy;
import java.util.List;

/** What one member's disk held at some moment, as a restore reads it from a copied folder. */
public record DiskCopy(String server, int group, Storage.Recovered disk, List<byte[]> chunks) implements LogCopy {
    /** Each log in that server's folder, as it is now. */
    public static List<DiskCopy> of(SimServer server) {
        return server.folder().disks().entrySet().stream()
                .map(each -> of(server.machine().name(), each.getKey(), each.getValue()))
                .toList();
    }

    private static DiskCopy of(String server, int group, MemoryStorage disk) {
        return new DiskCopy(server, group, disk.durable(), disk.chunks());
    }

    @Override
    public LogPosition end() {
        return disk.end();
    }

    @Override
    public Pedigree pedigree() {
        return Pedigree.of(disk);
    }

    @Override
    public Fingerprints fingerprints() {
        return new DiskFingerprints(disk, List.of());
    }

    @Override
    public List<String> voters() {
        return disk.roll().voters();
    }

    @Override
    public boolean whole() {
        return disk.damage().isEmpty();
    }

    @Override
    public void replayInto(GroupState state) {
        chunks.forEach(state::restore);
        disk.entries().stream().filter(entry -> !entry.roll()).forEach(entry -> state.apply(entry.data()));
    }
}
