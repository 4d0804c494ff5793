package dev.hopmail.core.roster;

import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Has the hosts fetch one staged bundle, and says when it should become active. It lives in the roster leader's memory. */
final class Rollout {
    private static final long ASK_NANOS = 500_000_000;
    /** How long a silent depot, or the slower half of the hosts, is waited for at least. */
    private static final long GRACE_NANOS = 5_000_000_000L;

    /** How long most of the fleet is waited for. After a power cut, hosts come back later than servers, with the old jar. */
    private static final long RETURN_NANOS = 20_000_000_000L;

    private static final long MOST_NANOS = 120_000_000_000L;

    private final GroupContext<RosterRecord> context;
    private final long version;
    private final long beganNanos;
    private final Map<Integer, RosterFrame.Fetched> answers = new HashMap<>();
    private long askedNanos;
    /** How long it took until half of the hosts had it. */
    private @Nullable Long halfNanos;

    Rollout(GroupContext<RosterRecord> context, long version) {
        this.context = context;
        this.version = version;
        this.beganNanos = context.env().nanos();
        this.askedNanos = beganNanos - ASK_NANOS;
    }

    long version() {
        return version;
    }

    void heard(int depot, RosterFrame.Fetched answer) {
        if (answer.version() == version) {
            answers.put(depot, answer);
        }
    }

    /** Gives the fleet's totals once the bundle is due. */
    RosterFrame.@Nullable Fetched tick() {
        long now = context.env().nanos();
        if (now - askedNanos < ASK_NANOS) {
            return null;
        }
        askedNanos = now;
        context.topology().depots().forEach(depot -> context.tellMembers(depot, new RosterFrame.Fetch(version)));
        long elapsed = now - beganNanos;
        if (answers.size() < context.topology().depots().size() && elapsed < GRACE_NANOS) {
            return null;
        }
        int ready =
                answers.values().stream().mapToInt(RosterFrame.Fetched::ready).sum();
        int live = answers.values().stream().mapToInt(RosterFrame.Fetched::live).sum();
        if (2 * live < context.topology().map().hosts().size() && elapsed < RETURN_NANOS) {
            return null;
        }
        if (halfNanos == null && 2 * ready >= live) {
            halfNanos = elapsed;
        }
        long patience = halfNanos == null ? MOST_NANOS : Math.min(MOST_NANOS, 2 * halfNanos + GRACE_NANOS);
        return ready == live || elapsed >= patience ? new RosterFrame.Fetched(version, ready, live) : null;
    }
}
