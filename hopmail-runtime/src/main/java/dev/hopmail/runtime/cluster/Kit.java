package dev.hopmail.runtime.cluster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.runtime.files.PrivateFiles;
import dev.hopmail.runtime.net.RevokedServers;
import dev.hopmail.runtime.tls.Credentials;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * What another machine needs in its own cluster folder: the cluster file and some credentials, but never the authority.
 *
 * @param credentials by identity's name and then by file's name
 * @param removedHosts since a host that the kit does not list may still exist
 * @param revokedServers as of {@code mapVersion}. After a restore a host may refuse every server that could tell it.
 */
public record Kit(
        String clusterFile,
        Map<String, Map<String, byte[]>> credentials,
        List<String> removedHosts,
        long mapVersion,
        List<String> revokedServers) {
    private static final String STATION = "iec104";
    private static final List<String> FILES =
            List.of(Credentials.CA_FILE, Credentials.KEY_FILE, Credentials.CERTIFICATE_FILE);

    /** What a token of 0.7.0 could hold, which its {@code join} reads only uncompressed. */
    private static final int MOST_PLAIN_BYTES = 1_000_000;

    /** A server's kit lists every host, and a whole fleet fits a token only if it is compressed. */
    public byte[] toBytes() {
        byte[] plain = Codec.of(Kit.class).encode(this);
        if (plain.length <= MOST_PLAIN_BYTES) {
            return plain;
        }
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            out.write(plain);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return packed.toByteArray();
    }

    public static Kit fromBytes(byte[] bytes) {
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
            return Codec.of(Kit.class).decode(in.readAllBytes());
        } catch (IOException _) {
            return Codec.of(Kit.class).decode(bytes);
        }
    }

    /** Packs those identities of a cluster's folder. */
    public static Kit pack(ClusterFolder from, ClusterFile file, Collection<String> names) throws IOException {
        Map<String, Path> folders = new LinkedHashMap<>();
        names.forEach(name -> folders.put(name, from.credentials(name)));
        return pack(folders, file);
    }

    /** Packs those identities' folders. Of the hosts and the stations it lists only theirs, so that a kit does not grow with the fleet. */
    public static Kit pack(Map<String, Path> folders, ClusterFile file) throws IOException {
        Map<String, Map<String, byte[]>> credentials = new LinkedHashMap<>();
        for (Map.Entry<String, Path> folder : folders.entrySet()) {
            Map<String, byte[]> files = new LinkedHashMap<>();
            for (String part : FILES) {
                files.put(part, Files.readAllBytes(folder.getValue().resolve(part)));
            }
            credentials.put(folder.getKey(), files);
        }
        ClusterMap map = file.map();
        Map<String, String> connectors = withoutOthersStations(file.connectors(), credentials.keySet());
        // A server may have to found the roster, from the whole map.
        if (map.servers().stream().anyMatch(server -> credentials.containsKey(server.name()))) {
            ClusterFile whole = new ClusterFile(map, connectors, file.lastingSeeds());
            return new Kit(whole.toToml(), credentials, map.removedHosts(), map.version(), map.revokedServers());
        }
        List<ClusterMap.Host> hosts = map.hosts().stream()
                .filter(host -> credentials.containsKey(host.name()))
                .toList();
        ClusterMap share = new ClusterMap(map.cluster(), 1, map.servers(), map.groups(), hosts, map.agentTypes(), 0)
                .inEra(map.era(), map.restores())
                .asDrill(map.drill());
        return new Kit(
                new ClusterFile(share, hosts.isEmpty() ? Map.of() : connectors, file.lastingSeeds()).toToml(),
                credentials,
                map.removedHosts(),
                map.version(),
                map.revokedServers());
    }

    /** An IEC 104 station names the one host that connects to it, and other hosts ignore it. */
    private static Map<String, String> withoutOthersStations(Map<String, String> settings, Set<String> hosts) {
        Map<String, String> kept = new LinkedHashMap<>(settings);
        kept.keySet().removeIf(setting -> {
            String connector = connectorOf(setting);
            String host = settings.get(connector + ".host");
            return host != null
                    && !hosts.contains(host.strip())
                    && settings.getOrDefault(connector + ".url", "")
                            .regionMatches(true, 0, STATION, 0, STATION.length());
        });
        return kept;
    }

    /** Writes the kit into a folder, keeping its connector settings, and its hosts that have not been removed. */
    public void unpack(ClusterFolder into) throws IOException {
        ClusterFile file = ClusterFile.parse(into.clusterFile(), clusterFile);
        ClusterFile earlier = into.exists() ? into.read() : file;
        // A drill would get the folder's real connectors, or the cluster in use a drill's stand-ins.
        if (earlier.map().drill() != file.map().drill()) {
            throw new IllegalArgumentException(
                    "a drill and the cluster in use cannot share " + into.path() + "; give another --dir");
        }
        Set<String> present = earlier.map().hosts().stream()
                .map(ClusterMap.Host::name)
                .filter(host -> into.exists() && into.hasCredentials(host))
                .collect(Collectors.toSet());
        for (Map.Entry<String, Map<String, byte[]>> identity : credentials.entrySet()) {
            for (String part : FILES) {
                PrivateFiles.replace(
                        into.credentials(identity.getKey()).resolve(part),
                        Objects.requireNonNull(identity.getValue().get(part)));
            }
        }
        ClusterMap map = file.map();
        credentials.keySet().stream()
                .filter(name ->
                        map.servers().stream().noneMatch(server -> server.name().equals(name)))
                .forEach(name -> new RevokedServers(into.credentials(name)).update(mapVersion, revokedServers));
        Map<String, ClusterMap.Host> hosts = new LinkedHashMap<>();
        Stream.concat(earlier.map().hosts().stream(), map.hosts().stream())
                .forEach(host -> hosts.put(host.name(), host));
        removedHosts.forEach(hosts::remove);
        // A restore may have taken a district back.
        hosts.values()
                .removeIf(host -> map.groups().stream()
                        .noneMatch(group -> group.id() == host.depot() && group.kind() == ClusterMap.Kind.DEPOT));
        ClusterMap merged = new ClusterMap(
                map.cluster(), 1, map.servers(), map.groups(), List.copyOf(hosts.values()), map.agentTypes(), 0);
        Map<String, String> connectors = new HashMap<>(file.connectors());
        // Each as a whole: a setting that this machine left out, such as stores_ids, must not come back.
        Set<String> own =
                earlier.connectors().keySet().stream().map(Kit::connectorOf).collect(Collectors.toSet());
        connectors.keySet().removeIf(setting -> own.contains(connectorOf(setting)));
        if (!present.isEmpty()) {
            // Any other may have been deleted here, and would take a station's events from its new host.
            connectors.keySet().removeIf(setting -> {
                String host = file.connectors().getOrDefault(connectorOf(setting) + ".host", "");
                return !credentials.containsKey(host) || present.contains(host);
            });
        }
        connectors.putAll(earlier.connectors());
        into.write(new ClusterFile(
                merged.replacingAfter(map.replaceAfterSeconds())
                        .with(map.quorums())
                        .inEra(map.era(), List.of())
                        .asTwoSites(map.twoSites())
                        .asDrill(map.drill()),
                connectors,
                Stream.concat(earlier.lastingSeeds().stream(), file.lastingSeeds().stream())
                        .distinct()
                        .toList()));
        if (!earlier.map().seeds().containsAll(map.seeds())) {
            for (String host : hosts.keySet()) {
                if (into.hasCredentials(host)) {
                    KnownServers.save(into.knownServers(host), map.seeds());
                }
            }
        }
    }

    private static String connectorOf(String setting) {
        return setting.split("\\.", 2)[0].strip();
    }
}
