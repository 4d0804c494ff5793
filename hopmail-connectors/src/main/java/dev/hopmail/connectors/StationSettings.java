package dev.hopmail.connectors;

import dev.hopmail.api.Limits;
import dev.hopmail.connectors.iec104.CommandType;
import dev.hopmail.connectors.iec104.Station;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLException;

/** Reads the settings of an IEC 60870-5-104 connector. */
final class StationSettings {
    private static final int LAST_ADDRESS = (1 << 24) - 1;
    private static final List<String> PULSES = List.of("default", "short", "long", "persistent");

    private final Settings settings;
    private final Map<Integer, String> commands = new HashMap<>();
    private final Map<Integer, String> statuses = new HashMap<>();

    private StationSettings(Settings settings) {
        this.settings = settings;
    }

    static Station read(Endpoint url, Settings settings) {
        return new StationSettings(settings).station(url);
    }

    private Station station(Endpoint url) {
        if (!url.target().equals("/")) {
            throw settings.wrong("url", "must end with the address or port; name the station as in common_address = 3");
        }
        boolean secure = url.scheme().equals("iec104s");
        String name = name("station")
                .orElseThrow(() ->
                        settings.wrong("station", "is missing; give the station a name that no other device has"));
        if (name.contains("/")) {
            throw settings.wrong("station", "must have no slash");
        }
        String agent = name("agent").orElse("");
        List<Station.Point> points = settings.tablesUnder("points").stream()
                .map(point -> point(point, agent))
                .toList();
        if (points.isEmpty()) {
            throw settings.wrong(
                    "points",
                    "must name at least one, as in points.s1 = { command = 2, type = \"double\", status = 1002 }");
        }
        Station.Timers usual = Station.Timers.STANDARD;
        return new Station(
                name,
                url.host(),
                url.port() >= 0 ? url.port() : secure ? 19_998 : 2_404,
                secure ? tls(url) : null,
                settings.number("common_address", 1, 65_534, 1),
                settings.number("originator", 0, 255, 0),
                zone(),
                settings.flag("time_tags"),
                Duration.ofMillis(settings.number("timeout_ms", 1, 600_000, 15_000)),
                new Station.Timers(
                        seconds("t0", 255, usual.t0()),
                        seconds("t1", 255, usual.t1()),
                        seconds("t3", 172_800, usual.t3()),
                        settings.number("k", 1, 32_767, usual.k())),
                name("create").orElse(""),
                points);
    }

    private Optional<String> name(String key) {
        return settings.text(key).map(text -> checkName(key, text));
    }

    private String checkName(String key, String name) {
        try {
            return Limits.checkName("its", name);
        } catch (IllegalArgumentException e) {
            throw settings.wrong(key, "is wrong: " + e.getMessage());
        }
    }

    private Duration seconds(String key, int most, Duration usual) {
        return Duration.ofSeconds(settings.number(key, 1, most, (int) usual.toSeconds()));
    }

    private ZoneId zone() {
        String text = settings.text("time_zone").orElse("UTC");
        try {
            return ZoneId.of(text);
        } catch (DateTimeException _) {
            throw settings.wrong("time_zone", "must be such as UTC, +01:00 or Europe/Berlin, not '" + text + "'");
        }
    }

    private Station.Tls tls(Endpoint url) {
        Station.Tls tls = new Station.Tls(
                file("ca_file")
                        .orElseThrow(
                                () -> settings.wrong(
                                        "ca_file",
                                        "is missing; name the PEM file of the authority that issued the station's certificate")),
                file("cert_file").orElse(null),
                file("key_file").orElse(null),
                settings.text("server_name").orElse(url.host()));
        if ((tls.certificate() == null) != (tls.key() == null)) {
            throw settings.wrong(
                    tls.key() == null ? "cert_file" : "key_file",
                    "needs " + (tls.key() == null ? "key_file" : "cert_file") + " too");
        }
        return tls;
    }

    private Optional<Path> file(String key) {
        return settings.text(key).map(Path::of);
    }

    /** Only the station's own host has them. */
    static void checkFiles(Station station, Settings settings) {
        try {
            Station.Tls tls = station.tls();
            if (tls != null) {
                var _ = tls.context();
            }
        } catch (SSLException | IllegalArgumentException e) {
            throw settings.wrong("ca_file", "or its cert_file or key_file cannot be used: " + e.getMessage());
        }
    }

    private Station.Point point(String name, String usualAgent) {
        String at = "points." + checkName("points." + name, name) + ".";
        int status = address(at + "status", name, statuses);
        int command = address(at + "command", name, commands);
        if (status == 0 && command == 0) {
            throw settings.wrong("points." + name, "needs a status, a command or both");
        }
        String agent = status == 0 ? "" : name(at + "agent").orElse(usualAgent);
        boolean events = status != 0 && settings.flag(at + "events", true);
        return new Station.Point(name, status, events ? agent : "", command == 0 ? null : control(at, command));
    }

    /** A hold or an unknown outcome stops commands by the point's name, which a second name would get around. */
    private int address(String key, String point, Map<Integer, String> taken) {
        if (!settings.has(key)) {
            var _ = settings.text(key);
            return 0;
        }
        int address = settings.number(key, 1, LAST_ADDRESS, 1);
        String other = taken.put(address, point);
        if (other != null) {
            throw settings.wrong(key, "is " + address + ", which " + other + " has too");
        }
        return address;
    }

    private Station.Control control(String at, int address) {
        List<String> types = Arrays.stream(CommandType.values())
                .map(type -> type.name().toLowerCase(Locale.ROOT))
                .toList();
        CommandType type = CommandType.values()[choice(at + "type", types, "")];
        return new Station.Control(
                address,
                type,
                settings.flag(at + "select", true),
                settings.flag(at + "termination", type.switches()),
                type.switches() ? choice(at + "pulse", PULSES, PULSES.getFirst()) : 0);
    }

    private int choice(String key, List<String> choices, String usual) {
        int index = choices.indexOf(settings.text(key).orElse(usual).toLowerCase(Locale.ROOT));
        if (index < 0) {
            throw settings.wrong(key, "must be one of " + String.join(", ", choices));
        }
        return index;
    }
}
