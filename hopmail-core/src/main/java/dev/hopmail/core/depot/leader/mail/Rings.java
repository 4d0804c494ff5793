package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.api.Limits;
import dev.hopmail.core.depot.leader.host.HeldTurns;
import dev.hopmail.core.depot.leader.host.Stall;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.depot.state.Ring;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.store.Name;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds agents whose handlers all wait for room in their queues for each other, and gives each a {@link Ring} until its
 * mail has drained. A chain that ends at a paused or missing agent is no ring, and stays within its caps.
 */
final class Rings {
    private static final long REVIEW_NANOS = 250_000_000;
    private static final long PROBE_NANOS = 1_000_000_000;
    private static final long QUIET_NANOS = 1_000_000_000;
    // Beyond one handler's time. A ring may never drain, and other mail must have its turn.
    private static final long LONGEST_NANOS = 10_000_000_000L;
    private static final int REVIEWS_PER_TICK = 256;

    /** An agent that has a backlog or a ring. */
    private static final class Watch {
        /** Whose probes it has passed on since its own last, or their number would double wherever chains fork. */
        final Set<String> origins = new HashSet<>();

        long reviewedAt;
        long probedAt;
        long relievedAt;
        long busyAt;
        long turns;

        Watch(long now) {
            reviewedAt = now;
            probedAt = now;
            relievedAt = now;
            busyAt = now;
        }
    }

    private final GroupContext<DepotRecord> context;
    private final Router router;
    /** In the order of their last reviews. */
    private final SequencedMap<Resident, Watch> watched = new LinkedHashMap<>();

    Rings(GroupContext<DepotRecord> context, Router router) {
        this.context = context;
        this.router = router;
    }

    void watch(Resident agent) {
        watched.computeIfAbsent(agent, _ -> new Watch(context.env().nanos()));
    }

    void tick(long now) {
        for (int left = REVIEWS_PER_TICK; left > 0 && !watched.isEmpty(); left--) {
            Map.Entry<Resident, Watch> first = watched.firstEntry();
            Resident agent = first.getKey();
            Watch watch = first.getValue();
            if (now - watch.reviewedAt < REVIEW_NANOS) {
                return;
            }
            watched.remove(agent);
            if (agent.session != null && (agent.ring != null || agent.outbox().backlogged())) {
                watch.reviewedAt = now;
                watched.put(agent, watch);
                review(agent, watch, now);
            }
        }
    }

    private void review(Resident agent, Watch watch, long now) {
        Ring ring = agent.ring;
        if (ring == null) {
            watch.relievedAt = now;
        } else if (isOver(agent, ring, watch, now)) {
            context.propose(new DepotRecord.SetRing(agent.name, agent.incarnation, null));
        }
        List<ReceiverQueue> awaited = Stall.of(agent).awaited(context);
        if (now - watch.probedAt >= PROBE_NANOS) {
            watch.probedAt = now;
            watch.origins.clear();
            awaited.forEach(queue -> router.send(queue.receiver(), new Body.RingProbe(List.of(agent.name), false)));
        }
    }

    private boolean isOver(Resident agent, Ring ring, Watch watch, long now) {
        if (agent.turns != watch.turns
                || agent.waitsFor(ring.to())
                || agent.mailbox().hasAnyFrom(Name.of(ring.from()))) {
            watch.turns = agent.turns;
            watch.busyAt = now;
        }
        long longest = context.tuning().handlerMillis() * 1_000_000L + LONGEST_NANOS;
        return now - watch.busyAt > QUIET_NANOS
                || now - watch.relievedAt > longest
                || Math.abs(context.env().micros() - ring.micros()) > longest / 1_000;
    }

    void take(Resident agent, Body.RingProbe probe) {
        Watch watch = watched.get(agent);
        if (watch == null) {
            return;
        }
        List<String> members = probe.members();
        String origin = members.getFirst();
        if (probe.closed()) {
            relieve(agent, watch, members);
        } else if (origin.equals(agent.name)) {
            // All at once, or one would take up all the mail that the others go on to put into the ring.
            members.forEach(member -> router.send(member, new Body.RingProbe(members, true)));
        } else if (origin.compareTo(agent.name) < 0 && !members.contains(agent.name) && watch.origins.add(origin)) {
            // Only the probe of a ring's first name goes all the way.
            List<String> longer = new ArrayList<>(members);
            longer.add(agent.name);
            for (ReceiverQueue queue : Stall.of(agent).awaited(context)) {
                router.send(queue.receiver(), new Body.RingProbe(longer, false));
            }
        }
    }

    private void relieve(Resident agent, Watch watch, List<String> members) {
        int place = members.indexOf(agent.name);
        String from = members.get(Math.floorMod(place - 1, members.size()));
        String to = members.get((place + 1) % members.size());
        for (ReceiverQueue queue : Stall.of(agent).awaited(context)) {
            if (!queue.receiver().equals(to)) {
                continue;
            }
            String limit = limit(agent);
            int caps = limit == null ? oneCapMore(agent) : Math.max(agent.caps(), 2);
            Ring old = agent.ring;
            if (old == null || !old.equals(new Ring(from, to, caps, old.micros()))) {
                watch.relievedAt = context.env().nanos();
                Ring ring = new Ring(from, to, caps, context.env().micros());
                context.propose(new DepotRecord.SetRing(agent.name, agent.incarnation, ring));
            } else if (limit != null) {
                Stall.of(agent).noteRingLimit(limit);
            }
        }
    }

    /** Why it may have no more room, or null. Agents may multiply mail without end, so that stops well before memory is short. */
    private @Nullable String limit(Resident agent) {
        if (HeldTurns.outgrows(agent, 2L * Limits.QUEUE_BYTES)) {
            return "it nears the " + (Limits.AGENT_BYTES >> 20) + " MiB that one agent may hold";
        }
        return Stall.of(agent).multiplies()
                        && context.headroom().spare() < context.headroom().budget() / 4
                ? "over half of a server's memory budget is used"
                : null;
    }

    private static int oneCapMore(Resident agent) {
        long filled = agent.outbox().queues().stream()
                .mapToLong(queue -> Math.max(queue.size() / Limits.OUTBOX_MESSAGES, queue.bytes() / Limits.QUEUE_BYTES))
                .max()
                .orElse(0);
        return 1 + (int) Math.max(agent.caps(), filled);
    }
}
