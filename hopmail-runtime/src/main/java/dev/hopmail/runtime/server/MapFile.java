package dev.hopmail.runtime.server;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.MapHistory;
import dev.hopmail.core.cluster.MapStamp;
import dev.hopmail.core.cluster.MapUpdate;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.supervisor.MapStore;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's last cluster map, in its data folder: a whole map, and a second file with the edits since. Whatever is
 * damaged there, or is meant for another map, only leaves the server with an older map.
 *
 * <pre>
 * map:        record format (4 bytes) | CRC32C of that and the rest (4 bytes) | a {@link Saved}
 * map-edits:  any number of: length of the rest (4 bytes) | record format | CRC32C | a {@link MapUpdate}
 * </pre>
 */
public final class MapFile implements MapStore {
    private static final Logger LOG = LoggerFactory.getLogger(MapFile.class);
    private static final int HEADER_BYTES = 8;

    /** What the smallest write costs a disk. */
    private static final int BLOCK_BYTES = 4096;

    private final Path data;
    private final String server;
    private final @Nullable ClusterMap found;
    private MapStamp saved = MapStamp.NONE;

    /** How much more may be spent on edits before the whole map is written again. */
    private long editBytesLeft;

    /** A map, and the server whose folder this is. */
    public record Saved(String server, ClusterMap map) {}

    /** Refuses a folder that holds another server's logs, whose votes this server would then cast a second time. */
    MapFile(Path data, String cluster, String server) throws IOException {
        this.data = data;
        this.server = server;
        Saved last = savedIn(data);
        if (last != null
                && !(last.server().equals(server) && last.map().cluster().equals(cluster))) {
            throw new IOException("the data folder " + data + " belongs to " + last.server() + " of cluster "
                    + last.map().cluster() + ", not to " + server + " of cluster " + cluster);
        }
        found = last == null ? null : last.map();
    }

    /** Null if that data folder has none that can be read. */
    public static @Nullable Saved savedIn(Path data) throws IOException {
        Path file = in(data);
        if (!Files.exists(file)) {
            return null;
        }
        Saved whole = decode(file, read(file), Saved.class);
        if (whole == null) {
            LOG.warn("{} is damaged, so the map will be fetched again", file);
            return null;
        }
        return Files.exists(editsIn(data)) ? new Saved(whole.server(), replay(whole.map(), editsIn(data))) : whole;
    }

    private static ClusterMap replay(ClusterMap whole, Path file) throws IOException {
        MapHistory maps = new MapHistory(whole);
        for (ByteBuffer edits = ByteBuffer.wrap(read(file)); edits.remaining() > Integer.BYTES; ) {
            int length = edits.getInt();
            byte[] bytes = new byte[Math.clamp(length, 0, edits.remaining())];
            edits.get(bytes);
            MapUpdate update = decode(file, bytes, MapUpdate.class);
            if (update == null) {
                break;
            }
            var _ = maps.take(update);
        }
        return maps.topology().map();
    }

    private static Path editsIn(Path data) {
        return data.resolve("map-edits");
    }

    private static Path in(Path data) {
        return data.resolve("map");
    }

    /** Nothing if a sector is unreadable, which is damage like any other. A file that may not be opened is not. */
    private static byte[] read(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            try {
                return in.readAllBytes();
            } catch (IOException e) {
                LOG.warn("cannot read {}: {}", file, e.toString());
                return new byte[0];
            }
        }
    }

    private static <T> @Nullable T decode(Path file, byte[] bytes, Class<T> type) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(bytes);
        byte[] body = Arrays.copyOfRange(bytes, Math.min(HEADER_BYTES, bytes.length), bytes.length);
        if (body.length == 0 || header.getInt(4) != checksum(header.getInt(0), body)) {
            return null;
        }
        int format = header.getInt(0);
        if (format > Codec.FORMAT) {
            throw new IOException(file + " has format " + format + ", and this release reads 1 to " + Codec.FORMAT);
        }
        return Codec.of(type).decode(Slice.of(body), format);
    }

    private static int checksum(int format, byte[] body) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(4).putInt(format).array());
        crc.update(body);
        return (int) crc.getValue();
    }

    @Override
    public @Nullable ClusterMap load() {
        return found;
    }

    @Override
    public void save(MapHistory maps) {
        ClusterMap map = maps.topology().map();
        if (map.equals(found)) {
            return;
        }
        try {
            MapUpdate update = maps.since(saved);
            if (update == null || update.whole() != null || !append(update)) {
                editBytesLeft = write(data, server, map);
            }
            saved = maps.topology().stamp();
        } catch (IOException e) {
            // Nothing may be appended behind what could be half an edit.
            editBytesLeft = 0;
            // A server with a full disk must still learn that it is being replaced. Its next start has an older map.
            LOG.warn("cannot save the cluster map in {}: {}", in(data), e.toString());
        }
    }

    /** Says whether it did. It does not once the edits would have cost as much as the whole map. */
    private boolean append(MapUpdate update) throws IOException {
        byte[] bytes = sealed(MapUpdate.class, update);
        editBytesLeft -= Math.max(bytes.length, BLOCK_BYTES);
        if (editBytesLeft < 0) {
            return false;
        }
        byte[] framed = ByteBuffer.allocate(Integer.BYTES + bytes.length)
                .putInt(bytes.length)
                .put(bytes)
                .array();
        if (Files.exists(editsIn(data))) {
            Files.write(editsIn(data), framed, StandardOpenOption.APPEND, StandardOpenOption.DSYNC);
        } else {
            PrivateFiles.replace(editsIn(data), framed);
        }
        return true;
    }

    /** Writes a whole map, and gives its size in bytes. */
    static int write(Path data, String server, ClusterMap map) throws IOException {
        byte[] bytes = sealed(Saved.class, new Saved(server, map));
        PrivateFiles.replace(in(data), bytes);
        Files.deleteIfExists(editsIn(data));
        return bytes.length;
    }

    private static <T> byte[] sealed(Class<T> type, T value) {
        Out out = new Out(4096);
        int format = Codec.of(type).writeLowest(out, value);
        byte[] body = out.toBytes();
        return ByteBuffer.allocate(HEADER_BYTES + body.length)
                .putInt(format)
                .putInt(checksum(format, body))
                .put(body)
                .array();
    }
}
