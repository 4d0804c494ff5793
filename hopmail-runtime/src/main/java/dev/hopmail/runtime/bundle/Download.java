package dev.hopmail.runtime.bundle;

import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.runtime.operate.Operator;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.slf4j.LoggerFactory;

/** Brings one bundle to a host, a piece at a time, and checks that it is the jar that was deployed. */
final class Download {
    // Every host hears of a deploy at once. Each waits a random time of up to this before each further piece, which
    // holds it to about 2 MiB/s and keeps hosts out of step. A jar of one piece is not delayed.
    private static final int MOST_PAUSE_MILLIS = 250;
    private static final int MOST_YIELD_MILLIS = 5_000;
    private static final Pattern SIGNATURE = Pattern.compile("(?i)META-INF/[^/]+\\.SF");

    /** Blocks until it has a piece, or throws. */
    interface Source {
        RosterAnswer.Piece fetch(long version, int index);
    }

    interface Examiner<T> {
        T examine(Path jar) throws IOException;
    }

    private Download() {}

    /** Looks at a temporary copy of a stored version. */
    static <T> T examine(Operator operator, long version, Examiner<T> examiner) {
        try {
            Path copy = Files.createTempFile("hopmail-bundle", ".jar");
            try {
                fetch(
                        (wanted, index) ->
                                (RosterAnswer.Piece) operator.ask(new SupervisorRequest.FetchPiece(wanted, index)),
                        version,
                        copy,
                        () -> true);
                return examiner.examine(copy);
            } finally {
                Files.delete(copy);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Fills that file. */
    static Bundle fetch(Source source, long version, Path file, BooleanSupplier stillWanted) throws IOException {
        long askedNanos = System.nanoTime();
        RosterAnswer.Piece first = source.fetch(version, 0);
        Bundle bundle = first.bundle();
        try (OutputStream out = Files.newOutputStream(file)) {
            out.write(first.bytes());
            for (int index = 1; index < bundle.pieces(); index++) {
                if (!stillWanted.getAsBoolean()) {
                    throw new CancellationException("another version is wanted now");
                }
                // As long again as the last piece took, which leaves half of a thin line to mail.
                long tookMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - askedNanos);
                pause(Math.min(tookMillis, MOST_YIELD_MILLIS)
                        + ThreadLocalRandom.current().nextInt(MOST_PAUSE_MILLIS));
                askedNanos = System.nanoTime();
                out.write(source.fetch(version, index).bytes());
            }
        }
        String sha256 = Jars.sha256(file);
        if (!sha256.equals(bundle.sha256())) {
            throw new IOException("its SHA-256 is " + sha256 + ", not " + bundle.sha256());
        }
        removeSignatures(file);
        return bundle;
    }

    /** Shading makes a library's signature void, and a {@code jar:} URL would then open no resource. */
    private static void removeSignatures(Path file) throws IOException {
        List<String> signatures;
        try (ZipFile jar = new ZipFile(file.toFile())) {
            signatures = jar.stream()
                    .map(ZipEntry::getName)
                    .filter(SIGNATURE.asMatchPredicate())
                    .toList();
        }
        if (signatures.isEmpty()) {
            return;
        }
        try (FileSystem jar = FileSystems.newFileSystem(file)) {
            for (String name : signatures) {
                Files.deleteIfExists(jar.getPath(name));
            }
        } catch (ZipException e) {
            LoggerFactory.getLogger(Download.class).warn("cannot remove the bundle's signatures: {}", e.toString());
        }
    }

    static void pause(long millis) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    }
}
