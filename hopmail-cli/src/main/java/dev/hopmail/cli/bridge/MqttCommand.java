package dev.hopmail.cli.bridge;

import dev.hopmail.bridges.MqttBridge;
import dev.hopmail.bridges.MqttBroker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hopmail bridge mqtt}. */
@Command(
        name = "mqtt",
        description = "Deliver the messages of an MQTT 5 broker, each once and in its publisher's order.",
        sortOptions = false,
        footer = {
            "",
            "A template may have {topic}, its levels {1}, {2} and so on, a user property as {header.NAME}, and any {field} of the JSON.",
            "Passwords come from HOPMAIL_MQTT_PASSWORD and HOPMAIL_KEY_STORE_PASSWORD."
        })
final class MqttCommand implements Callable<Integer> {
    @Option(names = "--broker", required = true, paramLabel = "URL", description = "tcp://HOST:1883 or ssl://HOST:8883")
    private String url = "";

    @Option(
            names = "--topic",
            required = true,
            paramLabel = "FILTER",
            description = "What to subscribe to, such as 'alarms/+'. Repeat it for more.")
    private List<String> topics = List.of();

    @Option(
            names = "--client-id",
            required = true,
            paramLabel = "ID",
            description = "Names the session in which the broker keeps messages while the bridge is away.")
    private String clientId = "";

    @Option(
            names = "--position",
            paramLabel = "TEMPLATE",
            description = "A whole number or a time that rises with each of a source's messages, such as '{seq}'.")
    private @Nullable String position;

    @Option(
            names = "--boot",
            paramLabel = "TEMPLATE",
            description = "What differs each time that a publisher's position starts again, such as '{boot}'.")
    private @Nullable String boot;

    @Option(
            names = "--never-restarts",
            description = "Declare that a position never starts again, not even when its publisher restarts.")
    private boolean neverRestarts;

    @Option(
            names = "--counter",
            arity = "0..1",
            fallbackValue = "1",
            paramLabel = "FIRST",
            description =
                    "Declare that positions rise by one for each agent, from 1 or from FIRST. Each jump is then reported as a gap.")
    private @Nullable Long countsFrom;

    @Option(
            names = "--at-least-once",
            description = "Do without a position. A message may then take effect twice after a failure.")
    private boolean atLeastOnce;

    @Option(
            names = "--source",
            paramLabel = "TEMPLATE",
            description = "What has a counter of its own, such as '{topic}/{unit}'. Default: {topic}")
    private @Nullable String source;

    @Option(
            names = "--time",
            paramLabel = "TEMPLATE",
            description =
                    "When the message was made, in ISO 8601 or milliseconds since 1970. Its age counts from then.")
    private @Nullable String time;

    @Option(names = "--user", paramLabel = "NAME", description = "The user name for the broker.")
    private @Nullable String user;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            description = "The broker's authority, in PEM. Default: those of the JDK.")
    private @Nullable Path authorities;

    @Option(
            names = "--key-store",
            paramLabel = "FILE",
            description = "A certificate and key for the broker, in PKCS #12.")
    private @Nullable Path keyStore;

    @Mixin
    private final MailOptions mail = new MailOptions();

    @Override
    public Integer call() throws IOException {
        checkDeclarations();
        var settings =
                new MqttBridge.Settings(topics, source == null ? "{topic}" : source, position, boot, countsFrom, time);
        var login = new MqttBroker.Login(
                user,
                variable("HOPMAIL_MQTT_PASSWORD"),
                authorities,
                keyStore,
                variable("HOPMAIL_KEY_STORE_PASSWORD"),
                mail.allowsCleartext);
        MqttBroker broker = new MqttBroker(url, clientId, login);
        try (MailOptions.Running running = mail.new Running("mqtt " + clientId)) {
            new MqttBridge(running.bridge, broker, settings)
                    .run(() -> running.ready("Bridging " + String.join(", ", topics) + " from " + url));
        } catch (InterruptedException _) {
            // The process is being stopped.
        }
        return 0;
    }

    private void checkDeclarations() {
        if (atLeastOnce == (position != null)) {
            throw new IllegalArgumentException(
                    "MQTT has no offsets, so give either --position with a field that rises, such as '{seq}', or --at-least-once if a message may take effect twice");
        } else if (atLeastOnce && (boot != null || neverRestarts || countsFrom != null || source != null)) {
            throw new IllegalArgumentException(
                    "--boot, --never-restarts, --counter and --source describe a --position, so they cannot go with --at-least-once");
        } else if (!atLeastOnce && neverRestarts == (boot != null)) {
            throw new IllegalArgumentException(
                    "a counter that starts again would pass for a repeat, so give either --boot with a field that differs after each restart,"
                            + " such as '{boot}', or --never-restarts. If neither holds, give --at-least-once in place of --position");
        }
    }

    private static @Nullable String variable(String name) {
        String value = System.getenv(name);
        return value == null || value.isEmpty() ? null : value;
    }
}
