package dev.hopmail.core.backup;

import dev.hopmail.core.codec.Out;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A {@link BackupStore} in memory, for simulations. */
public final class MemoryStore implements BackupStore {
    private static final class File implements Reader {
        Out bytes = new Out(256);
        int synced;

        @Override
        public long size() {
            return bytes.size();
        }

        @Override
        public byte[] read(long position, int length) {
            return Arrays.copyOfRange(bytes.array(), (int) position, (int) position + length);
        }

        @Override
        public void close() {}
    }

    private final Map<String, File> files = new TreeMap<>();
    private long writesLeft = Long.MAX_VALUE;

    /** Drops all that has not been synced. */
    public void cutPower() {
        for (File file : files.values()) {
            Out kept = new Out(256);
            kept.writeRaw(file.bytes.array(), 0, file.synced);
            file.bytes = kept;
        }
    }

    /** Refuses every write after that many more. */
    public void fillAfter(long writes) {
        writesLeft = writes;
    }

    private void spend(String name) {
        if (writesLeft-- <= 0) {
            throw new BackupException(name + " cannot be written: No space left on device");
        }
    }

    @Override
    public List<String> names() {
        return List.copyOf(files.keySet());
    }

    @Override
    public @Nullable Reader open(String name) {
        return files.get(name);
    }

    @Override
    public Writer create(String name) {
        spend(name);
        File file = new File();
        if (files.putIfAbsent(name, file) != null) {
            throw new BackupException(name + " exists already");
        }
        return new Writer() {
            @Override
            public void append(byte[] bytes, int from, int length) {
                spend(name);
                file.bytes.writeRaw(bytes, from, length);
            }

            @Override
            public void sync() {
                spend(name);
                file.synced = file.bytes.size();
            }

            @Override
            public boolean inPlace(long bytes) {
                return file.equals(files.get(name)) && file.size() == bytes;
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void publish(String name, byte[] content) {
        spend(name);
        File file = new File();
        file.bytes.writeRaw(content, 0, content.length);
        file.synced = content.length;
        files.put(name, file);
    }

    @Override
    public void delete(String name) {
        files.remove(name);
    }
}
