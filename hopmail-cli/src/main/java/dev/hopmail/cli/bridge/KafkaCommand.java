package dev.hopmail.cli.bridge;

import dev.hopmail.bridges.KafkaBridge;
import dev.hopmail.client.IsoTime;
import dev.hopmail.runtime.files.TextFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hopmail bridge kafka}. */
@Command(
        name = "kafka",
        description = "Deliver the records of Kafka topics, each once and in its partition's order.",
        sortOptions = false,
        footer = {"", "A template may have {key}, {topic}, {partition}, {header.NAME} and any {field} of the JSON."})
final class KafkaCommand implements Callable<Integer> {
    @Option(
            names = "--broker",
            required = true,
            paramLabel = "HOST:PORT",
            description = "Kafka's bootstrap servers, with commas between them.")
    private String brokers = "";

    @Option(
            names = "--topic",
            required = true,
            paramLabel = "TOPIC",
            description = "A topic to read. Repeat it for more.")
    private List<String> topics = List.of();

    @Option(
            names = "--group",
            required = true,
            paramLabel = "NAME",
            description =
                    "The consumer group, whose bridges share the work. Each use of a topic needs its own. Before 0.7.0 the default was hopmail.")
    private String group = "";

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "A consumer's properties, such as those for TLS and SASL.")
    private @Nullable Path config;

    @Option(
            names = "--rewind-to",
            paramLabel = "TIME",
            description =
                    "After a restore, read again from this time, such as 2027-01-08T18:30:00Z, or from \"start\". Too early is safe.")
    private @Nullable String rewindTo;

    @Option(
            names = "--accept-compaction",
            description =
                    "Read topics that are or may be compacted, whose older records Kafka may remove unread and unreported.")
    private boolean acceptsCompaction;

    @Mixin
    private final MailOptions mail = new MailOptions();

    @Override
    public Integer call() throws IOException {
        var settings = new KafkaBridge.Settings(
                brokers, topics, group, properties(), rewindTime(), acceptsCompaction, mail.allowsCleartext);
        try (MailOptions.Running running = mail.new Running("kafka " + settings.group())) {
            new KafkaBridge(running.bridge, settings)
                    .run(() -> running.ready("Bridging " + String.join(", ", topics) + " from " + brokers));
        } catch (InterruptedException _) {
            // The process is being stopped.
        }
        return 0;
    }

    private Map<String, String> properties() throws IOException {
        Properties properties = new UniqueProperties();
        if (config != null) {
            properties.load(new StringReader(TextFiles.read(config)));
        }
        return properties.stringPropertyNames().stream()
                .collect(Collectors.toMap(name -> name, properties::getProperty));
    }

    /** Plain properties keep only the last of two lines for one name. */
    private static final class UniqueProperties extends Properties {
        private static final long serialVersionUID = 1;

        @Override
        public synchronized @Nullable Object put(Object name, Object value) {
            if (!getOrDefault(name, value).equals(value)) {
                throw new IllegalArgumentException("--config has two values for " + name);
            }
            return super.put(name, value);
        }
    }

    private @Nullable Instant rewindTime() {
        try {
            return rewindTo == null ? null : rewindTo.equals("start") ? Instant.EPOCH : IsoTime.parse(rewindTo);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("--rewind-to must be start, or a time like 2027-01-08T18:30:00Z", e);
        }
    }
}
