package dev.hopmail.runtime.server;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.roster.MapStore;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's last cluster map, in its data folder.
 *
 * <pre>
 * record format (4 bytes) | CRC32C of the rest (4 bytes) | a {@link Saved}
 * </pre>
 */
public final class MapFile implements MapStore {
    private static final Logger LOG = LoggerFactory.getLogger(MapFile.class);
    private static final int HEADER_BYTES = 8;

    private final Path data;
    private final String server;
    private final @Nullable ClusterMap found;

    /** A map, and the server whose folder this is. */
    public record Saved(String server, ClusterMap map) {}

    /** Refuses a folder that holds another server's logs, whose votes this server would then cast a second time. */
    MapFile(Path data, String cluster, String server) throws IOException {
        this.data = data;
        this.server = server;
        Saved saved = savedIn(data);
        if (saved != null
                && !(saved.server().equals(server) && saved.map().cluster().equals(cluster))) {
            throw new IOException("the data folder " + data + " belongs to " + saved.server() + " of cluster "
                    + saved.map().cluster() + ", not to " + server + " of cluster " + cluster);
        }
        found = saved == null ? null : saved.map();
    }

    /** Null if that data folder has none that can be read. */
    public static @Nullable Saved savedIn(Path data) throws IOException {
        Path file = in(data);
        return Files.exists(file) ? decode(file, read(file)) : null;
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

    private static @Nullable Saved decode(Path file, byte[] bytes) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(bytes);
        byte[] body = Arrays.copyOfRange(bytes, Math.min(HEADER_BYTES, bytes.length), bytes.length);
        if (body.length == 0 || header.getInt(4) != checksum(header.getInt(0), body)) {
            LOG.warn("{} is damaged, so the map will be fetched again", file);
            return null;
        }
        int format = header.getInt(0);
        if (format > Codec.FORMAT) {
            throw new IOException(file + " has format " + format + ", and this release reads 1 to " + Codec.FORMAT);
        }
        return Codec.of(Saved.class).decode(Slice.of(body), format);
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
    public void save(ClusterMap map) {
        if (map.equals(found)) {
            return;
        }
        try {
            write(data, server, map);
        } catch (IOException e) {
            // A server with a full disk must still learn that it is being replaced. Its next start has an older map.
            LOG.warn("cannot save the cluster map in {}: {}", in(data), e.toString());
        }
    }

    static void write(Path data, String server, ClusterMap map) throws IOException {
        byte[] body = Codec.of(Saved.class).encode(new Saved(server, map));
        PrivateFiles.replace(
                in(data),
                ByteBuffer.allocate(HEADER_BYTES + body.length)
                        .putInt(Codec.FORMAT)
                        .putInt(checksum(Codec.FORMAT, body))
                        .put(body)
                        .array());
    }
}
