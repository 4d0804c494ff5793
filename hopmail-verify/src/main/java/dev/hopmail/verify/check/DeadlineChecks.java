package dev.hopmail.verify.check;

import dev.hopmail.api.Outcome.Status;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.check.Ledger.Output;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Operation;
import dev.hopmail.verify.evidence.Evidence.Span;
import dev.hopmail.verify.evidence.Evidence.Trial;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An attempt may be slow on its way, so arriving late proves nothing. It started late if something that had to come before
 * its start was late: its turn, the attempt before it, or a confirmed command ahead of it.
 */
final class DeadlineChecks {
    /** For the clocks of separate machines. */
    static final long SKEW_MILLIS = 50;

    private DeadlineChecks() {}

    static void check(Ledger ledger, Verdict verdict) {
        verdict.needs("attempts in time", "expired", Trial.WITHDRAWAL);
        // By host too, since the same name is another device at each.
        Map<List<Object>, Long> queueFreeSince = new HashMap<>();
        Map<String, Output> byId = new HashMap<>();
        for (Output effect : ledger.outputs.values()) {
            if (effect.isForDevice()) {
                byId.put(effect.act().effect(), effect);
                attempts(ledger, verdict, effect, queueFreeSince);
                expiry(ledger, verdict, effect);
                if (ledger.endedAs(effect, Status.CONFIRMED)
                        && !ledger.attempts(effect).isEmpty()) {
                    Operation first = ledger.attempts(effect).getFirst();
                    queueFreeSince.put(List.of(effect.queue(), first.host()), first.millis());
                }
            }
        }
        for (Guard guard : ledger.guards(Trial.WITHDRAWAL)) {
            Output effect = byId.get(guard.subject());
            verdict.saw(Trial.WITHDRAWAL);
            // One attempt may have been under way.
            verdict.require(
                    effect != null
                            && ledger.attempts(effect).stream()
                                            .filter(attempt -> attempt.millis() > Long.parseLong(guard.answer()))
                                            .count()
                                    <= 1,
                    () -> "attempts went on after " + guard);
        }
    }

    private static void attempts(
            Ledger ledger, Verdict verdict, Output effect, Map<List<Object>, Long> queueFreeSince) {
        long due = effect.act().due();
        Map<Long, Long> lastByIncarnation = new HashMap<>();
        for (Operation attempt : ledger.attempts(effect)) {
            verdict.require(attempt.deadline() == due, () -> "the deadline of " + effect + " is not in " + attempt);
            long earliestStart = Math.max(
                    Math.max(
                            effect.act().setAt(),
                            queueFreeSince.getOrDefault(List.of(effect.queue(), attempt.host()), 0L)),
                    lastByIncarnation.getOrDefault(attempt.incarnation(), 0L));
            lastByIncarnation.put(attempt.incarnation(), attempt.millis());
            if (due != 0 && clocksWereRight(ledger, effect.act().setAt(), attempt.millis())) {
                verdict.saw("attempts in time");
                verdict.require(earliestStart <= due + SKEW_MILLIS, () -> attempt + " started after " + earliestStart);
            }
        }
    }

    private static void expiry(Ledger ledger, Verdict verdict, Output effect) {
        if (ledger.endedAs(effect, Status.EXPIRED)) {
            long heard = ledger.endings(effect).getFirst().millis();
            long due = effect.act().due();
            verdict.saw("expired");
            verdict.require(
                    due != 0
                            && (heard >= due - SKEW_MILLIS
                                    || !clocksWereRight(ledger, effect.act().setAt(), heard)
                                    || lostItsAge(ledger, effect, heard)),
                    () -> effect + " had expired at " + heard);
        }
    }

    private static boolean clocksWereRight(Ledger ledger, long from, long until) {
        return !overlaps(ledger.evidence.wrongClocks(), from, until);
    }

    /** Nobody times a blackout, so a command that waited through one ends as if its deadline had passed, and says so. A read goes on. */
    private static boolean lostItsAge(Ledger ledger, Output effect, long heard) {
        return effect.act().verb() != Verb.READ
                && ledger.endings(effect).getFirst().detail().endsWith(Step.UNTIMED)
                && overlaps(ledger.evidence.blackouts(), effect.act().setAt(), heard);
    }

    private static boolean overlaps(List<Span> spans, long from, long until) {
        return spans.stream().anyMatch(span -> span.from() <= until && from <= span.until());
    }
}
