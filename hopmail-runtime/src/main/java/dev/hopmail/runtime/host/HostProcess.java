package dev.hopmail.runtime.host;

import dev.hopmail.api.Connector;
import dev.hopmail.core.cluster.District;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.host.BlackBox;
import dev.hopmail.core.host.Code;
import dev.hopmail.core.host.CommandStore;
import dev.hopmail.core.host.Confirmations;
import dev.hopmail.core.host.Host;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.runtime.disk.SeenFile;
import dev.hopmail.runtime.files.FailoverFile;
import dev.hopmail.runtime.net.Addresses;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.NodeLoop;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running host. It takes its name from its credentials, and begins afresh whenever it hears of a higher era. */
public final class HostProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HostProcess.class);

    private final Network network;
    private final List<String> seeds;
    private final Code code;
    private final HostLock lock;
    private final BlackBox box;
    private final Seen seen;
    private final Tuning tuning;
    private final HostEra savedEra;
    private final CommandStore commands;
    private final SpoolFolder spool;
    private final Map<String, ConnectorThread> connectorThreads = new HashMap<>();
    private final List<Long> endedBoots;
    private final @Nullable ConfirmationFile confirmed;
    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    private final @Nullable HealthEndpoint health;
    private volatile Life life;
    private Consumer<District> onDistrict = _ -> {};
    private @Nullable HostProfile profile;
    private Era era;
    private boolean metered;
    private boolean closed;

    /** All that knows of one era's agents. */
    private record Life(NodeLoop loop, HandlerPool handlers, Host host) {
        void end() {
            loop.close();
            host.ended();
            handlers.close();
        }
    }

    private HostProcess(
            Network network,
            List<String> seeds,
            Code code,
            Map<String, Connector> connectors,
            @Nullable String healthAddress,
            HostLock lock,
            BlackBox box,
            long spoolBytes,
            Tuning tuning) {
        Identity identity = network.credentials().identity();
        if (identity.role() != Identity.Role.HOST) {
            throw new IllegalArgumentException(network.credentials().folder() + " holds the credentials of "
                    + identity.name() + ", which is not a host");
        }
        Addresses.checkSeeds(seeds);
        this.network = network;
        this.seeds = seeds;
        this.code = code;
        this.lock = lock;
        this.box = box;
        this.tuning = tuning;
        endedBoots = new CopyOnWriteArrayList<>(lock.ended());
        savedEra = new HostEra(lock.folder(), network.credentials().owner());
        Path folder = lock.folder();
        commands = folder == null
                ? CommandStore.inMemory()
                : new CommandFile(folder, network.credentials().owner());
        confirmed = folder == null ? null : new ConfirmationFile(folder);
        era = savedEra.load();

        seen = folder == null ? Seen.in(new HashMap<>()) : SeenFile.open(folder);
        if (folder != null && era.none()) {
            network.eras().failovers().forget();
        }
        network.eras().heard(era);
        if (folder != null) {
            FailoverFile.keepPledges(folder, network.eras().failovers().pledges());
        }
        DeadEvents deadEvents = new DeadEvents(folder);
        spool = new SpoolFolder(folder, spoolBytes, deadEvents);
        connectors.forEach(
                (name, connector) -> connectorThreads.put(name, new ConnectorThread(name, connector, deadEvents)));
        life = newLife();
        health = healthAddress == null
                ? null
                : new HealthEndpoint(healthAddress, this::inSession, network.credentials()::hasExpired);
        var _ = ready.thenRun(network.hooks()::ready);
        // On a thread of its own, since it syncs a file and waits for the host's.
        network.eras()
                .onEntered(entered -> Thread.ofPlatform().name("era").daemon().start(() -> enter(entered)));
        life.loop().start(life.host());
    }

    private Life newLife() {
        String name = network.credentials().identity().name();
        NodeLoop loop = network.loop(name);
        HandlerPool handlers = new HandlerPool(loop, code::bundle);
        Host host = new Host(
                loop,
                name,
                seeds,
                code,
                Map.copyOf(connectorThreads),
                handlers,
                endedBoots,
                confirmed == null ? Confirmations.NONE : confirmed.confirmations(),
                seen,
                commands,
                spool,
                box,
                tuning);
        lock.note(host.boot());
        var _ = host.ready().thenRun(() -> ready.complete(null));
        return new Life(loop, handlers, host);
    }

    private synchronized void enter(Era entered) {
        if (closed || entered.number() <= era.number()) {
            return;
        }
        era = network.eras().own();
        savedEra.save(era);
        if (life.loop().isIn(era)) {
            // It had none before.
            return;
        }
        LOG.warn(
                "The cluster has gone on to era {}, so this host drops its agents and begins afresh", entered.number());
        Life old = life;
        old.end();
        var _ = CompletableFuture.allOf(connectorThreads.values().stream()
                        .map(ConnectorThread::idle)
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> endedBoots.add(old.host().boot()));
        code.forget();
        life = newLife();
        life.host().onDistrict(onDistrict);
        if (metered) {
            meter();
        }
        if (profile != null) {
            describe(profile);
        }
        life.loop().start(life.host());
    }

    /** Starts a host with the default tuning and no lock. The health endpoint is served only if it has an address. */
    public static HostProcess start(
            Network network,
            List<String> seeds,
            Code code,
            Map<String, Connector> connectors,
            @Nullable String healthAddress) {
        return start(
                network, seeds, code, connectors, healthAddress, HostLock.NONE, BlackBox.none(), 0, Tuning.DEFAULT);
    }

    public static HostProcess start(
            Network network,
            List<String> seeds,
            Code code,
            Map<String, Connector> connectors,
            @Nullable String healthAddress,
            HostLock lock,
            BlackBox box,
            long spoolBytes,
            Tuning tuning) {
        return new HostProcess(network, seeds, code, connectors, healthAddress, lock, box, spoolBytes, tuning);
    }

    /** Completes once its depot has first accepted it. */
    public CompletableFuture<Void> ready() {
        return ready;
    }

    /** Sets who hears, on the host's thread, of each district that it learns. */
    public synchronized void onDistrict(Consumer<District> listener) {
        onDistrict = listener;
        life.host().onDistrict(listener);
    }

    /** As {@link Host#meter}. */
    public synchronized void meter() {
        metered = true;
        life.host().meter();
    }

    /** Tells the roster its labels and devices, whenever that can be reached. */
    public synchronized void describe(HostProfile described) {
        profile = described;
        var _ = life.host().describe(described);
    }

    /** As {@link Host#blameForExit}. */
    public CompletableFuture<Boolean> blameForExit(Thread thread) {
        return life.host().blameForExit(thread);
    }

    public boolean inSession() {
        return life.host().inSession();
    }

    /** As {@link Host#agents}. */
    public int agents() {
        return life.host().agents();
    }

    /** As {@link Host#performing}. */
    public boolean performing() {
        return life.host().performing();
    }

    /** Stops at once. Its depot treats that as a failure, and seats its agents elsewhere. */
    @Override
    public synchronized void close() {
        closed = true;
        life.end();
        connectorThreads.values().forEach(ConnectorThread::close);
        if (commands instanceof CommandFile file) {
            file.close();
        }
        if (confirmed != null) {
            confirmed.close();
        }
        if (health != null) {
            health.close();
        }
    }
}
