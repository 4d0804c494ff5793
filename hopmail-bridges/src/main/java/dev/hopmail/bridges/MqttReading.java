package dev.hopmail.bridges;

import com.hivemq.client.mqtt.datatypes.MqttTopicFilter;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads messages as records. */
final class MqttReading {
    private static final int PROPERTY_BYTES = 100;

    private final List<MqttTopicFilter> topics;
    private final String clientId;
    private final Template source;
    private final @Nullable Template position;
    private final @Nullable Template time;
    private final @Nullable Template boot;
    private final @Nullable Long countsFrom;

    MqttReading(MqttBridge.Settings settings, String clientId) {
        this.clientId = clientId;
        topics = settings.topics().stream().map(MqttTopicFilter::of).toList();
        source = new Template("--source", settings.source());
        position = settings.position() == null ? null : new Template("--position", settings.position());
        time = settings.time() == null ? null : new Template("--time", settings.time());
        boot = settings.boot() == null ? null : new Template("--boot", settings.boot());
        countsFrom = settings.countsFrom();
    }

    static Inbound inbound(Mqtt5Publish publish) {
        return new Inbound(
                () -> publish.getTopic().toString(), publish.getPayloadAsBytes(), name -> part(publish, name));
    }

    static long weight(Mqtt5Publish publish) {
        long bytes = (long) Bridge.RECORD_BYTES
                + publish.getPayload().map(ByteBuffer::remaining).orElse(0);
        for (var property : MqttSieve.ownProperties(publish)) {
            bytes += PROPERTY_BYTES
                    + property.getName().toByteBuffer().remaining()
                    + property.getValue().toByteBuffer().remaining();
        }
        return bytes;
    }

    Place placeOf(Mqtt5Publish publish, Inbound inbound) {
        if (!MqttSieve.flawOf(publish).isEmpty()) {
            throw new IllegalArgumentException(MqttSieve.flawOf(publish));
        }
        if (topics.stream().noneMatch(filter -> mayBring(filter, publish))) {
            throw new IllegalArgumentException(
                    "it matches no --topic, but an earlier run with this --client-id subscribed to it");
        }
        String topic = publish.getTopic().toString();
        Instant made = time == null ? null : Stamps.time(time.fill(inbound));
        if (position == null) {
            return new Place(topic, clientId, Place.UNNUMBERED, made);
        }
        return new Place(
                topic,
                source.fill(inbound),
                boot == null ? null : boot.fill(inbound),
                null,
                countsFrom,
                Stamps.position(position.fill(inbound)),
                made);
    }

    /** A broker gives its own meaning to a filter that starts with $. */
    private static boolean mayBring(MqttTopicFilter filter, Mqtt5Publish publish) {
        return filter.matches(publish.getTopic())
                || filter.getLevels().getFirst().startsWith("$");
    }

    private static @Nullable String part(Mqtt5Publish publish, String name) {
        if (name.startsWith("header.")) {
            return publish.getUserProperties().asList().stream()
                    .filter(property -> name.equals("header." + property.getName()))
                    .map(property -> property.getValue().toString())
                    .findFirst()
                    .orElse(null);
        }
        if (name.length() <= 2 && Stamps.isNumber(name)) {
            List<String> levels = publish.getTopic().getLevels();
            int level = Integer.parseInt(name);
            return level >= 1 && level <= levels.size() ? levels.get(level - 1) : null;
        }
        return name.equals("topic") ? publish.getTopic().toString() : null;
    }
}
