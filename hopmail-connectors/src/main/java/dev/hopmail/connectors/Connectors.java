package dev.hopmail.connectors;

import dev.hopmail.api.Connector;
import dev.hopmail.connectors.iec104.Iec104;
import dev.hopmail.connectors.iec104.Station;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Makes a host's connectors from its configuration. */
public final class Connectors {
    private Connectors() {}

    /**
     * Checks the settings and makes the connectors, without touching the network.
     *
     * @param settings keys of the form {@code NAME.SETTING}, such as {@code breakers.url}
     * @throws IllegalArgumentException naming the setting that is wrong
     */
    public static Map<String, Connector> open(Map<String, String> settings) {
        return open(settings, null);
    }

    /** The same for that host, which does not get the connectors that name another. */
    public static Map<String, Connector> open(Map<String, String> settings, @Nullable String host) {
        Map<String, Connector> connectors = new TreeMap<>();
        List<String> others = new ArrayList<>();
        byName(settings).forEach((name, values) -> {
            Connector connector = open(new Settings(name, values), host);
            if (host == null || !(connector instanceof Iec104) || host.equals(values.get("host"))) {
                connectors.put(name, connector);
            } else {
                others.add(name + " (" + values.get("host") + ")");
            }
        });
        if (!others.isEmpty()) {
            LoggerFactory.getLogger(Connectors.class)
                    .info("{} connectors are for other hosts, such as {}", others.size(), others.getFirst());
        }
        return connectors;
    }

    /** The hosts of the connectors in {@code settings} that were left out of those {@code opened}. */
    public static Stream<String> otherHosts(Map<String, String> settings, Map<String, Connector> opened) {
        return byName(settings).entrySet().stream()
                .filter(each -> !opened.containsKey(each.getKey()))
                .map(each -> each.getValue().getOrDefault("host", ""));
    }

    /** Checks a whole cluster's settings. A station whose host is not among those would never be dialled. */
    public static void checkFor(Map<String, String> settings, Collection<String> hosts) {
        Map<String, Connector> connectors = open(settings);
        Map<List<String>, String> stations = new HashMap<>();
        byName(settings).forEach((name, values) -> {
            if (connectors.get(name) instanceof Iec104) {
                String host = values.getOrDefault("host", "");
                String twin = stations.put(List.of(host, values.getOrDefault("station", "")), name);
                if (!hosts.contains(host)) {
                    throw new SettingException(
                            name,
                            "host",
                            "is '" + host
                                    + "', and no host has that name. Name a host, such as host-0, and not its machine");
                } else if (twin != null) {
                    throw new SettingException(
                            name, "station", "is that of " + twin + " too; give each a name of its own");
                }
            }
        });
    }

    /** The names of the connectors in {@code settings} that may reach the same devices as one in {@code others}. */
    public static List<String> overlapping(Map<String, String> settings, Map<String, String> others) {
        List<?> taken =
                byName(others).values().stream().map(Connectors::destination).toList();
        return byName(settings).entrySet().stream()
                .filter(each -> taken.contains(destination(each.getValue())))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Its machine and port. Any setting of a user's own class may be an address, so all of those count. */
    private static Object destination(Map<String, String> values) {
        String url = values.get("url");
        if (url == null || values.containsKey("class")) {
            return url == null ? values : url;
        }
        Endpoint endpoint = Endpoint.parse(url);
        return List.of(endpoint.host().toLowerCase(Locale.ROOT), endpoint.port());
    }

    private static Map<String, Map<String, String>> byName(Map<String, String> settings) {
        Map<String, Map<String, String>> byName = new TreeMap<>();
        settings.forEach((key, value) -> {
            int dot = key.indexOf('.');
            if (dot <= 0) {
                throw new IllegalArgumentException(
                        "connector setting '" + key + "' must have the form NAME.SETTING, such as breakers.url");
            }
            String other = byName.computeIfAbsent(key.substring(0, dot).strip(), _ -> new TreeMap<>())
                    .put(key.substring(dot + 1).strip(), value.strip());
            if (other != null) {
                throw new IllegalArgumentException(
                        "connector setting '" + key.strip() + "' is given twice, with other spacing");
            }
        });
        return byName;
    }

    private record Shared(Connector connector) implements Connector {
        @Override
        public boolean storesIds() {
            return connector.storesIds();
        }

        @Override
        public boolean shared() {
            return true;
        }

        @Override
        public CompletableFuture<Result> perform(Command command) {
            return connector.perform(command);
        }

        @Override
        public CompletableFuture<Value> read(Command query) {
            return connector.read(query);
        }

        @Override
        public CompletableFuture<Value> read(Command query, Room room) {
            return connector.read(query, room);
        }

        @Override
        public void start(Inlet inlet) {
            // The host set its connector's thread by this wrapper's class.
            Thread.currentThread().setContextClassLoader(connector.getClass().getClassLoader());
            connector.start(inlet);
        }

        @Override
        public void stop() {
            connector.stop();
        }
    }

    private static Connector open(Settings settings, @Nullable String host) {
        boolean saysShared = settings.has("shared");
        boolean shared = settings.flag("shared");
        if (shared && settings.has("devices") && !settings.has("class")) {
            throw settings.wrong(
                    "devices", "cannot be given with shared = true, since no host reports a shared connector's");
        }
        Connector connector = make(settings, host);
        if (shared && connector instanceof Iec104) {
            throw settings.wrong("shared", "cannot be true, since only one host connects to a station");
        }
        if (saysShared && !shared && connector.shared()) {
            throw settings.wrong("shared", "is false, but its class says that it is shared");
        }
        return shared ? new Shared(connector) : connector;
    }

    private static Connector make(Settings settings, @Nullable String host) {
        Optional<String> ownClass = settings.text("class");
        if (ownClass.isPresent()) {
            Connector own = instantiate(ownClass.get(), settings);
            if (settings.has("stores_ids") && settings.flag("stores_ids") != own.storesIds()) {
                throw settings.wrong(
                        "stores_ids", "is not obeyed by " + ownClass.get() + ", whose storesIds() decides");
            }
            return own;
        }
        Endpoint url = settings.url("url").orElseThrow(() -> settings.wrong("url", "is missing"));
        Connector connector = switch (url.scheme()) {
            case "http", "https" -> new Webhook(url, settings);
            case "modbus" -> new ModbusTcp(url, settings);
            case "iec104", "iec104s" -> iec104(url, settings, host);
            default ->
                throw settings.wrong("url", "must start with http://, https://, modbus://, iec104:// or iec104s://");
        };
        settings.rejectUnread();
        return connector;
    }

    private static Connector iec104(Endpoint url, Settings settings, @Nullable String host) {
        // Any other host that connected would acknowledge events, and could not deliver them.
        String own = settings.text("host")
                .orElseThrow(
                        () -> settings.wrong("host", "is missing; name the one host that connects to this station"));
        Station station = StationSettings.read(url, settings);
        if (own.equals(host)) {
            StationSettings.checkFiles(station, settings);
        }
        return new Iec104(station);
    }

    private static Connector instantiate(String name, Settings settings) {
        ClassLoader hosts = Thread.currentThread().getContextClassLoader();
        Optional<ClassLoader> own = settings.text("classpath").map(path -> ConnectorLoader.of(path, hosts, settings));
        try {
            Thread.currentThread().setContextClassLoader(own.orElse(hosts));
            return Class.forName(name, true, own.orElse(hosts))
                    .asSubclass(Connector.class)
                    .getConstructor(Map.class)
                    .newInstance(settings.rest());
        } catch (LinkageError e) {
            throw settings.wrong("class", name + " cannot be loaded: " + e);
        } catch (ClassNotFoundException e) {
            throw settings.wrong(
                    "class",
                    name
                            + (own.isEmpty()
                                    ? " is not on the host's class path"
                                    : " is not in the jars of its classpath"));
        } catch (InvocationTargetException e) {
            throw settings.wrong("class", name + " refused its settings: " + e.getCause());
        } catch (ReflectiveOperationException | ClassCastException e) {
            throw settings.wrong("class", name + " must be a public Connector with a constructor that takes a Map");
        } finally {
            Thread.currentThread().setContextClassLoader(hosts);
        }
    }
}
