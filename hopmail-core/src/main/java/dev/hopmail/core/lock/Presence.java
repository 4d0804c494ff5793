package dev.hopmail.core.lock;

import dev.hopmail.core.node.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * The roster's note of the process that last had a host's session. In a backup it names the only witness of what that host
 * sent after the cut. No disk is one: a sound disk, a read-only one and an older copy can hold the same bits.
 *
 * @param era the one in which it was noted
 * @param session the latest of the process's sessions that this roster has heard of
 * @param aloneSince the session before which another process had the host's name
 */
public record Presence(long era, long token, long session, long aloneSince) {
    /** What follows {@code before} once the roster has heard from that process. */
    public static Presence after(@Nullable Presence before, Presence heard) {
        if (before == null) {
            return heard;
        }
        Invariant.atMost("a host's presence never goes back to an earlier era", before.era, heard.era);
        if (before.token == heard.token) {
            return new Presence(heard.era, heard.token, Math.max(before.session, heard.session), before.aloneSince);
        }
        // A process that only a restore has brought back to mind has taken the name from nobody.
        return before.era == heard.era ? new Presence(heard.era, heard.token, heard.session, heard.session) : heard;
    }

    public static Presence of(Claim claim, long era) {
        return new Presence(era, claim.token(), claim.session(), 0);
    }

    /** Whether it names that process, and no other is known to have had the name since. */
    public boolean vouchesFor(Claim claim) {
        return token == claim.token() && claim.aloneSince() <= session;
    }
}
