package dev.hopmail.client;

import dev.hopmail.api.NeedsLevel;
import java.time.Instant;

/**
 * An operator's order that no command may be sent to some devices. It never changes, and lasts until it is released.
 *
 * @param person who asked for it, in the caller's words
 * @param caller the name in the certificate that placed it
 * @param confined its caller may hold only in some regions, so it stops a shared connector's device only where its scope says
 */
public record Hold(
        String id,
        HoldScope scope,
        String person,
        String reason,
        String caller,
        Instant placed,
        @NeedsLevel(9) boolean confined) {
    /** The id of the hold on everything that each restore leaves. */
    public static final String RESTORE = "restore";

    /** How many a cluster may have at once. A few more may be placed on everything. */
    public static final int MOST = 2_000;

    /** The longest person or reason. */
    public static final int TEXT_CHARS = 200;

    /** One that is not confined. */
    public Hold(String id, HoldScope scope, String person, String reason, String caller, Instant placed) {
        this(id, scope, person, reason, caller, placed, false);
    }

    /** How the outcome of a command names it. */
    public String label() {
        return "hold " + id + " on " + scope.label() + " (" + person + ": " + reason + ")";
    }
}
