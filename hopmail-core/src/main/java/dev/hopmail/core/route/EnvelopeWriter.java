package dev.hopmail.core.route;

import dev.hopmail.core.codec.Out;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.FrameDraft;
import dev.hopmail.core.store.Name;

/**
 * Writes the envelopes that every message and every sweep needs, as their declarations lay them out. Each is on its
 * first leg, and must be sent before the next is written.
 */
public final class EnvelopeWriter {
    private final FrameDraft urgent = new FrameDraft(Frame.Priority.ORDINARY, false);
    private final FrameDraft unhurried = new FrameDraft(Frame.Priority.ORDINARY, true);
    private final FrameDraft answer = new FrameDraft(Frame.Priority.CONTROL, true);
    private final int depot;

    /** {@code depot} is where the agents that it writes for are. */
    public EnvelopeWriter(int depot) {
        this.depot = depot;
    }

    /** A letter that creates no agent. The other parts are {@link Body.Mail}'s. */
    public FrameDraft mail(
            Name to,
            long seek,
            Name sender,
            long incarnation,
            StoredEntry letter,
            long prev,
            long vouched,
            long round) {
        Out out = begin(urgent, to, seek, Body.MAIL);
        sender.writeTo(out);
        out.writeLong(letter.seq());
        out.writeLong(letter.sentMicros());
        letter.writeContent(out);
        out.writeLong(prev);
        out.writeLong(vouched);
        out.writeLong(round);
        writePlace(out, incarnation);
        out.writeBoolean(false);
        return urgent;
    }

    /** The answer to mail that its receiver, in that incarnation, has saved. */
    public FrameDraft saved(EnvelopeBytes mail, long incarnation) {
        Out out = begin(answer, mail.peer(), mail.incarnation(), Body.RESPONSE);
        mail.to().writeTo(out);
        writePlace(out, incarnation);
        out.writeInt(Body.Verdict.SAVED.ordinal());
        out.writeLong(mail.seq());
        out.writeLong(mail.round());
        return answer;
    }

    public FrameDraft askMark(Name to, long seek, Name receiver, long incarnation) {
        Out out = begin(unhurried, to, seek, Body.ASK_MARK);
        receiver.writeTo(out);
        writePlace(out, incarnation);
        return unhurried;
    }

    /** The answer to a sweep's question. */
    public FrameDraft mark(EnvelopeBytes ask, long mark) {
        Out out = begin(unhurried, ask.peer(), ask.incarnation(), Body.MARK);
        ask.to().writeTo(out);
        out.writeLong(mark);
        return unhurried;
    }

    private static Out begin(FrameDraft draft, Name to, long seek, int body) {
        Out out = draft.begin(Envelope.TAG, to.hash());
        to.writeTo(out);
        out.writeLong(seek);
        out.writeInt(Envelope.Via.HINT.ordinal());
        out.writeInt(1);
        out.writeInt(0);
        out.writeBoolean(false);
        out.writeByte(body);
        return out;
    }

    private void writePlace(Out out, long incarnation) {
        out.writeInt(depot);
        out.writeLong(incarnation);
    }
}
