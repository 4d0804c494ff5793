package dev.hopmail.core.uplink;

/**
 * Where the parts of one encoded action lie, as an {@link ActionReader} found them. It holds only numbers, so that it can
 * be filled again and again at no cost to the collector.
 */
public final class ParsedAction {

    public int start;
    public int end;
    public int nameFrom;
    public int nameEnd;
    /** The hash of a key, a timer's name or a receiver. */
    public int nameHash;
    /** A patch's, or the length that an edit leaves. */
    public int offset;
    // A value, a patch, a note, or a payload's bytes.
    public int dataFrom;
    public int dataLength;
    /** That of a send's letter. */
    public int footprint;

    int kind;

    public ActionReader.Kind kind() {
        return ActionReader.KINDS[kind];
    }

    /** A send's content starts where its name ends, and ends before the byte that says that it has no spawn. */
    public int contentEnd() {
        return end - 1;
    }
}
