package dev.hopmail.core.depot.leader.admission;

import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.Hold;
import dev.hopmail.core.depot.leader.host.Holds;
import dev.hopmail.core.depot.leader.host.MailboxRoom;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.uplink.Action;
import java.util.List;

/**
 * Mailboxes that are too short to spill, and whose agents are not taking mail. A letter to one stays in the heap, so a backlog that
 * is passed on from disk to thousands of them would overrun it.
 */
final class IdleMailboxes {
    /** For each agent and shortage, so that a few absent neighbours hold up nobody when others have filled the heap. */
    private static final int FREE_LETTERS = 64;

    private final DepotState state;
    private final MemoryGuard memory;
    private final SpillDisk disk;

    IdleMailboxes(DepotState state, MemoryGuard memory, SpillDisk disk) {
        this.state = state;
        this.memory = memory;
        this.disk = disk;
    }

    /** The receiver of each letter that a turn sends to such a mailbox. None counts until the heap is nearly full. */
    List<String> writtenBy(List<Action> actions) {
        if (memory.lastHeapRoom() >= 0) {
            return List.of();
        }
        return actions.stream()
                .filter(Action.Send.class::isInstance)
                .map(send -> ((Action.Send) send).receiver())
                .filter(this::isIdle)
                .toList();
    }

    /** Notes a turn that has been admitted. */
    void count(Hold turn, int shortage) {
        Holds own = AgentSession.of(turn.agent()).holds();
        own.idleLetters = sentIn(shortage, own) + turn.idleReceivers().size();
        own.idleShortage = shortage;
    }

    private static int sentIn(int shortage, Holds own) {
        return own.idleShortage == shortage ? own.idleLetters : 0;
    }

    boolean fits(Hold hold, int shortage, long margin) {
        return sentIn(shortage, AgentSession.of(hold.agent()).holds()) < FREE_LETTERS
                || memory.lastHeapRoom() >= margin
                || hold.idleReceivers().stream().noneMatch(this::isIdle);
    }

    /** One that waits only to send does not count, or two such agents would wait for each other. */
    private boolean isIdle(String name) {
        Resident agent = state.agent(name);
        if (agent == null
                || agent.ended
                || agent.mailbox().footprint() >= disk.sizes().longBytes()) {
            return false;
        }
        AgentSession stay = AgentSession.of(agent);
        Hold hold = stay.hold();
        return MailboxRoom.isAbsent(agent, stay)
                || (hold != null
                        && !hold.timer()
                        && hold.state() > 0
                        && hold.idleReceivers().isEmpty());
    }
}
