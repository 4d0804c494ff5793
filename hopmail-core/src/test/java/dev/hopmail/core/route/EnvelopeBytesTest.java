package dev.hopmail.core.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Damage;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.mail.EncodedContent;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.MailHeader;
import dev.hopmail.core.mail.MailStore;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.mail.Spawn;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.FrameBytes;
import dev.hopmail.core.node.FrameDraft;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.store.Name;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Envelopes that are written or read in place must be those of their declarations. */
class EnvelopeBytesTest {
    private static final Codec<Frame> FRAMES = Codec.of(Frame.class);
    private static final Place SENDER = new Place(7, 3);
    private static final Place RECEIVER = new Place(9, 300);
    private static final Entry.Letter LETTER = new Entry.Letter("émetteur", 1L << 50, 55, Payload.of("trip"), "trace");
    private static final Body.Mail MAIL = new Body.Mail(LETTER, 41, 2, 1L << 60, SENDER, null);

    private final EnvelopeBytes read = new EnvelopeBytes();

    @Test
    void soundAndDamagedEnvelopesAreReadAsTheyAreDeclared() {
        List<Body> bodies = List.of(
                MAIL,
                new Body.Mail(LETTER, 0, -1, 1, SENDER, new Spawn("type", "host")),
                new Body.Response("r", RECEIVER, Body.Verdict.SAVED, 5, 6),
                new Body.Response("r", RECEIVER, Body.Verdict.MOVED, 5, 6),
                new Body.AskMark("r", RECEIVER),
                new Body.Mark("s", 8),
                new Body.Probe("s", 5, 6, SENDER));
        Random random = new Random(1);
        int sound = 0;
        for (int round = 0; round < 40_000; round++) {
            Envelope envelope = new Envelope("to", 4, Envelope.Via.HOME, 2, 1, true, bodies.get(round % bodies.size()));
            byte[] bytes = Damage.to(FRAMES.encode(envelope), random);
            if (bytes[0] != Envelope.TAG) {
                continue;
            }
            Frame decoded = Damage.unlessMalformed(() -> FRAMES.decode(bytes));
            assertThat(Damage.unlessMalformed(() -> readBehindOtherBytes(bytes)) == null)
                    .isEqualTo(decoded == null);
            if (decoded instanceof Envelope expected) {
                sound++;
                compare(expected);
            }
        }
        assertThat(sound).isBetween(4_000, 36_000);
    }

    @Test
    void aCopyIsDecodedInTheFormatInWhichItCame() {
        SourceLetter letter = new SourceLetter(41, 0, 0, Payload.of("trip"), null, false);
        Body body = new Body.Query(
                new Ticket(4, 1, 1, "scada"), new AgentRequest.Ingest("scada", 1, -1, "", false, List.of(letter)));
        Envelope envelope = new Envelope("to", 4, Envelope.Via.HOME, 2, 1, true, body);
        byte[] bytes = FRAMES.encode(envelope, Codec.FIRST_LEVEL);
        FrameBytes frame = new FrameBytes().at(bytes, 0, bytes.length);
        frame.in().useFormat(Codec.FIRST_LEVEL);
        read.copy(frame);
        assertThat(read.decode()).isEqualTo(envelope);
    }

    private EnvelopeBytes readBehindOtherBytes(byte[] frame) {
        byte[] buffer = new byte[frame.length + 20];
        System.arraycopy(frame, 0, buffer, 10, frame.length);
        read.copy(new FrameBytes().at(buffer, 10, frame.length));
        Arrays.fill(buffer, (byte) 0);
        return read;
    }

    private void compare(Envelope expected) {
        assertThat(read.to().toString()).isEqualTo(expected.to());
        assertThat(read.legs()).isEqualTo(expected.legs());
        assertThat(read.missed()).isEqualTo(expected.missed());
        Body body = expected.body();
        String peer = read.kind() == EnvelopeBytes.Kind.OTHER ? "" : read.peer().toString();
        Place place = new Place(read.depot(), read.incarnation());
        switch (read.kind()) {
            case MAIL -> {
                Out out = new Out(16);
                read.writeLetter(out);
                Entry.Letter letter = Codec.of(Entry.Letter.class).decode(out.toBytes());
                assertThat(new Body.Mail(
                                letter, read.prev(), read.vouched(), read.round(), place, ((Body.Mail) body).spawn()))
                        .isEqualTo(body);
                assertThat(List.<Object>of(peer, read.seq(), read.sentMicros(), read.payloadBytes()))
                        .containsExactly(letter.sender(), letter.seq(), letter.sentMicros(), letter.bytes());
            }
            case SAVED ->
                assertThat(new Body.Response(peer, place, Body.Verdict.SAVED, read.seq(), read.round()))
                        .isEqualTo(body);
            case ASK_MARK -> assertThat(new Body.AskMark(peer, place)).isEqualTo(body);
            case MARK -> assertThat(new Body.Mark(peer, read.seq())).isEqualTo(body);
            case OTHER ->
                assertThat(read.decode().body()).isInstanceOf(body.getClass()).isNotInstanceOf(Body.Mail.class);
        }
    }

    @Test
    void writtenEnvelopesAreThoseThatWouldHaveBeenEncoded() {
        EnvelopeWriter atSender = new EnvelopeWriter(SENDER.depot());
        EnvelopeWriter atReceiver = new EnvelopeWriter(RECEIVER.depot());
        Name sender = Name.of(LETTER.sender());
        Name receiver = Name.of("receiver");
        Outbox outbox = new MailHeader(LETTER.sender(), new MailStore()) {}.outbox();
        outbox.add(receiver, LETTER.seq(), LETTER.sentMicros(), EncodedContent.of(LETTER.content()), null);

        Envelope mail = Envelope.hinted("receiver", RECEIVER, MAIL);
        FrameDraft written = atSender.mail(
                receiver,
                RECEIVER.incarnation(),
                sender,
                SENDER.incarnation(),
                outbox.newestListed(),
                MAIL.prev(),
                MAIL.vouched(),
                MAIL.round());
        assertThat(written.orderKey()).isEqualTo(mail.orderKey());
        expectSame(written, mail);
        expectSame(
                atReceiver.saved(read, RECEIVER.incarnation()), MAIL.answer("receiver", RECEIVER, Body.Verdict.SAVED));
        expectSame(
                atReceiver.askMark(sender, SENDER.incarnation(), receiver, RECEIVER.incarnation()),
                Envelope.hinted(LETTER.sender(), SENDER, new Body.AskMark("receiver", RECEIVER)));
        expectSame(atSender.mark(read, 77), Envelope.hinted("receiver", RECEIVER, new Body.Mark(LETTER.sender(), 77)));
    }

    /** Leaves it in {@link #read}. */
    private void expectSame(FrameDraft written, Envelope expected) {
        assertThat(FRAMES.encode(written)).isEqualTo(FRAMES.encode(expected));
        assertThat(written.priority()).isEqualTo(expected.priority());
        assertThat(written.patient()).isEqualTo(expected.patient());
        read.copy(written);
    }
}
