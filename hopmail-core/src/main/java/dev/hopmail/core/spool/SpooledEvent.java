package dev.hopmail.core.spool;

import dev.hopmail.api.Payload;
import dev.hopmail.client.SourceRecord;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * One record of a spool's segment. Texts have a length of 4 bytes, and are in UTF-8.
 *
 * <pre>
 * kind:1  boot:8  position:8  micros:8  device  agent  createAs  payload's kind  payload
 * </pre>
 *
 * @param boot drawn by each process, so that an old copy of the folder uses no number again
 */
record SpooledEvent(
        Kind kind, long boot, long position, long micros, QueueName name, String createAs, Payload payload) {
    /** The order is part of the disk format. */
    enum Kind {
        EVENT,
        /** An event that is left out if the device repeats it. */
        UNIQUE_EVENT,
        /** So many events were lost just before it. */
        GAP,
        /** Events may have been lost, which concerns only an agent that has had any. */
        DOUBT,
        /** Nothing vouches for the disk, though it shows no loss. Its counter does not jump, so it raises no alert. */
        REBOOT
    }

    SpooledEvent numbered(long inBoot, long at) {
        return new SpooledEvent(kind, inBoot, at, micros, name, createAs, payload);
    }

    boolean isNotice() {
        return kind == Kind.GAP || kind == Kind.DOUBT || kind == Kind.REBOOT;
    }

    /** Of its time and content. */
    long digest() {
        MessageDigest digest = QueueName.sha256();
        digest.update((micros + " " + payload.kind() + "\0").getBytes(StandardCharsets.UTF_8));
        return ByteBuffer.wrap(digest.digest(payload.bytes())).getLong();
    }

    SourceRecord record() {
        return new SourceRecord(name.agent(), position, Instant.EPOCH.plus(micros, ChronoUnit.MICROS), payload, null);
    }

    byte[] encode(String file) {
        String[] texts = {name.device(), name.agent(), createAs, payload.kind()};
        ByteBuffer body = ByteBuffer.allocate(1 + 3 * Long.BYTES + Blocks.sizeOf(texts) + payload.bytes().length);
        body.put((byte) kind.ordinal()).putLong(boot).putLong(position).putLong(micros);
        Blocks.putTexts(body, texts);
        return Blocks.frame(file, body.put(payload.bytes()));
    }

    static SpooledEvent decode(ByteBuffer body) {
        Kind kind = Kind.values()[body.get()];
        long boot = body.getLong();
        long position = body.getLong();
        long micros = body.getLong();
        QueueName name = new QueueName(Blocks.getText(body), Blocks.getText(body));
        String createAs = Blocks.getText(body);
        String payloadKind = Blocks.getText(body);
        byte[] bytes = new byte[body.remaining()];
        body.get(bytes);
        return new SpooledEvent(kind, boot, position, micros, name, createAs, new Payload(payloadKind, bytes));
    }
}
