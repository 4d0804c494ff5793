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
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.slf4j.LoggerFactory;

/** Brings one bundle to a host, and checks that it is the jar that was deployed. */
final class Download {
    private static final Pattern SIGNATURE = Pattern.compile("(?i)META-INF/[^/]+\\.SF");

    /** Each method blocks until it has its answer, or throws. */
    interface Source {
        Bundle describe(long version);

        /** Some of the bytes from that offset on. */
        byte[] read(long version, int offset);
    }

    private record Asked(Operator operator) implements Source {
        @Override
        public Bundle describe(long version) {
            return piece(version, SupervisorRequest.FetchPiece.NO_BYTES).bundle();
        }

        @Override
        public byte[] read(long version, int offset) {
            return piece(version, offset / Bundle.PIECE_BYTES).from(offset, Bundle.PIECE_BYTES);
        }

        private RosterAnswer.Piece piece(long version, int index) {
            return (RosterAnswer.Piece) operator.ask(new SupervisorRequest.FetchPiece(version, index));
        }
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
                Source source = new Asked(operator);
                fetch(source, source.describe(version), copy, () -> true);
                return examiner.examine(copy);
            } finally {
                Files.delete(copy);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Fills that file, which may hold the beginning from an earlier attempt. */
    static void fetch(Source source, Bundle bundle, Path file, BooleanSupplier stillWanted) throws IOException {
        try (OutputStream out = Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            long offset = Files.size(file);
            while (offset < bundle.bytes()) {
                if (!stillWanted.getAsBoolean()) {
                    throw new CancellationException("another version is wanted now");
                }
                byte[] bytes = source.read(bundle.version(), (int) offset);
                if (bytes.length == 0) {
                    throw new IOException("it ends after " + offset + " of " + bundle.bytes() + " bytes");
                }
                out.write(bytes);
                offset += bytes.length;
            }
        }
        String sha256 = Jars.sha256(file);
        if (!sha256.equals(bundle.sha256())) {
            throw new IOException("its SHA-256 is " + sha256 + ", not " + bundle.sha256());
        }
        removeSignatures(file);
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
