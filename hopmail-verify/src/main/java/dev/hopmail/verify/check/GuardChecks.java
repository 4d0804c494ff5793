package dev.hopmail.verify.check;

import dev.hopmail.api.Arrival;
import dev.hopmail.client.Problem;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Step.Cause;
import dev.hopmail.verify.check.Ledger.Output;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Send;
import dev.hopmail.verify.evidence.Evidence.Sighting;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Evidence.Via;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks the calls that must be turned down, and the names that agents and senders go by. */
final class GuardChecks {
    /** Any call may be delayed or refused, which tells nothing. */
    private static final Set<String> NO_ANSWER = Set.of(Problem.TIMEOUT.name(), Problem.OVERLOADED.name());

    private GuardChecks() {}

    static void receipts(Ledger ledger, Verdict verdict) {
        // An opening that the caller gave up on may still arrive, and fence the lane that it opened afterwards.
        expect(ledger, verdict, Trial.REPEAT, "DUPLICATE", "FENCED");
        expect(ledger, verdict, Trial.REUSED_NUMBER, "NUMBER_REUSED", "FENCED");
        expect(ledger, verdict, Trial.SKIPPED_NUMBER, "OUT_OF_ORDER", "FENCED");
        expect(ledger, verdict, Trial.OLD_LANE, "FENCED");
        expect(ledger, verdict, Trial.OLD_SENDER, "FENCED");
        expect(ledger, verdict, Trial.REOPENING, Guard.ACCEPTED);
        expect(ledger, verdict, Trial.FRESH_LANE, "SAVED", "DUPLICATE");
        expect(ledger, verdict, Trial.CLOSED_LANE, Guard.ACCEPTED);
        races(ledger, verdict);
    }

    private static void races(Ledger ledger, Verdict verdict) {
        for (Guard guard : ledger.evidence.guards()) {
            if (guard.trial() == Trial.RACED_NUMBER || guard.trial() == Trial.RACED_OPENING) {
                int applied = Arrays.stream(guard.subject().split(" "))
                        .mapToInt(errand -> ledger.applied(errand).size())
                        .sum();
                verdict.saw(guard.trial());
                verdict.require(
                        guard.trial() == Trial.RACED_NUMBER ? applied <= 1 : applied == Long.parseLong(guard.answer()),
                        () -> applied + " were applied in " + guard);
            }
        }
    }

    static void roles(Ledger ledger, Verdict verdict) {
        for (Trial trial :
                List.of(Trial.READER_SENDS, Trial.SENDER_ADMINISTERS, Trial.FOREIGN_NAME, Trial.FOREIGN_LANE)) {
            expect(ledger, verdict, trial, "DENIED");
        }
        for (Send send : ledger.evidence.sends()) {
            if (send.via() != Via.CREATION) {
                signed(ledger, verdict, send.errand().id(), "@" + send.sender());
            }
        }
        ledger.outputs.values().forEach(mail -> signed(ledger, verdict, mail.token(), mail.agent()));
    }

    private static void signed(Ledger ledger, Verdict verdict, String errand, String sender) {
        ledger.applied(errand).forEach(taken -> {
            verdict.saw("sender names");
            verdict.require(taken.step().detail().equals(sender), () -> sender + " sent the mail in " + taken);
        });
    }

    static void names(Ledger ledger, Verdict verdict) {
        expect(ledger, verdict, Trial.TAKEN_NAME, "NAME_TAKEN");
        Map<String, Integer> creations = new HashMap<>();
        for (Send send : ledger.evidence.sends()) {
            if (send.via() == Via.CREATION) {
                boolean made = send.acknowledged()
                        || !ledger.applied(send.errand().id()).isEmpty();
                verdict.saw(made ? "created by clients" : "turned down");
                creations.merge(send.agent(), made ? 1 : 0, Integer::sum);
            }
        }
        for (Output output : ledger.outputs.values()) {
            if (output.act().verb() == Verb.CREATE) {
                boolean made = !ledger.applied(output.token()).isEmpty();
                verdict.saw(made ? "created by agents" : "turned down");
                creations.merge(output.act().target(), made ? 1 : 0, Integer::sum);
            }
        }
        creations.forEach((agent, times) -> {
            List<Step> births = ledger.history(agent).stream()
                    .filter(step -> step.number() == 0
                            || (step.cause() == Cause.ARRIVAL && step.detail().equals(Arrival.Cause.CREATED.name())))
                    .toList();
            verdict.require(
                    times <= 1 && births.size() <= 1,
                    () -> agent + " had " + times + " creations succeed, and began with " + births);
        });
        staysRetired(ledger, verdict);
    }

    private static void staysRetired(Ledger ledger, Verdict verdict) {
        Map<String, Long> retired = new HashMap<>();
        for (Sighting seen : ledger.evidence.sightings()) {
            if (seen.problem().equals(Problem.RETIRED.name())) {
                retired.merge(seen.agent(), seen.end(), Math::min);
            }
        }
        retired.keySet().forEach(_ -> verdict.saw("retired"));
        for (Sighting seen : ledger.evidence.sightings()) {
            verdict.require(
                    seen.start() <= retired.getOrDefault(seen.agent(), Long.MAX_VALUE)
                            || seen.problem().equals(Problem.RETIRED.name()),
                    () -> "the agent had retired before " + seen);
        }
    }

    static void expect(Ledger ledger, Verdict verdict, Trial trial, String... answers) {
        for (Guard guard : ledger.evidence.guards()) {
            if (guard.trial() != trial) {
                continue;
            }
            if (!NO_ANSWER.contains(guard.answer())) {
                verdict.saw(trial);
                verdict.require(List.of(answers).contains(guard.answer()), () -> answers[0] + " was due in " + guard);
            }
            verdict.require(
                    trial == Trial.REPEAT || ledger.applied(guard.subject()).isEmpty(),
                    () -> "the mail was applied in " + guard);
        }
    }
}
