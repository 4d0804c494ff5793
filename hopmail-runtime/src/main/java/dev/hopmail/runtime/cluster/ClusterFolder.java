package dev.hopmail.runtime.cluster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.files.PrivateFiles;
import dev.hopmail.runtime.tls.Authority;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The folder that holds all that one machine knows of a cluster.
 *
 * <pre>
 * cluster.toml       servers, groups, hosts and connectors
 * authority/         the key that signs credentials; only where the cluster was made
 * issuer/            a copy of that, with which a server renews hosts' certificates
 * credentials/NAME/  one identity's certificate and key
 * data/NAME/         a server's logs and last map, or the servers that a host has learned of
 * founded/           whether the cluster was founded from here, and which groups have run here
 * logs/NAME.log      what a supervised process printed
 * </pre>
 */
public final class ClusterFolder {
    public static final String ADMIN = "admin";
    /** The credentials that {@code hopmail login} writes. */
    public static final String SIGNED_ON = "signed-on";

    static final String CLUSTER_FILE = "cluster.toml";
    static final String CREDENTIALS = "credentials";

    private final Path path;

    private ClusterFolder(Path path) {
        this.path = path.toAbsolutePath().normalize();
    }

    /** Reads nothing yet. */
    public static ClusterFolder open(Path path) {
        return new ClusterFolder(path);
    }

    public static ClusterFolder create(Path path, ClusterMap map) throws IOException {
        return create(path, map, Map.of());
    }

    /** Makes a new cluster's authority, and credentials for {@link #ADMIN} and for every server and host. Its servers found it as they start on this folder. */
    public static ClusterFolder create(Path path, ClusterMap map, Map<String, String> connectors) throws IOException {
        ClusterFolder folder = begin(path, map, List.of());
        folder.founding().permit();
        folder.write(new ClusterFile(map, connectors));
        return folder;
    }

    /** As {@link #create}, but it can be begun again until the caller {@linkplain #write writes} the cluster file. */
    public static ClusterFolder begin(Path path, ClusterMap map, List<String> apiNames) throws IOException {
        ClusterFolder folder = new ClusterFolder(path);
        folder.requireUnused();
        PrivateFiles.folder(path);
        // An authority without a cluster file is what an interrupted attempt leaves, or a company's own.
        Authority authority =
                folder.hasAuthority() ? folder.authority() : Authority.create(folder.authorityPath(), map.cluster());
        authority.setApiNames(apiNames);
        map.servers()
                .forEach(server -> folder.issue(
                        authority, new Identity(Identity.Role.SERVER, server.name()), List.of(server.address())));
        map.hosts().parallelStream()
                .forEach(host -> folder.issue(authority, new Identity(Identity.Role.HOST, host.name()), List.of()));
        folder.issue(authority, new Identity(Identity.Role.ADMIN, ADMIN), List.of());
        return folder;
    }

    public Path path() {
        return path;
    }

    public Path clusterFile() {
        return path.resolve(CLUSTER_FILE);
    }

    public boolean exists() {
        return Files.exists(clusterFile());
    }

    public ClusterFile read() {
        if (!exists()) {
            throw new IllegalArgumentException("there is no cluster in " + path
                    + "; start one with \"hopmail up\", or name its folder with --dir");
        }
        try {
            return ClusterFile.read(clusterFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The map in the cluster file, which may be behind the roster's. */
    public ClusterMap map() {
        return read().map();
    }

    public void write(ClusterFile file) throws IOException {
        PrivateFiles.replace(clusterFile(), file.toToml().getBytes(StandardCharsets.UTF_8));
    }

    /** Brings the cluster file, and the generation of the certificates that it issues, up to date with the roster. */
    public void refresh(ClusterMap current) throws IOException {
        if (mayFollow(current)) {
            write(read().with(current));
            if (founding().isNew()) {
                // It was founded from a copy of this folder.
                founding().finish();
            }
            if (current.statedEra().restored() && hasAuthority()) {
                Authority.load(authorityPath()).raiseGeneration(current.era());
            }
        }
    }

    /** A drill has the name and the authority of the cluster in use, but must never get its folder's callers. */
    public boolean mayFollow(ClusterMap other) throws IOException {
        return map().drill() == other.drill();
    }

    public Path credentials(String name) {
        return path.resolve(CREDENTIALS).resolve(Names.check("identity", name));
    }

    public boolean hasCredentials(String name) {
        return Files.exists(credentials(name).resolve(Credentials.CERTIFICATE_FILE));
    }

    /** The names that this folder has credentials for, sorted. */
    public List<String> credentialNames() throws IOException {
        if (!Files.isDirectory(path.resolve(CREDENTIALS))) {
            return List.of();
        }
        try (Stream<Path> folders = Files.list(path.resolve(CREDENTIALS))) {
            return folders.filter(folder -> Files.exists(folder.resolve(Credentials.CERTIFICATE_FILE)))
                    .map(folder -> String.valueOf(folder.getFileName()))
                    .sorted()
                    .toList();
        }
    }

    /** Whom those credentials name, even if they have expired. */
    public Identity identity(String name) {
        if (!hasCredentials(name)) {
            throw new IllegalArgumentException(path + " knows no server, host or client named " + name);
        }
        return Credentials.identityOf(Credentials.certificateIn(credentials(name)));
    }

    /** The key of the authority that signed the credentials here, which tells two clusters of one name apart. */
    public Optional<PublicKey> issuer() throws IOException {
        return credentialNames().stream()
                .findFirst()
                .map(name -> Credentials.authorityIn(Credentials.chainIn(credentials(name)))
                        .getPublicKey());
    }

    /** The server or host of that name, or else the client that this folder has credentials for. */
    public Identity identity(Topology topology, String name) {
        if (topology.server(name) == null && topology.host(name) == null) {
            return identity(name);
        }
        Identity member = new Identity(topology.server(name) == null ? Identity.Role.HOST : Identity.Role.SERVER, name);
        if (isAnothers(member) && !topology.revokes(identity(name))) {
            throw new IllegalArgumentException(name + " names both a client and a member of the cluster; "
                    + "say which: revoke takes --client or --host, and token takes --machine");
        }
        return member;
    }

    /** The same, unless this folder cannot tell whether a client has that name too. */
    public Identity toRevoke(Topology topology, String name) {
        if (topology.server(name) == null && !hasCredentials(name)) {
            throw new IllegalArgumentException(
                    path + " has no credentials for " + name + ", so say what it is with --client or --host");
        }
        return identity(topology, name);
    }

    /** Refuses a name whose credentials here are for another kind of identity. */
    public void requireOwnName(Identity identity) {
        if (isAnothers(identity)) {
            throw new IllegalArgumentException("the name " + identity.name() + " is taken: "
                    + credentials(identity.name()) + " holds another identity's credentials");
        }
    }

    private boolean isAnothers(Identity identity) {
        return hasCredentials(identity.name())
                && !ClusterMap.revocationOf(identity(identity.name())).equals(ClusterMap.revocationOf(identity));
    }

    public Path data(String name) {
        return path.resolve("data").resolve(Names.check("process", name));
    }

    public FoundingFolder founding() {
        return new FoundingFolder(path.resolve("founded"));
    }

    public Path knownServers(String host) {
        return data(host).resolve("servers");
    }

    public Path log(String name) {
        return path.resolve("logs").resolve(name + ".log");
    }

    private Path authorityPath() {
        return path.resolve("authority");
    }

    public Path issuerFolder() {
        return path.resolve("issuer");
    }

    public boolean hasAuthority() {
        return Authority.existsIn(authorityPath());
    }

    /** For a folder that is about to {@linkplain #begin begin} new servers of that one's cluster, in a later generation. */
    public void takeAuthorityOf(ClusterFolder old) throws IOException {
        requireUnused();
        PrivateFiles.folder(path);
        var _ = old.authority();
        // The key comes last, since an authority counts once it has one.
        try (Stream<Path> files = Files.list(old.authorityPath())) {
            for (Path file : files.filter(Files::isRegularFile)
                    .sorted(Comparator.comparing(Authority::isKey))
                    .toList()) {
                PrivateFiles.replace(
                        authorityPath().resolve(String.valueOf(file.getFileName())), Files.readAllBytes(file));
            }
        }
        // By the clock too, since that folder may be an old copy, which has missed a restore or another take-over.
        Authority.load(authorityPath())
                .raiseGeneration(Math.max(old.authority().generation() + 1, System.currentTimeMillis()));
    }

    private void requireUnused() {
        if (exists()) {
            throw new IllegalArgumentException(path + " holds a cluster already; choose another folder");
        }
    }

    /** Above the number in the name of any server that this folder knows of, or has known. */
    public int nextServerNumber() throws IOException {
        return Stream.concat(
                        credentialNames().stream(), map().servers().stream().map(ClusterMap.Server::name))
                .filter(name -> name.matches("server-[0-9]{1,6}"))
                .mapToInt(name -> 1 + Integer.parseInt(name.substring(name.indexOf('-') + 1)))
                .max()
                .orElse(0);
    }

    public Authority authority() {
        if (!hasAuthority()) {
            throw new IllegalArgumentException(
                    path + " has no authority to sign credentials; use the folder that \"hopmail init\" made");
        }
        Authority authority = Authority.load(authorityPath());
        if (exists() && hasCredentials(ADMIN)) {
            X509Certificate inUse = Credentials.chainIn(credentials(ADMIN)).get(1);
            if (!inUse.getPublicKey().equals(authority.certificate().getPublicKey())) {
                throw new IllegalArgumentException(
                        credentials(ADMIN) + " was issued by " + inUse.getSubjectX500Principal()
                                + ", so the cluster would refuse whatever " + authorityPath()
                                + " signs. Have that authority issue it,"
                                + " or put its ca.pem and ca-key.pem there");
            }
        }
        return authority;
    }

    /** Issues or renews credentials, and returns their folder. A server must be in the cluster file. */
    public Path issue(Identity identity) {
        List<String> addresses = List.of();
        if (identity.role() == Identity.Role.SERVER) {
            ClusterMap.Server server = new Topology(map()).server(identity.name());
            if (server == null) {
                throw new IllegalArgumentException(clusterFile() + " has no server named " + identity.name());
            }
            addresses = List.of(server.address());
        }
        return issue(authority(), identity, addresses);
    }

    /** The same, to be handed over. A host that was added elsewhere may have the name of a client, whose files must stay. */
    public Path issueForKit(Identity identity) {
        if (identity.role() != Identity.Role.HOST || !isAnothers(identity)) {
            return issue(identity);
        }
        Path aside = credentials(identity.name()).resolve("host");
        authority().issue(identity, List.of(), aside);
        return aside;
    }

    private Path issue(Authority authority, Identity identity, List<String> addresses) {
        requireOwnName(identity);
        Path folder = credentials(identity.name());
        authority.issue(identity, addresses, folder);
        return folder;
    }
}
