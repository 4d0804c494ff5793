package dev.hopmail.runtime.host;

import dev.hopmail.api.Connector;
import dev.hopmail.core.cluster.District;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.host.Code;
import dev.hopmail.core.host.Host;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.runtime.net.Addresses;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.NodeLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A running host. It takes its name from its credentials. */
public final class HostProcess implements AutoCloseable {
    private final NodeLoop loop;
    private final HandlerPool handlers;
    private final Map<String, ConnectorThread> connectorThreads = new HashMap<>();
    private final Host host;
    private final @Nullable HealthEndpoint health;

    private HostProcess(
            Network network,
            List<String> seeds,
            Code code,
            Map<String, Connector> connectors,
            @Nullable String healthAddress,
            HostLock lock,
            Tuning tuning) {
        Identity identity = network.credentials().identity();
        if (identity.role() != Identity.Role.HOST) {
            throw new IllegalArgumentException(network.credentials().folder() + " holds the credentials of "
                    + identity.name() + ", which is not a host");
        }
        Addresses.checkSeeds(seeds);
        loop = network.loop(identity.name());
        handlers = new HandlerPool(loop, code::bundle);
        connectors.forEach((name, connector) -> connectorThreads.put(name, new ConnectorThread(name, connector)));
        host = new Host(
                loop, identity.name(), seeds, code, Map.copyOf(connectorThreads), handlers, lock.ended(), tuning);
        lock.note(host.boot());
        health = healthAddress == null
                ? null
                : new HealthEndpoint(healthAddress, host::inSession, network.credentials()::hasExpired);
        var _ = host.ready().thenRun(network.hooks()::ready);
        loop.start(host);
    }

    /** Starts a host with the default tuning and no lock. The health endpoint is served only if it has an address. */
    public static HostProcess start(
            Network network,
            List<String> seeds,
            Code code,
            Map<String, Connector> connectors,
            @Nullable String healthAddress) {
        return start(network, seeds, code, connectors, healthAddress, HostLock.NONE, Tuning.DEFAULT);
    }

    public static HostProcess start(
            Network network,
            List<String> seeds,
            Code code,
            Map<String, Connector> connectors,
            @Nullable String healthAddress,
            HostLock lock,
            Tuning tuning) {
        return new HostProcess(network, seeds, code, connectors, healthAddress, lock, tuning);
    }

    /** Completes once its depot has first accepted it. */
    public CompletableFuture<Void> ready() {
        return host.ready();
    }

    /** Sets who hears, on the host's thread, of each district that it learns. */
    public void onDistrict(Consumer<District> listener) {
        host.onDistrict(listener);
    }

    /** Tells the roster its labels and devices, whenever that can be reached. */
    public void describe(HostProfile profile) {
        var _ = host.describe(profile);
    }

    /** As {@link Host#blameForExit}. */
    public CompletableFuture<Boolean> blameForExit(Thread thread) {
        return host.blameForExit(thread);
    }

    public boolean inSession() {
        return host.inSession();
    }

    /** As {@link Host#agents}. */
    public int agents() {
        return host.agents();
    }

    /** As {@link Host#performing}. */
    public boolean performing() {
        return host.performing();
    }

    /** Stops at once. Its depot treats that as a failure, and seats its agents elsewhere. */
    @Override
    public void close() {
        loop.close();
        handlers.close();
        connectorThreads.values().forEach(ConnectorThread::close);
        if (health != null) {
            health.close();
        }
    }
}
