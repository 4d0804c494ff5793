package dev.hopmail.bridges;

import dev.hopmail.client.SourceRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The latest records with no time that the cluster has acknowledged. A broker repeats some after a reconnection, when
 * their agent may be too far on to compare them. Its file is not synced, since a loss only makes dead letters of those.
 */
final class Acknowledged {
    /** Twice what a broker can have under way. */
    private static final int MOST = 1 << 17;

    private record Digest(int line, long position, int content) {
        static final int BYTES = Integer.BYTES + Long.BYTES + Integer.BYTES;

        Digest(long era, String source, SourceRecord record) {
            this(
                    Objects.hash(source, record.agent(), "era " + era),
                    record.position(),
                    Arrays.hashCode(record.payload().bytes()));
        }
    }

    private final SequencedSet<Digest> latest = new LinkedHashSet<>();
    private final List<Digest> unwritten = new ArrayList<>();
    private final Warnings warnings;
    private @Nullable Path file;
    private int appended;

    Acknowledged(Warnings warnings) {
        this.warnings = warnings;
    }

    /** Takes over what an earlier run left in that file, which no other bridge may be using. */
    void keepIn(Path path) {
        file = path;
        // The first write replaces the file, whose end may be torn.
        appended = MOST;
        try {
            ByteBuffer kept = ByteBuffer.wrap(Files.exists(path) ? Files.readAllBytes(path) : new byte[0]);
            while (kept.remaining() >= Digest.BYTES) {
                remember(new Digest(kept.getInt(), kept.getLong(), kept.getInt()));
            }
        } catch (IOException e) {
            warn(e);
        }
    }

    void add(long era, String source, SourceRecord record) {
        if (record.time() == null) {
            Digest digest = new Digest(era, source, record);
            if (remember(digest) && file != null) {
                unwritten.add(digest);
            }
        }
    }

    private boolean remember(Digest digest) {
        boolean added = latest.add(digest);
        if (latest.size() > MOST) {
            latest.removeFirst();
        }
        return added;
    }

    boolean has(long era, String source, SourceRecord record) {
        return latest.contains(new Digest(era, source, record));
    }

    void write() {
        if (file == null || unwritten.isEmpty()) {
            return;
        }
        appended += unwritten.size();
        try {
            if (appended > MOST) {
                appended = 0;
                Path draft = Files.write(Path.of(file + ".draft"), bytesOf(latest));
                Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            } else {
                Files.write(file, bytesOf(unwritten), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            }
        } catch (IOException e) {
            warn(e);
        }
        unwritten.clear();
    }

    private static byte[] bytesOf(Collection<Digest> digests) {
        ByteBuffer bytes = ByteBuffer.allocate(digests.size() * Digest.BYTES);
        digests.forEach(
                digest -> bytes.putInt(digest.line()).putLong(digest.position()).putInt(digest.content()));
        return bytes.array();
    }

    private void warn(IOException cause) {
        warnings.add(
                "acknowledged",
                "Cannot use " + file + ", so a restart may make dead letters of delivered messages: " + cause);
    }
}
