package dev.hopmail.verify.check;

import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Step.Cause;
import dev.hopmail.verify.agent.Witness;
import dev.hopmail.verify.check.Ledger.Output;
import dev.hopmail.verify.check.Ledger.Taken;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Send;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Evidence.Via;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares what was sent with what the agents' histories hold. */
final class MailChecks {
    private MailChecks() {}

    static void saved(Ledger ledger, Verdict verdict) {
        verdict.needs(Via.SENDER, Via.JAVA, Via.HTTP);
        GuardChecks.expect(ledger, verdict, Trial.AUDITED_SKIP, Guard.ACCEPTED);
        GuardChecks.expect(ledger, verdict, Trial.SKIPPED_REPLY, Problem.SKIPPED.name());
        for (Send send : ledger.evidence.sends()) {
            if (send.acknowledged()) {
                verdict.saw(send.via());
                List<Taken> applied = ledger.applied(send.errand().id());
                verdict.require(
                        applied.size() == (send.errand().poisoned() ? 0 : 1) && Ledger.allAt(send.agent(), applied),
                        () -> send + " was applied as " + applied);
            }
        }
    }

    static void unacknowledged(Ledger ledger, Verdict verdict) {
        for (Send send : ledger.evidence.sends()) {
            if (!send.acknowledged()) {
                List<Taken> applied = ledger.applied(send.errand().id());
                boolean refused = send.status() == Receipt.Status.REFUSED;
                verdict.saw(
                        refused ? "refused" : applied.isEmpty() ? "unknown and not applied" : "unknown and applied");
                verdict.require(
                        applied.size() <= (refused ? 0 : 1) && Ledger.allAt(send.agent(), applied),
                        () -> send + " was applied as " + applied);
            }
        }
    }

    static void notSaved(Ledger ledger, Verdict verdict) {
        verdict.needs(Via.JAVA, Via.HTTP);
        for (Guard guard : ledger.guards(Trial.NOT_SAVED)) {
            verdict.saw(guard.via());
            verdict.require(ledger.applied(guard.subject()).isEmpty(), () -> "the mail was applied in " + guard);
        }
    }

    static void firstMessage(Ledger ledger, Verdict verdict) {
        for (Send send : ledger.evidence.sends()) {
            if (send.via() == Via.CREATION) {
                comesFirst(ledger, verdict, send.errand().id(), Set.of(), "from clients");
            }
        }
        Map<List<String>, Set<String>> sentBefore = new HashMap<>();
        for (Output mail : ledger.outputs.values()) {
            if (mail.isMail()) {
                Set<String> ahead = sentBefore.computeIfAbsent(
                        List.of(mail.agent(), mail.act().target()), _ -> new HashSet<>());
                if (mail.act().verb() == Verb.CREATE) {
                    comesFirst(ledger, verdict, mail.token(), ahead, "from agents");
                }
                ahead.add(mail.token());
            }
        }
    }

    /** @param ahead its creator's own earlier mail, which send order puts before it */
    private static void comesFirst(Ledger ledger, Verdict verdict, String errand, Set<String> ahead, String kind) {
        for (Taken creation : ledger.applied(errand)) {
            List<Step> earlier = ledger.history(creation.agent()).stream()
                    .filter(step -> step.cause() == Cause.MAIL
                            && step.number() < creation.step().number()
                            && !ahead.contains(step.subject()))
                    .toList();
            verdict.saw(kind);
            verdict.require(earlier.isEmpty(), () -> earlier + " came before " + creation);
        }
    }

    static void recalled(Ledger ledger, Verdict verdict) {
        for (Guard guard : ledger.guards(Trial.RECALLED_MAIL)) {
            for (Taken turn : ledger.applied(guard.subject())) {
                String mail = turn.step().token(turn.agent(), 0);
                verdict.saw("recalled");
                verdict.require(
                        ledger.applied(mail).isEmpty()
                                && ledger.steps(Cause.RETURNED, mail).size() == 1,
                        () -> "the mail of " + turn + " did not come back once");
            }
        }
    }

    static void betweenAgents(Ledger ledger, Verdict verdict) {
        Set<String> recalled =
                ledger.guards(Trial.RECALL).stream().map(Guard::subject).collect(Collectors.toSet());
        for (Output mail : ledger.outputs.values()) {
            if (mail.isMail()) {
                List<Taken> applied = ledger.applied(mail.token());
                List<Taken> returned = ledger.steps(Cause.RETURNED, mail.token());
                verdict.saw(
                        returned.isEmpty()
                                ? "applied"
                                : Witness.isMortal(mail.act().target()) ? "returned" : "recalled");
                verdict.require(
                        applied.size() + returned.size() == 1
                                && Ledger.allAt(mail.act().target(), applied)
                                && Ledger.allAt(mail.agent(), returned)
                                && (returned.isEmpty()
                                        || recalled.contains(mail.agent())
                                        || Witness.isMortal(mail.act().target())),
                        () -> mail + " was applied as " + applied + " and returned as " + returned);
            }
        }
    }

    static void order(Ledger ledger, Verdict verdict) {
        record Posted(String kind, String sender, long order) {}
        Map<String, Posted> posted = new HashMap<>();
        ledger.sends.forEach((id, send) -> posted.put(id, new Posted("from outside", send.sender(), send.order())));
        ledger.outputs.forEach((id, mail) -> posted.put(id, new Posted("from agents", mail.agent(), mail.order())));
        ledger.histories.forEach((agent, steps) -> {
            Map<String, Posted> lastFrom = new HashMap<>();
            for (Step step : steps) {
                Posted mail = step.cause() == Cause.MAIL ? posted.get(step.subject()) : null;
                Posted last = mail == null ? null : lastFrom.put(mail.sender(), mail);
                if (mail != null && last != null) {
                    verdict.saw(mail.kind());
                    verdict.require(
                            last.order() <= mail.order(),
                            () -> agent + " applied later mail from this sender before " + step);
                }
            }
        });
    }
}
