package dev.hopmail.runtime.host;

import dev.hopmail.core.node.Era;
import dev.hopmail.runtime.disk.IdentityFile;
import dev.hopmail.runtime.files.PatientWrites;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The highest era that a host has been in, kept in its folder so that a restart does not take it back to an older cluster. */
final class HostEra {
    private static final Logger LOG = LoggerFactory.getLogger(HostEra.class);

    private final @Nullable Path folder;
    private final String owner;
    private final PatientWrites writes = new PatientWrites(Duration.ofSeconds(5));

    HostEra(@Nullable Path folder, String owner) {
        this.folder = folder;
        this.owner = owner;
    }

    /** None if the folder was another cluster's. */
    Era load() {
        try {
            IdentityFile found = folder == null ? null : IdentityFile.read(folder, owner);
            return found != null && found.owner().equals(owner) ? found.era() : Era.NONE;
        } catch (IOException e) {
            LOG.warn("cannot read its era in {}, so it takes the first that it meets: {}", folder, e.toString());
            return Era.NONE;
        }
    }

    void save(Era era) {
        writes.execute(() -> write(era));
    }

    private void write(Era era) {
        try {
            if (folder != null) {
                new IdentityFile(owner, era, Era.NONE).write(folder);
            }
        } catch (IOException e) {
            LOG.warn("cannot note its era in {}, so a restart forgets it: {}", folder, e.toString());
        }
    }
}
