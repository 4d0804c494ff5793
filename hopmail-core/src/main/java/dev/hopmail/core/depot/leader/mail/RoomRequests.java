package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.api.Limits;
import dev.hopmail.core.depot.leader.admission.MemoryGuard;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.MailboxRoom;
import dev.hopmail.core.depot.leader.host.Reviewer;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.FirstMessage;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.core.store.Footprint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The depots that wait for room in a resident's mailbox, and the calls for more mail as it appears. Their senders are
 * their own business: see {@link Waitlists}.
 */
public final class RoomRequests implements Reviewer {
    /** What is called for leaves in one burst, and other mail would wait behind a large one. */
    private static final int MOST_MESSAGES = 128;

    private static final long EDGE_CALL_NANOS = 1_000_000_000;

    private record Asker(int group, String sender) {}

    /** The requests for one agent, and its calls so far. */
    private static final class Calls implements AgentSession.Part {
        final Map<Asker, Envelope> waiting = new LinkedHashMap<>();

        // Its turns, and the time, when mail was last called for it.
        long calledAtTurn;
        long calledAtNanos;
    }

    private final GroupContext<DepotRecord> context;
    private final Router router;
    private final MemoryGuard memory;

    public RoomRequests(GroupContext<DepotRecord> context, Router router, MemoryGuard memory) {
        this.memory = memory;
        this.context = context;
        this.router = router;
    }

    private static Calls calls(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        if (stay.roomCalls == null) {
            stay.roomCalls = new Calls();
        }
        return (Calls) stay.roomCalls;
    }

    public void take(Resident agent, Envelope envelope, Body.RoomRequest request) {
        calls(agent).waiting.put(new Asker(request.group(), request.sender()), envelope);
        var _ = review(agent);
    }

    public static boolean concerns(Resident agent) {
        return AgentSession.of(agent).roomCalls instanceof Calls calls && !calls.waiting.isEmpty();
    }

    /** Those who wait repeat their requests, so memory that is freed needs no event. */
    @Override
    public boolean polls(Resident agent) {
        return concerns(agent);
    }

    @Override
    public boolean review(Resident agent) {
        if (!concerns(agent) || !mostlyFree(agent)) {
            return false;
        }
        Map<Asker, Envelope> waiting = calls(agent).waiting;
        List<Asker> askers = waiting.keySet().stream()
                .filter(asker -> !FirstMessage.holdsBack(agent, asker.sender()))
                .toList();
        if (askers.isEmpty()) {
            return false;
        }
        // Mail called for at the very edge would itself make memory short, be refused, and be called for again.
        // An absent agent frees no disk, so it starts no such loop. Its mail would wait with no alert to say why.
        boolean fillsDisk = agent.attachment == 0 && context.headroom().spare() >= memory.margin();
        boolean isShort = memory.roomForNewWork() < (fillsDisk ? 0 : memory.margin())
                && !agent.mailbox().closed();
        if (isShort && !mayCallAtTheEdge(agent) && !memory.wouldConsume(agent)) {
            return false;
        }
        int parts = Math.max(waiting.size(), context.topology().depots().size());
        long free = MailboxRoom.free(agent);
        // An agent that still has plenty to do gains nothing from a full lot.
        int most = free < MailboxRoom.CAP / 2 ? MOST_MESSAGES / 2 : MOST_MESSAGES;
        int messages =
                Math.clamp((isShort ? memory.share() / Footprint.ENTRY : free / Limits.QUEUE_BYTES) / parts, 1, most);
        long bytes = Math.max(1, (isShort ? memory.share() : free / Limits.MAILBOX_MESSAGES) / parts);
        noteCall(agent);
        for (Asker asker : askers) {
            waiting.remove(asker);
            router.tell(
                    asker.group(),
                    new RouteFrame.Room(agent.name, asker.sender(), router.placeOf(agent), messages, bytes));
        }
        return true;
    }

    /** At the edge other senders' mail is let in, and may keep a busy agent's mailbox from ever being empty. */
    private boolean mayCallAtTheEdge(Resident agent) {
        Calls calls = calls(agent);
        return memory.roomForNewWork() >= 0
                && agent.turns != calls.calledAtTurn
                && context.env().nanos() - calls.calledAtNanos > EDGE_CALL_NANOS;
    }

    private void noteCall(Resident agent) {
        Calls calls = calls(agent);
        calls.calledAtTurn = agent.turns;
        calls.calledAtNanos = context.env().nanos();
    }

    /** Calls wait for a quarter of the mailbox, so that each is worth its trip and none is overtaken by other mail. */
    private static boolean mostlyFree(Resident agent) {
        return agent.mailbox().closed() || MailboxRoom.free(agent) > MailboxRoom.CAP / 4;
    }

    /** Sends the requests after an agent that has left. */
    public void follow(AgentSession ended) {
        if (ended.roomCalls instanceof Calls calls) {
            calls.waiting.values().forEach(router::route);
        }
    }
}
