package dev.hopmail.runtime.cluster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.cluster.ClusterMap.Kind;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.Consistency;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Quorums;
import dev.hopmail.core.cluster.Sites;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * What {@code cluster.toml} holds. Its map always has version 1: it founds a new cluster, and in one that exists it only
 * leads a newcomer to the roster's map.
 *
 * @param connectors hosts' connector settings, by {@code NAME.KEY}
 * @param lastingSeeds addresses by DNS name, which are pointed at wherever the cluster has been restored
 */
public record ClusterFile(ClusterMap map, Map<String, String> connectors, List<String> lastingSeeds) {
    private static final int FORMAT = 1;
    private static final String DRILL = "beside the cluster in use";

    public ClusterFile(ClusterMap map, Map<String, String> connectors) {
        this(map, connectors, List.of());
    }

    public static ClusterFile read(Path file) throws IOException {
        return of(TomlTable.read(file));
    }

    static ClusterFile parse(Path file, String text) {
        return of(TomlTable.parse(file, text));
    }

    /** For a client that may not see the map yet. The first address stands in for the servers until it may. */
    public static ClusterFile ofSeeds(String cluster, List<String> seeds) {
        List<String> only = List.of("seed");
        List<Group> groups = Stream.of(Kind.ROSTER, Kind.HOME, Kind.DEPOT)
                .map(kind -> new Group(kind.ordinal(), kind, only, only, List.of()))
                .toList();
        Server server = new Server("seed", seeds.getFirst(), "unknown", "unknown", "");
        return new ClusterFile(
                new ClusterMap(
                        cluster,
                        1,
                        List.of(server),
                        groups,
                        List.of(),
                        List.of(),
                        0,
                        List.of(),
                        List.of(),
                        ClusterMap.DEFAULT_REPLACE_AFTER_SECONDS,
                        0,
                        List.of(),
                        new Quorums(0, List.of()),
                        List.of(),
                        null,
                        null),
                Map.of(),
                seeds);
    }

    private static ClusterFile of(TomlTable root) {
        if (root.number("format", Integer.MAX_VALUE, FORMAT) != FORMAT) {
            throw root.problem("format", "this release reads only format " + FORMAT);
        }
        root.only(
                "format",
                "cluster",
                "era",
                "drill",
                "layout",
                "seeds",
                "agent_types",
                "replace_after",
                "near",
                "connectors",
                "server",
                "group",
                "hosts");
        List<Server> servers =
                root.tables("server").stream().map(ClusterFile::server).toList();
        Set<String> names = servers.stream().map(Server::name).collect(Collectors.toSet());
        ClusterMap map = new ClusterMap(
                root.text("cluster", name -> Names.check("cluster", name)),
                1,
                servers,
                root.tables("group").stream().map(table -> group(table, names)).toList(),
                root.tables("hosts").stream().flatMap(ClusterFile::hosts).toList(),
                root.has("agent_types") ? root.texts("agent_types", type -> type) : List.of(),
                0,
                List.of(),
                List.of(),
                replaceAfterSeconds(root),
                root.has("era") ? root.text("era", ClusterFile::era) : 0,
                List.of(),
                new Quorums(0, root.has("near") ? root.texts("near", Names::checkRegion) : List.of()),
                List.of(),
                null,
                null);
        Map<String, String> connectors = root.settings("connectors");
        boolean drill = root.has("drill") && root.text("drill", ClusterFile::drill);
        boolean twoSites = twoSites(root);
        List<String> lastingSeeds = lastingSeeds(root);
        return root.whole(() -> {
            Consistency.check(map);
            return new ClusterFile(map.asTwoSites(twoSites).asDrill(drill), connectors, lastingSeeds);
        });
    }

    private static boolean drill(String text) {
        if (!text.equals(DRILL)) {
            throw new IllegalArgumentException("drill must be as hopmail init wrote it, not " + text);
        }
        return true;
    }

    static boolean twoSites(TomlTable root) {
        return root.has("layout")
                && root.text("layout", word -> {
                    if (!word.equals(Sites.LAYOUT)) {
                        throw new IllegalArgumentException(
                                "layout must be \"" + Sites.LAYOUT + "\" or left out, not " + word);
                    }
                    return true;
                });
    }

    private static long era(String text) {
        if (!text.matches("[1-9][0-9]{0,14}")) {
            throw new IllegalArgumentException("era must be the number that hopmail init wrote, not " + text);
        }
        return Long.parseLong(text);
    }

    static List<String> lastingSeeds(TomlTable root) {
        return root.has("seeds") ? root.texts("seeds", Names::checkAddress) : List.of();
    }

    /** Where a host or a client asks for the cluster. */
    public List<String> seeds() {
        return Stream.concat(map.seeds().stream(), lastingSeeds.stream())
                .distinct()
                .toList();
    }

    /** This file with another map. */
    public ClusterFile with(ClusterMap other) {
        return new ClusterFile(other, connectors, lastingSeeds);
    }

    static int replaceAfterSeconds(TomlTable root) {
        return !root.has("replace_after")
                ? ClusterMap.DEFAULT_REPLACE_AFTER_SECONDS
                : root.text("replace_after", time -> time.equals("never") ? 0 : wholeSeconds(Durations.parse(time)));
    }

    private static int wholeSeconds(Duration time) {
        if (time.isZero() || time.toNanosPart() != 0 || time.toSeconds() > Integer.MAX_VALUE) {
            throw new IllegalArgumentException("replace_after must be \"never\", or whole seconds from 1s to 24855d");
        }
        return (int) time.toSeconds();
    }

    private static Server server(TomlTable table) {
        table.only("name", "address", "region", "machine", "site");
        return new Server(
                table.text("name", name -> Names.check("server", name)),
                table.text("address", Names::checkAddress),
                table.text("region", Names::checkRegion),
                table.text("machine", name -> Names.check("machine", name)),
                site(table));
    }

    static String site(TomlTable table) {
        return table.has("site") ? table.text("site", name -> Names.check("site", name)) : "";
    }

    private static Group group(TomlTable table, Set<String> servers) {
        table.only("id", "kind", "members", "founders", "leaving");
        UnaryOperator<String> known = name -> {
            if (!servers.contains(name)) {
                throw new IllegalArgumentException("there is no server named " + name);
            }
            return name;
        };
        Kind kind = table.text("kind", text -> switch (text) {
            case "roster" -> Kind.ROSTER;
            case "home" -> Kind.HOME;
            case "depot" -> Kind.DEPOT;
            default -> throw new IllegalArgumentException("kind must be roster, home or depot, not " + text);
        });
        List<String> members = table.texts("members", known);
        return new Group(
                table.number("id", Integer.MAX_VALUE),
                kind,
                members,
                table.has("founders") ? table.texts("founders", name -> name) : members,
                table.has("leaving") ? table.texts("leaving", known) : List.of());
    }

    private static Stream<Host> hosts(TomlTable table) {
        table.only("names", "region", "machine", "depot");
        String region = table.text("region", Names::checkRegion);
        String machine = table.text("machine", name -> Names.check("machine", name));
        int depot = table.number("depot", Integer.MAX_VALUE);
        return table.texts("names", name -> Names.check("host", name)).stream()
                .map(name -> new Host(name, region, machine, depot, false));
    }

    /** The file's text. */
    public String toToml() {
        StringBuilder toml = new StringBuilder("""
                # Once the cluster has started, the roster holds its servers, groups and hosts, and
                # editing them here changes nothing. Use "hopmail servers" and "hopmail hosts".
                # The same goes for agent_types, replace_after and near. Edit only connectors, and the addresses that are dialled first.
                """);
        put(toml, "format", FORMAT);
        put(toml, "cluster", map.cluster());
        // Empty servers may found a cluster in the era that this names, which must never pass for a restored one.
        if (map.era() != 0 && map.restores().isEmpty()) {
            put(toml, "era", String.valueOf(map.era()));
        }
        if (map.twoSites()) {
            put(toml, "layout", Sites.LAYOUT);
        }
        if (map.drill()) {
            put(toml, "drill", DRILL);
        }
        if (!lastingSeeds.isEmpty()) {
            put(toml, "seeds", lastingSeeds);
        }
        put(toml, "agent_types", map.agentTypes());
        put(toml, "replace_after", map.replaceAfterSeconds() == 0 ? "never" : map.replaceAfterSeconds() + "s");
        if (!map.quorums().near().isEmpty()) {
            put(toml, "near", map.quorums().near());
        }
        String lastConnector = "";
        for (Map.Entry<String, String> setting : new TreeMap<>(connectors).entrySet()) {
            String[] nameAndKey = setting.getKey().split("\\.", 2);
            if (nameAndKey.length < 2) {
                throw new IllegalArgumentException("a connector setting is NAME.KEY=VALUE, unlike " + setting.getKey());
            }
            if (!nameAndKey[0].equals(lastConnector)) {
                lastConnector = nameAndKey[0];
                toml.append("\n[connectors.").append(key(lastConnector)).append("]\n");
            }
            put(toml, nameAndKey[1], setting.getValue());
        }
        for (Server server : map.servers()) {
            toml.append("\n[[server]]\n");
            put(toml, "name", server.name());
            put(toml, "address", server.address());
            put(toml, "region", server.region());
            put(toml, "machine", server.machine());
            if (!server.site().isEmpty()) {
                put(toml, "site", server.site());
            }
        }
        for (Group group : map.groups()) {
            toml.append("\n[[group]]\n");
            put(toml, "id", group.id());
            put(toml, "kind", group.kind().name().toLowerCase(Locale.ROOT));
            put(toml, "members", group.members());
            if (!group.founders().equals(group.members())) {
                put(toml, "founders", group.founders());
            }
            if (!group.leaving().isEmpty()) {
                put(toml, "leaving", group.leaving());
            }
        }
        for (List<Host> hosts : runsOfLikeHosts()) {
            toml.append("\n[[hosts]]\n");
            put(toml, "names", hosts.stream().map(Host::name).toList());
            put(toml, "region", hosts.getFirst().region());
            put(toml, "machine", hosts.getFirst().machine());
            put(toml, "depot", hosts.getFirst().depot());
        }
        return toml.toString();
    }

    /** In the map's order, which says who is whose neighbour. */
    private List<List<Host>> runsOfLikeHosts() {
        List<List<Host>> runs = new ArrayList<>();
        List<Object> last = List.of();
        for (Host host : map.hosts()) {
            List<Object> place = List.of(host.region(), host.machine(), host.depot());
            if (!place.equals(last)) {
                runs.add(new ArrayList<>());
                last = place;
            }
            runs.getLast().add(host);
        }
        return runs;
    }

    // Jackson would write each list of tables on one line, which nobody could read at 5,000 hosts.
    private static void put(StringBuilder toml, String key, Object value) {
        toml.append(key(key)).append(" = ").append(literal(value)).append('\n');
    }

    private static String key(String key) {
        return key.matches("[A-Za-z0-9_-]+") ? key : literal(key);
    }

    private static String literal(Object value) {
        return switch (value) {
            case List<?> list -> list.stream().map(ClusterFile::literal).collect(Collectors.joining(", ", "[", "]"));
            case String text -> {
                StringBuilder quoted = new StringBuilder("\"");
                JsonStringEncoder.getInstance().quoteAsString(text, quoted);
                yield quoted.append('"').toString();
            }
            default -> value.toString();
        };
    }
}
