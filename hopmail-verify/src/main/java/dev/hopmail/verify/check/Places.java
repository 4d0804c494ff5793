package dev.hopmail.verify.check;

import dev.hopmail.api.Arrival;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Witness;
import dev.hopmail.verify.evidence.Evidence.Move;
import dev.hopmail.verify.evidence.Evidence.Operation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The one host of each effect: the one that it names, or else the one that its agent last asked for in an earlier turn,
 * was since moved to, or was created on.
 *
 * <p>Two things leave no trace in the record: whether a move that raced with a turn came first, and the birthplace of
 * an agent that was rescued before its first turn. The first attempt at a device then decides, for all that follow.
 */
final class Places {
    private static final String UNRECORDED = "(its birthplace)";

    /**
     * Where one effect may act.
     *
     * @param hosts one, unless the record leaves it open
     * @param displaced its agent may not have been on that host by choice
     * @param afterHop it names no host, and its agent has asked for a hop before
     */
    record Place(Set<String> hosts, boolean displaced, boolean afterHop) {
        boolean allows(String host) {
            return hosts.contains(host) || hosts.contains(UNRECORDED);
        }
    }

    private final Ledger ledger;
    private final String agent;
    private final List<Move> moves;
    /** By host, the last step that heard of a failed hop there. It comes after the turns that ran behind that hop. */
    private final Map<String, Integer> lastFailures;

    private final Set<String> goals = new HashSet<>();
    /** The hosts that it may last have reached by choice, and so may go back to for an effect. */
    private final Set<String> chosen = new HashSet<>();
    /** The host of its own hop, while that surely waits. No move is obeyed meanwhile. */
    private String awaited = "";
    /** It has asked for a hop, which has not been seen to succeed. */
    private boolean asking;

    private boolean everAsked;
    private boolean displaced;

    private Places(Ledger ledger, String agent, List<Step> steps) {
        this.ledger = ledger;
        this.agent = agent;
        moves = ledger.evidence.moves().stream()
                .filter(move -> move.agent().equals(agent))
                .toList();
        lastFailures = steps.stream()
                .filter(step -> step.cause() == Step.Cause.HOP_FAILED)
                .collect(Collectors.toMap(Step::subject, Step::number, Math::max));
    }

    /** By the token of each effect. */
    static Map<String, Place> of(Ledger ledger) {
        Map<String, Place> places = new HashMap<>();
        ledger.histories.forEach((agent, steps) -> {
            Places follower = new Places(ledger, agent, steps);
            for (int i = 0; i < steps.size(); i++) {
                if (i == 0) {
                    follower.begin(steps.get(i));
                } else {
                    follower.pass(steps.get(i - 1), steps.get(i));
                }
                follower.take(steps.get(i), places);
            }
        });
        return places;
    }

    private void begin(Step first) {
        displaced = first.incarnation() != 1;
        aimAt(displaced ? UNRECORDED : first.host());
    }

    private void aimAt(String host) {
        goals.clear();
        goals.add(host);
        chosen.add(host);
    }

    /** Follows what happened between two turns. */
    private void pass(Step before, Step step) {
        boolean unseenStay = step.incarnation() > before.incarnation() + 1;
        awaited = unseenStay ? "" : awaited;
        for (Move move : moves) {
            boolean wasThere = unseenStay
                    || move.host().equals(before.host())
                    || move.host().equals(step.host());
            if (awaited.isEmpty() && wasThere && during(move, before.millis(), step.millis())) {
                goals.add(move.host());
                chosen.add(move.host());
                if (!asking && hasJustPrevailed(move, step)) {
                    aimAt(move.host());
                }
            }
        }
        if (step.incarnation() != before.incarnation() && step.host().equals(awaited)) {
            awaited = "";
        }
        if (step.cause() == Step.Cause.ARRIVAL) {
            arrive(step, displaced || unseenStay);
        }
    }

    private static boolean during(Move move, long from, long until) {
        return move.from() - DeadlineChecks.SKEW_MILLIS <= until && from - DeadlineChecks.SKEW_MILLIS <= move.until();
    }

    /** Whether it was answered as done before that turn, and no other can have come after it. */
    private boolean hasJustPrevailed(Move move, Step step) {
        return move.done()
                && move.until() < step.millis() - DeadlineChecks.SKEW_MILLIS
                && move.host().equals(step.host())
                && moves.stream().allMatch(other -> other.equals(move) || !during(other, move.from(), step.millis()));
    }

    private void arrive(Step step, boolean wasDisplaced) {
        displaced = !step.detail().equals(Arrival.Cause.HOPPED.name());
        if (displaced) {
            return;
        }
        // Going back for an effect looks like any hop, but leaves a request standing.
        boolean mayHaveGoneBack =
                asking && wasDisplaced && (chosen.contains(step.host()) || chosen.contains(UNRECORDED));
        if (!mayHaveGoneBack && wasSentTo(step)) {
            aimAt(step.host());
        }
        asking = !goals.equals(Set.of(step.host()));
        chosen.clear();
        chosen.addAll(goals);
        chosen.add(step.host());
    }

    /** Arriving somewhere makes it the goal only if the agent or an operator had named it. */
    private boolean wasSentTo(Step arrival) {
        return goals.contains(arrival.host())
                || chosen.contains(arrival.host())
                || chosen.contains(UNRECORDED)
                || moves.stream().anyMatch(move -> move.host().equals(arrival.host()));
    }

    private void take(Step step, Map<String, Place> places) {
        String wanted = "";
        for (int i = 0; i < step.acts().size(); i++) {
            Step.Act act = step.acts().get(i);
            Ledger.Output output = ledger.outputs.get(step.token(agent, i));
            if (act.verb() == Verb.HOP || act.verb() == Verb.ROAM) {
                wanted = act.verb() == Verb.HOP ? act.target() : act.effect();
            } else if (output != null && output.isForDevice()) {
                places.put(output.token(), place(output));
            }
        }
        if (!wanted.isEmpty()) {
            aimAt(wanted);
            asking = true;
            everAsked = true;
            awaited = step.number() < lastFailures.getOrDefault(wanted, -1) ? "" : wanted;
        }
    }

    private Place place(Ledger.Output output) {
        String named = Witness.namedHost(output.act().target());
        Set<String> hosts = named.isEmpty() ? Set.copyOf(goals) : Set.of(named);
        Place place = new Place(
                hosts, displaced || !hosts.equals(Set.of(output.step().host())), named.isEmpty() && everAsked);
        List<Operation> attempts = ledger.attempts(output);
        if (named.isEmpty()
                && !attempts.isEmpty()
                && place.allows(attempts.getFirst().host())) {
            aimAt(attempts.getFirst().host());
        }
        return place;
    }
}
