package dev.hopmail.cli.backup;

import dev.hopmail.cli.Output;
import dev.hopmail.cli.Table;
import dev.hopmail.core.backup.BackupException;
import dev.hopmail.core.backup.BackupStore;
import dev.hopmail.core.backup.Catalog;
import dev.hopmail.runtime.backup.BackupFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Lists a folder's cuts from their manifests alone. */
@Command(name = "list", description = "List the cuts that a backup's folder keeps, oldest first.")
final class ListBackupsCommand implements Callable<Integer> {
    @Mixin
    private final Output output = new Output();

    @Parameters(paramLabel = "DIR")
    @SuppressWarnings("NullAway.Init")
    private Path folder;

    @Override
    public Integer call() throws IOException {
        BackupStore store = new BackupFolder(folder);
        Catalog catalog = new Catalog(store);
        List<CutRow> rows = new ArrayList<>();
        List<String> faults = new ArrayList<>();
        try {
            for (Catalog.Id id : catalog.cuts()) {
                try {
                    rows.add(CutRow.of(catalog.manifest(id)));
                } catch (BackupException damage) {
                    // One that has been pruned meanwhile is no fault.
                    if (store.names().contains(id.file())) {
                        faults.add(damage.getMessage());
                    }
                }
            }
        } catch (BackupException e) {
            throw new IOException(folder + ": " + e.getMessage(), e);
        }
        Table table = new Table("CUT", "TIME", "ERA", "SIZE", "KEPT");
        rows.forEach(row -> table.row(
                row.cut(),
                row.time(),
                row.era(),
                CutRow.size(row.bytes()),
                row.prunable() ? "until pruned" : "for good"));
        output.print(rows, () -> {
            if (table.isEmpty()) {
                output.line(folder + " holds no finished backup.");
            } else {
                table.print(output.out());
            }
        });
        if (!faults.isEmpty()) {
            throw new IOException(folder + ": " + String.join("; ", faults));
        }
        return 0;
    }
}
