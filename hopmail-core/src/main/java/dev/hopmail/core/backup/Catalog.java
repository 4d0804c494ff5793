package dev.hopmail.core.backup;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Out;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The cuts in a backup's folder. Each has a manifest, and the file {@code latest} names the newest, so that its loss shows.
 *
 * <pre>manifest, latest = format version (1 byte), one record, the SHA-256 of those</pre>
 */
public final class Catalog {
    static final String LATEST = "latest";

    private static final Pattern MANIFEST = Pattern.compile("cut-(\\d{1,18})-(\\d{1,18})\\.manifest");
    private static final int DIGEST_BYTES = 32;
    private static final int MOST_BYTES = 16 << 20;

    /** Names a cut. */
    public record Id(long era, long cut) {
        static final Comparator<Id> OLDEST_FIRST =
                Comparator.comparingLong(Id::era).thenComparingLong(Id::cut);

        static Id of(Manifest manifest) {
            return new Id(manifest.era(), manifest.cut());
        }

        public String file() {
            return "cut-" + era + "-" + cut + ".manifest";
        }
    }

    private final BackupStore store;

    public Catalog(BackupStore store) {
        this.store = store;
    }

    /** Oldest first. */
    public List<Id> cuts() {
        return store.names().stream()
                .map(MANIFEST::matcher)
                .filter(Matcher::matches)
                .map(name -> new Id(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                .sorted(Id.OLDEST_FIRST)
                .toList();
    }

    /** The file may be behind, after a kill or in a copy of the folder. */
    public Id latest() {
        List<Id> cuts = cuts();
        if (cuts.isEmpty() && !store.names().contains(LATEST)) {
            throw new BackupException("it holds no finished backup");
        }
        return cuts.stream().reduce(read(LATEST, Id.class), BinaryOperator.maxBy(Id.OLDEST_FIRST));
    }

    /** The cut with that number, in the newest era that has one. */
    public Id find(long cut) {
        return cuts().stream()
                .filter(id -> id.cut() == cut)
                .max(Id.OLDEST_FIRST)
                .orElseThrow(() -> new BackupException("it holds no cut " + cut));
    }

    public Manifest manifest(Id id) {
        Manifest manifest = read(id.file(), Manifest.class);
        if (!Id.of(manifest).equals(id)) {
            throw new BackupException(id.file() + " is another cut's manifest");
        }
        return manifest;
    }

    /** Its files must be durable. */
    public void add(Manifest manifest) {
        write(Id.of(manifest).file(), Manifest.class, manifest);
        write(LATEST, Id.class, Id.of(manifest));
    }

    private <T> void write(String name, Class<T> type, T value) {
        Out out = new Out(1024);
        Codec.of(type).writeLowest(out, value, Codec.FORMAT, Out::writeByte);
        out.writeRaw(Sha256.of(out.toBytes()), 0, DIGEST_BYTES);
        store.publish(name, out.toBytes());
    }

    private <T> T read(String name, Class<T> type) {
        try (BackupStore.Reader file = store.open(name)) {
            if (file == null) {
                throw new BackupException(name + " is missing");
            }
            long length = file.size() - DIGEST_BYTES;
            if (length < 1 || length > MOST_BYTES) {
                throw new BackupException(name + " is damaged: it has " + file.size() + " bytes");
            }
            byte[] body = file.read(0, (int) length);
            if (!Arrays.equals(Sha256.of(body), file.read(length, DIGEST_BYTES))) {
                throw new BackupException(name + " is damaged: it does not match its checksum");
            }
            In in = new In(body);
            in.readFormat();
            T value = Codec.of(type).read(in);
            if (in.hasMore()) {
                throw new MalformedException("it is another kind of file");
            }
            return value;
        } catch (MalformedException e) {
            throw new BackupException(name + " cannot be read: " + e.getMessage(), e);
        }
    }
}
