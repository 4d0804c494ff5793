package dev.hopmail.verify.check;

import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Errand.Task;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Sample;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Step.Cause;
import dev.hopmail.verify.check.Ledger.Taken;
import dev.hopmail.verify.evidence.Evidence.Operation;
import dev.hopmail.verify.evidence.Evidence.Sighting;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that each history is one unbroken run of whole turns, and that nothing came from outside it. */
final class TurnChecks {
    private static final Set<Cause> CAUSED_BY_ERRANDS = Set.of(Cause.MAIL, Cause.TIMER, Cause.RETURNED);

    private TurnChecks() {}

    /** All that leaves a turn bears the turn's nonce, so the output of a fenced copy matches no history. */
    static void oneIncarnation(Ledger ledger, Verdict verdict) {
        ledger.histories.forEach((agent, steps) -> {
            incarnations(agent, steps, verdict);
            for (Step step : steps) {
                if (CAUSED_BY_ERRANDS.contains(step.cause()) && !ledger.sends.containsKey(step.subject())) {
                    verdict.saw("mail and timers traced");
                    verdict.require(
                            ledger.outputs.containsKey(step.subject()),
                            () -> agent + " got the output of a turn that never committed: " + step);
                }
            }
        });
        for (Operation operation : ledger.evidence.operations()) {
            verdict.saw("commands traced");
            verdict.require(
                    ledger.outputs.containsKey(operation.token()),
                    () -> "a device got the output of a turn that never committed: " + operation);
        }
        for (Sighting sighting : ledger.evidence.sightings()) {
            if (sighting.count() > 0) {
                List<Step> steps = ledger.history(sighting.agent());
                verdict.saw("replies and states traced");
                verdict.require(
                        sighting.count() <= steps.size()
                                && steps.get(sighting.count() - 1).nonce() == sighting.nonce(),
                        () -> "a client saw a turn that is not in the history: " + sighting);
            }
        }
    }

    private static void incarnations(String agent, List<Step> steps, Verdict verdict) {
        for (int i = 1; i < steps.size(); i++) {
            Step before = steps.get(i - 1);
            Step step = steps.get(i);
            boolean right = step.cause() == Cause.ARRIVAL
                    ? step.incarnation() > before.incarnation()
                    : step.incarnation() == before.incarnation() && step.host().equals(before.host());
            verdict.require(right, () -> agent + " took " + step + " after " + before);
            if (step.cause() == Cause.ARRIVAL) {
                verdict.saw(step.detail());
            }
        }
    }

    static void whole(Ledger ledger, Verdict verdict) {
        ledger.histories.forEach((agent, steps) -> {
            for (int i = 0; i < steps.size(); i++) {
                Step step = steps.get(i);
                int place = i;
                hazards(verdict, step);
                verdict.require(step.number() == place, () -> agent + " has in place " + place + " " + step);
            }
        });
        ledger.evidence.sends().forEach(send -> follow(ledger, verdict, send.errand()));
        for (Sighting sighting : ledger.evidence.sightings()) {
            if (sighting.steps() >= 0) {
                verdict.saw("states");
                verdict.require(sighting.steps() == sighting.count(), () -> "part of a turn shows in " + sighting);
            }
        }
    }

    /** Counts the turns that took a host's rarer paths, so that a report shows whether the load reached them. */
    private static void hazards(Verdict verdict, Step step) {
        if (step.bundled()) {
            verdict.saw("from a bundle");
        }
        if (step.inline()) {
            verdict.saw("on the network thread");
        }
        if (step.inline() && (did(step, Verb.SLEEP) || did(step, Verb.SPIN))) {
            verdict.saw("stalled that thread");
        }
        if (did(step, Verb.THROW)) {
            verdict.saw("apt to throw");
        }
    }

    private static boolean did(Step step, Verb verb) {
        return step.acts().stream().anyMatch(act -> act.verb() == verb);
    }

    /** Checks that an errand's turn did all its tasks, and likewise for the errands that it passed on. */
    private static void follow(Ledger ledger, Verdict verdict, Errand errand) {
        List<Task> tasks = errand.tasks();
        Stream.concat(ledger.applied(errand.id()).stream(), ledger.steps(Cause.TIMER, errand.id()).stream())
                .forEach((Taken taken) -> {
                    verdict.saw("turns");
                    List<Step.Act> acts = taken.step().acts();
                    verdict.require(
                            acts.stream()
                                    .map(act -> Task.of(act.verb(), act.target()))
                                    .toList()
                                    .equals(tasks.stream()
                                            .map(task -> Task.of(task.verb(), task.target()))
                                            .toList()),
                            () -> taken + " did not do " + errand);
                    for (int i = 0; i < tasks.size(); i++) {
                        String token = taken.step().token(taken.agent(), i);
                        follow(ledger, verdict, new Errand(token, tasks.get(i).then()));
                    }
                });
    }

    static void values(Ledger ledger, Verdict verdict) {
        Set<String> compared = new HashSet<>();
        for (Ledger.Output output : ledger.outputs.values()) {
            if (output.act().verb() == Verb.COMPARE) {
                String due = compared.add(output.agent()) ? Sample.FIRST : Sample.EQUAL;
                verdict.saw(due);
                verdict.require(output.act().effect().equals(due), () -> "a value changed before " + output);
            }
        }
    }

    /** Replays each history against a table of the timers that are set. */
    static void timers(Ledger ledger, Verdict verdict) {
        ledger.histories.forEach((agent, steps) -> {
            Map<String, String> set = new HashMap<>();
            for (Step step : steps) {
                if (step.cause() == Cause.TIMER) {
                    verdict.saw("fired");
                    verdict.require(
                            step.subject().equals(set.remove(step.detail())),
                            () -> agent + " heard a timer that was not set: " + step);
                }
                for (int i = 0; i < step.acts().size(); i++) {
                    Step.Act act = step.acts().get(i);
                    if (act.verb() == Verb.SET_TIMER && set.put(act.target(), step.token(agent, i)) != null) {
                        verdict.saw("replaced");
                    } else if (act.verb() == Verb.CANCEL_TIMER && set.remove(act.target()) != null) {
                        verdict.saw("cancelled");
                    }
                }
            }
            verdict.require(set.isEmpty(), () -> agent + " never heard the timers " + set);
        });
    }

    static void recovery(Ledger ledger, Verdict verdict) {
        for (List<Step> steps : ledger.histories.values()) {
            boolean leaving = false;
            for (Step step : steps) {
                if (step.cause() == Cause.ARRIVAL || step.cause() == Cause.HOP_FAILED) {
                    leaving = did(step, Verb.HOP);
                }
                if (leaving) {
                    verdict.saw(step.cause() + " while roaming");
                }
            }
        }
        ledger.evidence.endings().forEach((agent, waitsFor) -> {
            verdict.saw("came to rest");
            verdict.require(waitsFor.isEmpty(), () -> agent + " did not come to rest: " + waitsFor);
        });
    }
}
