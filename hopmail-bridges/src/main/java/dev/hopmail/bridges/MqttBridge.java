package dev.hopmail.bridges;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.datatypes.MqttTopicFilter;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.message.connect.connack.Mqtt5ConnAck;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import com.hivemq.client.mqtt.mqtt5.message.subscribe.Mqtt5RetainHandling;
import com.hivemq.client.mqtt.mqtt5.message.subscribe.suback.Mqtt5SubAck;
import com.hivemq.client.mqtt.mqtt5.message.subscribe.suback.Mqtt5SubAckReasonCode;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads a lasting MQTT 5 session, and acknowledges each message once it is settled. The broker sends the rest again, in order. */
public final class MqttBridge {
    private static final int MOST_UNACKNOWLEDGED = 60_000;
    /** At most a quarter as many messages, since Mosquitto 2.0.11 sends a backlog whatever is unacknowledged. */
    private static final int ROOM_BYTES = 15 << 20;

    private static final int MOST_REMEMBERED_SOURCES = 200_000;
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /**
     * What to read. The last three are templates.
     *
     * @param position null to deliver at least once
     */
    public record Settings(
            List<String> topics,
            String source,
            @Nullable String position,
            @Nullable String time) {
        public Settings {
            for (String topic : topics) {
                if (MqttTopicFilter.of(topic).isShared() && position != null) {
                    throw new IllegalArgumentException(
                            "a shared subscription keeps no order, so " + topic + " needs --at-least-once");
                }
            }
            if (position != null && new Template("--position", position).constant()) {
                throw new IllegalArgumentException("--position must name a field that rises, as in --position '{seq}'");
            }
        }
    }

    private final Bridge bridge;
    private final MqttBroker broker;
    private final DupFlag dup = new DupFlag();
    private final List<MqttTopicFilter> topics;
    private final Template source;
    private final @Nullable Template position;
    private final @Nullable Template time;
    private boolean subscribedBefore;
    private Semaphore room = new Semaphore(ROOM_BYTES);

    public MqttBridge(Bridge bridge, MqttBroker broker, Settings settings) {
        this.bridge = bridge;
        this.broker = broker;
        topics = settings.topics().stream().map(MqttTopicFilter::of).toList();
        source = new Template("--source", settings.source());
        position = settings.position() == null ? null : new Template("--position", settings.position());
        time = settings.time() == null ? null : new Template("--time", settings.time());
    }

    /** Runs until the process ends. It fails if the first connection does, and makes later ones again and again. */
    public void run(Runnable onReady) throws IOException, InterruptedException {
        while (true) {
            try {
                new Connection().serve(onReady);
            } catch (IOException e) {
                if (!subscribedBefore) {
                    throw e;
                }
                bridge.warnings.add("broker", e.getMessage() + "; trying again");
            } catch (HopmailException e) {
                if (e.problem() != Problem.WENT_BACK) {
                    throw e;
                }
                bridge.deadLetters.gap(
                        broker.toString(),
                        "the cluster was restored, and a broker cannot send again what was acknowledged since the backup");
                bridge.enterEra();
                room = new Semaphore(ROOM_BYTES);
            }
            Thread.sleep(PAUSE);
        }
    }

    /** It has a client of its own, so that a late acknowledgment cannot reach the broker through the next. */
    private final class Connection {
        private final CompletableFuture<Throwable> lost = new CompletableFuture<>();
        private final Mqtt5AsyncClient client = broker.newClient(lost::complete);
        private final Semaphore roomOfEra = room;
        /** A broker repeats nothing within one connection. */
        private final SequencedMap<String, Long> highest = new LinkedHashMap<>();

        void serve(Runnable onReady) throws IOException, InterruptedException {
            client.publishes(MqttGlobalPublishFilter.ALL, this::arrived, Runnable::run, true);
            try {
                subscribe();
                if (!subscribedBefore) {
                    subscribedBefore = true;
                    onReady.run();
                }
                while (!lost.isDone()) {
                    bridge.settle(Duration.ofMillis(200));
                }
                throw new IOException(
                        "the connection to " + broker + " ended: " + lost.join().getMessage());
            } finally {
                lost.cancel(false);
                var _ = client.disconnect();
            }
        }

        private void subscribe() throws IOException, InterruptedException {
            try {
                Mqtt5ConnAck accepted = client.connectWith()
                        .cleanStart(false)
                        .noSessionExpiry()
                        .keepAlive(10)
                        .restrictions()
                        .receiveMaximum(MOST_UNACKNOWLEDGED)
                        .applyRestrictions()
                        .send()
                        .join();
                if (!accepted.isSessionPresent() && subscribedBefore) {
                    bridge.deadLetters.gap(
                            broker.toString(), "the broker has lost this session, and whatever waited in it");
                } else if (!accepted.isSessionPresent()) {
                    bridge.warnings.add(
                            "session",
                            "The broker had no session for this client id, so it has kept nothing from before now");
                }
                for (MqttTopicFilter topic : topics) {
                    // A retained message is the newest, and would pass all that waits in the session.
                    Mqtt5SubAck granted = await(client.subscribeWith()
                            .topicFilter(topic)
                            .qos(MqttQos.AT_LEAST_ONCE)
                            .retainHandling(Mqtt5RetainHandling.DO_NOT_SEND)
                            .send());
                    if (!granted.getReasonCodes().equals(List.of(Mqtt5SubAckReasonCode.GRANTED_QOS_1))) {
                        throw new IOException(broker + " does not give " + topic + " with QoS 1");
                    }
                }
            } catch (CompletionException e) {
                throw new IOException(
                        "cannot subscribe at " + broker + ": " + rootOf(e).getMessage(), e);
            }
        }

        /** A backlog may come ahead of the answer. After a loss the client would wait for a next connection. */
        private <T> T await(CompletableFuture<T> answer) throws InterruptedException {
            var _ = lost.thenAccept(answer::completeExceptionally);
            while (!answer.isDone()) {
                bridge.settle(Duration.ofMillis(10));
            }
            return answer.join();
        }

        /** On the thread that reads the socket, so that waiting for room holds the broker back. */
        private void arrived(Mqtt5Publish publish) {
            Inbound inbound = new Inbound(
                    () -> publish.getTopic().toString(), publish.getPayloadAsBytes(), name -> part(publish, name));
            int weight = (int) Math.min(Bridge.weight(inbound), ROOM_BYTES);
            try {
                while (!roomOfEra.tryAcquire(weight, 100, TimeUnit.MILLISECONDS)) {
                    if (lost.isDone()) {
                        return;
                    }
                }
            } catch (InterruptedException e) {
                lost.complete(e);
                return;
            }
            bridge.execute(() -> take(publish, inbound, () -> roomOfEra.release(weight)));
        }

        private void take(Mqtt5Publish publish, Inbound inbound, Runnable freeRoom) {
            if (publish.getQos() == MqttQos.AT_MOST_ONCE) {
                bridge.warnings.add(
                        "qos",
                        inbound.origin()
                                + " is published with QoS 0, so a message is lost whenever the bridge is away");
            } else if (lost.isDone()) {
                // The broker sends it again. After a restore it would pass earlier ones, which were refused.
                freeRoom.run();
                return;
            }
            bridge.deliver(inbound, () -> placeOf(publish, inbound), () -> {
                freeRoom.run();
                publish.acknowledge();
            });
        }

        private Bridge.Place placeOf(Mqtt5Publish publish, Inbound inbound) {
            if (topics.stream().noneMatch(filter -> mayBring(filter, publish))) {
                throw new IllegalArgumentException(
                        "it matches no --topic, but an earlier run with this --client-id subscribed to it");
            }
            Instant made = time == null ? null : Stamps.time(time.fill(inbound));
            if (position == null) {
                return new Bridge.Place(broker.clientId(), Bridge.UNNUMBERED, made, false);
            }
            String name = source.fill(inbound);
            long number = Stamps.position(position.fill(inbound));
            long before = highest.getOrDefault(name, -1L);
            highest.putLast(name, Math.max(before, number));
            if (highest.size() > MOST_REMEMBERED_SOURCES) {
                highest.pollFirstEntry();
            }
            return new Bridge.Place(name, number, made, number <= before || !dup.isSet(publish));
        }
    }

    /** A broker gives its own meaning to a filter that starts with $. */
    private static boolean mayBring(MqttTopicFilter filter, Mqtt5Publish publish) {
        return filter.matches(publish.getTopic())
                || filter.getLevels().getFirst().startsWith("$");
    }

    private static Throwable rootOf(Throwable failure) {
        return failure.getCause() == null ? failure : rootOf(failure.getCause());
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
