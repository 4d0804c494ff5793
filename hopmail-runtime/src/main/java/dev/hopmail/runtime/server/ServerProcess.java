package dev.hopmail.runtime.server;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.ServerSupervisor;
import dev.hopmail.runtime.disk.FileStorage;
import dev.hopmail.runtime.files.PrivateFiles;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.NodeLoop;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running server: its store, its port, its supervisor and the members that the supervisor starts. */
public final class ServerProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ServerProcess.class);

    private final Network network;
    private final FileStorage storage;

    /**
     * How to run a server.
     *
     * @param seed the cluster file's map
     * @param listen the address to listen on
     * @param exit ends the process when an operator asks for a restart; null if nothing would start it again
     */
    public record Settings(
            ClusterMap seed,
            Path data,
            String listen,
            Observer observer,
            Tuning tuning,
            @Nullable Runnable exit) {}

    private ServerProcess(Network network, FileStorage storage) {
        this.network = network;
        this.storage = storage;
    }

    /** Returns once it listens. It owns the network from then on, whose credentials give the server its name. */
    public static ServerProcess start(Network network, Settings settings) throws IOException {
        String name = network.credentials().identity().name();
        // The store's lock comes first, since it guards the map's file too.
        FileStorage storage = FileStorage.open(
                PrivateFiles.folder(settings.data()),
                ownerOf(network.credentials()),
                network.hooks().disk());
        ServerProcess server = new ServerProcess(network, storage);
        try {
            MapFile maps = new MapFile(settings.data(), settings.seed().cluster(), name);
            // Only now, since a folder of an earlier release names its server nowhere but in the map.
            storage.adopt();
            RunningMembers members = new RunningMembers(name, network, storage, settings.observer(), settings.tuning());
            NodeLoop loop = network.loop("steward", Link.SUPERVISOR);
            ServerSupervisor steward = new ServerSupervisor(loop, name, settings.seed(), maps, members);
            if (settings.exit() != null) {
                steward.allowRestart(settings.exit());
            }
            network.revoke(steward.topology().map().revokedIdentities());
            network.listen(settings.listen());
            CompletableFuture<Void> membersStarted = new CompletableFuture<>();
            loop.execute(() -> membersStarted.complete(null));
            loop.start(steward);
            membersStarted.join();
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
        LOG.info("{} listens on {}, with its data in {}", name, settings.listen(), settings.data());
        return server;
    }

    /** Names will not do alone, since every cluster has the same ones by default. */
    static String ownerOf(Credentials credentials) {
        byte[] key = credentials.authority().getPublicKey().getEncoded();
        return credentials.identity().name() + " of cluster " + credentials.cluster() + " with authority "
                + UUID.nameUUIDFromBytes(key);
    }

    @Override
    public void close() throws IOException {
        network.close();
        storage.close();
    }
}
