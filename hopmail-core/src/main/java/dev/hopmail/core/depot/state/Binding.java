package dev.hopmail.core.depot.state;

import dev.hopmail.api.Arrival;
import dev.hopmail.client.AgentInfo;
import java.util.List;
import java.util.stream.Stream;

/** Which host an agent's effects belong to, and what that means for its moves. */
public final class Binding {
    /** No host can have this name, so effects are refused until the agent chooses one. */
    public static final String FORGOTTEN = "(not known)";

    /** Nor this one, with which format 3 marks an effect that named no host after its agent's hop had failed. */
    public static final String UNDECIDED = "(undecided)";

    private Binding() {}

    /**
     * The host of each local effect that it records without naming one: the last that it asked to hop to, whether or not
     * it has got there, unless it has since been moved by name. Its copy is given this, and follows its own turns' hops.
     */
    public static String goal(Resident agent) {
        return agent.hopRequest == null ? chosenHost(agent) : agent.hopRequest.host();
    }

    /** Whether the hop that waits is to a host that the agent itself asked for. */
    static boolean ownHopWaits(Resident agent) {
        return agent.hopRequest != null && agent.hopRequest.host().equals(agent.wantedHost);
    }

    /** Whether it is on that host by choice. A displaced agent's hop to its own host is a real one. */
    public static boolean isSettledAt(Resident agent, String host) {
        return host.equals(agent.host) && host.equals(chosenHost(agent));
    }

    /** The host that it was created on, hopped to or was moved to by name. Never one that a crash or a drain picked. */
    public static String chosenHost(Resident agent) {
        if (!agent.chosenHost.isEmpty()) {
            return agent.chosenHost;
        }
        for (AgentInfo.Hop hop : agent.trail().reversed()) {
            if (isChoice(hop)) {
                return hop.host();
            }
        }
        return FORGOTTEN;
    }

    public static boolean isChoice(AgentInfo.Hop hop) {
        return hop.cause() == Arrival.Cause.CREATED || hop.cause() == Arrival.Cause.HOPPED;
    }

    /**
     * The only host that may perform the effect, or empty if it needs a shared connector. One from an older format does
     * not say where it was recorded, which is certain only if its agent has never chosen a second host.
     */
    public static String hostOf(Resident agent, Effects.Pending effect) {
        if (!effect.act().predatesBinding()) {
            return effect.act().host();
        }
        List<AgentInfo.Hop> trail = agent.trail();
        String first = trail.getFirst().host();
        return trail.getFirst().cause() == Arrival.Cause.CREATED
                        && trail.stream()
                                .filter(Binding::isChoice)
                                .allMatch(hop -> hop.host().equals(first))
                ? first
                : "";
    }

    /** Whether a hop to that host now would strand a local effect, or could make an outcome unknown. */
    public static boolean holdsHop(Resident agent, String target) {
        return agent.effects.size() > 0 && holdingHop(agent, target).findAny().isPresent();
    }

    /** Whether an effect waits for it to reach that host. */
    public static boolean hasEffectFor(Resident agent, String target) {
        return agent.effects
                .headStream()
                .anyMatch(effect -> hostOf(agent, effect).equals(target));
    }

    static Stream<Effects.Pending> holdingHop(Resident agent, String target) {
        return agent.effects
                .headStream()
                .filter(effect -> needsThisHost(agent, effect)
                        || (awaitsOtherHost(agent, effect)
                                && !hostOf(agent, effect).equals(target)));
    }

    static void stay(Resident agent, boolean staying) {
        agent.staying = staying;
        // So that strayed() need not unpack the trail after every turn.
        agent.chosenHost = chosenHost(agent);
    }

    /** Whether it asked to stay only after a crash or a drain had moved it, and has yet to go back. */
    public static boolean strayed(Resident agent) {
        return agent.staying && !agent.chosenHost.isEmpty() && !agent.chosenHost.equals(agent.host);
    }

    /** The only host to which a crash or a drain may move a staying agent, or empty if it is where it wants to be. */
    public static String destination(Resident agent) {
        return agent.wantedHost.isEmpty() && strayed(agent) ? agent.chosenHost : agent.wantedHost;
    }

    /** Whether going to that host is going back, to stay or for an effect, after a crash or a drain moved it. */
    public static boolean callsBackTo(Resident agent, String target) {
        List<Effects.Pending> heads = agent.effects.heads();
        return (strayed(agent)
                        || heads.stream()
                                .anyMatch(effect -> awaitsOtherHost(agent, effect)
                                        && hostOf(agent, effect).equals(target)))
                && heads.stream().noneMatch(effect -> needsThisHost(agent, effect))
                && target.equals(chosenHost(agent));
    }

    /** Whether that is its chosen host, and a move there would cut no effect short and override no wish. */
    public static boolean freeToReturn(Resident agent, String target) {
        return agent.effects.size() == 0
                && agent.wantedHost.isEmpty()
                && !agent.staying
                && target.equals(chosenHost(agent));
    }

    /** Whether the effect is bound to the agent's present host, or a move could make its outcome unknown. */
    public static boolean needsThisHost(Resident agent, Effects.Pending effect) {
        String host = hostOf(agent, effect);
        // An attempt without holders is of format 3, in which a retry's refusal could settle one that was cut short.
        boolean underWay = effect.released()
                && (effect.act().deadlineMicros() != 0
                        || effect.attempts().holders().latest() != null);
        boolean fragile = effect.act().atMostOnce() || underWay;
        return !effect.unknown() && (host.isEmpty() ? fragile : host.equals(agent.host));
    }

    /** Whether an effect waits for the agent to arrive at the host that it wants to go to. */
    public static boolean hasErrand(Resident agent) {
        return agent.effects.size() > 0
                && agent.effects
                        .headStream()
                        .anyMatch(effect -> awaitsOtherHost(agent, effect)
                                && hostOf(agent, effect).equals(agent.wantedHost));
    }

    /** Whether the effect is bound to a host that the agent is not on. */
    public static boolean awaitsOtherHost(Resident agent, Effects.Pending effect) {
        String host = hostOf(agent, effect);
        return !effect.unknown() && !host.isEmpty() && !host.equals(agent.host);
    }
}
