package dev.hopmail.core.spool;

import dev.hopmail.api.EventGap;
import dev.hopmail.api.Payload;
import dev.hopmail.client.SourceRecord;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.source.Sighting;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * One record of a spool's segment. Texts have a length of 4 bytes, and are in UTF-8.
 *
 * <pre>
 * kind:1  boot:8  position:8  micros:8  [takenMicros:8]  device  agent  createAs  payload's kind  payload
 * </pre>
 *
 * From level 9 it has {@code takenMicros}, which a bit of its kind's byte says. A host with an empty disk writes level 8 until it
 * has heard of the cluster. That has no kind for an event without a time, so the last three digits of {@code micros} mark one.
 *
 * @param boot drawn afresh unless the disk is known to be whole, so that an old copy of the folder uses no number again
 * @param micros the device's time, if it gave one
 * @param takenMicros when the spool took it
 */
record SpooledEvent(
        Kind kind,
        long boot,
        long position,
        long micros,
        long takenMicros,
        QueueName name,
        String createAs,
        Payload payload) {
    private static final int HAS_TAKEN = 0x40;
    private static final long MICROS_A_MILLI = 1_000;
    private static final long UNTIMED_MARK = 998;
    private static final long EARLY_MARK = 999;

    /** The order is part of the disk format. */
    enum Kind {
        EVENT,
        /** An event that no other equals. */
        UNIQUE_EVENT,
        /** So many events were lost just before it. */
        GAP,
        /** Events may have been lost, which concerns only an agent that has had any. */
        DOUBT,
        /** Nothing vouches for the disk, though it shows no loss. Its counter does not jump, so it raises no alert. */
        REBOOT,
        /** An event of a connection, with its device's time. From level 9. */
        TIMED_EVENT,
        /** One without. From level 9. */
        UNTIMED_EVENT,
        /** The same, at a connection's start. From level 9. */
        EARLY_UNTIMED_EVENT,
        /** The same, from a device that may have a backlog. From level 9. */
        LAGGING_UNTIMED_EVENT,
        /** One with a time, at a connection's start. From level 9. */
        EARLY_TIMED_EVENT;

        boolean isTimed() {
            return this == TIMED_EVENT || this == EARLY_TIMED_EVENT;
        }

        boolean isUntimed() {
            return this == UNTIMED_EVENT || this == EARLY_UNTIMED_EVENT || this == LAGGING_UNTIMED_EVENT;
        }
    }

    static SpooledEvent notice(Kind kind, QueueName name, long missed, String cause, long micros) {
        return new SpooledEvent(
                kind, 0, 0, micros, micros, name, "", Payload.of(new EventGap(name.device(), missed, cause)));
    }

    SpooledEvent numbered(long inBoot, long at) {
        return new SpooledEvent(kind, inBoot, at, micros, takenMicros, name, createAs, payload);
    }

    SpooledEvent as(Kind other) {
        return new SpooledEvent(other, boot, position, micros, takenMicros, name, createAs, payload);
    }

    SpooledEvent creating(String type) {
        return new SpooledEvent(kind, boot, position, micros, takenMicros, name, type, payload);
    }

    boolean isNotice() {
        return kind == Kind.GAP || kind == Kind.DOUBT || kind == Kind.REBOOT;
    }

    /** Of its device's time and its content. */
    long digest() {
        return digestOf(kind.isUntimed() ? 0 : micros, payload);
    }

    /** {@code micros} is 0 for an event without a time. */
    static long digestOf(long micros, Payload payload) {
        MessageDigest digest = QueueName.sha256();
        digest.update((micros + " " + payload.kind() + "\0").getBytes(StandardCharsets.UTF_8));
        return ByteBuffer.wrap(digest.digest(payload.bytes())).getLong();
    }

    /** Its age counts from no later than when the spool took it, or a fast device's old event would pass for fresh. */
    SourceRecord record() {
        Instant time = Instant.EPOCH.plus(Math.min(micros, takenMicros), ChronoUnit.MICROS);
        return new SourceRecord(name.agent(), position, time, payload, null);
    }

    @Nullable
    Sighting sighting() {
        return switch (kind) {
            case EVENT -> new Sighting(0, takenMicros, Sighting.Sort.PLAIN);
            case UNIQUE_EVENT -> new Sighting(digest(), takenMicros, Sighting.Sort.UNIQUE);
            case TIMED_EVENT -> new Sighting(digest(), takenMicros, Sighting.Sort.TIMED);
            case UNTIMED_EVENT -> new Sighting(0, takenMicros, Sighting.Sort.UNTIMED);
            case EARLY_UNTIMED_EVENT -> new Sighting(0, takenMicros, Sighting.Sort.UNTIMED_AT_START);
            case LAGGING_UNTIMED_EVENT -> new Sighting(0, takenMicros, Sighting.Sort.UNTIMED_LAGGING);
            case EARLY_TIMED_EVENT -> new Sighting(digest(), takenMicros, Sighting.Sort.TIMED_AT_START);
            case GAP, DOUBT, REBOOT -> null;
        };
    }

    byte[] encode(String file, int level) {
        String[] texts = {name.device(), name.agent(), createAs, payload.kind()};
        ByteBuffer body = ByteBuffer.allocate(1 + 4 * Long.BYTES + Blocks.sizeOf(texts) + payload.bytes().length);
        boolean hasTaken = Feature.EVENT_TAILS.existsAt(level);
        Kind ofLevel8 = kind.isTimed() ? Kind.UNIQUE_EVENT : kind.isUntimed() ? Kind.EVENT : kind;
        body.put((byte) (hasTaken ? kind.ordinal() | HAS_TAKEN : ofLevel8.ordinal()));
        body.putLong(boot).putLong(position).putLong(hasTaken || ofLevel8 != Kind.EVENT ? micros : markedMicros());
        if (hasTaken) {
            body.putLong(takenMicros);
        }
        Blocks.putTexts(body, texts);
        return Blocks.frame(file, body.put(payload.bytes()));
    }

    private long markedMicros() {
        long mark = kind == Kind.EARLY_UNTIMED_EVENT ? EARLY_MARK : UNTIMED_MARK;
        long rest = micros % MICROS_A_MILLI;
        if (kind.isUntimed()) {
            return Math.max(mark, micros - Math.floorMod(rest - mark, MICROS_A_MILLI));
        }
        return micros - Math.max(0, rest - (UNTIMED_MARK - 1));
    }

    static SpooledEvent decode(ByteBuffer body) {
        int first = body.get();
        Kind kind = Kind.values()[first & ~HAS_TAKEN];
        long boot = body.getLong();
        long position = body.getLong();
        long micros = body.getLong();
        long takenMicros = (first & HAS_TAKEN) == 0 ? micros : body.getLong();
        if (first == Kind.UNIQUE_EVENT.ordinal()) {
            // Level 8 wrote a connection's events so too.
            kind = Kind.EARLY_TIMED_EVENT;
        } else if (first == Kind.EVENT.ordinal() && micros % MICROS_A_MILLI >= UNTIMED_MARK) {
            kind = micros % MICROS_A_MILLI == EARLY_MARK ? Kind.EARLY_UNTIMED_EVENT : Kind.LAGGING_UNTIMED_EVENT;
        }
        QueueName name = new QueueName(Blocks.getText(body), Blocks.getText(body));
        String createAs = Blocks.getText(body);
        String payloadKind = Blocks.getText(body);
        byte[] bytes = new byte[body.remaining()];
        body.get(bytes);
        return new SpooledEvent(
                kind, boot, position, micros, takenMicros, name, createAs, new Payload(payloadKind, bytes));
    }
}
