package dev.hopmail.bridges;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.datatypes.MqttTopicFilter;
import com.hivemq.client.mqtt.exceptions.ConnectionFailedException;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5ConnAckException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5SubAckException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5UnsubAckException;
import com.hivemq.client.mqtt.mqtt5.message.connect.Mqtt5Connect;
import com.hivemq.client.mqtt.mqtt5.message.connect.connack.Mqtt5ConnAck;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import com.hivemq.client.mqtt.mqtt5.message.subscribe.Mqtt5RetainHandling;
import com.hivemq.client.mqtt.mqtt5.message.subscribe.suback.Mqtt5SubAck;
import com.hivemq.client.mqtt.mqtt5.message.subscribe.suback.Mqtt5SubAckReasonCode;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Reads a lasting MQTT 5 session, and acknowledges each message once it is settled. The broker sends the rest again, in order. */
public final class MqttBridge {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /**
     * What to read. The texts are templates.
     *
     * @param position null to deliver at least once
     * @param boot null if positions never start again
     * @param countsFrom the first position of each boot, or null unless positions rise by one
     */
    public record Settings(
            List<String> topics,
            String source,
            @Nullable String position,
            @Nullable String boot,
            @Nullable Long countsFrom,
            @Nullable String time) {
        public Settings {
            for (String topic : topics) {
                if (MqttTopicFilter.of(topic).isShared() && position != null) {
                    throw new IllegalArgumentException(
                            "a shared subscription keeps no order, so " + topic + " needs --at-least-once");
                }
            }
            for (String topic : topics) {
                for (String other : topics) {
                    if (overlap(topic, other)) {
                        throw new IllegalArgumentException("a topic may match both " + topic + " and " + other
                                + ", and the broker would send its messages twice; give filters that do not overlap");
                    }
                }
            }
            if (position != null && new Template("--position", position).constant()) {
                throw new IllegalArgumentException("--position must name a field that rises, as in --position '{seq}'");
            }
            if (boot != null && new Template("--boot", boot).constant()) {
                throw new IllegalArgumentException(
                        "--boot must name a field that differs after each restart, as in --boot '{boot}'");
            }
            if (countsFrom != null && countsFrom < 0) {
                throw new IllegalArgumentException("a --counter starts at 0 or above");
            }
        }
    }

    private final Bridge bridge;
    private final MqttBroker broker;
    private final Settings settings;
    private final MqttReading reading;
    private final Owner owner;
    private final MqttProgress progress;
    private final String topicsKey;
    private AtomicLong waitingBytes = new AtomicLong();
    private boolean ready;
    private volatile boolean useClaimed;
    /** Whether a gap has been written since the session was last known to have its subscriptions. */
    private boolean gapTold;

    public MqttBridge(Bridge bridge, MqttBroker broker, Settings settings) {
        this.bridge = bridge;
        this.broker = broker;
        this.settings = settings;
        reading = new MqttReading(settings, broker.clientId());
        List<String> positions = List.of(
                settings.source(), Objects.toString(settings.position(), ""), Objects.toString(settings.boot(), ""));
        owner = bridge.owner(positions);
        progress = new MqttProgress(bridge, broker, owner);
        bridge.witnessWith(progress::afterStamp);
        // It does not name the broker, whose replacement may have another address.
        topicsKey = "mqtt topics " + broker.clientId();
        // Unnumbered messages go under the client id, which no other use has.
        useClaimed = settings.position() == null;
    }

    /** Whether two different filters match a common topic. */
    static boolean overlap(String one, String other) {
        List<String> a = MqttTopicFilter.of(one).getLevels();
        List<String> b = MqttTopicFilter.of(other).getLevels();
        if (one.equals(other) || a.getFirst().startsWith("$") != b.getFirst().startsWith("$")) {
            return false;
        }
        for (int i = 0; i < Math.max(a.size(), b.size()); i++) {
            List<@Nullable String> pair = Arrays.asList(i < a.size() ? a.get(i) : null, i < b.size() ? b.get(i) : null);
            if (pair.contains("#")) {
                return true;
            } else if (pair.contains(null) || !(pair.contains("+") || a.get(i).equals(b.get(i)))) {
                return false;
            }
        }
        return true;
    }

    /** Runs until the process ends. It fails if the broker refuses it at first, and later connects again and again. */
    public void run(Runnable onReady) throws IOException, InterruptedException {
        bridge.openSidings("mqtt-" + UUID.nameUUIDFromBytes(broker.clientId().getBytes(StandardCharsets.UTF_8)), true);
        progress.check();
        if (!useClaimed) {
            bridge.uses(owner).check("mqtt " + settings.source(), broker.clientId(), filtersOfUse());
        }
        boolean welcome = false;
        for (Duration pause = Duration.ZERO; ; pause = PAUSE) {
            progress.check();
            Connection connection = new Connection();
            try {
                deliverFromDiskFor(pause);
                connection.serve(onReady);
            } catch (IOException e) {
                welcome |= connection.accepted;
                if (!ready && (!welcome || connection.refused)) {
                    throw e;
                }
                bridge.warnings.add("broker", e.getMessage() + "; trying again");
            } catch (HopmailException e) {
                if (e.problem() != Problem.WENT_BACK) {
                    throw e;
                }
                bridge.enterEra();
                waitingBytes = new AtomicLong();
            }
            bridge.jammed(false);
        }
    }

    private List<String> filtersOfUse() {
        return settings.source().contains("{topic}") ? settings.topics() : List.of(Uses.ALL_TOPICS);
    }

    /** Only once the broker gives it messages, since the note is for good and may keep another use out. */
    private void claimUse() {
        try {
            if (!useClaimed) {
                bridge.uses(owner).claim("mqtt " + settings.source(), broker.clientId(), filtersOfUse());
                useClaimed = true;
            }
        } catch (IOException refusal) {
            throw new UncheckedIOException(refusal);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UncheckedIOException(new InterruptedIOException("the bridge was stopped as it started"));
        }
    }

    /** What waits on disk needs no broker. */
    private void deliverFromDiskFor(Duration pause) throws InterruptedException {
        long end = System.nanoTime() + pause.toNanos();
        for (long left = pause.toNanos(); left > 0; left = end - System.nanoTime()) {
            bridge.settle(Duration.ofNanos(left));
            progress.advance();
        }
    }

    private void doubtSession(String detail) {
        if (!gapTold && !bridge.notebook.get(topicsKey).isEmpty()) {
            bridge.deadLetters.gap(broker.toString(), detail);
            gapTold = true;
        }
    }

    /** It has a client of its own, so that a late acknowledgment cannot reach the broker through the next. */
    private final class Connection {
        private final CompletableFuture<Throwable> lost = new CompletableFuture<>();
        private final MqttIntake intake = new MqttIntake(bridge, reading, progress, waitingBytes, lost::isDone);
        private final Mqtt5AsyncClient client = broker.newClient(intake.valve::install, lost::complete);
        boolean accepted;
        boolean refused;

        void serve(Runnable onReady) throws IOException, InterruptedException {
            client.publishes(MqttGlobalPublishFilter.ALL, this::arrived, Runnable::run, true);
            try {
                connect();
                subscribe();
                if (!ready) {
                    ready = true;
                    onReady.run();
                }
                while (!lost.isDone()) {
                    intake.settle(Duration.ofMillis(200));
                }
                throw new IOException(
                        "the connection to " + broker + " ended: " + lost.join().getMessage());
            } catch (CompletionException e) {
                refused =
                        e.getCause() instanceof Mqtt5SubAckException || e.getCause() instanceof Mqtt5UnsubAckException;
                throw new IOException(
                        "cannot subscribe at " + broker + ": "
                                + Warnings.rootOf(e).getMessage(),
                        e);
            } finally {
                lost.cancel(false);
                var _ = client.disconnect();
            }
        }

        /** A message may come ahead of the answer to its subscription. */
        private void arrived(Mqtt5Publish publish) {
            if (!useClaimed) {
                bridge.execute(MqttBridge.this::claimUse);
            }
            intake.arrived(publish);
        }

        private void connect() throws InterruptedException {
            Mqtt5ConnAck answer;
            try {
                answer = client.connectWith()
                        .cleanStart(false)
                        .noSessionExpiry()
                        .keepAlive(10)
                        .restrictions()
                        .receiveMaximum(MqttIntake.MOST_UNACKNOWLEDGED)
                        .applyRestrictions()
                        .send()
                        .join();
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof ConnectionFailedException
                        || e.getCause() instanceof Mqtt5ConnAckException)) {
                    // It may have made an empty session, which the next connection would take for the old one.
                    doubtSession("a connection broke before the broker had said whether it still has this session");
                }
                throw e;
            }
            accepted = true;
            answer.getSessionExpiryInterval().stream()
                    .filter(seconds -> seconds != Mqtt5Connect.NO_SESSION_EXPIRY)
                    .forEach(seconds -> bridge.warnings.add(
                            "session expiry",
                            "The broker drops this session, and all that waits in it, once the bridge has been away for "
                                    + seconds + " s"));
            if (!answer.isSessionPresent()) {
                gapTold = false;
                doubtSession("the broker has lost this session, and whatever waited in it");
                bridge.warnings.add(
                        "session",
                        "The broker had no session for this client id, so it has kept nothing from before now");
            }
            try {
                progress.claim(
                        answer.isSessionPresent(),
                        !bridge.notebook.get(topicsKey).isEmpty());
            } catch (IOException refusal) {
                // Unlike a broker's failure, it is not tried again.
                throw new UncheckedIOException(refusal);
            }
        }

        private void subscribe() throws IOException, InterruptedException {
            for (String topic : settings.topics()) {
                // A retained message is the newest, and would pass all that waits in the session.
                Mqtt5SubAck granted = await(client.subscribeWith()
                        .topicFilter(topic)
                        .qos(MqttQos.AT_LEAST_ONCE)
                        .retainHandling(Mqtt5RetainHandling.DO_NOT_SEND)
                        .send());
                if (!granted.getReasonCodes().equals(List.of(Mqtt5SubAckReasonCode.GRANTED_QOS_1))) {
                    refused = true;
                    throw new IOException(broker + " does not give " + topic + " with QoS 1");
                }
                claimUse();
            }
            Set<String> kept = new TreeSet<>(settings.topics());
            for (String earlier : bridge.notebook.get(topicsKey).lines().toList()) {
                if (settings.topics().stream().anyMatch(topic -> overlap(topic, earlier))) {
                    await(client.unsubscribeWith().topicFilter(earlier).send());
                } else {
                    kept.add(earlier);
                }
            }
            bridge.notebook.put(topicsKey, String.join("\n", kept));
            gapTold = false;
        }

        /** A backlog may come ahead of the answer. After a loss the client would wait for a next connection. */
        private <T> T await(CompletableFuture<T> answer) throws InterruptedException {
            var _ = lost.thenAccept(answer::completeExceptionally);
            while (!answer.isDone()) {
                intake.settle(Duration.ofMillis(10));
            }
            return answer.join();
        }
    }
}
