package dev.hopmail.core.depot.state;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.group.OpenEntry;
import dev.hopmail.core.group.RecordLayout;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.route.EnvelopeBytes;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.ActionReader;
import dev.hopmail.core.uplink.Actions;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.TurnBytes;

/**
 * Short forms of the records that every message needs. Any other record is written as it is declared.
 *
 * <pre>
 * turn on saved mail   128, sender, age,                      attachment, turn, actions
 * turn on lone mail    129, sender, age,                      attachment, turn, actions
 * turn on other mail   130, sender, age, seq - prev, vouched, attachment, turn, actions
 * turn on a timer      131, timer,                            attachment, turn, actions
 * settle               132, attachment, age
 * forget               133, attachment, sender, age
 * </pre>
 *
 * <p>A message's number is drawn from a clock, so it is written as its age: the entry's clock, less the number. Lone
 * mail is unsaved mail with no {@code prev} and no vouching, which is nearly all.
 */
public final class CompactRecords implements RecordLayout<DepotRecord> {
    private static final int SAVED_MAIL = 128;
    private static final int LONE_MAIL = 129;
    private static final int OTHER_MAIL = 130;
    private static final int TIMER = 131;
    private static final int SETTLE = 132;
    private static final int FORGET = 133;

    private static final Codec<DepotRecord> DECLARED = Codec.of(DepotRecord.class);

    private final ActionReader reader = new ActionReader();

    private record Target(Out out, long micros) implements OpenEntry {}

    /** A leader writes the short forms without making these records. */
    @Override
    public void write(Out out, DepotRecord record, long micros) {
        OpenEntry entry = new Target(out, micros);
        switch (record) {
            case DepotRecord.Commit commit -> writeCommit(entry, bytesOf(commit.turn()));
            case DepotRecord.SaveAndCommit(HostFrame.Turned turn, long prev, long vouched)
            when turn.input().kind() == Input.Kind.ENTRY -> writeSaveAndCommit(entry, bytesOf(turn), prev, vouched);
            case DepotRecord.Settle settle -> writeSettle(entry, settle.attachment(), settle.seq());
            case DepotRecord.Forget forget ->
                writeForget(entry, forget.attachment(), Name.of(forget.sender()), forget.mark());
            default -> DECLARED.write(out, record);
        }
    }

    private TurnBytes bytesOf(HostFrame.Turned turn) {
        TurnBytes bytes = new TurnBytes(reader);
        bytes.copy(turn);
        return bytes;
    }

    /**
     * Reads a record of a short form in place, and says whether it could. If not, {@link #read} must start again.
     */
    static boolean parse(In in, long micros, ParsedRecord record) {
        int tag = in.readByte();
        if (tag == SETTLE || tag == FORGET) {
            record.type = tag == SETTLE ? ParsedRecord.SETTLE : ParsedRecord.FORGET;
            record.attachment = in.readLong();
            boolean inPlace = tag == SETTLE || record.readKey(in);
            record.seq = micros - in.readLong();
            return inPlace;
        }
        if (tag < SAVED_MAIL || tag > TIMER || in.format() < ActionReader.FIRST_FORMAT || !record.readKey(in)) {
            return false;
        }
        record.type = ParsedRecord.TURN;
        record.inputKind = (tag == TIMER ? Input.Kind.TIMER : Input.Kind.ENTRY).ordinal();
        record.seq = tag == TIMER ? 0 : micros - in.readLong();
        record.unsaved = tag == LONE_MAIL || tag == OTHER_MAIL;
        record.prev = tag == OTHER_MAIL ? record.seq - in.readLong() : Lanes.NONE;
        record.vouched = tag == OTHER_MAIL ? in.readLong() : Lanes.UNVOUCHED;
        record.attachment = in.readLong();
        record.turn = in.readLong();
        record.window.readActions(in, record);
        return true;
    }

    @Override
    public DepotRecord read(In in, long micros) {
        int start = in.position();
        return switch (in.readByte()) {
            case SAVED_MAIL -> new DepotRecord.Commit(readTurn(in, readMail(in, micros)));
            case LONE_MAIL ->
                new DepotRecord.SaveAndCommit(readTurn(in, readMail(in, micros)), Lanes.NONE, Lanes.UNVOUCHED);
            case OTHER_MAIL -> {
                Input input = readMail(in, micros);
                long prev = input.seq() - in.readLong();
                long vouched = in.readLong();
                yield new DepotRecord.SaveAndCommit(readTurn(in, input), prev, vouched);
            }
            case TIMER -> new DepotRecord.Commit(readTurn(in, Input.timer(in.readString())));
            case SETTLE -> new DepotRecord.Settle(in.readLong(), micros - in.readLong());
            case FORGET -> new DepotRecord.Forget(in.readLong(), in.readString(), micros - in.readLong());
            default -> {
                in.seek(start);
                yield DECLARED.read(in);
            }
        };
    }

    private static Input readMail(In in, long micros) {
        return new Input(Input.Kind.ENTRY, in.readString(), micros - in.readLong());
    }

    private HostFrame.Turned readTurn(In in, Input input) {
        return new HostFrame.Turned(
                in.readLong(),
                in.readLong(),
                input,
                in.format() < ActionReader.FIRST_FORMAT
                        ? Codec.of(Actions.class).read(in)
                        : Actions.borrow(in, reader));
    }

    /** Writes a {@link DepotRecord.Commit}. */
    public static void writeCommit(OpenEntry entry, TurnBytes turn) {
        if (turn.kind() == Input.Kind.ENTRY) {
            writeTurn(writeMail(entry, SAVED_MAIL, turn), turn);
        } else if (turn.kind() == Input.Kind.TIMER && turn.seq() == 0) {
            entry.out().writeByte(TIMER);
            turn.key().writeTo(entry.out());
            writeTurn(entry.out(), turn);
        } else {
            DECLARED.write(entry.out(), new DepotRecord.Commit(turn.decode()));
        }
    }

    /** Writes a {@link DepotRecord.SaveAndCommit}, whose input is mail. */
    public static void writeSaveAndCommit(OpenEntry entry, TurnBytes turn, long prev, long vouched) {
        boolean lone = prev == Lanes.NONE && vouched == Lanes.UNVOUCHED;
        Out out = writeMail(entry, lone ? LONE_MAIL : OTHER_MAIL, turn);
        if (!lone) {
            out.writeLong(turn.seq() - prev);
            out.writeLong(vouched);
        }
        writeTurn(out, turn);
    }

    private static Out writeMail(OpenEntry entry, int tag, TurnBytes turn) {
        Out out = entry.out();
        out.writeByte(tag);
        turn.key().writeTo(out);
        out.writeLong(entry.micros() - turn.seq());
        return out;
    }

    private static void writeTurn(Out out, TurnBytes turn) {
        out.writeLong(turn.attachment());
        out.writeLong(turn.number());
        turn.writeActions(out);
    }

    /** Writes a {@link DepotRecord.Settle}. */
    public static void writeSettle(OpenEntry entry, long attachment, long seq) {
        Out out = entry.out();
        out.writeByte(SETTLE);
        out.writeLong(attachment);
        out.writeLong(entry.micros() - seq);
    }

    /** Writes a {@link DepotRecord.Forget}. */
    public static void writeForget(OpenEntry entry, long attachment, Name sender, long mark) {
        Out out = entry.out();
        out.writeByte(FORGET);
        out.writeLong(attachment);
        sender.writeTo(out);
        out.writeLong(entry.micros() - mark);
    }

    /** Writes a {@link DepotRecord.Accept}, as it is declared. */
    public static void writeAccept(OpenEntry entry, EnvelopeBytes envelope) {
        entry.out().writeByte(DepotRecord.ACCEPT);
        envelope.writeTo(entry.out());
    }
}
