package dev.hopmail.bridges;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where a bridge's new clients may begin. They outlast its clients, since the brokers that it was given may be away. */
final class KafkaBrokers {
    private final String given;
    private Set<String> lastHeard = Set.of();

    KafkaBrokers(String given) {
        this.given = given;
    }

    void note(KafkaTopics topics) {
        if (!topics.brokers().isEmpty()) {
            lastHeard = topics.brokers();
        }
    }

    String addresses() {
        return Stream.concat(Stream.of(given), lastHeard.stream()).distinct().collect(Collectors.joining(","));
    }
}
