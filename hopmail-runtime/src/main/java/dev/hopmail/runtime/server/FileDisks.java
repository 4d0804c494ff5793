package dev.hopmail.runtime.server;

import dev.hopmail.core.log.Storage;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.runtime.disk.FileStorage;
import dev.hopmail.runtime.disk.SpillFolder;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Members' data in a server's data folder. */
final class FileDisks implements MemberDisks {
    private final FileStorage files;
    private final SpillFolder spill;
    private final Map<Integer, SpillFolder.Share> shares = new HashMap<>();

    FileDisks(FileStorage files, long mailCacheBytes) throws IOException {
        this.files = files;
        this.spill = files.openSpill(mailCacheBytes);
    }

    @Override
    public Storage log(int group) {
        return files.group(group);
    }

    @Override
    public SpillDisk spill(int group, boolean holdsMail) {
        SpillFolder.Share share = spill.share(group, holdsMail);
        shares.put(group, share);
        return share;
    }

    @Override
    public RosterFrame.Backlog backlog() {
        Map<Integer, Long> spilled = new TreeMap<>();
        shares.forEach((group, share) -> spilled.put(group, share.ownBytes()));
        spilled.values().removeIf(bytes -> bytes == 0);
        return new RosterFrame.Backlog(spill.quotaBytes(), spilled);
    }

    @Override
    public void stopped(int group) {
        Objects.requireNonNull(shares.remove(group)).close();
    }

    @Override
    public void keepOnly(Set<Integer> groups) {
        files.groups().stream().filter(group -> !groups.contains(group)).forEach(files::delete);
    }

    @Override
    public boolean fails() {
        return files.fails();
    }
}
