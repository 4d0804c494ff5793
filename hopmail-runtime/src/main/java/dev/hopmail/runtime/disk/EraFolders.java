package dev.hopmail.runtime.disk;

import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The folders in a data folder that hold other eras' data: {@code restore-ERA}, which a restore stages, and
 * {@code before-ERA}, where the switch to that era keeps what it replaced. They are inside, since a data folder may be a
 * mount point, which cannot be renamed.
 *
 * <p>A switch moves only the server's own files, and no folder. So mounts and links stay, and so does whatever else an
 * operator keeps there, such as a backup.
 */
public final class EraFolders {
    /** The empty file, written last, that says that a staged folder is complete. */
    public static final String MARK = "staged";

    // Takes the mark's place once all the old data has been set aside.
    private static final String CLEARED = "cleared";
    private static final String HEARSAY = "hearsay";
    private static final String STAGED = "restore-";
    private static final String KEPT = "before-";
    private static final Set<String> COPIED = Set.of("format", "identity");
    private static final List<String> FOLDERS = List.of("wal", "snapshots");
    // None of those beside the folders has an extension.
    private static final Pattern OWN_FILE = Pattern.compile("(?!lock$)[a-z0-9-]+");

    private EraFolders() {}

    /** Where a restore puts {@code snapshots/}, {@code map} and at last the {@link #MARK}. */
    public static Path staged(Path data, long era) {
        return data.resolve(STAGED + era);
    }

    public static Path kept(Path data, long era) {
        return data.resolve(KEPT + era);
    }

    /** Whether that era's folder is complete, or is being switched to. */
    public static boolean ready(Path data, long era) {
        return Files.exists(staged(data, era).resolve(MARK))
                || Files.exists(staged(data, era).resolve(CLEARED));
    }

    /** For a server that the restore did not reach, or that is back on an older disk. Its peers will fill it. */
    public static void stageEmpty(Path data, long era, boolean hearsay) throws IOException {
        // Old files may have been put back beside what an earlier switch to this era kept.
        Path free = kept(data, era);
        for (int copy = 1; Files.exists(free); copy++) {
            free = data.resolve(KEPT + era + "-" + copy);
        }
        if (!free.equals(kept(data, era))) {
            Files.move(kept(data, era), free, StandardCopyOption.ATOMIC_MOVE);
        }
        Path staged = staged(data, era);
        if (Files.exists(staged)) {
            delete(staged);
        }
        if (hearsay) {
            PrivateFiles.replace(staged.resolve(HEARSAY), new byte[0]);
        }
        PrivateFiles.replace(staged.resolve(MARK), new byte[0]);
    }

    /** Whether its present era was {@linkplain #stageEmpty entered empty}, on hearsay. */
    public static boolean enteredOnHearsay(Path data) {
        return Files.exists(data.resolve(HEARSAY));
    }

    /** Puts a {@linkplain #ready ready} folder's contents in the old ones' place. After a kill, it goes on where it was. */
    static void switchTo(Path data, long era) throws IOException {
        Path staged = staged(data, era);
        if (Files.exists(staged.resolve(MARK))) {
            setAside(data, PrivateFiles.folder(kept(data, era)));
            Files.move(staged.resolve(MARK), staged.resolve(CLEARED), StandardCopyOption.ATOMIC_MOVE);
            PrivateFiles.sync(staged);
        }
        for (Path part : Disk.list(staged)) {
            if (FOLDERS.contains(nameOf(part))) {
                moveFiles(part, PrivateFiles.folder(data.resolve(nameOf(part))), _ -> true);
            }
        }
        moveFiles(staged, data, name -> isMoved(name) && !name.equals(CLEARED));
    }

    private static void setAside(Path data, Path kept) throws IOException {
        for (Path part : Disk.list(data)) {
            String name = nameOf(part);
            if (COPIED.contains(name)) {
                PrivateFiles.replace(kept.resolve(name), Files.readAllBytes(part));
            } else if (FOLDERS.contains(name)) {
                moveFiles(part, counterpart(part, kept), _ -> true);
            }
        }
        moveFiles(data, kept, EraFolders::isMoved);
    }

    private static boolean isMoved(String name) {
        return OWN_FILE.matcher(name).matches() && !COPIED.contains(name);
    }

    private static void moveFiles(Path from, Path to, Predicate<String> which) throws IOException {
        for (Path file : Disk.list(from)) {
            if (Files.isRegularFile(file) && which.test(nameOf(file))) {
                Files.move(file, to.resolve(nameOf(file)), StandardCopyOption.ATOMIC_MOVE);
            }
        }
        PrivateFiles.sync(to);
        PrivateFiles.sync(from);
    }

    /** Makes that era's staged folder. It tries each kind of move that the switch will need, while a refusal is still harmless. */
    static Path beginStaging(Path data, long era) throws IOException {
        Path staged = PrivateFiles.folder(staged(data, era));
        for (String name : FOLDERS) {
            var _ = counterpart(PrivateFiles.folder(data.resolve(name)), staged);
        }
        return staged;
    }

    /**
     * Gives an era's folder its namesake of {@code own}, with which it can exchange files by renaming them. If the two would be
     * on different mounts, that is a link to a folder inside {@code own}.
     */
    private static Path counterpart(Path own, Path ofEra) throws IOException {
        Path twin = ofEra.resolve(nameOf(own));
        if (Files.exists(twin) || canRename(own, ofEra)) {
            return PrivateFiles.folder(twin);
        }
        Path inside = Files.createTempDirectory(own, nameOf(ofEra) + "-");
        PrivateFiles.sync(own);
        Files.createSymbolicLink(twin, ofEra.relativize(inside));
        PrivateFiles.sync(ofEra);
        return twin;
    }

    /** Only a try can tell, since a bind mount has the device of what it shows. */
    private static boolean canRename(Path from, Path to) throws IOException {
        Path probe = Files.createTempFile(from, ".probe", "");
        try {
            Files.delete(Files.move(probe, to.resolve(nameOf(probe)), StandardCopyOption.ATOMIC_MOVE));
            return true;
        } catch (AtomicMoveNotSupportedException otherMount) {
            return false;
        } finally {
            Files.deleteIfExists(probe);
        }
    }

    private static void delete(Path staged) throws IOException {
        for (Path part : Disk.list(staged)) {
            if (Files.isSymbolicLink(part) && Files.isDirectory(part)) {
                PrivateFiles.deleteTree(part.toRealPath());
            }
        }
        PrivateFiles.deleteTree(staged);
    }

    /** Deletes what was staged for that era or an earlier one, which can never be entered again. */
    static void tidy(Path data, long era) throws IOException {
        for (Path part : Disk.list(data)) {
            if (stagedEra(part) > 0 && stagedEra(part) <= era) {
                delete(part);
            }
        }
    }

    /** Deletes what restores have begun to stage and not finished. */
    static void deleteUnfinished(Path data) throws IOException {
        for (Path part : Disk.list(data)) {
            if (stagedEra(part) > 0 && !ready(data, stagedEra(part))) {
                delete(part);
            }
        }
    }

    /** The highest era that is {@linkplain #ready ready}, or 0. */
    static long highestReady(Path data) throws IOException {
        return Disk.list(data).stream()
                .mapToLong(EraFolders::stagedEra)
                .filter(era -> ready(data, era))
                .reduce(0, Math::max);
    }

    /** 0 unless it is a staged folder. */
    private static long stagedEra(Path part) {
        String name = nameOf(part);
        return name.matches(STAGED + "[0-9]{1,18}") ? Long.parseLong(name.substring(STAGED.length())) : 0;
    }

    private static String nameOf(Path path) {
        return String.valueOf(path.getFileName());
    }
}
