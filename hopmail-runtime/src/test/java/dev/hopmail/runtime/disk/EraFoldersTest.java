package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Era;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EraFoldersTest {
    private static final Era OLD = new Era(100, false);
    private static final Era NEW = new Era(200, true);
    private static final String OWNER = "server-0";

    @TempDir
    private Path data;

    private Path staged;
    private Path kept;

    @BeforeEach
    void stage() throws IOException {
        staged = EraFolders.staged(data, NEW.number());
        kept = EraFolders.kept(data, NEW.number());
        try (DataFolder folder = DataFolder.open(data, OWNER)) {
            folder.write(folder.identity().in(OLD));
        }
        for (String file : List.of("map", "wal/1.log", "snapshots/1.snapshot")) {
            Files.writeString(data.resolve(file), "old");
        }
        Files.createDirectories(staged.resolve("snapshots"));
        for (String file : List.of("map", "snapshots/1.snapshot")) {
            Files.writeString(staged.resolve(file), "new");
        }
    }

    private void announce() throws IOException {
        new IdentityFile(OWNER, OLD, NEW).write(data);
    }

    private IdentityFile reopen() throws IOException {
        try (DataFolder folder = DataFolder.open(data, OWNER)) {
            return folder.identity();
        }
    }

    @Test
    void itSwitchesOnlyToAFolderThatIsCompleteAndAnnounced() throws IOException {
        Files.createFile(staged.resolve(EraFolders.MARK));
        assertThat(reopen()).isEqualTo(new IdentityFile(OWNER, OLD, Era.NONE));
        Files.delete(staged.resolve(EraFolders.MARK));
        announce();
        assertThat(reopen()).isEqualTo(new IdentityFile(OWNER, OLD, NEW));
        assertThat(data.resolve("map")).hasContent("old");
    }

    @Test
    void aCompleteFolderCountsAfterAStart() throws IOException {
        assertThat(EraFolders.highestReady(data)).isZero();
        Files.createFile(staged.resolve(EraFolders.MARK));
        reopen();

        assertThat(EraFolders.highestReady(data)).isEqualTo(NEW.number());
    }

    @Test
    void anEmptySwitchKeepsTheOldDataAndWhatAnEarlierOneKept() throws IOException {
        Files.writeString(Files.createDirectories(kept.resolve("wal")).resolve("1.log"), "earlier");
        EraFolders.stageEmpty(data, NEW.number(), false);
        announce();

        assertThat(reopen()).isEqualTo(new IdentityFile(OWNER, NEW, Era.NONE));
        assertThat(data.resolve("snapshots")).isEmptyDirectory();
        assertThat(data.resolve("map")).doesNotExist();
        assertThat(kept.resolve("wal/1.log")).hasContent("old");
        assertThat(data.resolve(kept.getFileName() + "-1/wal/1.log")).hasContent("earlier");
    }

    @Test
    void whatAnOperatorKeepsInTheDataFolderStaysWhereItIs() throws IOException {
        List<String> theirs = List.of("backups/latest", "snapshots/backups/latest", "cluster.toml");
        for (String file : theirs) {
            Files.createDirectories(data.resolve(file).getParent());
            Files.writeString(data.resolve(file), "theirs");
        }
        Files.createFile(staged.resolve(EraFolders.MARK));
        announce();

        assertThat(reopen().era()).isEqualTo(NEW);
        theirs.forEach(file -> assertThat(data.resolve(file)).hasContent("theirs"));
    }

    /** Shared memory is a file system of its own, where there is such a folder. */
    static final class OtherDisk implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context) throws IOException {
            Path memory = Path.of("/dev/shm");
            return Files.isWritable(memory)
                    ? Files.createTempDirectory(memory, "junit")
                    : Files.createTempDirectory("junit");
        }
    }

    @Test
    void foldersOnAnotherDiskStayThere(@TempDir(factory = OtherDisk.class) Path disk) throws IOException {
        PrivateFiles.deleteTree(staged);
        for (String file : List.of("wal/1.log", "snapshots/1.snapshot")) {
            Path elsewhere = Files.createDirectory(disk.resolve(file).getParent());
            Files.move(data.resolve(file), disk.resolve(file));
            Files.delete(data.resolve(file).getParent());
            Files.createSymbolicLink(data.resolve(file).getParent(), data.relativize(elsewhere));
        }
        Files.writeString(EraFolders.beginStaging(data, NEW.number()).resolve("snapshots/1.snapshot"), "new");
        Files.createFile(staged.resolve(EraFolders.MARK));
        announce();

        assertThat(reopen().era()).isEqualTo(NEW);
        assertThat(data.resolve("wal")).isSymbolicLink();
        assertThat(disk.resolve("wal/1.log")).doesNotExist();
        assertThat(disk.resolve("snapshots/1.snapshot")).hasContent("new");
        assertThat(disk.resolve("snapshots")).isDirectoryNotContaining("glob:**/restore-*");
        assertThat(kept.resolve("wal/1.log")).hasContent("old");
        assertThat(kept.resolve("snapshots/1.snapshot")).hasContent("old");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void aStartFinishesASwitchThatWasKilledAfterThatManySteps(int steps) throws IOException {
        Files.createFile(staged.resolve(EraFolders.MARK));
        announce();
        Files.createDirectory(kept);
        Files.copy(data.resolve("identity"), kept.resolve("identity"));
        List<FileStorage.Chore> all = List.of(
                () -> Files.move(data.resolve("wal"), kept.resolve("wal")),
                () -> Files.move(data.resolve("snapshots"), kept.resolve("snapshots")),
                () -> Files.move(data.resolve("map"), kept.resolve("map")),
                () -> Files.move(staged.resolve(EraFolders.MARK), staged.resolve("cleared")),
                () -> Files.move(staged.resolve("map"), data.resolve("map")),
                () -> Files.move(staged.resolve("snapshots"), data.resolve("snapshots")),
                () -> new IdentityFile(OWNER, NEW, Era.NONE).write(data));
        for (FileStorage.Chore step : all.subList(0, steps)) {
            step.run();
        }

        assertThat(reopen()).isEqualTo(new IdentityFile(OWNER, NEW, Era.NONE));
        assertThat(data.resolve("map")).hasContent("new");
        assertThat(data.resolve("snapshots/1.snapshot")).hasContent("new");
        assertThat(data.resolve("wal")).isEmptyDirectory();
        assertThat(staged).doesNotExist();
        for (String file : List.of("map", "wal/1.log", "snapshots/1.snapshot")) {
            assertThat(kept.resolve(file)).hasContent("old");
        }
        assertThat(IdentityFile.read(kept, "").era()).isEqualTo(OLD);
    }
}
