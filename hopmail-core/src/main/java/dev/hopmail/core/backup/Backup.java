package dev.hopmail.core.backup;

import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.group.EntryHeader;
import dev.hopmail.core.group.GroupState;
import dev.hopmail.core.log.DigestTrail;
import dev.hopmail.core.log.Digests;
import dev.hopmail.core.log.Fingerprints;
import dev.hopmail.core.log.LogEntry;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.node.SpillDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One cut, whose files have been checked against its manifest. They stay open, so a backup that prunes them does no harm.
 *
 * <pre>snapshot, log = for the file's name and then each chunk or entry: its length (4 bytes), its bytes</pre>
 */
public final class Backup implements AutoCloseable {
    private static final int BLOCK_BYTES = 1 << 20;
    private static final int MOST_COMPARED = 1024;

    private final Manifest manifest;
    private final Map<String, BackupStore.Reader> files = new HashMap<>();

    private Backup(Manifest manifest) {
        this.manifest = manifest;
    }

    /** Opens the newest cut. */
    public static Backup open(BackupStore store) {
        return open(store, new Catalog(store).latest());
    }

    /** Throws {@link BackupException}, which names every file that is missing, short, damaged or another's. */
    public static Backup open(BackupStore store, Catalog.Id id) {
        Backup backup = new Backup(new Catalog(store).manifest(id));
        try {
            for (Manifest.File file : backup.manifest.files()) {
                backup.files.computeIfAbsent(file.name(), store::open);
            }
            refuse(backup.manifest.files().stream()
                    .map(file -> fault(backup.files.get(file.name()), List.of(file)))
                    .toList());
            return backup;
        } catch (RuntimeException e) {
            backup.close();
            throw e;
        }
    }

    /**
     * Checks the files of every kept cut as {@link #open} does, and returns how many cuts there are.
     *
     * @param checked one that has been opened already
     */
    public static int checkAll(BackupStore store, Manifest checked) {
        Catalog catalog = new Catalog(store);
        Map<Catalog.Id, List<String>> faults = new TreeMap<>(Catalog.Id.OLDEST_FIRST);
        Map<String, Map<Catalog.Id, Manifest.File>> uses = new TreeMap<>();
        for (Catalog.Id id : catalog.cuts()) {
            faults.put(id, new ArrayList<>());
            try {
                for (Manifest.File file : catalog.manifest(id).files()) {
                    uses.computeIfAbsent(file.name(), _ -> new HashMap<>()).put(id, file);
                }
            } catch (BackupException e) {
                faults.put(id, new ArrayList<>(List.of(String.valueOf(e.getMessage()))));
            }
        }
        Set<Manifest.File> whole = Set.copyOf(checked.files());
        uses.forEach((name, users) -> {
            if (!whole.containsAll(users.values())) {
                try (BackupStore.Reader reader = store.open(name)) {
                    String fault = fault(reader, users.values());
                    users.keySet()
                            .forEach(id ->
                                    faults.getOrDefault(id, new ArrayList<>()).add(fault));
                }
            }
        });
        // A running backup may have pruned some meanwhile.
        faults.keySet().retainAll(Set.copyOf(catalog.cuts()));
        refuse(faults.values().stream().flatMap(List::stream).toList());
        return faults.size();
    }

    private static void refuse(List<String> faults) {
        String all =
                faults.stream().filter(fault -> !fault.isEmpty()).distinct().collect(Collectors.joining("; "));
        if (!all.isEmpty()) {
            throw new BackupException(all);
        }
    }

    /** What is wrong with those starts of one file, or empty. */
    private static String fault(BackupStore.@Nullable Reader reader, Collection<Manifest.File> starts) {
        Sha256 digest = new Sha256();
        long at = 0;
        for (Manifest.File file : starts.stream()
                .sorted(Comparator.comparingLong(Manifest.File::bytes))
                .toList()) {
            if (reader == null) {
                return file.name() + " is missing";
            }
            if (reader.size() < file.bytes()) {
                return file.name() + " is short: it has " + reader.size() + " of " + file.bytes() + " bytes";
            }
            while (at < file.bytes()) {
                byte[] block = reader.read(at, (int) Math.min(BLOCK_BYTES, file.bytes() - at));
                digest.add(block, 0, block.length);
                at += block.length;
            }
            if (!digest.hex().equals(file.sha256())) {
                return file.name() + " is damaged, or is another file: it does not match its checksum";
            }
        }
        return "";
    }

    public Manifest manifest() {
        return manifest;
    }

    /** That group's state at the cut, as {@link Offline#state} makes it. It takes about as much memory as a member's. */
    public GroupState replay(Manifest.Part part, SpillDisk disk) {
        GroupState state = Offline.state(part.kind(), part.group(), disk);
        try {
            new Records(part.snapshot()).forEachRemaining(state::restore);
            if (state.cut() > manifest.cut()) {
                throw new BackupException(part.snapshot().name() + " is later than its cut");
            }
            Records entries = new Records(part.log());
            for (long index = part.snapshotIndex() + 1; index <= part.through(); index++) {
                if (!entries.hasNext()) {
                    throw new BackupException(part.log().name() + " ends before its cut");
                }
                Slice entry = Slice.of(entries.next());
                if (entry.length() > 0) {
                    if (EntryHeader.read(entry.in()).cut() > manifest.cut()) {
                        break;
                    }
                    state.apply(entry);
                }
            }
        } catch (MalformedException e) {
            throw new BackupException("this release cannot replay " + part.label() + ": " + e.getMessage(), e);
        }
        return state;
    }

    /** Whether that log is known to have other entries than this part, up to an index that the part reaches. */
    public boolean differs(Manifest.Part part, Fingerprints log, LogPosition through) {
        if (through.index() <= part.snapshotIndex()) {
            Manifest.File trail = part.trail();
            return trail != null
                    && Digests.differ(
                            DigestTrail.STORED.decode(new Records(trail).next()).digestAt(through.index()),
                            log.digestAt(through));
        }
        // A backup has no rolls, so only the entries since the last one can be compared.
        List<Integer> run = new ArrayList<>();
        Records entries = new Records(part.log());
        for (long index = part.snapshotIndex() + 1; index <= through.index(); index++) {
            byte[] entry = entries.next();
            if (entry.length == 0) {
                run.clear();
            } else if (through.index() - index < MOST_COMPARED) {
                run.add(new LogEntry(through.term(), false, entry).checksum());
            }
        }
        // The last by itself too, since that log's term may have begun within the run.
        return !run.isEmpty() && (log.differFrom(run, through) || log.differFrom(List.of(run.getLast()), through));
    }

    @Override
    public void close() {
        files.values().forEach(BackupStore.Reader::close);
    }

    /** A file's chunks or entries. Most entries are small, so it reads ahead. */
    private final class Records implements Iterator<byte[]> {
        private final BackupStore.Reader reader;
        private final long end;
        private ByteBuffer block = ByteBuffer.allocate(0);
        private long position;

        Records(Manifest.File file) {
            reader = Objects.requireNonNull(files.get(file.name()));
            end = file.bytes();
            // Its name, by which no two files are alike.
            var _ = next();
        }

        @Override
        public boolean hasNext() {
            return position < end;
        }

        @Override
        public byte[] next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            byte[] record = new byte[take(Integer.BYTES).getInt()];
            take(record.length).get(record);
            return record;
        }

        private ByteBuffer take(int bytes) {
            if (block.remaining() < bytes) {
                block = ByteBuffer.wrap(
                        reader.read(position, Math.clamp(end - position, 0, Math.max(bytes, BLOCK_BYTES))));
            }
            position += bytes;
            return block;
        }
    }
}
