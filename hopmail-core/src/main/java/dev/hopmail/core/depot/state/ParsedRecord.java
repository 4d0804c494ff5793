package dev.hopmail.core.depot.state;

import dev.hopmail.core.codec.In;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.ActionReader;
import dev.hopmail.core.uplink.Actions;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.ParsedAction;

/**
 * A turn, a settlement or a forgetting, read where it lies in its {@link RecordWindow}. What changes from one record to
 * the next is only numbers, so that it can be filled again and again at no cost to the collector.
 */
final class ParsedRecord {
    static final int TURN = 0;
    static final int SETTLE = 1;
    static final int FORGET = 2;
    /** The window has it decoded. */
    static final int OTHER = 3;

    private static final Input.Kind[] INPUT_KINDS = Input.Kind.values();

    final RecordWindow window;

    int type;
    long attachment;
    /** The number of the mail that it consumes or settles, or a mark. */
    long seq;
    // A sender or a timer.
    int keyFrom;
    int keyEnd;
    int keyHash;

    // The rest is a turn's.
    long turn;
    int inputKind;
    /** Its mail may not have been saved yet, and these two are for the lane check. */
    boolean unsaved;

    long prev;
    long vouched;

    int actionsFrom;
    int actionsEnd;
    int firstAction;
    int actionCount;
    /** Whether each action is a put, a patch, a timer, a note or a send, and was read in place. */
    boolean plain;
    // For reading ahead: the places among its actions of a put or a patch, and of a send, or -1.
    int write;
    int send;

    ParsedRecord(RecordWindow window) {
        this.window = window;
    }

    /** Passes over its key, and says whether that is printable ASCII. Other text is decoded, since it may not be well-formed. */
    boolean readKey(In in) {
        keyFrom = in.skipBytes();
        keyEnd = in.position();
        keyHash = Name.hash(in.array(), keyFrom, keyEnd);
        return Name.isPlain(in.array(), keyFrom, keyEnd);
    }

    /** Valid until this is next called on any record of its window. */
    Name key() {
        return window.key.set(window.bytes, keyFrom, keyEnd, keyHash);
    }

    Input.Kind inputKind() {
        return INPUT_KINDS[inputKind];
    }

    ParsedAction action(int index) {
        return window.action(firstAction + index);
    }

    /** For rare paths. */
    Input input() {
        return new Input(inputKind(), key().toString(), seq);
    }

    /** For rare paths. It borrows from the window. */
    HostFrame.Turned frame() {
        In in = new In(window.bytes, actionsFrom, actionsEnd - actionsFrom);
        return new HostFrame.Turned(attachment, turn, input(), Actions.borrow(in, new ActionReader()));
    }
}
