package dev.hopmail.cli;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Sites;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin for commands that talk to a cluster. With no options it finds the one that {@code hopmail up} made. */
public final class Connection {
    @Mixin
    private final FolderOption folder = new FolderOption();

    @Option(
            names = "--seeds",
            split = ",",
            paramLabel = "ADDRESS",
            description = "Servers to ask first. Default: those in the folder's cluster file.")
    private List<String> seeds = List.of();

    @Option(
            names = "--credentials",
            paramLabel = "FOLDER",
            description = "Whom to act as. Default: admin, or else the only client in the cluster's folder.")
    private @Nullable Path credentials;

    @Option(names = "--timeout", paramLabel = "TIME", description = "How long to try each call. Default: 10s.")
    private Duration timeout = Duration.ofSeconds(10);

    /** A new client, for the caller to close. */
    public ClientNode open() {
        return seeds.isEmpty()
                ? Hopmail.connectDirectly(seeds(), credentials(), timeout)
                : Hopmail.connect(seeds(), credentials(), timeout);
    }

    /** The same, but it first asks only that one of two sites, since each silent server would cost seconds. */
    public ClientNode openAt(String site) {
        if (!seeds.isEmpty()) {
            return open();
        }
        ClusterMap map = folder().map();
        Sites sites = Sites.of(map);
        List<String> near = map.servers().stream()
                .filter(server -> sites.of(server.name()).equals(site))
                .map(ClusterMap.Server::address)
                .toList();
        return near.isEmpty() ? open() : Hopmail.connectDirectly(near, credentials(), timeout);
    }

    public ClusterFolder folder() {
        return folder.folder();
    }

    public List<String> seeds() {
        return seeds.isEmpty()
                ? folder().read().seeds()
                : seeds.stream().map(seed -> Names.checkAddress(seed.strip())).toList();
    }

    /** As {@link #seeds}, without the file's DNS names, which may lead to another cluster of the same authority. */
    public List<String> ownServers() {
        return seeds.isEmpty() ? folder().map().seeds() : seeds();
    }

    public Path credentials() {
        if (credentials != null) {
            return credentials;
        }
        ClusterFolder here = folder();
        if (here.hasCredentials(ClusterFolder.ADMIN)) {
            return here.credentials(ClusterFolder.ADMIN);
        }
        try {
            List<Path> clients = here.credentialNames().stream()
                    .map(here::credentials)
                    .filter(path -> Credentials.load(path).identity().isClient())
                    .toList();
            if (clients.size() != 1) {
                throw new IllegalArgumentException(here.path() + " has credentials for " + clients.size()
                        + " clients; name some with --credentials");
            }
            return clients.getFirst();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Identity identity() {
        return Credentials.load(credentials()).identity();
    }

    public Duration timeout() {
        return timeout;
    }
}
