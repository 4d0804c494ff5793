package dev.hopmail.core.depot.state;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.mail.EncodedContent;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.ActionReader;
import dev.hopmail.core.uplink.Actions;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.ParsedAction;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The next few records of a log entry. Those in {@link CompactRecords}' short forms stay where they lie, and only the
 * places of their parts are noted. The rest are decoded.
 */
final class RecordWindow {
    private static final byte[] NO_BYTES = {};
    private static final int USUAL_ACTIONS = 1_024;

    private final ParsedRecord[] records;
    private final @Nullable DepotRecord[] decoded;
    private final ActionReader reader = new ActionReader();
    private final Name name = new Name();
    private final EncodedContent content = new EncodedContent();
    private final CompactRecords layout = new CompactRecords();
    private ParsedAction[] actions = {};
    private int size;
    private int actionCount;

    final Name key = new Name();
    byte[] bytes = NO_BYTES;

    RecordWindow(int width) {
        records = new ParsedRecord[width];
        decoded = new DepotRecord[width];
        Arrays.setAll(records, _ -> new ParsedRecord(this));
    }

    /** A turn that was decoded, as if it had been read in place. */
    static ParsedRecord parse(HostFrame.Turned turn) {
        Out out = new Out((int) turn.weight());
        out.writeString(turn.input().key());
        Codec.of(Actions.class).write(out, turn.actions());
        RecordWindow window = new RecordWindow(1);
        window.bytes = out.array();
        In in = new In(out.array(), 0, out.size());
        ParsedRecord record = window.records[0];
        record.attachment = turn.attachment();
        record.turn = turn.turn();
        record.inputKind = turn.input().kind().ordinal();
        record.seq = turn.input().seq();
        record.readKey(in);
        window.readActions(in, record);
        return record;
    }

    static ParsedRecord parse(DepotRecord.SaveAndCommit both) {
        ParsedRecord record = parse(both.turn());
        record.unsaved = true;
        record.prev = both.prev();
        record.vouched = both.vouched();
        return record;
    }

    /** Replaces its records with the next ones. {@code micros} is their entry's clock. */
    @SuppressWarnings("ReferenceEquality") // The very same array, not an equal one.
    void read(In in, long micros) {
        if (bytes != in.array()) {
            bytes = in.array();
        }
        if (actions.length > 4 * USUAL_ACTIONS) {
            actions = Arrays.copyOf(actions, USUAL_ACTIONS);
        }
        actionCount = 0;
        for (size = 0; size < records.length && actionCount < USUAL_ACTIONS && in.hasMore(); size++) {
            int start = in.position();
            if (!CompactRecords.parse(in, micros, records[size])) {
                in.seek(start);
                records[size].type = ParsedRecord.OTHER;
                decoded[size] = layout.read(in, micros);
            }
        }
    }

    void readActions(In in, ParsedRecord turn) {
        turn.actionsFrom = in.position();
        turn.firstAction = actionCount;
        turn.plain = true;
        turn.write = -1;
        turn.send = -1;
        reader.open(bytes, in.position(), in.remaining());
        while (reader.next()) {
            if (actionCount == actions.length) {
                growActions();
            }
            switch (reader.kind()) {
                case PUT, PATCH, EDIT -> turn.write = turn.write < 0 ? actionCount - turn.firstAction : turn.write;
                case SEND -> turn.send = actionCount - turn.firstAction;
                case OTHER -> turn.plain = false;
                case SET_TIMER, NOTE -> {}
            }
            reader.describeIn(actions[actionCount++]);
        }
        turn.actionCount = actionCount - turn.firstAction;
        turn.actionsEnd = reader.position();
        in.seek(turn.actionsEnd);
    }

    private void growActions() {
        actions = Arrays.copyOf(actions, 2 * actionCount + 4);
        for (int i = actionCount; i < actions.length; i++) {
            actions[i] = new ParsedAction();
        }
    }

    int size() {
        return size;
    }

    ParsedRecord record(int index) {
        return records[index];
    }

    DepotRecord decoded(int index) {
        return Objects.requireNonNull(decoded[index]);
    }

    /** As {@link #decoded}, for the last time, so that a large record is not kept. */
    DepotRecord takeDecoded(int index) {
        DepotRecord record = decoded(index);
        decoded[index] = null;
        return record;
    }

    ParsedAction action(int index) {
        return actions[index];
    }

    /** Its key, timer or receiver. Valid until this is next called. */
    Name name(ParsedAction action) {
        return name.set(bytes, action.nameFrom, action.nameEnd, action.nameHash);
    }

    /** A send's. Valid until this is next called. */
    EncodedContent content(ParsedAction send) {
        return content.set(bytes, send.nameEnd, send.contentEnd(), send.dataLength, send.footprint);
    }

    byte[] data(ParsedAction action) {
        return Arrays.copyOfRange(bytes, action.dataFrom, action.dataFrom + action.dataLength);
    }

    Action decode(ParsedAction action) {
        return Codec.of(Action.class).read(new In(bytes, action.start, action.end - action.start));
    }
}
