package dev.hopmail.core.route;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.mail.Spawn;
import dev.hopmail.core.store.FrameCopy;
import dev.hopmail.core.store.Name;

/**
 * An {@link Envelope}, read in place. What every message and every sweep needs is at hand, and the rest must be decoded.
 *
 * <pre>
 *            peer      place             seq             round
 * MAIL       sender    the sender's      the letter's    the mail's
 * SAVED      receiver  the receiver's    the last saved  echoed
 * ASK_MARK   receiver  the receiver's
 * MARK       sender                      the mark
 * </pre>
 */
public class EnvelopeBytes extends FrameCopy {
    /** What its body is. */
    public enum Kind {
        MAIL,
        /** A {@link Body.Response} with that verdict. */
        SAVED,
        ASK_MARK,
        MARK,
        OTHER
    }

    private static final Kind[] KINDS = Kind.values();
    private static final int VIAS = Envelope.Via.values().length;
    private static final int VERDICTS = Body.Verdict.values().length;
    private static final Codec<Body> BODIES = Codec.of(Body.class);
    private static final Codec<Spawn> SPAWNS = Codec.of(Spawn.class);

    private final Name to = new Name();
    private final Name peer = new Name();
    // An ordinal, since storing a reference into a long-lived object costs a memory fence.
    private int kind;
    private long seek;
    private int legs;
    private boolean missed;
    private int bodyFrom;
    private int depot;
    private long incarnation;
    private long seq;
    private long round;

    // Of mail alone.
    private long sentMicros;
    private int payloadBytes;
    private int letterEnd;
    private long prev;
    private long vouched;

    @Override
    protected final void parse(In in) {
        readName(in, to);
        seek = in.readLong();
        in.readOrdinal(VIAS);
        legs = in.readInt();
        in.readInt();
        missed = in.readBoolean();
        bodyFrom = offset(in);
        Kind found = switch (in.readByte()) {
            case Body.MAIL -> parseMail(in);
            case Body.RESPONSE -> parseResponse(in);
            case Body.ASK_MARK -> parseAskMark(in);
            case Body.MARK -> parseMark(in);
            default -> parseOther(in);
        };
        kind = found.ordinal();
    }

    private Kind parseMail(In in) {
        readName(in, peer);
        seq = in.readLong();
        sentMicros = in.readLong();
        in.skipBytes();
        int payloadFrom = in.skipBytes();
        payloadBytes = in.position() - payloadFrom;
        if (in.readBoolean()) {
            in.skipBytes();
        }
        letterEnd = offset(in);
        prev = in.readLong();
        vouched = in.readLong();
        round = in.readLong();
        parsePlace(in);
        if (in.readBoolean()) {
            SPAWNS.read(in);
        }
        return Kind.MAIL;
    }

    private Kind parseResponse(In in) {
        readName(in, peer);
        parsePlace(in);
        int verdict = in.readOrdinal(VERDICTS);
        seq = in.readLong();
        round = in.readLong();
        return verdict == Body.Verdict.SAVED.ordinal() ? Kind.SAVED : Kind.OTHER;
    }

    private Kind parseAskMark(In in) {
        readName(in, peer);
        parsePlace(in);
        return Kind.ASK_MARK;
    }

    private Kind parseMark(In in) {
        readName(in, peer);
        seq = in.readLong();
        return Kind.MARK;
    }

    private static Kind parseOther(In in) {
        in.seek(in.position() - 1);
        BODIES.read(in);
        return Kind.OTHER;
    }

    private void parsePlace(In in) {
        depot = in.readInt();
        incarnation = in.readLong();
    }

    public final Kind kind() {
        return KINDS[kind];
    }

    public final Name to() {
        return to;
    }

    public final long seek() {
        return seek;
    }

    public final int legs() {
        return legs;
    }

    public final boolean missed() {
        return missed;
    }

    /** The agent that it is from. */
    public final Name peer() {
        return peer;
    }

    /** The peer's. */
    public final int depot() {
        return depot;
    }

    /** The peer's. */
    public final long incarnation() {
        return incarnation;
    }

    public final long seq() {
        return seq;
    }

    public final long round() {
        return round;
    }

    public final long sentMicros() {
        return sentMicros;
    }

    public final int payloadBytes() {
        return payloadBytes;
    }

    public final long prev() {
        return prev;
    }

    public final long vouched() {
        return vouched;
    }

    /** Writes the components of its mail's letter. */
    public final void writeLetter(Out out) {
        write(out, bodyFrom + 1, letterEnd);
    }

    /** Writes the envelope's components. */
    public final void writeTo(Out out) {
        write(out, 1, length());
    }

    /** Brings its peer's name into the cache. The result means nothing. */
    public final long peekPeer() {
        return peer.length() + peekBytes(bodyFrom + 2);
    }

    /** The same for all that the next frame's names will be written to. */
    public final long peekRoom() {
        return to.length() + peekBytes(0) + peer.length();
    }

    /** For rare paths. */
    public final Envelope decode() {
        return (Envelope) decodeFrame();
    }
}
