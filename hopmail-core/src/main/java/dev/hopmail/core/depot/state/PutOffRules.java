package dev.hopmail.core.depot.state;

import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Input;
import java.util.List;

/**
 * Which turns run only after a hop or a move that waits. This never decides which host a command is for, since its own
 * turn has bound it to {@link Binding#goal}. It lets a handler run on that host, and lets every hop end.
 */
final class PutOffRules {
    private PutOffRules() {}

    /** Before a turn commits. Says whether it must run again after the hop, and if so fences its copy. */
    static boolean putsOff(Rules rules, Resident agent, ParsedRecord turn) {
        // An arrival would be replaced by the next.
        if (turn.plain || agent.wantedHost.isEmpty() || turn.inputKind() == Input.Kind.ARRIVAL) {
            return false;
        }
        Input input = turn.input();
        List<Action> actions = turn.frame().actions().list();
        PutOff owed = agent.putOff != null && agent.putOff.stillOwed(agent) ? agent.putOff : null;
        boolean own = owed != null && owed.input().equals(input);
        // An agent that asks for its next hop as it arrives always has one waiting, and must still get its work done.
        boolean restless = owed != null && Binding.ownHopWaits(agent) && askedOnArrival(agent);
        boolean waits = (dropsErrand(agent, actions) && !(own && restless))
                || (!own && !restless && (commandsDestination(agent, actions) || prolongsWait(agent, actions)));
        if (waits) {
            agent.putOff = PutOff.of(agent, input);
            rules.events.turnFenced();
            rules.detach(agent);
            rules.events.putOff(agent);
        }
        return waits;
    }

    private static boolean askedOnArrival(Resident agent) {
        return agent.hopRequest != null && agent.hopRequest.askedBy() == Input.Kind.ARRIVAL;
    }

    /** A copy runs its mail before its timers, and that mail could put the timer off again. */
    static boolean owesTimer(Resident agent) {
        return agent.putOff != null && agent.putOff.input().kind() == Input.Kind.TIMER && agent.putOff.stillOwed(agent);
    }

    private static boolean commandsDestination(Resident agent, List<Action> actions) {
        return Binding.ownHopWaits(agent)
                && !Binding.isSettledAt(agent, agent.wantedHost)
                && actions.stream().anyMatch(action -> action instanceof Action.Act act && act.hostImplied());
    }

    /** Whether it heads elsewhere while an effect waits for the agent to arrive. */
    private static boolean dropsErrand(Resident agent, List<Action> actions) {
        return !actions.isEmpty()
                && actions.getLast() instanceof Action.Hop(String host, String _)
                && !host.equals(agent.wantedHost)
                && Binding.hasErrand(agent);
    }

    /** Whether it records yet another effect, when only those from after the request still hold the hop. */
    private static boolean prolongsWait(Resident agent, List<Action> actions) {
        return actions.stream().anyMatch(Action.Act.class::isInstance)
                && Binding.holdsHop(agent, agent.wantedHost)
                && Binding.holdingHop(agent, agent.wantedHost)
                        .allMatch(effect -> effect.number() > agent.effectsBeforeHop);
    }

    /** A turn on that input commits. */
    static void ran(Resident agent, Input input) {
        if (agent.putOff != null && agent.putOff.input().equals(input)) {
            agent.putOff = null;
        }
    }

    /** The hop or move has happened, failed or been called off. Says whether a turn was waiting for that. */
    static boolean hopEnded(Resident agent) {
        PutOff waiting = agent.putOff;
        if (waiting == null || waiting.owed()) {
            return false;
        }
        agent.putOff = new PutOff(waiting.input(), waiting.dueMicros(), true);
        return true;
    }
}
