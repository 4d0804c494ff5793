package dev.hopmail.cli.cluster;

import dev.hopmail.cli.Connection;
import dev.hopmail.cli.Output;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.BackupException;
import dev.hopmail.core.backup.Catalog;
import dev.hopmail.core.backup.Verifier;
import dev.hopmail.core.cluster.Admissions;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.restore.Losses;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.core.restore.Restorer;
import dev.hopmail.core.restore.ServerLogs;
import dev.hopmail.core.restore.Site;
import dev.hopmail.runtime.backup.BackupFolder;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.MachinesFile;
import dev.hopmail.runtime.disk.SpillFolder;
import dev.hopmail.runtime.restore.CopiedFolders;
import dev.hopmail.runtime.restore.RestoreClient;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Begins a new era of the cluster, from a backup or from what is left. */
@Command(
        name = "restore",
        description =
                "Replace all that the running servers hold with a backup. They need no quorum, and keep their old data.")
public final class RestoreCommand implements Callable<Integer> {
    /** What {@code --json} prints. */
    public record Report(
            long era,
            long agents,
            List<String> servers,
            List<String> leftOut,
            Losses losses,
            boolean clientsHeld,
            boolean switchingStopped) {}

    @Mixin
    private final Connection connection = new Connection();

    @Mixin
    private final Output output = new Output();

    @Parameters(
            paramLabel = "DIR",
            arity = "0..1",
            description =
                    "A folder that \"hopmail backup\" wrote, or one with a copy of each stopped 0.4.0 server's data folder.")
    private @Nullable Path source;

    @Option(
            names = "--cut",
            paramLabel = "NUMBER",
            description = "An earlier cut that the backup has kept. Default: its newest.")
    private @Nullable Long cut;

    @Option(
            names = "--machines",
            paramLabel = "FILE",
            description =
                    "Use only the servers that this list of machines has, with its sizes of groups. The others are removed.")
    private @Nullable Path machines;

    @Option(
            names = "--salvage",
            description =
                    "Go on from each group's newest log, on the servers or in DIR. It lists what is lost, and asks.")
    private boolean salvage;

    @Option(
            names = "--prefer",
            paramLabel = "SERVER",
            split = ",",
            description = "Where --salvage finds that a group's copies have forked, take this server's side.")
    private String[] preferred = {};

    @Option(names = "--accept-loss", description = "Answers the question of --salvage with yes.")
    private boolean acceptLoss;

    @Option(
            names = "--switched-off",
            paramLabel = "SERVER",
            split = ",",
            description =
                    "Your word that these servers, which the restore cannot reach, are off. They are revoked. If they are only cut off, agents act twice until a restored server reaches them.")
    private String[] switchedOff = {};

    @Option(
            names = "--wait",
            paramLabel = "TIME",
            description = "How long to wait for the new era to serve. Default: 2m.")
    private Duration patience = Duration.ofMinutes(2);

    @Override
    public Integer call() throws IOException {
        if (!salvage && (source == null || acceptLoss || preferred.length > 0)) {
            throw new IllegalArgumentException(
                    source == null
                            ? "name the backup's folder, or give --salvage"
                            : "--accept-loss and --prefer go with --salvage");
        }
        List<Path> folders = source == null ? List.of() : CopiedFolders.under(source);
        if (cut != null && (source == null || !folders.isEmpty())) {
            throw new IllegalArgumentException("--cut needs a folder that \"hopmail backup\" wrote");
        }
        List<String> unused = machines == null ? List.of() : MachinesFile.unusedInChoice(machines);
        if (!unused.isEmpty()) {
            output.progress(
                    "A restore does not change these settings of " + machines + ": " + String.join(", ", unused));
        }
        Credentials credentials = Credentials.load(connection.credentials());
        CopiedFolders copies = folders.isEmpty() ? null : new CopiedFolders(folders, output::progress);
        try (Backup backup = source == null || copies != null ? null : open(source);
                RestoreClient client = new RestoreClient(connection.ownServers(), credentials, connection.timeout())) {
            ClusterFolder folder = connection.folder();
            output.progress("Asking the servers");
            Site site = client.site(folder.exists() ? folder.map() : null);
            boolean own = copies != null
                    ? copies.haveAuthorityOf(credentials)
                    : backup == null || backup.manifest().authority().equals(credentials.authorityId());
            // A trial gets a new authority whenever its folder is made again.
            if (!own && !site.map().trial()) {
                throw new HopmailException(
                        Problem.CONFLICT,
                        source
                                + " is of a cluster with another authority. New servers for it are made with: hopmail init --like");
            }
            if (copies != null) {
                restore(client, site, salvage ? copies.salvaged(preferred) : copies.even(), credentials, () -> {});
            } else if (salvage) {
                output.progress("Pausing the cluster, until this command ends");
                ServerLogs logs = new ServerLogs(client, site);
                restore(client, site, logs.remains(backup, preferred), credentials, logs::requireStillFrozen);
            } else {
                output.progress("Verifying cut "
                        + Objects.requireNonNull(backup).manifest().cut());
                var _ = Verifier.verify(backup, SpillFolder.temporary());
                restore(client, site, Remains.of(backup), credentials, () -> {});
            }
        } catch (BackupException | MalformedException e) {
            throw new IOException(
                    "cannot restore " + (source == null ? "the servers' logs" : source) + ": " + e.getMessage(), e);
        }
        return 0;
    }

    private Backup open(Path folder) {
        output.progress("Checking the files in " + folder);
        BackupFolder store = new BackupFolder(folder);
        return cut == null ? Backup.open(store) : Backup.open(store, new Catalog(store).find(cut));
    }

    private void restore(RestoreClient client, Site site, Remains remains, Credentials credentials, Runnable lastCheck)
            throws IOException {
        Plan plan = client.plan(remains, site, this::layout, output::progress, List.of(switchedOff));
        if (salvage) {
            new SalvageConsent(output, plan.losses()).obtain(acceptLoss);
        }
        Restorer restorer = new Restorer(client, plan, output::progress);
        restorer.stage();
        restorer.withdrawUnless(lastCheck);
        restorer.announce();
        ClusterMap map = plan.map();
        refreshFolder(map, credentials);
        output.progress("Waiting for the groups to load their data");
        client.awaitServing(plan, patience);
        Report report = new Report(
                map.era(),
                plan.agents(),
                map.servers().stream().map(ClusterMap.Server::name).toList(),
                plan.shutOut(),
                plan.losses(),
                new Admissions(map.revoked()).holdsAny(),
                true);
        output.print(report, () -> describe(report, map.trial()));
        if (site.map().twoSites() && !map.twoSites()) {
            output.progress(
                    "The cluster no longer has the layout two-sites, since the list of machines lacks that line.");
        }
    }

    private ClusterMap layout(ClusterMap site) {
        try {
            return machines == null ? site : MachinesFile.chooseFrom(machines, site);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A trial's supervisor follows the file, and so starts and stops hosts that have come and gone since the backup. */
    private void refreshFolder(ClusterMap map, Credentials credentials) throws IOException {
        ClusterFolder folder = connection.folder();
        if (!folder.exists()
                || !folder.issuer()
                        .map(credentials.authority().getPublicKey()::equals)
                        .orElse(false)) {
            return;
        }
        if (map.trial() && folder.hasAuthority()) {
            map.hosts().stream()
                    .filter(host -> !folder.hasCredentials(host.name()))
                    .forEach(host -> folder.issue(new Identity(Identity.Role.HOST, host.name())));
        }
        folder.refresh(map);
    }

    private void describe(Report report, boolean trial) {
        output.line("Restored " + report.agents() + " agents on " + Names.summary(report.servers()) + ", as era "
                + report.era() + ".");
        if (!salvage && !report.losses().lost().isEmpty()) {
            output.line("The cluster had lost these agents before the backup, so their names are now retired: "
                    + Names.summary(report.losses().lost()) + ".");
        }
        if (!report.leftOut().isEmpty()) {
            output.line(Names.summary(report.leftOut())
                    + " took no part, and can never join again. To use such a machine, give it a server of a new name with:"
                    + " hopmail servers add");
        }
        if (report.clientsHeld()) {
            output.line("The servers may have forgotten revocations, so other clients are refused for now"
                    + (trial ? "" : ", and so are hosts")
                    + ". Repeat each revocation"
                    + " since the backup, each removal of a server or a grant, each limit on a type and each approval"
                    + " that you required, and then run: hopmail credentials admit --all");
        }
        output.line("All switching is stopped. Review \"hopmail hold list\", add the holds that it lacks, and then run:"
                + " hopmail hold release restore");
        output.line("Each server keeps its old data in before-" + report.era()
                + " in its data folder, until you delete that.");
        output.line(
                "Outside senders must open their lanes again. See \"hopmail status\" for locked devices, and for commands"
                        + " that may have acted.");
    }
}
