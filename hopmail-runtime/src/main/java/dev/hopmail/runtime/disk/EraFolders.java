package dev.hopmail.runtime.disk;

import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Set;

/**
 * The folders in a data folder that hold other eras' data: {@code restore-ERA}, which a restore stages, and
 * {@code before-ERA}, where the switch to that era keeps what it replaced. They are inside, since a data folder may be a
 * mount point, which cannot be renamed.
 */
public final class EraFolders {
    /** The empty file, written last, that says that a staged folder is complete. */
    public static final String MARK = "staged";

    // Takes the mark's place once all the old data has been set aside.
    private static final String CLEARED = "cleared";
    private static final String STAGED = "restore-";
    private static final String KEPT = "before-";
    private static final Set<String> COPIED = Set.of("format", "identity");
    private static final Set<String> LEFT = Set.of("lock", "lost+found", SpillFolder.NAME);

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
    public static void stageEmpty(Path data, long era) throws IOException {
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
            PrivateFiles.deleteTree(staged);
        }
        PrivateFiles.replace(staged.resolve(MARK), new byte[0]);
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
            if (!nameOf(part).equals(CLEARED) && !COPIED.contains(nameOf(part)) && !LEFT.contains(nameOf(part))) {
                Files.move(part, data.resolve(nameOf(part)), StandardCopyOption.ATOMIC_MOVE);
            }
        }
        PrivateFiles.sync(data);
        PrivateFiles.sync(staged);
    }

    private static void setAside(Path data, Path kept) throws IOException {
        for (Path part : Disk.list(data)) {
            String name = nameOf(part);
            if (COPIED.contains(name)) {
                PrivateFiles.replace(kept.resolve(name), Files.readAllBytes(part));
            } else if (!LEFT.contains(name) && !name.startsWith(STAGED) && !name.startsWith(KEPT)) {
                Files.move(part, kept.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            }
        }
        PrivateFiles.sync(kept);
        PrivateFiles.sync(data);
    }

    /** Deletes what was staged for that era or an earlier one, which can never be entered again. */
    static void tidy(Path data, long era) throws IOException {
        for (Path part : Disk.list(data)) {
            if (stagedEra(part) > 0 && stagedEra(part) <= era) {
                PrivateFiles.deleteTree(part);
            }
        }
    }

    /** Deletes what restores have begun to stage and not finished. */
    static void deleteUnfinished(Path data) throws IOException {
        for (Path part : Disk.list(data)) {
            if (stagedEra(part) > 0 && !ready(data, stagedEra(part))) {
                PrivateFiles.deleteTree(part);
            }
        }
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
