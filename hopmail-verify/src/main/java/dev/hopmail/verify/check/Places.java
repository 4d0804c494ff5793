package dev.hopmail.verify.check;

import dev.hopmail.api.Arrival;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Witness;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where each effect may act: on the host that it names, or else that its agent last chose. That is the host of its turn, unless a fault or a
 * drain put the agent there. Then it is one of those asked for, since the agent may have passed one without a turn.
 */
final class Places {
    /** {@code hosts} is empty if any may be the one, and {@code displaced} says that the agent did not choose its own, or may have failed to leave it. */
    record Place(Set<String> hosts, boolean displaced) {
        boolean allows(String host) {
            return hosts.isEmpty() || hosts.contains(host);
        }
    }

    private Places() {}

    /** By the token of each effect. */
    static Map<String, Place> of(Ledger ledger) {
        Map<String, Place> places = new HashMap<>();
        ledger.histories.forEach(
                (agent, steps) -> follow(agent, steps, ledger.evidence.moves().getOrDefault(agent, Set.of()), places));
        return places;
    }

    private static void follow(String agent, List<Step> steps, Set<String> moves, Map<String, Place> places) {
        Place place = new Place(Set.of(), true);
        Set<String> asked = new HashSet<>();
        String wanted = "";
        // The agent hears of a failed hop only after the turns that ran behind it.
        Map<String, Integer> lastFailures = steps.stream()
                .filter(step -> step.cause() == Step.Cause.HOP_FAILED)
                .collect(Collectors.toMap(Step::subject, Step::number, Math::max));
        boolean mayHaveFailed = false;
        for (Step step : steps) {
            if (step.cause() == Step.Cause.ARRIVAL) {
                if (step.incarnation() == 1 || step.detail().equals(Arrival.Cause.HOPPED.name())) {
                    place = new Place(Set.of(step.host()), false);
                    asked = new HashSet<>(Set.of(wanted));
                    mayHaveFailed &= !wanted.equals(step.host());
                } else if (!place.hosts().isEmpty()) {
                    asked.addAll(place.hosts());
                    asked.addAll(moves);
                    place = new Place(Set.copyOf(asked), true);
                }
            }
            Place implied = mayHaveFailed ? new Place(place.hosts(), true) : place;
            for (int i = 0; i < step.acts().size(); i++) {
                Step.Act act = step.acts().get(i);
                if (act.verb() == Verb.HOP || act.verb() == Verb.ROAM) {
                    wanted = act.verb() == Verb.HOP ? act.target() : act.effect();
                    asked.add(wanted);
                    // An operator's move takes a waiting hop's place, and fails under its own host's name.
                    mayHaveFailed |= Stream.concat(Stream.of(wanted), moves.stream())
                            .anyMatch(host -> step.number() < lastFailures.getOrDefault(host, -1));
                } else if (!act.effect().isEmpty()) {
                    String named = Witness.namedHost(act.target());
                    boolean here = place.hosts().equals(Set.of(named)) && !place.displaced();
                    places.put(step.token(agent, i), named.isEmpty() ? implied : new Place(Set.of(named), !here));
                }
            }
        }
    }
}
