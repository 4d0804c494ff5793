package dev.hopmail.core.spool;

import dev.hopmail.api.EventGap;
import dev.hopmail.api.Payload;
import dev.hopmail.client.SourceRecord;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.source.Change;
import dev.hopmail.core.source.Sighting;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One record of a spool's segment. Texts have a length of 4 bytes, and are in UTF-8.
 *
 * <pre>
 * preface  kind:1  micros:8  takenMicros:8  change:8  opens:1  checked:1
 * record   kind:1  boot:8  position:8  micros:8  device  agent  createAs  payload's kind  payload
 * </pre>
 *
 * Only level 9 has the preface, so release 0.7.0 can forward any segment. A host with an empty disk writes level 8 until it has heard
 * of the cluster. That has no kind for an event without a time, so the last three digits of the record's {@code micros} mark one.
 *
 * @param boot drawn afresh unless the disk is known to be whole, so that an old copy of the folder uses no number again
 * @param micros the device's time, if it gave one
 * @param takenMicros when the spool took it
 * @param stamp null for a notice, and if it was stored at level 8
 */
record SpooledEvent(
        Kind kind,
        long boot,
        long position,
        long micros,
        long takenMicros,
        QueueName name,
        String createAs,
        Payload payload,
        @Nullable Stamp stamp) {
    private static final int PREFACE_BYTES = 3 + 3 * Long.BYTES;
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

        boolean isEarly() {
            return this == EARLY_TIMED_EVENT || this == EARLY_UNTIMED_EVENT;
        }

        boolean isUntimed() {
            return this == UNTIMED_EVENT || this == EARLY_UNTIMED_EVENT || this == LAGGING_UNTIMED_EVENT;
        }
    }

    /** What the process that took an event knew, as in {@link Sighting}. */
    record Stamp(long change, boolean opens, boolean checked) {
        static final Stamp NONE = new Stamp(Change.NONE, false, false);

        Stamp opening() {
            return new Stamp(change, true, checked);
        }
    }

    static SpooledEvent notice(Kind kind, QueueName name, long missed, String cause, long micros) {
        return new SpooledEvent(
                kind, 0, 0, micros, micros, name, "", Payload.of(new EventGap(name.device(), missed, cause)), null);
    }

    SpooledEvent numbered(long inBoot, long at) {
        return new SpooledEvent(kind, inBoot, at, micros, takenMicros, name, createAs, payload, stamp);
    }

    SpooledEvent as(Kind other) {
        return new SpooledEvent(other, boot, position, micros, takenMicros, name, createAs, payload, stamp);
    }

    SpooledEvent creating(String type) {
        return new SpooledEvent(kind, boot, position, micros, takenMicros, name, type, payload, stamp);
    }

    SpooledEvent stamped(Stamp given) {
        return new SpooledEvent(kind, boot, position, micros, takenMicros, name, createAs, payload, given);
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

    byte[] encode(String file, int level) {
        String[] texts = {name.device(), name.agent(), createAs, payload.kind()};
        ByteBuffer body = ByteBuffer.allocate(1 + 3 * Long.BYTES + Blocks.sizeOf(texts) + payload.bytes().length);
        Kind ofLevel8 = kind.isTimed() ? Kind.UNIQUE_EVENT : kind.isUntimed() ? Kind.EVENT : kind;
        body.put((byte) ofLevel8.ordinal());
        body.putLong(boot).putLong(position).putLong(ofLevel8 == Kind.EVENT ? markedMicros() : micros);
        Blocks.putTexts(body, texts);
        body.put(payload.bytes());
        return Feature.EVENT_TAILS.existsAt(level) && !isNotice()
                ? Blocks.frame(file, preface(), body)
                : Blocks.frame(file, body);
    }

    private ByteBuffer preface() {
        Stamp known = Objects.requireNonNullElse(stamp, Stamp.NONE);
        return ByteBuffer.allocate(PREFACE_BYTES)
                .put((byte) kind.ordinal())
                .putLong(micros)
                .putLong(takenMicros)
                .putLong(known.change)
                .put((byte) (known.opens ? 1 : 0))
                .put((byte) (known.checked ? 1 : 0));
    }

    private long markedMicros() {
        long mark = kind == Kind.EARLY_UNTIMED_EVENT ? EARLY_MARK : UNTIMED_MARK;
        long rest = micros % MICROS_A_MILLI;
        if (kind.isUntimed()) {
            return Math.max(mark, micros - Math.floorMod(rest - mark, MICROS_A_MILLI));
        }
        return micros - Math.max(0, rest - (UNTIMED_MARK - 1));
    }

    static Blocks.Scan<SpooledEvent> scan(String file, byte[] bytes) {
        return Blocks.scanWithPrefaces(file, bytes, SpooledEvent::decode);
    }

    private static SpooledEvent decode(@Nullable ByteBuffer preface, ByteBuffer body) {
        Kind kind = Kind.values()[body.get()];
        long boot = body.getLong();
        long position = body.getLong();
        long micros = body.getLong();
        long takenMicros = micros;
        Stamp stamp = null;
        if (preface != null) {
            kind = Kind.values()[preface.get()];
            micros = preface.getLong();
            takenMicros = preface.getLong();
            stamp = new Stamp(preface.getLong(), preface.get() != 0, preface.get() != 0);
        } else if (kind == Kind.UNIQUE_EVENT) {
            // Level 8 writes a connection's events so too.
            kind = Kind.EARLY_TIMED_EVENT;
        } else if (kind == Kind.EVENT && micros % MICROS_A_MILLI >= UNTIMED_MARK) {
            kind = micros % MICROS_A_MILLI == EARLY_MARK ? Kind.EARLY_UNTIMED_EVENT : Kind.LAGGING_UNTIMED_EVENT;
        }
        QueueName name = new QueueName(Blocks.getText(body), Blocks.getText(body));
        String createAs = Blocks.getText(body);
        String payloadKind = Blocks.getText(body);
        byte[] bytes = new byte[body.remaining()];
        body.get(bytes);
        return new SpooledEvent(
                kind, boot, position, micros, takenMicros, name, createAs, new Payload(payloadKind, bytes), stamp);
    }
}
