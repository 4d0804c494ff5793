package dev.hopmail.bridges;

import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** One connection's messages, from their arrival to their acknowledgment. */
final class MqttIntake {
    static final int MOST_UNACKNOWLEDGED = 60_000;

    private static final int ROOM_BYTES = 15 << 20;
    /** Of settled messages, which the client keeps whole until all before them are acknowledged. */
    private static final int MOST_BEHIND_BYTES = 96 << 20;

    private static final Duration LONG_WAIT = Duration.ofSeconds(10);
    /** A broker does not say how many unacknowledged messages it allows. It only falls silent. */
    private static final Duration SILENCE = Duration.ofSeconds(2);

    private static final class Arrival {
        boolean settled;
        boolean awaitsStamp;
        long behindBytes;
    }

    final MqttValve valve = new MqttValve(this::hasRoom);

    private final Bridge bridge;
    private final MqttReading reading;
    private final MqttProgress progress;
    private final AtomicLong waitingBytes;
    private final BooleanSupplier lost;
    /** Acknowledgments go in order, so all from the oldest that waits are unacknowledged. */
    private final Queue<Arrival> window = new ArrayDeque<>();
    /** The window's size as the client has it. For the connection's thread. */
    private int unacknowledged;

    private final AtomicLong behindBytes = new AtomicLong();
    private long takenAt = System.nanoTime();
    private long windowMovedAt = System.nanoTime();

    /** {@code waitingBytes} counts the messages of earlier connections too. */
    MqttIntake(
            Bridge bridge, MqttReading reading, MqttProgress progress, AtomicLong waitingBytes, BooleanSupplier lost) {
        this.bridge = bridge;
        this.reading = reading;
        this.progress = progress;
        this.waitingBytes = waitingBytes;
        this.lost = lost;
    }

    private boolean hasRoom() {
        return unacknowledged < MOST_UNACKNOWLEDGED && hasMemory();
    }

    private boolean hasMemory() {
        return waitingBytes.get() < ROOM_BYTES && behindBytes.get() < MOST_BEHIND_BYTES;
    }

    /** On the connection's thread. */
    void arrived(Mqtt5Publish publish) {
        long weight = MqttReading.weight(publish);
        waitingBytes.addAndGet(weight);
        unacknowledged += publish.getQos() == MqttQos.AT_MOST_ONCE ? 0 : 1;
        bridge.execute(() -> take(publish, weight));
    }

    private void take(Mqtt5Publish publish, long weight) {
        takenAt = System.nanoTime();
        Inbound inbound = MqttReading.inbound(publish);
        Arrival arrival = new Arrival();
        if (publish.getMessageExpiryInterval().isPresent()) {
            bridge.warnings.add(
                    "expiry",
                    inbound.origin()
                            + " is published with an expiry, so the broker may drop a message unseen while the bridge is away");
        }
        if (publish.getQos() == MqttQos.AT_MOST_ONCE) {
            bridge.warnings.add(
                    "qos",
                    inbound.origin() + " is published with QoS 0, so a message is lost whenever the bridge is away");
        } else if (lost.getAsBoolean()) {
            // The broker sends it again. After a restore it would pass earlier ones, which were refused.
            waitingBytes.addAndGet(-weight);
            return;
        } else {
            window.add(arrival);
            windowMovedAt = takenAt;
        }
        Runnable onWritten = () -> {
            // Its room goes to other agents' messages, which an outage of the roster would otherwise keep out.
            arrival.awaitsStamp = progress.reserve(weight);
            waitingBytes.addAndGet(arrival.awaitsStamp ? -weight : 0);
        };
        bridge.deliver(inbound, () -> reading.placeOf(publish, inbound), null, onWritten, () -> {
            if (arrival.awaitsStamp) {
                progress.release(weight);
            } else {
                waitingBytes.addAndGet(-weight);
            }
            arrival.settled = true;
            arrival.behindBytes = publish.getQos() == MqttQos.AT_MOST_ONCE ? 0 : weight;
            behindBytes.addAndGet(arrival.behindBytes);
            publish.acknowledge();
        });
    }

    /** As {@link Bridge#settle}. */
    void settle(Duration wait) throws InterruptedException {
        bridge.settle(wait);
        progress.advance();
        int before = window.size();
        while (!window.isEmpty() && window.element().settled) {
            behindBytes.addAndGet(-window.remove().behindBytes);
        }
        int acknowledged = before - window.size();
        if (acknowledged > 0) {
            windowMovedAt = System.nanoTime();
        }
        valve.reopenAfter(() -> unacknowledged -= acknowledged);
        boolean full = window.size() >= MOST_UNACKNOWLEDGED || !hasMemory();
        if (full && System.nanoTime() - takenAt > LONG_WAIT.toNanos()) {
            bridge.warnings.add("full", "No more messages are read until some of those that wait are delivered");
        }
        bridge.jammed(full || (!window.isEmpty() && System.nanoTime() - windowMovedAt > SILENCE.toNanos()));
    }
}
