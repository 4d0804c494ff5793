package dev.hopmail.runtime.disk;

import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.group.GroupState;
import dev.hopmail.core.log.DiskFingerprints;
import dev.hopmail.core.log.Fingerprints;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.Pedigree;
import dev.hopmail.core.log.Storage;
import dev.hopmail.core.log.Storage.Piece;
import dev.hopmail.core.restore.LogCopy;
import dev.hopmail.runtime.disk.SegmentScan.Found;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Reads a data folder that no server runs on, and changes nothing in it. */
public final class FolderCopy {
    private static final int PIECE_BYTES = 4 << 20;

    private final String server;
    private final SnapshotFiles snapshots;
    private final Map<Long, Segment> segments = new HashMap<>();
    private final List<LogCopy> logs = new ArrayList<>();
    private int format;

    /** Checks every checksum. A log whose snapshot is damaged is left out. */
    public FolderCopy(Path root, String server) throws IOException {
        this.server = server;
        Disk disk = Disk.readOnly(root.resolve("format"));
        snapshots = new SnapshotFiles(root.resolve("snapshots"), disk, disk::delete);
        CoveredEntries covered = new CoveredEntries();
        Recovery recovery = new Recovery(root.resolve("wal"), disk, snapshots, covered::note);
        recovery.used().forEach(segment -> segments.put(segment.number(), segment));
        for (Map.Entry<Integer, Recovery.Holding> each : recovery.holdings().entrySet()) {
            Log log = new Log(each.getKey(), each.getValue(), covered);
            try {
                log.readSnapshot(_ -> {});
                log.readEntries(
                        log.holding.entries.reversed().stream()
                                .filter(found -> !found.record().entry().roll())
                                .limit(1)
                                .toList(),
                        entry -> format = Math.max(format, entry.in().readFormat()));
                logs.add(log);
            } catch (IOException e) {
                if (!DamageException.isDamage(e)) {
                    throw e;
                }
            }
        }
    }

    public static boolean isDataFolder(Path folder) {
        return Files.isRegularFile(folder.resolve("format")) && Files.isDirectory(folder.resolve("wal"));
    }

    public List<LogCopy> logs() {
        return List.copyOf(logs);
    }

    /** The newest record format of its logs' last entries, or 0 if they have none. */
    public int format() {
        return format;
    }

    private final class Log implements LogCopy {
        private final int group;
        private final Recovery.Holding holding;
        private final Storage.Recovered recovered;
        private final Fingerprints fingerprints;

        Log(int group, Recovery.Holding holding, CoveredEntries covered) {
            this.group = group;
            this.holding = holding;
            this.recovered = holding.recovered();
            this.fingerprints = new DiskFingerprints(recovered, covered.by(holding.snapshot, group));
        }

        @Override
        public int group() {
            return group;
        }

        @Override
        public String server() {
            return server;
        }

        @Override
        public LogPosition end() {
            return recovered.end();
        }

        @Override
        public Pedigree pedigree() {
            return Pedigree.of(recovered);
        }

        @Override
        public Fingerprints fingerprints() {
            return fingerprints;
        }

        @Override
        public List<String> voters() {
            return recovered.roll().voters();
        }

        @Override
        public boolean whole() {
            return !holding.mark.flawed();
        }

        @Override
        public void replayInto(GroupState state) {
            try {
                readSnapshot(state::restore);
                readEntries(holding.entries, state::apply);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void readSnapshot(Consumer<byte[]> chunks) throws IOException {
            for (long position = 0; holding.snapshot.index() > 0 && position != Piece.END; ) {
                Piece piece = snapshots.read(group, holding.snapshot.index(), position, PIECE_BYTES);
                if (piece.next() == Piece.GONE) {
                    throw new IOException(
                            "the folder of " + server + " has changed; stop that server, and copy it again");
                }
                piece.chunks().forEach(chunks);
                position = piece.next();
            }
        }

        private void readEntries(List<Found> entries, Consumer<Slice> sink) throws IOException {
            for (int next = 0; next < entries.size(); ) {
                Segment segment = Objects.requireNonNull(
                        segments.get(entries.get(next).place().segment()));
                try (FileChannel channel = FileChannel.open(segment.file())) {
                    for (; next < entries.size() && entries.get(next).place().segment() == segment.number(); next++) {
                        WalPosition place = entries.get(next).place();
                        WalRecord record = WalRecord.read(
                                Disk.read(channel, place.offset(), place.bytes()), segment.salt(), false);
                        if (record.kind() == WalRecord.Kind.ENTRY) {
                            sink.accept(record.data());
                        }
                    }
                }
            }
        }
    }
}
