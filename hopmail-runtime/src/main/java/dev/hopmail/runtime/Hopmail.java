package dev.hopmail.runtime;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.client.KnownMap;
import dev.hopmail.core.cluster.Fence;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.net.Addresses;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.NodeLoop;
import dev.hopmail.runtime.tls.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects to a cluster.
 *
 * {@snippet :
 * try (Client client = Hopmail.connect(List.of("10.0.0.7:7400"), Path.of("credentials/dispatch"))) {
 *     client.create("relay-7", "Relay").join();
 * }
 * }
 */
public final class Hopmail {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
    private static final int LEAST_FAILED_DIALS = 6;

    private Hopmail() {}

    public static ClientNode connect(List<String> seeds, Path credentials) {
        return connect(seeds, credentials, DEFAULT_TIMEOUT);
    }

    /**
     * Returns once a server has answered.
     *
     * @param seeds the addresses of some of the servers
     * @param credentials a folder that the cluster issued for this client
     * @param timeout how long each call is retried
     * @throws HopmailException with each seed's cause, if none has answered within the timeout. A seed may be a load
     *     balancer's address, so no failure says anything of the next dial
     */
    public static ClientNode connect(List<String> seeds, Path credentials, Duration timeout) {
        Addresses.checkSeeds(seeds);
        return connect(new Network(Credentials.load(credentials)), seeds, timeout, false);
    }

    /** As {@link #connect}, for servers' own addresses. It gives up once each of them has failed, and six dials have. */
    public static ClientNode connectDirectly(List<String> servers, Path credentials, Duration timeout) {
        Addresses.checkSeeds(servers);
        return connectDirectly(new Network(Credentials.load(credentials)), servers, timeout);
    }

    /** The same, on a network that has not been used yet. */
    public static ClientNode connectDirectly(Network network, List<String> servers, Duration timeout) {
        return connect(network, servers, timeout, true);
    }

    private static ClientNode connect(Network network, List<String> seeds, Duration timeout, boolean direct) {
        CompletableFuture<Void> answered = new CompletableFuture<>();
        Map<String, String> causes = new ConcurrentSkipListMap<>();
        AtomicInteger failedDials = new AtomicInteger();
        Supplier<HopmailException> unreached = () -> new HopmailException(
                Problem.TIMEOUT, "no server could be reached. " + String.join("; ", causes.values()));
        network.onDialFailure((address, cause) -> {
            causes.put(address, address + ": " + cause);
            if (direct
                    && !answered.isDone()
                    && !Network.isHangUp(cause)
                    && failedDials.incrementAndGet() >= LEAST_FAILED_DIALS
                    && causes.keySet().containsAll(seeds)) {
                answered.completeExceptionally(unreached.get());
            }
        });
        ClientNode client = start(network, seeds, timeout, null, new KnownMap(), true);
        var _ = client.topology().handle((_, failure) -> {
            if (failure == null) {
                return answered.complete(null);
            }
            return answered.completeExceptionally(causes.keySet().containsAll(seeds) ? unreached.get() : failure);
        });
        try {
            answered.join();
        } catch (CompletionException e) {
            client.close();
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        return client;
    }

    /**
     * A client on a network that the caller owns. It returns at once, and dials when it is first used.
     *
     * @param onBehalfOf the client for which a server's gateway acts
     */
    public static ClientNode client(
            Network network, List<String> seeds, Duration timeout, @Nullable Identity onBehalfOf) {
        Addresses.checkSeeds(seeds);
        return start(network, seeds, timeout, onBehalfOf, new KnownMap(), false);
    }

    /** As {@link #client}, for the many callers of a server's gateway. The clients have one map between them. */
    public static Function<Identity, ClientNode> clients(Network network, List<String> seeds, Duration timeout) {
        Addresses.checkSeeds(seeds);
        KnownMap map = new KnownMap();
        return caller -> start(network, seeds, timeout, caller, map, false);
    }

    private static ClientNode start(
            Network network,
            List<String> seeds,
            Duration timeout,
            @Nullable Identity onBehalfOf,
            KnownMap known,
            boolean embedded) {
        NodeLoop loop = network.loop("hopmail-client");
        ClientNode client = new ClientNode(loop, seeds, timeout, onBehalfOf, loop::close);
        client.limitWaitingMail(Runtime.getRuntime().maxMemory() / 3);
        client.ownSources().awaitRoomWith(() -> !loop.isOwnThread() && pause());
        client.share(known);
        client.onMap(map -> {
            // A drill revokes the servers in use, which these credentials may be meant for.
            if (!map.drill()) {
                network.distrust(map.version(), Fence.serversToShun(map));
            }
        });
        if (embedded) {
            loop.onBug(client::close);
        }
        loop.start(client);
        return client;
    }

    private static boolean pause() {
        LockSupport.parkNanos(5_000_000);
        return !Thread.currentThread().isInterrupted();
    }
}
