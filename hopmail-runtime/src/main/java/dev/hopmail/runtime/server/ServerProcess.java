package dev.hopmail.runtime.server;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Eras;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.SpillDamage;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.supervisor.Renewals;
import dev.hopmail.core.supervisor.ServerSupervisor;
import dev.hopmail.core.supervisor.Watchdog;
import dev.hopmail.runtime.cluster.FoundingFolder;
import dev.hopmail.runtime.disk.EraFolders;
import dev.hopmail.runtime.disk.FileStorage;
import dev.hopmail.runtime.disk.FoundingMarkFiles;
import dev.hopmail.runtime.disk.LevelFile;
import dev.hopmail.runtime.disk.SeenFile;
import dev.hopmail.runtime.disk.StagedFolder;
import dev.hopmail.runtime.files.FailoverFile;
import dev.hopmail.runtime.files.PrivateFiles;
import dev.hopmail.runtime.net.Halt;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.NodeLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running server: its store, its port, its supervisor and the members that the supervisor starts. All but the port begin
 * again when it hears of a higher era, or finds a spill file damaged.
 */
public final class ServerProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ServerProcess.class);
    private static final long NOTE_RETRY_MILLIS = 2_000;

    private final Network network;
    private final Eras eras;
    private final Settings settings;
    private final String name;
    private final StagedFolder staged;
    private final AtomicBoolean following = new AtomicBoolean();
    private @Nullable FileStorage storage;
    private volatile @Nullable RunningMembers members;
    private @Nullable NodeLoop supervisor;
    private volatile Supplier<Watchdog.@Nullable Verdict> verdict = () -> null;
    private boolean listening;
    private volatile Renewals.Issuer issuer = Renewals.Issuer.NONE;
    private long stoppedFor;
    private boolean noting;

    /**
     * How to run a server.
     *
     * @param seed the cluster file's map
     * @param listen the address to listen on
     * @param exit ends the process when an operator asks for a restart; null if nothing would start it again
     * @param firstDevices by host, for the register if it founds the roster
     * @param marks a folder outside {@code data} for its founding marks and permit, or null to keep none and need none
     */
    public record Settings(
            ClusterMap seed,
            Path data,
            String listen,
            Observer observer,
            Tuning tuning,
            @Nullable Runnable exit,
            Map<String, List<String>> firstDevices,
            @Nullable Path marks) {
        public Settings(
                ClusterMap seed, Path data, String listen, Observer observer, Tuning tuning, @Nullable Runnable exit) {
            this(seed, data, listen, observer, tuning, exit, Map.of(), null);
        }
    }

    private ServerProcess(Network network, Settings settings) {
        this.network = network;
        this.eras = network.eras();
        this.settings = settings;
        this.name = network.credentials().identity().name();
        this.staged = new StagedFolder(
                settings.data(), network.hooks().disk(), (folder, map) -> MapFile.write(folder, name, map));
    }

    /** Returns once it listens. It owns the network from then on, whose credentials give the server its name. */
    public static ServerProcess start(Network network, Settings settings) throws IOException {
        ServerProcess server = new ServerProcess(network, settings);
        if (settings.seed().drill()) {
            network.eras().joinDrill();
        }
        network.eras().onOutranked(_ -> server.followSoon());
        try {
            server.open();
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
        LOG.info("{} listens on {}, with its data in {}", server.name, settings.listen(), settings.data());
        return server;
    }

    private synchronized void open() throws IOException {
        // The store's lock comes first, since it guards the map's file too.
        FileStorage files = FileStorage.open(
                PrivateFiles.folder(settings.data()),
                network.credentials().owner(),
                network.hooks().disk());
        storage = files;
        MapFile maps = new MapFile(settings.data(), settings.seed().cluster(), name);
        ClusterMap saved = maps.load();
        ClusterMap newest = saved != null && saved.version() >= settings.seed().version() ? saved : settings.seed();
        int level = Migration.levelOf(settings.data(), newest, network.credentials());
        // Only now, since a folder of an earlier release names its server nowhere but in the map.
        files.adopt(eraOf(files, saved));
        eras.holds(files::blank, EraFolders.enteredOnHearsay(settings.data()));
        eras.enter(files.identity().era());
        network.levels().resume(level, higher -> LevelFile.write(settings.data(), higher));
        new FailoverFile(settings.data()).keep(eras.failovers());
        network.awaitNodes();
        eras.heard(files.identity().next());
        Seen seen = SeenFile.open(settings.data());
        members = RunningMembers.on(files, name, network, seen, settings.observer(), settings.tuning());
        members.foundWith(settings.firstDevices());
        if (settings.marks() != null) {
            members.markIn(new FoundingMarkFiles(
                    settings.marks(), network.credentials().owner()));
        }
        if (settings.marks() == null || new FoundingFolder(settings.marks()).permits()) {
            members.permit().grant();
        }
        members.onDamage(damage -> apart("rebuild", () -> rebuild(files, damage)));
        NodeLoop loop = network.loop("steward", Link.SUPERVISOR);
        supervisor = loop;
        ServerSupervisor steward = new ServerSupervisor(loop, name, settings.seed(), maps, seen, members, staged);
        steward.signWith((host, key) -> issuer.sign(host, key));
        if (settings.exit() != null) {
            steward.allowRestart(settings.exit());
        }
        network.bar(steward.topology().map());
        if (eras.stopped()) {
            sayStopped(eras.highest());
        }
        if (!listening) {
            network.listen(settings.listen());
            listening = true;
        }
        CompletableFuture<Void> membersStarted = new CompletableFuture<>();
        loop.execute(() -> membersStarted.complete(null));
        verdict = () -> {
            Watchdog.Verdict last = steward.verdict();
            boolean silent = last != null && loop.nanos() - last.nanos() > Watchdog.Verdict.STUCK_NANOS;
            return silent ? new Watchdog.Verdict(loop.nanos(), List.of(Link.SUPERVISOR), List.of()) : last;
        };
        loop.start(steward);
        membersStarted.join();
    }

    /** Those that it has now. They are replaced whenever it begins again. */
    public RunningMembers members() {
        return Objects.requireNonNull(members);
    }

    /** How its loops are, or null while it runs none. It waits for none of them. */
    public Watchdog.@Nullable Verdict verdict() {
        return verdict.get();
    }

    private Era eraOf(FileStorage files, @Nullable ClusterMap saved) {
        if (!files.identity().era().none()) {
            return files.identity().era();
        } else if (saved != null) {
            return saved.statedEra();
        }
        return files.blank() ? settings.seed().statedEra() : Era.NONE;
    }

    private void sayStopped(Era next) {
        stoppedFor = next.number();
        LOG.error(
                "{} serves nothing: the cluster has gone on to era {}, and {} holds data of era {}. If \"hopmail status\""
                        + " lists this server, stop it, move that folder away and start it again, and its peers fill it."
                        + " Otherwise it can be switched off",
                name,
                next.number(),
                settings.data(),
                eras.own().number());
    }

    private interface Change {
        void make() throws IOException;
    }

    /** On a thread of its own, since it waits for the nodes' threads. */
    private static void apart(String thread, Change change) {
        Thread.ofPlatform().name(thread).daemon().start(() -> {
            try {
                change.make();
            } catch (IOException | RuntimeException e) {
                Halt.because(e);
            }
        });
    }

    /** Does nothing if the members that ran on that store have ended already. */
    private synchronized void rebuild(FileStorage files, SpillDamage damage) throws IOException {
        if (files.equals(storage)) {
            LOG.error(
                    "{} rebuilds its state from its snapshots and its log, since {}. Nothing is lost, but check the disk of {}",
                    name,
                    damage.getMessage(),
                    settings.data());
            stopNodes();
            files.close();
            open();
        }
    }

    private void stopNodes() {
        verdict = () -> null;
        Objects.requireNonNull(supervisor).close();
        Objects.requireNonNull(members).stopAll();
    }

    private void followSoon() {
        if (following.compareAndSet(false, true)) {
            apart("era", this::follow);
        }
    }

    private synchronized void follow() throws IOException {
        following.set(false);
        FileStorage files = storage;
        Era next = eras.highest();
        if (files == null || noting || !eras.superseded()) {
            return;
        }
        Eras.Step step = eras.stepTo(next, files.blank());
        if (step == Eras.Step.TAKE) {
            LOG.info("{} takes era {}, the first of this cluster", name, next.number());
            files.adopt(next);
            eras.enter(next);
        } else if (step == Eras.Step.SWITCH || stoppedFor != next.number()) {
            stopNodes();
            // Asked again, since a log may have had its first entry meanwhile.
            if (eras.stepTo(next, files.blank()) == Eras.Step.SWITCH
                    && !EraFolders.ready(settings.data(), next.number())) {
                LOG.warn("{} has no data of era {}, so it sets its own aside and joins empty", name, next.number());
                EraFolders.stageEmpty(settings.data(), next.number(), eras.hearsay());
            }
            if (noteOnceWritable(files, next)) {
                files.close();
                open();
            }
        }
    }

    /** No peer may be left to name the era again. Gives false if the server is closed first. */
    private synchronized boolean noteOnceWritable(FileStorage files, Era next) throws IOException {
        noting = true;
        try {
            while (files.equals(storage) && !files.noteNext(next)) {
                wait(NOTE_RETRY_MILLIS);
            }
        } catch (InterruptedException e) {
            throw new IOException("interrupted while the disk took no writes", e);
        }
        noting = false;
        // A still higher era may have been heard of meanwhile.
        followSoon();
        return files.equals(storage);
    }

    /** Lets hosts renew their certificates here. */
    public void signWith(Renewals.Issuer given) {
        issuer = given;
    }

    @Override
    public synchronized void close() throws IOException {
        network.close();
        FileStorage files = storage;
        storage = null;
        if (files != null) {
            files.close();
        }
    }
}
