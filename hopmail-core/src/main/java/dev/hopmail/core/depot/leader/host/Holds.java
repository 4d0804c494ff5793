package dev.hopmail.core.depot.leader.host;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What {@link HeldTurns} keeps for an agent whose turns it has had to measure. */
final class Holds {
    /** Its turn that waits for room. */
    @Nullable
    Hold hold;
    /** The last attachment on which a turn was held, which fences the turns behind that. */
    long heldAttachment;

    /** Not null while a timer of its waits for room. */
    @Nullable
    Overtaking overtaking;

    // These are for Passes.
    Passes.@Nullable Pass pass;
    long passAtNanos;
    /** Those whose messages have had to wait, since it had that many turns. */
    final Set<String> waitingSenders = new HashSet<>();

    long turnsThen;
    /** Whether the message that waits is another than its oldest. */
    boolean heldInPass;
    /** The least footprint that its mailbox has had during this wait. */
    long leastMailbox = Long.MAX_VALUE;
    /** How late its held timers must be for their next pass. */
    long timerLateMicros;

    /** When its last held turn may have the room that {@link GrowthPace} withholds. */
    long waitEndNanos;
    /** Whether its servers have reserved room for its last held turn. */
    boolean reserved;

    /** How much growth it has waited for, and not yet had. */
    long awaitedBytes;
    /** The shortage of memory in which it last grew, and its size when that began. */
    int shortage;

    long footprintBeforeShortage;
    /** How many letters it has sent to {@link IdleMailboxes}, and in which shortage. */
    int idleLetters;

    int idleShortage;

    /** What its turns that are still on their way through the log will add to its waiting mail. */
    long uncommittedMail;
}
