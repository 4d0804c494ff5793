package dev.hopmail.core.depot.leader.admission;

import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.BytePool;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Lets hosts send their large turns and readings a few at a time. Until it is applied, each takes several times its size. */
public final class LargeRoom {
    /** One that takes longer to arrive is on a thin line. It gives up its place, but still counts against the budget. */
    private static final long SLOW_NANOS = 5_000_000_000L;

    /** One frame's room, which it leases from the server's pool. */
    private static final class Claim {
        final long bytes;
        long grantedAt;

        Claim(long bytes) {
            this.bytes = bytes;
        }
    }

    private final GroupContext<?> context;
    private final BytePool.Account account;
    private final Map<Uplinks.Uplink, Claim> asked = new LinkedHashMap<>();
    private final Map<Uplinks.Uplink, Claim> granted = new LinkedHashMap<>();
    private final List<Claim> uncommitted = new ArrayList<>();

    public LargeRoom(GroupContext<?> context) {
        this.context = context;
        this.account = context.headroom().pool().account("turns");
    }

    public void ask(Uplinks.Uplink uplink, long bytes) {
        asked.put(uplink, new Claim(Math.clamp(bytes, 0L, (long)
                uplink.link.peer().role().mostFrameBytes())));
        review();
    }

    /** A large frame has come from that host, and whatever it leads to has been proposed. */
    public void arrived(Uplinks.Uplink uplink) {
        Claim used = granted.remove(uplink);
        if (used != null) {
            uncommitted.add(used);
            context.afterCommit(() -> {
                uncommitted.remove(used);
                account.release(used);
                review();
            });
        }
    }

    /** In the order of asking. A host that has yet to use its last grant waits, so a thin line holds only one. */
    public void review() {
        uncommitted.forEach(this::enter);
        if (asked.isEmpty() && granted.isEmpty()) {
            return;
        }
        asked.entrySet().removeIf(this::leaveIfClosed);
        granted.entrySet().removeIf(this::leaveIfClosed);
        for (var asks = asked.entrySet().iterator(); asks.hasNext(); ) {
            Map.Entry<Uplinks.Uplink, Claim> ask = asks.next();
            Claim claim = ask.getValue();
            if (granted.containsKey(ask.getKey())) {
                continue;
            } else if (!fits(claim.bytes) || !enter(claim)) {
                return;
            }
            claim.grantedAt = context.env().nanos();
            granted.put(ask.getKey(), claim);
            ask.getKey().link.send(new DepotFrame.Room());
            asks.remove();
        }
    }

    private boolean enter(Claim claim) {
        return account.lease(
                claim, claim.bytes, context.headroom().transit(), context.env().nanos());
    }

    private boolean leaveIfClosed(Map.Entry<Uplinks.Uplink, Claim> claim) {
        if (!claim.getKey().open) {
            account.release(claim.getValue());
        }
        return !claim.getKey().open;
    }

    private boolean fits(long bytes) {
        long now = context.env().nanos();
        long quick = uncommitted.stream().mapToLong(claim -> claim.bytes).sum();
        long all = quick;
        for (Claim grant : granted.values()) {
            quick += now - grant.grantedAt < SLOW_NANOS ? grant.bytes : 0;
            all += grant.bytes;
        }
        long room = context.headroom().transit();
        return all == 0
                || all + bytes <= room
                || ((quick == 0 || quick + bytes <= room)
                        && all + bytes <= context.headroom().left());
    }
}
