package dev.hopmail.cli.backup;

import dev.hopmail.cli.Output;
import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.BackupException;
import dev.hopmail.core.backup.BackupStore;
import dev.hopmail.core.backup.Catalog;
import dev.hopmail.core.backup.Manifest;
import dev.hopmail.core.backup.Verifier;
import dev.hopmail.runtime.backup.BackupFolder;
import dev.hopmail.runtime.disk.SpillFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks a backup without any cluster. */
@Command(
        name = "verify",
        description = "Check the files of every kept cut, then replay one and check that its groups agree."
                + " It needs no cluster.")
final class VerifyBackupCommand implements Callable<Integer> {
    @Mixin
    private final Output output = new Output();

    @Parameters(paramLabel = "DIR")
    @SuppressWarnings("NullAway.Init")
    private Path folder;

    @Option(names = "--cut", paramLabel = "NUMBER", description = "Check only this cut. Default: replay the newest.")
    private @Nullable Long number;

    /** {@code cutsChecked} counts those whose files are whole. */
    record Report(CutRow backup, Verifier.Summary holds, int cutsChecked) {}

    @Override
    public Integer call() throws IOException {
        BackupStore store = new BackupFolder(folder);
        Catalog catalog = new Catalog(store);
        try (Backup backup = Backup.open(store, number == null ? catalog.latest() : catalog.find(number))) {
            Manifest manifest = backup.manifest();
            List<Manifest.Part> parts = manifest.parts();
            Verifier.Summary holds = Verifier.verify(
                    backup,
                    SpillFolder.temporary(),
                    (part, _) -> output.progress(
                            "Replayed " + part.label() + ", " + (parts.indexOf(part) + 1) + " of " + parts.size()));
            Report report = new Report(CutRow.of(manifest), holds, number == null ? checkOthers(store, manifest) : 1);
            output.print(report, () -> describe(report));
            return 0;
        } catch (BackupException e) {
            throw new IOException(folder + ": " + e.getMessage(), e);
        }
    }

    private static int checkOthers(BackupStore store, Manifest newest) {
        try {
            return Backup.checkAll(store, newest);
        } catch (BackupException e) {
            throw new BackupException("cut " + newest.cut() + " is whole, but another is not: " + e.getMessage(), e);
        }
    }

    private void describe(Report report) {
        CutRow cut = report.backup();
        Verifier.Summary holds = report.holds();
        output.line("Cut " + cut.cut() + " of cluster " + cut.cluster() + " is whole, and its " + cut.groups()
                + " groups agree. It has all that was acknowledged before " + cut.time() + ".");
        output.line("  agents    " + holds.agents() + " (" + holds.moving() + " between depots), and " + holds.retired()
                + " retired");
        output.line("  messages  " + holds.messages());
        output.line("  commands  " + holds.commands());
        output.line("  bundles   " + holds.bundles());
        output.line("  digest    " + holds.digest());
        if (report.cutsChecked() > 1) {
            output.line("The files of all " + report.cutsChecked() + " kept cuts are whole.");
        }
    }
}
