package dev.hopmail.bench.crew;

import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.runtime.backup.BackupFolder;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a backup as {@code hopmail backup} does, and logs its progress. */
final class Backups implements BackupJob.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Backups.class);

    private Backups() {}

    /** Returns once the cut is durable. */
    static void take(ClientNode admin, String authority, Path folder) throws IOException {
        BackupFolder store = new BackupFolder(folder);
        try (BackupFolder.Lock _ = store.lock()) {
            BackupJob.start(admin, store, BackupJob.Settings.once(authority), new Backups())
                    .join();
        }
    }

    @Override
    public void progress(int groupsCaughtUp, int groups, long bytes) {
        LOG.info("the backup has {} of {} groups, and {} MiB", groupsCaughtUp, groups, bytes >> 20);
    }
}
