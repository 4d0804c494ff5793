package dev.hopmail.verify.check;

import dev.hopmail.api.Arrival;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Witness;
import dev.hopmail.verify.evidence.Evidence.Move;
import dev.hopmail.verify.evidence.Evidence.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
     * @param displaced its agent may not have been on its own host by choice
     * @param afterHop its device names no host, and its agent has asked for a hop before
     */
    record Place(Set<String> hosts, boolean displaced, boolean afterHop) {
        boolean allows(String host) {
            return hosts.contains(host) || hosts.contains(UNRECORDED);
        }
    }

    /**
     * A failed hop, which its agent may hear of long after.
     *
     * @param notBefore the last step that surely committed before it failed
     */
    private record Failure(String host, int heard, int notBefore) {}

    private final Ledger ledger;
    private final String agent;
    private final List<Move> moves;
    private final List<Failure> failures = new ArrayList<>();

    private final Set<String> goals = new HashSet<>();
    /** The hosts that it may last have reached by choice, and so may go back to for an effect. */
    private final Set<String> chosen = new HashSet<>();
    /** The host of its own hop, while that surely waits. No move is obeyed meanwhile. */
    private String awaited = "";
    /** The last step at which that hop cannot have failed. */
    private int awaitedThrough;
    /** It has asked for a hop, which has not been seen to succeed. */
    private boolean asking;

    private boolean everAsked;
    private boolean displaced;

    private Places(Ledger ledger, String agent, List<Step> steps) {
        this.ledger = ledger;
        this.agent = agent;
        List<Move> all = ledger.evidence.moves().stream()
                .filter(move -> move.agent().equals(agent))
                .toList();
        moves = all.stream().map(move -> ended(move, all)).toList();
        dateFailures(steps);
    }

    /** An agent's moves are ordered one at a time. One that timed out can no longer act once a later one is done. */
    private static Move ended(Move move, List<Move> all) {
        long until = all.stream()
                .filter(later -> later.done() && later.from() > move.from())
                .mapToLong(Move::until)
                .reduce(move.until(), Math::min);
        return new Move(move.agent(), move.host(), move.from(), until, move.done());
    }

    /** Outcomes and failed hops are heard in order, so a hop failed after each turn whose outcome was heard first. */
    private void dateFailures(List<Step> steps) {
        Map<String, Integer> recordedAt = new HashMap<>();
        int notBefore = -1;
        for (Step step : steps) {
            if (step.cause() == Step.Cause.OUTCOME || step.cause() == Step.Cause.READING) {
                notBefore = Math.max(notBefore, recordedAt.getOrDefault(step.subject(), -1));
            } else if (step.cause() == Step.Cause.HOP_FAILED) {
                failures.add(new Failure(step.subject(), step.number(), notBefore));
            }
            step.acts().forEach(act -> recordedAt.put(act.effect(), step.number()));
        }
    }

    /** The host that the turn asked to hop to, or empty. */
    static String wantedIn(Step step) {
        return step.acts().stream()
                .filter(act -> act.verb() == Verb.HOP || act.verb() == Verb.ROAM)
                .map(act -> act.verb() == Verb.HOP ? act.target() : act.effect())
                .reduce("", (_, later) -> later);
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
        awaited = unseenStay || step.number() > awaitedThrough ? "" : awaited;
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
                && moves.stream()
                        .allMatch(other -> other.from() <= move.from() || !during(other, move.from(), step.millis()));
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
        for (int i = 0; i < step.acts().size(); i++) {
            Ledger.Output output = ledger.outputs.get(step.token(agent, i));
            if (output != null && output.isForDevice()) {
                places.put(output.token(), place(output));
            }
        }
        String wanted = wantedIn(step);
        if (!wanted.isEmpty()) {
            aimAt(wanted);
            asking = true;
            everAsked = true;
            awaited = wanted;
            awaitedThrough = failures.stream()
                    .filter(failure ->
                            failure.heard() > step.number() && failure.host().equals(wanted))
                    .mapToInt(Failure::notBefore)
                    .min()
                    .orElse(Integer.MAX_VALUE);
        }
    }

    private Place place(Ledger.Output output) {
        String named = Witness.namedHost(output.act().target());
        String declared = output.act().host();
        if (declared != null) {
            return new Place(Set.of(declared), displaced, named.isEmpty() && everAsked);
        }
        Set<String> hosts = named.isEmpty() ? Set.copyOf(goals) : Set.of(named);
        Place place = new Place(hosts, displaced, named.isEmpty() && everAsked);
        List<Operation> attempts = ledger.attempts(output);
        if (named.isEmpty()
                && !attempts.isEmpty()
                && place.allows(attempts.getFirst().host())) {
            aimAt(attempts.getFirst().host());
        }
        return place;
    }
}
