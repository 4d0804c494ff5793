package dev.hopmail.core.group;

import dev.hopmail.core.node.FailoverHistory;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.RoomLedger;
import dev.hopmail.core.node.RoomLedger.Room;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Reserves much room on the servers that own it. Reports of free room come late, so leaders that went by those alone would all take
 * the same. A leader asks each member of the group that is to grow, and the member asks its server's {@link RoomLedger}.
 */
public final class Claims {
    public static final int LEVEL = 7;

    /** After this a majority will do, so that a server which is down holds up nothing. */
    private static final long PATIENCE_NANOS = 1_000_000_000;

    private static final long REPEAT_NANOS = 500_000_000;
    /** Until every member has applied what was taken, and counts it by itself. */
    private static final long LINGER_NANOS = 2_000_000_000;

    private record Key(int group, String agent) {}

    private static final class Claim {
        final Set<String> grantedBy = new HashSet<>();
        Room room = Room.NONE;
        boolean held;
        /** Those who granted it have yet to hear that another did not. */
        boolean refused;
        /** Its room has been taken, so it stands for no more. */
        boolean spent;
        /** 0 while it rests after a refusal. */
        long round;

        long askedAt;
        long sendAt;
        long endAt;

        Claim(long now) {
            sendAt = now;
        }
    }

    private final GroupContext<?> context;
    private final RoomLedger ledger;
    private final Supplier<Room> free;
    private final Map<Key, Claim> claims = new LinkedHashMap<>();
    private long rounds;

    Claims(GroupContext<?> context, RoomLedger ledger, Supplier<Room> free) {
        this.context = context;
        this.ledger = ledger;
        this.free = free;
    }

    /** Whether that room is reserved for the agent. If not it is asked for, and the caller must come again. */
    public boolean has(int group, String agent, Room room) {
        return has(group, agent, room, 0);
    }

    /** The same, but once reserved it is kept that long, unless {@link #taken} ends it sooner */
    public boolean has(int group, String agent, Room room, long useNanos) {

        Key key = new Key(group, agent);
        claims.computeIfPresent(key, (_, earlier) -> earlier.spent ? null : earlier);
        Claim claim = renew(key, room);
        claim.endAt += claim.held ? useNanos : 0;
        return claim.held;
    }

    /** Keeps room for a parcel that has left, whoever let it go. The caller must repeat this until it has landed. */
    public void keep(int group, String agent, Room room) {

        Claim claim = renew(new Key(group, agent), room);
        claim.held = true;
        claim.spent = true;
    }

    /** The agent has had what it wanted of its room. */
    public void taken(int group, String agent) {
        Claim claim = claims.get(new Key(group, agent));
        if (claim != null) {
            claim.spent = true;
            claim.endAt = context.env().nanos() + LINGER_NANOS;
        }
    }

    private Claim renew(Key key, Room room) {
        long now = context.env().nanos();
        Claim claim = claims.computeIfAbsent(key, _ -> new Claim(now));
        claim.room = room;
        claim.endAt = now + LINGER_NANOS;
        return claim;
    }

    public void receive(String server, int group, ClaimFrame frame, Consumer<ClaimFrame> reply) {
        long now = context.env().nanos();
        switch (frame) {
            case ClaimFrame.Ask(String agent, long round, Room room) ->
                reply.accept(new ClaimFrame.Reply(
                        agent, round, ledger.claim(context.group(), agent, room, free.get(), now)));
            case ClaimFrame.Keep(String agent, Room room) -> {
                ledger.note(context.group(), agent, room, now);
                // A link that goes unanswered is closed.
                reply.accept(new ClaimFrame.Reply(agent, -1, true));
            }
            case ClaimFrame.Reply answer -> replied(server, new Key(group, answer.agent()), answer, now);
        }
    }

    private void replied(String server, Key key, ClaimFrame.Reply answer, long now) {
        Claim claim = claims.get(key);
        if (claim == null || claim.held || claim.round != answer.round()) {
            return;
        }
        if (answer.granted()) {
            claim.grantedBy.add(server);
            List<String> members = context.topology().members(key.group);
            // After a failover, one site's members are no majority, and the other site may be gone.
            FailoverHistory history = context.env().eras().failovers().history();
            boolean overdue = now - claim.askedAt >= PATIENCE_NANOS;
            String site = overdue ? history.lastSurvivor() : history.alone();
            claim.held = claim.grantedBy.containsAll(context.topology().sites().at(site, members))
                    || (overdue && 2 * claim.grantedBy.size() > members.size());
        } else {
            claim.round = 0;
            claim.grantedBy.clear();
            // At random, or two that each had some of the servers would refuse each other for ever.
            claim.sendAt = now + context.env().random().nextLong(REPEAT_NANOS / 2, 2 * REPEAT_NANOS);
            claim.refused = true;
        }
    }

    private void tell(int group, ClaimFrame frame, BiConsumer<String, Frame> toFellow) {
        if (group != context.group()) {
            context.tellMembers(group, frame);
            return;
        }
        for (String member : context.topology().members(group)) {
            if (member.equals(context.server())) {
                tellSelf(frame);
            } else {
                toFellow.accept(member, frame);
            }
        }
    }

    private void tellSelf(ClaimFrame frame) {
        receive(context.server(), context.group(), frame, this::tellSelf);
    }

    void tick(BiConsumer<String, Frame> toFellow) {
        if (claims.isEmpty()) {
            return;
        }
        long now = context.env().nanos();
        for (var all = claims.entrySet().iterator(); all.hasNext(); ) {
            Map.Entry<Key, Claim> each = all.next();
            Key key = each.getKey();
            Claim claim = each.getValue();
            boolean over = now - claim.endAt >= 0;
            if (over || claim.refused) {
                claim.refused = false;
                tell(key.group, new ClaimFrame.Keep(key.agent, Room.NONE), toFellow);
            } else if (now - claim.sendAt >= 0) {
                tell(key.group, repeat(key, claim, now), toFellow);
            }
            if (over) {
                all.remove();
            }
        }
    }

    private ClaimFrame repeat(Key key, Claim claim, long now) {
        claim.sendAt = now + REPEAT_NANOS;
        if (claim.round == 0) {
            claim.round = ++rounds;
            claim.askedAt = now;
        }
        return claim.held
                ? new ClaimFrame.Keep(key.agent, claim.room)
                : new ClaimFrame.Ask(key.agent, claim.round, claim.room);
    }
}
