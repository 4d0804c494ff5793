package dev.hopmail.core.uplink;

import dev.hopmail.api.Limits;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.store.FrameCopy;
import dev.hopmail.core.store.Name;
import org.jspecify.annotations.Nullable;

/** A {@link HostFrame.Turned}, read in place. */
public final class TurnBytes extends FrameCopy {
    private static final Input.Kind[] KINDS = Input.Kind.values();

    private final ActionReader reader;
    private final Name key = new Name();
    /** Only for what it has found, since its bytes were the link's. */
    private final Actions.Encoded actions = new Actions.Encoded();

    private long attachment;
    private long number;
    private int kind;
    private long seq;
    private int actionsFrom;
    private boolean shortKey;
    private HostFrame.@Nullable Turned decoded;

    public TurnBytes(ActionReader reader) {
        this.reader = reader;
    }

    @Override
    protected void parse(In in) {
        decoded = null;
        attachment = in.readLong();
        number = in.readLong();
        kind = in.readOrdinal(KINDS.length);
        int keyFrom = in.position();
        readName(in, key);
        shortKey = in.position() - keyFrom <= Limits.NAME_CHARS;
        seq = in.readLong();
        actionsFrom = offset(in);
        actions.scan(in, reader);
    }

    public long attachment() {
        return attachment;
    }

    /** Its place among its agent's turns. */
    public long number() {
        return number;
    }

    public Input.Kind kind() {
        return KINDS[kind];
    }

    /** Its input's sender or timer. */
    public Name key() {
        return key;
    }

    public long seq() {
        return seq;
    }

    public int actions() {
        return actions.count();
    }

    /** As {@link HostFrame.Turned#weight}. */
    public long weight() {
        return HostFrame.Turned.OVERHEAD + actions.weight();
    }

    /** Whether it is certain to be within every limit that a turn by itself can break. */
    public boolean plainAndSmall() {
        return shortKey && actions.plainAndSmall();
    }

    /** Whether its last action is a hop. */
    public boolean hops() {
        return actions.hops();
    }

    public void writeActions(Out out) {
        write(out, actionsFrom, length());
    }

    /** For rare paths. */
    public HostFrame.Turned decode() {
        if (decoded == null) {
            decoded = (HostFrame.Turned) decodeFrame();
        }
        return decoded;
    }
}
