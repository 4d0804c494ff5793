package dev.hopmail.runtime.bundle;

import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a host keeps the jars that it runs, since libraries open their resources again by the jar's name. A host needs no
 * disk of its own, so after a failure it tries the temporary folder, and the other way round.
 *
 * <p>A whole jar outlives the process. Its name has its version, the digest of what was deployed, and that of the file,
 * which has lost any signatures. So a damaged jar, or another cluster's, is never taken, and nothing need be synced.
 */
final class JarFolder {
    private static final String PARTIAL = "bundle-";

    private final Path own;
    private volatile boolean temporary;
    /** The unfinished file in the temporary folder, whose name has its digest too. */
    private @Nullable Path stray;

    JarFolder(Path own) {
        this.own = own;
    }

    private Stream<File> files(String prefix) {
        return Arrays.stream(Objects.requireNonNullElse(own.toFile().listFiles(), new File[0]))
                .filter(file -> file.getName().startsWith(prefix));
    }

    private static void delete(File file) {
        var _ = file.delete();
    }

    /** The file into which that bundle is fetched. It has whatever an earlier attempt or process got. Any other bundle's is deleted. */
    Path partial(Bundle bundle) throws IOException {
        String name = PARTIAL + bundle.sha256();
        files(PARTIAL).filter(file -> !file.getName().equals(name + ".jar")).forEach(JarFolder::delete);
        if (stray != null && !(temporary && stray.toString().contains(name) && Files.exists(stray))) {
            delete(stray.toFile());
            stray = null;
        }
        if (!temporary) {
            return PrivateFiles.folder(own).resolve(name + ".jar");
        }
        if (stray == null) {
            stray = Files.createTempFile("hopmail-" + name, ".jar");
            stray.toFile().deleteOnExit();
        }
        return stray;
    }

    void failed() {
        temporary = !temporary;
    }

    private static String name(Bundle bundle, Path file) throws IOException {
        return bundle.version() + "-" + bundle.sha256() + "-" + Jars.sha256(file) + ".jar";
    }

    /** Gives a new file's lasting path, once it holds that bundle. */
    Path keep(Bundle bundle, Path file) throws IOException {
        stray = null;
        return file.startsWith(own)
                ? Files.move(file, own.resolve(name(bundle, file)), StandardCopyOption.ATOMIC_MOVE)
                : file;
    }

    @Nullable
    Path find(Bundle bundle) throws IOException {
        for (File file : files(bundle.version() + "-").toList()) {
            if (file.getName().equals(name(bundle, file.toPath()))) {
                return file.toPath();
            }
            delete(file);
        }
        return null;
    }

    /** Marks that jar as the last to have run. */
    static void touch(Path jar) {
        var _ = jar.toFile().setLastModified(System.currentTimeMillis());
    }

    /** Deletes all whole jars but those, and so many others that ran last. */
    void trim(Collection<Path> inUse, int others) {
        List<File> unused = files("")
                .filter(file -> !file.getName().startsWith(PARTIAL) && !inUse.contains(file.toPath()))
                .sorted(Comparator.comparingLong(File::lastModified).reversed())
                .toList();
        unused.stream().skip(others).forEach(JarFolder::delete);
    }
}
