package dev.hopmail.cli.backup;

import dev.hopmail.cli.Connection;
import dev.hopmail.cli.Failures;
import dev.hopmail.cli.Output;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.backup.BackupException;
import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.backup.Manifest;
import dev.hopmail.core.backup.Retention;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.backup.BackupFolder;
import dev.hopmail.runtime.cluster.Durations;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Takes one cut of a running cluster, or keeps taking them. */
@Command(
        name = "backup",
        description = "Copy the running cluster into a folder, as of one consistent moment.",
        synopsisSubcommandLabel = "| COMMAND",
        subcommands = {VerifyBackupCommand.class, ListBackupsCommand.class})
public final class BackupCommand implements Callable<Integer> {
    private static final Duration FOLLOW_INTERVAL = Duration.ofSeconds(1);
    private static final Retention USUAL_RETENTION = new Retention(10, Duration.ZERO);
    private static final Duration LEAST_ALERT = Duration.ofMinutes(1);
    private static final Duration REDIAL = Duration.ofSeconds(1);
    // A daily backup may start a little late.
    private static final Duration SINGLE_ALERT = Duration.ofHours(26);

    @Mixin
    private final Connection connection = new Connection();

    @Mixin
    private final Output output = new Output();

    @Parameters(arity = "0..1", paramLabel = "DIR", description = "The folder, which may hold earlier backups.")
    private @Nullable Path folder;

    @Option(names = "--every", paramLabel = "TIME", description = "Keep running, and take a cut this often.")
    private @Nullable Duration every;

    @Option(
            names = "--follow",
            description = "Keep running and copy the logs as they grow, with a cut each second or as --every says.")
    private boolean follow;

    @Option(
            names = "--keep",
            paramLabel = "COUNT|TIME",
            description = "Prune to that many cuts, or to those of that time, such as 7d. Default: 10 with --every"
                    + " or --follow. Otherwise nothing is pruned, and no later backup prunes this cut.")
    private @Nullable String keep;

    @Option(
            names = "--rate",
            paramLabel = "MB",
            description = "Megabytes a second at which to copy what the cluster holds already. Default: 100.")
    private int megabytesPerSecond = (int) (BackupJob.Settings.DEFAULT_BYTES_PER_SECOND / 1_000_000);

    @Option(
            names = "--wait",
            paramLabel = "TIME",
            description = "How long to wait for a first server, and a single backup for a silent group. Default: 1m.")
    private Duration patience = Duration.ofMinutes(1);

    @Option(
            names = "--alert-after",
            paramLabel = "TIME",
            description = "The age of the newest cut at which the cluster alerts, or 0s for never. Default: three times"
                    + " the interval and at least 1m, or 26h after a single backup.")
    private @Nullable Duration alertAfter;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (folder == null) {
            throw new IllegalArgumentException("name the folder, as in: hopmail backup /backups/hopmail");
        }
        Credentials credentials = Credentials.load(connection.credentials());
        BackupJob.Settings settings = settings(credentials.authorityId());
        if (!credentials.identity().may(Identity.Role.ADMIN)) {
            throw new IOException(credentials.identity().lacks(Identity.Role.ADMIN));
        }
        BackupFolder store = new BackupFolder(folder);
        try (BackupFolder.Lock _ = store.lock();
                ClientNode client = connect()) {
            BackupJob.start(client, store, settings, new Narrator(folder, settings.every() == null))
                    .join();
            return 0;
        } catch (CompletionException e) {
            throw Failures.unwrap(e) instanceof BackupException failure
                    ? new IOException(folder + ": " + failure.getMessage(), failure)
                    : new IOException(Failures.describe(e), e);
        }
    }

    /** Every server may be restarting just as a scheduled backup begins. */
    private ClientNode connect() throws InterruptedException {
        long began = System.nanoTime();
        for (int failures = 0; ; failures++) {
            try {
                return connection.open();
            } catch (HopmailException e) {
                if (e.problem() != Problem.TIMEOUT || System.nanoTime() - began >= patience.toNanos()) {
                    throw e;
                } else if (failures == 0) {
                    output.progress("hopmail: the backup waits, since " + e.getMessage());
                }
                Thread.sleep(REDIAL);
            }
        }
    }

    private BackupJob.Settings settings(String authority) {
        if (every != null && every.compareTo(FOLLOW_INTERVAL) < 0) {
            throw new IllegalArgumentException("--every must be at least 1s");
        }
        if (megabytesPerSecond < 1) {
            throw new IllegalArgumentException("--rate must be at least 1");
        }
        Duration interval = every == null && follow ? FOLLOW_INTERVAL : every;
        Retention retention = keep != null ? retention(keep) : interval != null ? USUAL_RETENTION : null;
        return new BackupJob.Settings(
                authority,
                interval,
                follow,
                retention,
                megabytesPerSecond * 1_000_000L,
                patience,
                alertAfter != null ? alertAfter : usualAlert(interval));
    }

    private static Duration usualAlert(@Nullable Duration interval) {
        if (interval == null) {
            return SINGLE_ALERT;
        }
        Duration three = interval.multipliedBy(3);
        return three.compareTo(LEAST_ALERT) > 0 ? three : LEAST_ALERT;
    }

    private static Retention retention(String text) {
        return text.matches("\\d{1,9}")
                ? new Retention(Integer.parseInt(text), Duration.ZERO)
                : new Retention(1, Durations.parse(text));
    }

    /** Says what happens, and no trouble twice in a row. */
    private final class Narrator implements BackupJob.Listener {
        private final Path where;
        private final boolean single;
        private final long startedNanos = System.nanoTime();
        private String lastTrouble = "";

        Narrator(Path where, boolean single) {
            this.where = where;
            this.single = single;
            output.progress("Backing up to " + where + ".");
        }

        @Override
        public void progress(int groupsCaughtUp, int groups, long bytes) {
            if (lastTrouble.isEmpty()) {
                output.progress(groupsCaughtUp + " of " + groups + " groups copied, " + CutRow.size(bytes));
            }
        }

        @Override
        public void trouble(String what) {
            if (!what.equals(lastTrouble) && !what.isEmpty()) {
                output.progress("hopmail: " + what);
            }
            lastTrouble = what;
        }

        @Override
        public void taken(Manifest manifest) {
            lastTrouble = "";
            CutRow cut = CutRow.of(manifest);
            String took = single ? ", in " + Math.round((System.nanoTime() - startedNanos) / 1e8) / 10.0 + " s" : "";
            output.print(
                    cut,
                    "Cut " + cut.cut() + " is in " + where + ": " + cut.groups() + " groups, "
                            + CutRow.size(cut.bytes()) + took + ". It has all that was acknowledged before "
                            + cut.time() + ".");
        }
    }
}
