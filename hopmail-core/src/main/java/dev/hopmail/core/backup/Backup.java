package dev.hopmail.core.backup;

import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.group.EntryHeader;
import dev.hopmail.core.group.GroupState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;

/**
 * One cut, whose files have been checked against its manifest. They stay open, so a backup that prunes them does no harm.
 *
 * <pre>snapshot, log = for each chunk or entry: its length (4 bytes), its bytes</pre>
 */
public final class Backup implements AutoCloseable {
    private static final int BLOCK_BYTES = 1 << 20;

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
            List<String> faults = new ArrayList<>();
            backup.manifest.files().forEach(file -> backup.check(file, faults));
            if (!faults.isEmpty()) {
                throw new BackupException(String.join("; ", faults));
            }
            return backup;
        } catch (RuntimeException e) {
            backup.close();
            throw e;
        }
    }

    private void check(Manifest.File file, List<String> faults) {
        BackupStore.Reader reader = files.get(file.name());
        if (reader == null) {
            faults.add(file.name() + " is missing");
        } else if (reader.size() < file.bytes()) {
            faults.add(file.name() + " is short: it has " + reader.size() + " of " + file.bytes() + " bytes");
        } else {
            Sha256 digest = new Sha256();
            for (long at = 0; at < file.bytes(); at += BLOCK_BYTES) {
                byte[] block = reader.read(at, (int) Math.min(BLOCK_BYTES, file.bytes() - at));
                digest.add(block, 0, block.length);
            }
            if (!digest.hex().equals(file.sha256())) {
                faults.add(file.name() + " is damaged, or is another file: it does not match its checksum");
            }
        }
    }

    public Manifest manifest() {
        return manifest;
    }

    /** That group's state at the cut, as {@link Offline#state} makes it. It takes about as much memory as a member's. */
    public GroupState replay(Manifest.Part part) {
        GroupState state = Offline.state(part.kind(), part.group());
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
