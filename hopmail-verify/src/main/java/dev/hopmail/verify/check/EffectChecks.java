package dev.hopmail.verify.check;

import dev.hopmail.api.Outcome.Status;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Step.Cause;
import dev.hopmail.verify.agent.Witness;
import dev.hopmail.verify.check.Ledger.Output;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Operation;
import dev.hopmail.verify.evidence.Evidence.Reaction;
import dev.hopmail.verify.evidence.Evidence.Trial;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares the effects that agents recorded, and the outcomes that they heard, with what a device did. */
final class EffectChecks {
    private EffectChecks() {}

    static void check(Ledger ledger, Verdict verdict, boolean storesIds) {
        List<Operation> operations = ledger.evidence.operations().stream()
                .filter(operation -> operation.storesIds() == storesIds)
                .toList();
        Map<List<Object>, Integer> unknownUntil = new HashMap<>();
        Map<String, Places.Place> places = Places.of(ledger);
        Set<String> repeated = ledger.guards(Trial.UNKNOWN_OUTCOME).stream()
                .filter(seen -> Integer.parseInt(seen.answer()) > 1)
                .map(Guard::subject)
                .collect(Collectors.toSet());
        for (Output effect : ledger.outputs.values()) {
            if (effect.act().verb() == (storesIds ? Verb.OPERATE : Verb.OPERATE_PLAIN)) {
                List<Operation> got = ledger.attempts(effect);
                List<Status> heard = outcomes(ledger, effect);
                verdict.saw(heard.isEmpty() ? "no outcome" : heard.getFirst());
                Places.Place place = Objects.requireNonNull(places.get(effect.token()));
                verdict.require(
                        got.stream()
                                .allMatch(operation -> place.allows(operation.host())
                                        && operation
                                                .host()
                                                .equals(got.getFirst().host())),
                        () -> effect + " is for " + place.hosts() + ", and went to " + got);
                Excuses excuses = Excuses.of(
                        ledger,
                        effect,
                        place,
                        unknownUntil.getOrDefault(effect.queue(), -1)
                                > effect.step().number(),
                        repeated.contains(effect.act().effect()));
                if (heard.contains(Status.UNKNOWN)) {
                    unknownUntil.put(
                            effect.queue(), ledger.endings(effect).getLast().number());
                }
                verdict.require(
                        got.stream().allMatch(operation -> isFor(effect, operation))
                                && agree(heard, got, storesIds, excuses),
                        () -> effect + " ended as " + heard + ", and the device got " + got);
            }
        }
        order(ledger, verdict, operations);
    }

    /** "Go to B" and then "operate" acts at B or nowhere, whether the hop waits, fails or is diverted. */
    static void afterHop(Ledger ledger, Verdict verdict) {
        Map<String, Places.Place> places = Places.of(ledger);
        for (Output output : ledger.outputs.values()) {
            Places.Place place = places.get(output.token());
            if (place != null && place.afterHop()) {
                List<Operation> got = ledger.attempts(output);
                verdict.saw(
                        place.hosts().size() > 1
                                ? "raced with a move"
                                : place.allows(output.step().host()) ? "had arrived" : "was elsewhere");
                verdict.require(
                        got.stream().allMatch(operation -> place.allows(operation.host())),
                        () -> output + " is for " + place.hosts() + ", and went to " + got);
            }
        }
    }

    private static List<Status> outcomes(Ledger ledger, Output effect) {
        return ledger.steps(Cause.OUTCOME, effect.act().effect()).stream()
                .map(taken -> Status.valueOf(taken.step().ending()))
                .toList();
    }

    static boolean isFor(Output effect, Operation operation) {
        return operation.storesIds() == (effect.act().verb() != Verb.OPERATE_PLAIN)
                && operation.id().equals(effect.act().effect())
                && operation.agent().equals(effect.agent())
                && operation
                        .device()
                        .equals(Witness.device(
                                effect.agent(),
                                effect.act().verb(),
                                effect.act().target()))
                && operation.incarnation() >= effect.step().incarnation();
    }

    private static boolean agree(List<Status> heard, List<Operation> got, boolean storesIds, Excuses excuses) {
        if (heard.isEmpty() || (!storesIds && got.size() > 1)) {
            return false;
        }
        long acted = count(got, Reaction.ACTED);
        return switch (heard.getFirst()) {
            case CONFIRMED -> heard.size() == 1 && acted == 1;
            // Without ids, a command that found no connection is refused too. With them, it is tried until the
            // device answers, its deadline passes or its agent is away from its host.
            case REFUSED -> heard.size() == 1 && acted == 0 && (excuses.refused() || count(got, Reaction.REFUSED) == 1);
            case EXPIRED -> heard.size() == 1 && got.isEmpty();
            // The second outcome is the operator's word.
            case UNKNOWN -> excuses.unknown() && heard.size() == 2 && heard.getLast() != Status.UNKNOWN;
        };
    }

    static long count(List<Operation> operations, Reaction reaction) {
        return operations.stream()
                .filter(operation -> operation.reaction() == reaction)
                .count();
    }

    /** A command whose outcome was unknown is left out, since a host that wakes late may still send it. */
    private static void order(Ledger ledger, Verdict verdict, List<Operation> operations) {
        Map<List<String>, Output> last = new HashMap<>();
        for (Operation operation : operations) {
            Output effect = ledger.outputs.get(operation.token());
            if (effect != null
                    && operation.reaction() == Reaction.ACTED
                    && !outcomes(ledger, effect).contains(Status.UNKNOWN)) {
                Output before = last.put(List.of(operation.agent(), operation.host(), operation.device()), effect);
                verdict.require(
                        before == null || before.order() <= effect.order(), () -> operation + " acted after " + before);
            }
        }
    }
}
