package dev.hopmail.bridges;

import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;

/** Refuses the settings of a {@code --config} file that would have no effect, or would expose a password. */
final class KafkaProperties {
    private static final Pattern NAMES_PLUGIN = Pattern.compile(".*\\.(class|classes|reporters|providers)");
    private static final Set<String> REVEALING_MECHANISMS = Set.of("PLAIN", "OAUTHBEARER");

    private KafkaProperties() {}

    /** {@code fixed} has the settings that the bridge chooses. */
    static void check(Map<String, String> given, Map<String, String> fixed, boolean allowsCleartext) {
        // A plugin may read any name.
        boolean hasPlugin = given.keySet().stream()
                .anyMatch(name -> isKnown(name) && NAMES_PLUGIN.matcher(name).matches());
        String protocol = valueOf(given, "security.protocol", "PLAINTEXT");
        for (String name : new TreeSet<>(given.keySet())) {
            String wanted = fixed.get(name);
            if (wanted != null && !wanted.equals(given.getOrDefault(name, "").strip())) {
                throw refusal(name, "which the bridge sets to " + wanted + "; remove that line");
            } else if (!isKnown(name) && !hasPlugin) {
                throw refusal(name, "which Kafka's consumer does not know");
            } else if (lacksProtocol(name, protocol, given)) {
                throw refusal(name, "which has no effect while security.protocol is " + protocol);
            }
        }
        boolean inClear = (protocol.equals("SASL_PLAINTEXT")
                        && REVEALING_MECHANISMS.contains(valueOf(given, "sasl.mechanism", "")))
                || tokenUrl(given).startsWith("HTTP:");
        if (inClear && !allowsCleartext) {
            throw new IllegalArgumentException(
                    "with this --config a password or token would cross the network in clear;"
                            + " use SASL_SSL and https, or give --allow-cleartext");
        }
    }

    private static boolean isKnown(String name) {
        return ConsumerConfig.configNames().contains(name)
                || AdminClientConfig.configNames().contains(name);
    }

    private static boolean lacksProtocol(String name, String protocol, Map<String, String> given) {
        return name.startsWith("sasl.")
                ? !protocol.startsWith("SASL")
                : name.startsWith("ssl.")
                        && !protocol.endsWith("SSL")
                        && tokenUrl(given).isEmpty();
    }

    private static String tokenUrl(Map<String, String> given) {
        return valueOf(given, "sasl.oauthbearer.token.endpoint.url", "");
    }

    private static String valueOf(Map<String, String> given, String name, String otherwise) {
        return given.getOrDefault(name, otherwise).strip().toUpperCase(Locale.ROOT);
    }

    private static IllegalArgumentException refusal(String name, String why) {
        return new IllegalArgumentException("--config has " + name + ", " + why);
    }
}
