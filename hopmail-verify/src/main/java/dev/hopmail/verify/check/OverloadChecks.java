package dev.hopmail.verify.check;

import dev.hopmail.client.Problem;
import dev.hopmail.verify.evidence.Evidence.Flow;
import dev.hopmail.verify.evidence.Evidence.Goodput;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Stage;
import dev.hopmail.verify.evidence.Evidence.Trial;

/** Judges a run in which more was offered than the cluster could commit. */
final class OverloadChecks {
    /** An outbox of this many holds its sender's timers. */
    private static final int HELD_BACK = 1_000;

    private OverloadChecks() {}

    static void flood(Ledger ledger, Verdict verdict) {
        verdict.needs("applied", "java refused as overloaded", "http refused as overloaded", "windows with a backlog");
        for (Flow flow : ledger.evidence.flows()) {
            verdict.saw("applied", flow.applied().count());
            verdict.require(flow.sent().count() > 0 && flow.sent().equals(flow.applied()), flow::toString);
        }
        ledger.guards(Trial.NOT_SAVED).stream()
                .filter(guard -> guard.answer().equals(Problem.OVERLOADED.name()))
                .forEach(guard -> verdict.saw(guard.via() + " refused as overloaded"));
        ledger.evidence.goodput().stream()
                .filter(window -> window.stage() == Stage.FLOOD && window.backlog() >= HELD_BACK)
                .forEach(_ -> verdict.saw("windows with a backlog"));
    }

    static void goodput(Ledger ledger, Verdict verdict) {
        returns(ledger, verdict, Stage.FLOOD, Stage.FLOOD_AFTER_FAULTS);
        returns(ledger, verdict, Stage.USUAL_LOAD, Stage.USUAL_LOAD_AFTER_FLOOD);
        for (Guard hop : ledger.guards(Trial.LADEN_HOP)) {
            verdict.saw("large agents sent hopping");
            verdict.require(hop.answer().equals(Guard.ACCEPTED), hop::toString);
        }
    }

    private static void returns(Ledger ledger, Verdict verdict, Stage first, Stage later) {
        Goodput before = last(ledger, first);
        Goodput after = last(ledger, later);
        verdict.saw("turns/s in " + first, before.turnsPerSecond());
        verdict.saw("turns/s in " + later, after.turnsPerSecond());
        verdict.require(after.regains(before.turnsPerSecond()), () -> after + " followed " + before);
    }

    private static Goodput last(Ledger ledger, Stage stage) {
        return ledger.evidence.goodput().stream()
                .filter(window -> window.stage() == stage)
                .reduce(new Goodput(stage, 0, 0), (_, next) -> next);
    }
}
