package dev.hopmail.verify.load;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.HopmailException;
import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.backup.Manifest;
import dev.hopmail.core.backup.Verifier;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Reseating;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.core.restore.Restorer;
import dev.hopmail.runtime.backup.BackupFolder;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.disk.SpillFolder;
import dev.hopmail.runtime.fault.LocalCluster;
import dev.hopmail.runtime.restore.RestoreClient;
import dev.hopmail.runtime.tls.Credentials;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.evidence.Evidence;
import dev.hopmail.verify.evidence.Recorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Backs a cluster up under load. Once the run is over, it restores that onto four new servers at other addresses. */
public final class Drill {
    private static final int SERVERS = 4;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final ClusterFolder old;
    private final BackupFolder store;
    private final Recorder recorder;
    private long began;
    private @Nullable Manifest manifest;

    public Drill(ClusterFolder old, Recorder recorder) {
        this.old = old;
        this.store = new BackupFolder(old.path().resolve("backup"));
        this.recorder = recorder;
    }

    public void backUp(ClientNode client) {
        recorder.tell("taking a backup");
        began = recorder.now();
        String authority =
                Credentials.load(old.credentials(ClusterFolder.ADMIN)).authorityId();
        try (BackupFolder.Lock _ = store.lock()) {
            manifest = BackupJob.start(client, store, BackupJob.Settings.once(authority), new Narrator())
                    .orTimeout(Ending.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (CompletionException e) {
            // The evidence so far is still worth judging.
            recorder.stuck("the backup", String.valueOf(e.getCause()));
        }
    }

    public boolean hasBackup() {
        return manifest != null;
    }

    /** Reads those agents before any host runs, and again once each has worked off its mailbox. */
    public Evidence.Restored restore(Collection<String> agents) throws IOException {
        recorder.tell("restoring the backup onto " + SERVERS + " new servers");
        // What happens from here on is no part of the run's own evidence.
        Recorder aside = new Recorder(_ -> {});
        try (Devices devices = new Devices(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), aside, 0);
                LocalCluster cluster =
                        LocalCluster.of(newServers(devices)).testing().build()) {
            cluster.startPaced(cluster.servers());
            cluster.servers().forEach(server -> server.ready().join());
            restoreOnto(cluster.folder());
            try (ClientNode client = cluster.connect()) {
                Watcher watcher = new Watcher(aside);
                Map<String, List<Step>> atCut = Ending.histories(client, watcher, recorder.transcripts, agents);
                cluster.startPaced(cluster.hosts());
                workOffMail(client, agents);
                return new Evidence.Restored(
                        began, atCut, Ending.histories(client, watcher, recorder.transcripts, agents));
            }
        }
    }

    /** As {@code hopmail init --like} makes them. */
    private ClusterFolder newServers(Devices devices) throws IOException {
        ClusterMap map = old.map();
        List<ClusterMap.Server> servers = new ArrayList<>();
        int first = old.nextServerNumber();
        for (String address : Ports.free(SERVERS)) {
            String region =
                    map.servers().get(servers.size() % map.servers().size()).region();
            servers.add(new ClusterMap.Server(
                    "server-" + (first + servers.size()), address, region, Planner.LOCAL_MACHINE));
        }
        ClusterMap planned = Planner.plan(map.cluster(), servers, map.hosts(), Layout.DEFAULT, map.agentTypes());
        Path place = old.path().resolve("restored");
        ClusterFolder.open(place).takeAuthorityOf(old);
        return ClusterFolder.create(place, Reseating.onto(map, planned), devices.localConnectors());
    }

    private void restoreOnto(ClusterFolder folder) {
        Credentials admin = Credentials.load(folder.credentials(ClusterFolder.ADMIN));
        try (Backup backup = Backup.open(store);
                RestoreClient client = new RestoreClient(folder.map().seeds(), admin, TIMEOUT)) {
            var _ = Verifier.verify(backup, SpillFolder.temporary());
            Plan plan = client.plan(Remains.of(backup), client.site(folder.map()), UnaryOperator.identity(), _ -> {});
            Restorer restorer = new Restorer(client, plan, _ -> {});
            restorer.stage();
            restorer.announce();
            client.awaitServing(plan, Ending.PATIENCE);
        }
    }

    /** Mail that is left when patience ends counts as lost. */
    private static void workOffMail(ClientNode client, Collection<String> agents) {
        List<String> waiting = new ArrayList<>(agents);
        for (long end = System.nanoTime() + Ending.PATIENCE.toNanos();
                !waiting.isEmpty() && System.nanoTime() - end < 0; ) {
            waiting.removeIf(agent -> hasNoMail(client, agent));
            Crew.sleep(Duration.ofMillis(100));
        }
    }

    private static boolean hasNoMail(ClientNode client, String agent) {
        try {
            AgentInfo info = JavaDoor.await(client.inspect(agent));
            if (Skipper.mustSkip(info)) {
                Skipper.skip(client, agent);
            } else if (info.phase() == AgentInfo.Phase.PAUSED) {
                JavaDoor.await(client.resume(agent));
            }
            return info.mailbox() == 0;
        } catch (HopmailException e) {
            return false;
        }
    }

    private final class Narrator implements BackupJob.Listener {
        private long seconds;

        @Override
        public void progress(int groupsCaughtUp, int groups, long bytes) {
            if (++seconds % 5 == 0) {
                recorder.tell("  " + groupsCaughtUp + " of " + groups + " groups copied, " + (bytes >> 20) + " MiB");
            }
        }
    }
}
