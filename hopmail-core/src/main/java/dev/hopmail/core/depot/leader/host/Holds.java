package dev.hopmail.core.depot.leader.host;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What {@code HeldTurns} keeps for an agent whose turns it has had to measure. */
public final class Holds {
    /** Its turn that waits for room. */
    @Nullable
    public Hold hold;
    /** The last attachment on which a turn was held, which fences the turns behind that. */
    public long heldAttachment;

    /** Not null while a timer of its waits for room. */
    @Nullable
    public Overtaking overtaking;

    // These are for Passes.
    public Passes.@Nullable Pass pass;
    long passAtNanos;
    /** Those whose messages have had to wait, since it had that many turns. */
    final Set<String> waitingSenders = new HashSet<>();

    long turnsThen;
    /** Whether the message that waits is another than its oldest. */
    boolean heldInPass;
    /** The least footprint that its mailbox has had during this wait. */
    public long leastMailbox = Long.MAX_VALUE;
    /** How late its held timers must be for their next pass. */
    long timerLateMicros;

    /** When its last held turn may have the room that {@code GrowthPace} withholds. */
    public long waitEndNanos;
    /** Whether its servers have reserved room for its last held turn. */
    public boolean reserved;

    /** How much growth it has waited for, and not yet had. */
    public long awaitedBytes;
    /** The shortage of memory in which it last grew, and its size when that began. */
    public int shortage;

    public long footprintBeforeShortage;
    /** How many letters it has sent to {@code IdleMailboxes}, and in which shortage. */
    public int idleLetters;

    public int idleShortage;

    /** What its turns that are still on their way through the log will add to its waiting mail. */
    public long uncommittedMail;
}
