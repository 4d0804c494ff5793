package dev.hopmail.runtime.host;

import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a second process from starting on a host's data folder. A host that has started anew vouches that it holds no
 * command for a device, which is untrue while a frozen one lives on beside it.
 */
public final class HostLock implements AutoCloseable {
    // A process that has just been killed holds its lock until the kernel has cleared it away.
    private static final int TRIES = 30;
    private static final Duration PAUSE = Duration.ofMillis(100);
    private static final Logger LOG = LoggerFactory.getLogger(HostLock.class);

    private final @Nullable FileChannel file;

    private HostLock(@Nullable FileChannel file) {
        this.file = file;
    }

    /** Throws if another process has it. A host needs no disk, so one that cannot write there runs without. */
    public static HostLock take(Path folder) throws IOException, InterruptedException {
        FileChannel file;
        try {
            file = FileChannel.open(
                    PrivateFiles.folder(folder).resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        } catch (IOException e) {
            LOG.warn("cannot lock {}, so nothing here stops a second process of this host: {}", folder, e.toString());
            return new HostLock(null);
        }
        for (int i = 0; i < TRIES; i++) {
            if (file.tryLock() != null) {
                return new HostLock(file);
            }
            Thread.sleep(PAUSE);
        }
        file.close();
        throw new IOException("another process runs this host from " + folder + "; end that one first");
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
