package dev.hopmail.api;

/** Every limit that a user can meet, and the checks that name them. */
public final class Limits {
    public static final int NAME_CHARS = 200;
    public static final int MESSAGE_BYTES = 4 << 20;
    public static final int STATE_BYTES = 64 << 20;
    /** The servers' memory that one agent may take for its unfinished effects. */
    public static final int AGENT_BYTES = 256 << 20;

    /** What one turn may write, send and record. */
    public static final int TURN_BYTES = 24 << 20;
    /** With {@link #MAILBOX_MESSAGES}, the size at which a running agent's mailbox makes its senders wait. */
    public static final int QUEUE_BYTES = 32 << 20;

    public static final int MAILBOX_MESSAGES = 20_000;
    /** What one turn may send to one receiver, and what a client's sender may have waiting for one. */
    public static final int OUTBOX_MESSAGES = 20_000;

    /** The value of one {@link Turn#emit}. */
    public static final int EMIT_BYTES = 64 << 10;

    /** Each {@link Turn#ask} of an agent counts as one, until its turn has ended. */
    public static final int TIMERS = 10_000;

    /** The name of a {@link Step}. */
    @NeedsLevel(8)
    public static final int STEP_CHARS = 50;

    /** Unfinished effects. */
    public static final int EFFECTS = 10_000;
    /** Outside senders with an open lane to one agent. */
    public static final int OUTSIDE_LANES = 4_096;

    /** The lanes to an agent that each client may have even past {@link #OUTSIDE_LANES}, so that none can shut out another. */
    public static final int RESERVED_LANES = 256;
    /** The sources whose positions one agent keeps. Each client may have {@link #RESERVED_LANES} even past that. */
    public static final int SOURCES = 4_096;

    /** The boots or epochs of one source that an agent keeps. */
    @NeedsLevel(8)
    public static final int EPOCHS = 4_096;

    /** Those of all its sources. Each source may have {@link #RESERVED_EPOCHS} even past that. */
    @NeedsLevel(8)
    public static final int AGENTS_EPOCHS = 65_536;

    @NeedsLevel(8)
    public static final int RESERVED_EPOCHS = 16;

    /** The gaps of one source that an agent keeps exactly. Among earlier ones, it cannot tell whether it had a record. */
    @NeedsLevel(8)
    public static final int SOURCE_GAPS = 4_096;

    /** The length of a boot's id. */
    @NeedsLevel(8)
    public static final int BOOT_CHARS = 64;

    /** The latest numbers for which an outside lane remembers a digest and a reply. */
    public static final int LANE_WINDOW = 256;

    /** The latest skipped messages that an agent keeps, within {@link #SKIPPED_BYTES}. */
    public static final int SKIPPED_MESSAGES = 32;

    public static final int SKIPPED_BYTES = 8 << 20;

    /** An outcome's detail. A longer one is cut, and ends with {@link #CUT}. */
    public static final int DETAIL_CHARS = 2_000;

    public static final String CUT = " [cut short]";

    /** The tags that one filter of agents may name. */
    public static final int FILTER_TAGS = 8;
    /** A broadcast's message. */
    public static final int BROADCAST_BYTES = 16 << 10;

    public static final int HOST_LABELS = 64;
    /** The devices that one host's local connectors may name. */
    public static final int HOST_DEVICES = 4_096;
    /** The different filters by which one turn may list hosts. */
    public static final int HOST_FILTERS = 256;

    private Limits() {}

    /** Fits an outcome's detail into its limit. */
    public static String shortenDetail(String detail) {
        if (detail.length() <= DETAIL_CHARS) {
            return detail;
        }
        int end = DETAIL_CHARS - CUT.length();
        return detail.substring(0, Character.isLowSurrogate(detail.charAt(end)) ? end - 1 : end) + CUT;
    }

    /** Checks the name of an agent or a sender, and returns it. */
    public static String checkName(String what, String name) {
        checkText(what, name);
        if (name.charAt(0) == '@') {
            throw new IllegalArgumentException(
                    what + " name must not start with @, which marks outside senders: " + name);
        }
        return name;
    }

    /** Checks the name of a key, timer, device, type or host, and returns it. */
    public static String checkText(String what, String name) {
        if (name.isEmpty() || name.length() > NAME_CHARS) {
            throw new IllegalArgumentException(
                    what + " name must have 1 to " + NAME_CHARS + " characters, not " + name.length());
        }
        for (int i = 0; i < name.length(); ) {
            int point = name.codePointAt(i);
            if (Character.isISOControl(point) || Character.getType(point) == Character.SURROGATE) {
                throw new IllegalArgumentException(what + " name has an unprintable character at position " + (i + 1));
            }
            i += Character.charCount(point);
        }
        return name;
    }

    /** Checks the size of a message, a timer's payload or a command, and returns it. */
    public static Payload checkSize(Payload payload) {
        if (payload.bytes().length > MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "a message of " + payload.bytes().length + " bytes is over the limit of " + MESSAGE_BYTES);
        }
        if (payload.kind().length() > NAME_CHARS) {
            throw new IllegalArgumentException("a message's kind is over the limit of " + NAME_CHARS + " characters");
        }
        return payload;
    }
}
