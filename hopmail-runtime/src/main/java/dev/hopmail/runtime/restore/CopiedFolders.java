package dev.hopmail.runtime.restore;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.restore.LogCopy;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.runtime.disk.FolderCopy;
import dev.hopmail.runtime.disk.IdentityFile;
import dev.hopmail.runtime.server.MapFile;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Copies of servers' data folders, gathered under one folder. That is how 0.4.0 and earlier releases were backed up. */
public final class CopiedFolders {
    /** Enough for {@code DIR/MACHINE/hopmail/data/NAME}. */
    private static final int DEPTH = 5;

    private static final int PROVABLE_FORMAT = 4;

    private final List<LogCopy> logs = new ArrayList<>();
    private final Map<String, Path> folders = new HashMap<>();
    private final Set<String> authorities = new TreeSet<>();
    private final Set<Long> eras = new TreeSet<>();
    private final Map<String, ClusterMap> maps = new TreeMap<>();
    private String unprovable = "";

    /** Reads those folders, and checks their checksums. */
    public CopiedFolders(List<Path> found, Consumer<String> progress) throws IOException {
        for (Path folder : found) {
            progress.accept("Reading " + folder);
            add(folder);
        }
        if (authorities.size() > 1 || eras.size() > 1) {
            throw new HopmailException(
                    Problem.CONFLICT, "the folders are of different clusters or eras; keep only those of one backup");
        }
    }

    /** The data folders at or under that one, in the order of their paths. */
    public static List<Path> under(Path root) throws IOException {
        Set<Path> found = new TreeSet<>();
        Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), DEPTH, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
                return FolderCopy.isDataFolder(folder) && found.add(folder)
                        ? FileVisitResult.SKIP_SUBTREE
                        : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException cause) throws IOException {
                if (file.equals(root)) {
                    throw cause;
                }
                // Such as lost+found. A copy that is missed is reported as missing.
                return FileVisitResult.CONTINUE;
            }
        });
        return List.copyOf(found);
    }

    private void add(Path folder) throws IOException {
        MapFile.Saved saved = MapFile.savedIn(folder);
        IdentityFile identity = IdentityFile.read(folder, "");
        String server = saved != null ? saved.server() : identity.owner().split(" ", 2)[0];
        Path other = folders.put(server.isEmpty() ? folder.toString() : server, folder);
        if (other != null) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    other + " and " + folder + " are both copies of " + server
                            + "; name a folder that holds one backup");
        }
        FolderCopy copy = new FolderCopy(folder, server);
        logs.addAll(copy.logs());
        if (saved != null) {
            maps.put(server, saved.map());
        }
        if (copy.logs().isEmpty()) {
            return;
        }
        eras.add(identity.era().number());
        if (!identity.owner().isEmpty()) {
            authorities.add(authorityIn(identity.owner()));
        } else if (copy.format() < PROVABLE_FORMAT) {
            unprovable = folder + " was written by 0.3.0 or an earlier release";
        }
        if (!identity.era().none() || copy.format() > PROVABLE_FORMAT) {
            unprovable = folder + " was written by a release that is backed up with \"hopmail backup\"";
        }
    }

    private static String authorityIn(String owner) {
        return owner.substring(owner.lastIndexOf(' ') + 1);
    }

    /** True also if the folders do not say. */
    public boolean haveAuthorityOf(Credentials credentials) {
        return authorities.stream().allMatch(authorityIn(credentials.owner())::equals);
    }

    /** For a restore that accepts no loss. */
    public Remains even() {
        if (!unprovable.isEmpty()) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    "nothing can show that the copies are of one moment, since " + unprovable
                            + ". If all servers were stopped while they were copied, --salvage loses nothing. Nothing has changed");
        }
        return Remains.ofStoppedServers(logs, maps);
    }

    public Remains salvaged(String... preferred) {
        return Remains.salvaged(logs, maps, null, preferred);
    }
}
