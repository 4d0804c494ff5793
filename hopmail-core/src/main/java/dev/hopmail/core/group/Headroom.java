package dev.hopmail.core.group;

import dev.hopmail.core.node.BytePool;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.MemoryBudget;
import dev.hopmail.core.node.RoomLedger;
import dev.hopmail.core.node.SpillDisk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * How far a group may still grow. Every member holds what its leader accepts, so the answer is that of the member whose
 * server has least room. See journal/memory-budget.md.
 */
public final class Headroom {
    private static final long REPORT_NANOS = 2_000_000_000L;
    private static final long LEAST_TRANSIT_BYTES = 16 << 20;

    /** So that one disk which something else has filled does not hold back a group with next to no backlog. */
    private static final long LEAST_QUOTA_BYTES = 256 << 20;

    /** {@code ownThen} is what this member would have reported at that time. */
    private record Heard(GroupFrame.MemoryUse use, GroupFrame.MemoryUse ownThen, long nanos) {}

    /** A server's heap. {@code others} is all that it holds beyond what this member does. */
    private record Heap(long budget, long others) {}

    private final GroupContext<?> context;
    private final MemoryBudget budget;
    private final LongSupplier held;
    private final Map<String, Heard> heard = new HashMap<>();
    private final DiskRoom disk;
    private final Claims claims;
    private GroupFrame.MemoryUse own;
    private GroupFrame.MemoryUse reported;
    private Heap tightest;
    private String tightestServer = "";
    private long excess;
    private long reportAt;

    /** Those give what this member holds, and what it has proposed. */
    public Headroom(GroupContext<?> context, MemoryBudget budget, LongSupplier applied, LongSupplier proposed) {
        this.context = context;
        this.budget = budget;
        this.held = () -> applied.getAsLong() + proposed.getAsLong();
        this.disk = new DiskRoom(proposed);
        this.own = new GroupFrame.MemoryUse(budget.bytes(), 0, 0, disk.quota(), 0, 0);
        this.reported = own;
        this.tightest = new Heap(budget.bytes(), 0);
        this.reportAt = context.env().nanos();
        this.claims = new Claims(context, budget.ledger(), this::freeHere);
    }

    /** What this server could still give to agents that grow or hop in. */
    private RoomLedger.Room freeHere() {
        return new RoomLedger.Room(
                spare(new Heap(own.budget(), own.others())) - own.own(), own.diskQuota() / 8 * 7 - own.diskUsed());
    }

    public Claims claims() {
        return claims;
    }

    /** A report of the server's former process may come late. Its clock may have been set back too, so none rules for long. */
    void heard(String server, GroupFrame.MemoryUse use) {
        long now = context.env().nanos();
        Heard last = heard.get(server);
        if (last == null || use.micros() >= last.use().micros() || now - last.nanos() >= 3 * REPORT_NANOS) {
            heard.put(server, new Heard(use, own, now));
        }
    }

    void tick(BiConsumer<String, Frame> send) {
        claims.tick(send);
        long now = context.env().nanos();
        List<String> members = context.topology().members(context.group());
        long mine = held.getAsLong();
        // Each server has the map, whichever groups it runs.
        budget.report(Link.SUPERVISOR, context.topology().footprint());
        SpillDisk spill = context.env().spill();
        // It takes from the quota, and so leaves the least one. As use, it would hold work back for good.
        long kept = spill.keptBytes();
        own = new GroupFrame.MemoryUse(
                budget.bytes(),
                budget.report(context.group(), mine),
                mine,
                Math.clamp(
                        spill.quotaBytes() - kept, Math.min(LEAST_QUOTA_BYTES, budget.bytes() / 4), Long.MAX_VALUE / 2),
                Math.max(0, spill.usedBytes() - kept),
                context.env().micros());
        boolean report = now - reportAt >= 0
                || Math.abs(own.others() - reported.others()) + Math.abs(mine - reported.own()) > budget.bytes() / 64
                || Math.abs(own.diskUsed() - reported.diskUsed()) > own.diskQuota() / 64;
        if (report) {
            reportAt = now + REPORT_NANOS;
            reported = own;
        }
        disk.reset(context.server(), own.diskQuota(), own.diskUsed());
        tightest = new Heap(own.budget(), own.others());
        tightestServer = context.server();
        excess = 0;
        for (String member : members) {
            if (!member.equals(context.server())) {
                if (report) {
                    send.accept(member, own);
                }
                consider(member, now);
            }
        }
    }

    private void consider(String member, long now) {
        Heard last = heard.get(member);
        long announced = context.leading() ? announcedOn(member) : 0;
        if (last == null && announced == 0) {
            return;
        }
        long others = 0;
        long more = 0;
        if (last != null) {
            GroupFrame.MemoryUse said = last.use();
            // A server that is down must be able to come back. What it would hold by now is judged by this one.
            boolean fresh = now - last.nanos() < 3 * REPORT_NANOS;
            more = fresh ? Math.max(0, said.own() - last.ownThen().own()) : 0;
            others = fresh ? said.others() + more : Math.min(said.others(), own.others());
            // Each server compacts its file when it will, so room that this one has freed says nothing of a running
            // one.
            long grown = own.diskUsed() - last.ownThen().diskUsed();
            disk.consider(member, said.diskQuota(), said.diskUsed() + (fresh ? Math.max(0, grown) : grown));
        }
        Heap use = new Heap(last == null ? own.budget() : last.use().budget(), Math.max(others, announced));
        if (spare(use) < spare(tightest)) {
            tightest = use;
            tightestServer = member;
            excess = more;
        }
    }

    /**
     * What that server's other depots hold by their leaders' word, which it cannot know while it is down or behind. It is 0 if they
     * are all on this server too, whose own count then covers them.
     */
    private long announcedOn(String member) {
        long here = 0;
        long elsewhere = 0;
        for (int depot : context.topology().depotsOn(member)) {
            if (depot == context.group()) {
                continue;
            }
            if (context.topology().members(depot).contains(context.server())) {
                here += budget.heldBy(depot);
            } else {
                elsewhere += context.grantFrom(depot).held();
            }
        }
        return elsewhere == 0 ? 0 : here + elsewhere;
    }

    /** That member's share of what its server keeps for log entries. Until it has said, its budget is taken to be this one's. */
    long logBytes(String member) {
        Heard last = heard.get(member);
        long serverBytes =
                MemoryBudget.logBytes(last == null ? own.budget() : last.use().budget());
        return serverBytes / Math.max(1, context.topology().groupsOn(member));
    }

    /** Whether this server has only a sixteenth of its budget left, once each of its members has applied one more step of its log. */
    boolean nearlyFull() {
        long steps = MemoryBudget.logBytes(own.budget()) / 8;
        return own.others() + held.getAsLong() + steps > own.budget() / 16 * 15;
    }

    /** In steps, since each change is announced. */
    public long roughlyHeld() {
        long step = Math.max(1, budget() / 64);
        return held.getAsLong() / step * step;
    }

    private static long spare(Heap use) {
        return use.budget() / 4 * 3 - use.others();
    }

    /** What is left of three quarters of the budget, which anyone may use. Negative while memory is short. */
    public long spare() {
        return spare(tightest) - held.getAsLong();
    }

    /** What is left of the whole budget. */
    public long left() {
        return tightest.budget() - tightest.others() - held.getAsLong();
    }

    /** What the member with least room holds beyond what this one does, as it must if it cannot spill. */
    public long excess() {
        return excess;
    }

    /** How much mail may be added before only one such part is left of the heap's budget, or of the disk's quota. */
    public long roomAbove(int part) {
        return Math.min(left() - budget() / part, disk.roomAbove(part));
    }

    public DiskRoom disk() {
        return disk;
    }

    /** The server whose heap has least room. */
    public String tightestServer() {
        return tightestServer;
    }

    /** What may be on its way at once, for each kind of copy. Each takes several times its size, at both ends. */
    public long transit() {
        return Math.min(LEAST_TRANSIT_BYTES, budget() / 8) + Math.max(0, spare()) / 8;
    }

    /** What other groups may have on the way to this one. Like hints, it lies in the part of the heap that the budget leaves over. */
    public long inboundBytes() {
        int depots = Math.max(1, context.topology().depotsOn(context.server()).size());
        return Math.clamp(budget() / 8 / depots, 1 << 20, 64 << 20);
    }

    /** This server's. */
    public BytePool pool() {
        return budget.pool();
    }

    public long budget() {
        return tightest.budget();
    }

    /** For a refusal or an alert. */
    public String shortage() {
        return tightestServer + " is short of memory, with " + ((budget() - left()) >> 20) + " MiB of its budget of "
                + (budget() >> 20) + " MiB in use";
    }
}
