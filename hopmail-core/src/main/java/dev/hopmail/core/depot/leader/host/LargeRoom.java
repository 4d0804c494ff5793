package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.LinkedHashMap;
import java.util.Map;

/** Lets hosts send their large turns and readings a few at a time. Until it is applied, each takes several times its size. */
public final class LargeRoom {
    /** One that takes longer to arrive is on a thin line. It gives up its place, but still counts against the budget. */
    private static final long SLOW_NANOS = 5_000_000_000L;

    private record Grant(long bytes, long nanos) {}

    private final GroupContext<?> context;
    private final Map<Uplinks.Uplink, Long> asked = new LinkedHashMap<>();
    private final Map<Uplinks.Uplink, Grant> granted = new LinkedHashMap<>();
    private long uncommitted;

    public LargeRoom(GroupContext<?> context) {
        this.context = context;
    }

    public void ask(Uplinks.Uplink uplink, long bytes) {
        asked.put(uplink, Math.clamp(bytes, 0L, (long) uplink.link.peer().role().mostFrameBytes()));
        review();
    }

    /** A large frame has come from that host, and whatever it leads to has been proposed. */
    public void arrived(Uplinks.Uplink uplink) {
        Grant used = granted.remove(uplink);
        if (used != null) {
            uncommitted += used.bytes();
            context.afterCommit(() -> {
                uncommitted -= used.bytes();
                review();
            });
        }
    }

    /** In the order of asking. A host that has yet to use its last grant waits, so a thin line holds only one. */
    public void review() {
        if (asked.isEmpty() && granted.isEmpty()) {
            return;
        }
        asked.keySet().removeIf(uplink -> !uplink.open);
        granted.keySet().removeIf(uplink -> !uplink.open);
        for (var asks = asked.entrySet().iterator(); asks.hasNext(); ) {
            Map.Entry<Uplinks.Uplink, Long> ask = asks.next();
            if (granted.containsKey(ask.getKey())) {
                continue;
            } else if (!fits(ask.getValue())) {
                return;
            }
            granted.put(ask.getKey(), new Grant(ask.getValue(), context.env().nanos()));
            ask.getKey().link.send(new DepotFrame.Room());
            asks.remove();
        }
    }

    private boolean fits(long bytes) {
        long now = context.env().nanos();
        long quick = uncommitted;
        long all = uncommitted;
        for (Grant grant : granted.values()) {
            quick += now - grant.nanos() < SLOW_NANOS ? grant.bytes() : 0;
            all += grant.bytes();
        }
        long room = context.headroom().transit();
        return all == 0
                || all + bytes <= room
                || ((quick == 0 || quick + bytes <= room)
                        && all + bytes <= context.headroom().left());
    }
}
