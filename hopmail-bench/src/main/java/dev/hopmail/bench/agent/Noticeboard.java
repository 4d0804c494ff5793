package dev.hopmail.bench.agent;

import dev.hopmail.bench.workload.Workload;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.runtime.Clocks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What the bench tells all its agents on one machine, through a mapped file: the workload, the time, and which hosts
 * are draining. Telling each agent by mail would be a load of its own.
 *
 * <pre>
 * 0   this machine's wall clock at time zero, in microseconds
 * 8   the length of the workload
 * 12  the workload, then one byte for each host: 1 while it drains
 * </pre>
 */
public final class Noticeboard implements Surroundings {
    /** The system property that gives hosts the file. */
    public static final String PROPERTY = "hopmail.bench.noticeboard";

    private static final int WORKLOAD_AT = 12;

    /** Until the start is fixed, time zero is far ahead, so that whatever happens first counts as before it. */
    private static final long UNTIL_SET_MICROS = 1_000_000_000_000L;

    private static final VarHandle LONGS = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final MappedByteBuffer file;
    private final LoadSchedule script;
    private final int drainingAt;

    private Noticeboard(Path path) {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            file = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        byte[] workload = new byte[file.getInt(Long.BYTES)];
        file.get(WORKLOAD_AT, workload);
        script = new LoadSchedule(Codec.of(Workload.class).decode(workload));
        drainingAt = WORKLOAD_AT + workload.length;
    }

    public static Noticeboard create(Path path, Workload workload) throws IOException {
        byte[] encoded = Codec.of(Workload.class).encode(workload);
        Files.write(
                path,
                ByteBuffer.allocate(WORKLOAD_AT + encoded.length + workload.hosts())
                        .putLong(Clocks.trueMicros() + UNTIL_SET_MICROS)
                        .putInt(encoded.length)
                        .put(encoded)
                        .array());
        return new Noticeboard(path);
    }

    private static final class OfHost {
        static final @Nullable Noticeboard BOARD =
                System.getProperty(PROPERTY) == null ? null : new Noticeboard(Path.of(System.getProperty(PROPERTY)));
    }

    static Noticeboard ofThisHost() {
        Noticeboard board = OfHost.BOARD;
        if (board == null) {
            throw new IllegalStateException("BenchAgent runs only on hosts that hopmail bench has started");
        }
        return board;
    }

    static long micros(Instant instant) {
        return instant.getEpochSecond() * 1_000_000 + instant.getNano() / 1_000;
    }

    @Override
    public LoadSchedule script() {
        return script;
    }

    @Override
    public long zero() {
        return (long) LONGS.getVolatile(file, 0);
    }

    public void setZero(long wallMicros) {
        LONGS.setVolatile(file, 0, wallMicros);
    }

    @Override
    public long now() {
        return Clocks.trueMicros() - zero();
    }

    /** Sleeps until that many microseconds after time zero. */
    public void sleepUntil(long time) throws InterruptedException {
        for (long left = time - now(); left > 0; left = time - now()) {
            Thread.sleep(Duration.ofNanos(left * 1_000));
        }
    }

    @Override
    public boolean draining(int host) {
        return file.get(drainingAt + host) != 0;
    }

    public void setDraining(int host, boolean draining) {
        file.put(drainingAt + host, (byte) (draining ? 1 : 0));
    }
}
