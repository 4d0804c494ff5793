package dev.hopmail.verify.check;

import dev.hopmail.api.Arrival;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Step.Cause;
import dev.hopmail.verify.agent.Witness;
import dev.hopmail.verify.check.Ledger.Output;
import dev.hopmail.verify.evidence.Evidence.Operation;
import dev.hopmail.verify.evidence.Evidence.Reaction;
import java.util.List;
import java.util.Set;

/**
 * The ways in which a command may end without its device's word.
 *
 * @param refused though no device refused it
 * @param unknown whatever the device said
 */
record Excuses(boolean refused, boolean unknown) {
    // Well under the silence after which a link or an attempt is given up.
    private static final long PROMPT_MILLIS = 500;

    /**
     * Works them out from the record.
     *
     * @param behindUnknown it waited for an operator to resolve an earlier command
     * @param retried Hopmail's own count is over one, which is needed but proves nothing
     */
    static Excuses of(Ledger ledger, Output command, Places.Place place, boolean behindUnknown, boolean retried) {
        Step.Act act = command.act();
        List<Step> endings = ledger.endings(command);
        if (act.verb() == Verb.OPERATE_PLAIN
                || act.due() != 0
                || act.target().equals(Witness.STUBBORN)
                || endings.isEmpty()) {
            return new Excuses(true, true);
        }
        Step ending = endings.getFirst();
        if (ending.detail().endsWith(Step.UNCHECKED) && !wasCalm(ledger, command.step(), ending)) {
            return new Excuses(true, retried);
        }
        boolean elsewhere = !place.hosts().equals(Set.of(command.step().host()));
        boolean stranded = place.displaced()
                || (elsewhere && (behindUnknown || !hopHadToServe(ledger, command, place, ending)))
                || endings.stream().anyMatch(each -> movedMeanwhile(ledger, command, each, behindUnknown));
        // An attempt is given up only once its agent has left the host that made it.
        boolean moved = ending.incarnation() > command.step().incarnation();
        return new Excuses(stranded, (stranded && moved) || refusalInDoubt(ledger, command, ending, retried));
    }

    /** Whether it is for the host of a hop that waited, and that neither failed nor was rightly replaced. */
    private static boolean hopHadToServe(Ledger ledger, Output command, Places.Place place, Step ending) {
        Step turn = command.step();
        // These call turn.host(), after which a command that names no host is refused.
        if (turn.acts().stream().anyMatch(act -> act.verb() == Verb.CREATE || act.verb() == Verb.ROAM)) {
            return false;
        }
        boolean waits = false;
        boolean askedOnArrival = false;
        for (Step step : ledger.history(command.agent())) {
            if (step.number() >= ending.number()) {
                break;
            }
            if (step.cause() == Cause.HOP_FAILED && place.allows(step.subject())) {
                waits = false;
            }
            String wanted = step.incarnation() == turn.incarnation() ? Places.wantedIn(step) : "";
            boolean later = step.number() > turn.number();
            if (place.hosts().equals(Set.of(wanted))) {
                waits |= !later;
                askedOnArrival = step.cause() == Cause.ARRIVAL;
            } else if (!wanted.isEmpty() && (!later || askedOnArrival)) {
                // A later turn that heads elsewhere is put off, unless it was before and the hop is an arrival's.
                waits = false;
            }
        }
        return waits;
    }

    /** A hop that was asked for waits for the effect, so it excuses only one that was behind an unknown outcome. */
    private static boolean movedMeanwhile(Ledger ledger, Output command, Step ending, boolean behindUnknown) {
        long moves = ending.incarnation() - command.step().incarnation();
        long hops = ledger.history(command.agent()).stream()
                .skip(command.step().number() + 1L)
                .takeWhile(step -> step.number() < ending.number())
                .filter(step -> step.cause() == Cause.ARRIVAL && step.detail().equals(Arrival.Cause.HOPPED.name()))
                .count();
        return moves > (behindUnknown ? 0 : hops);
    }

    /** A refusal is not final after an attempt whose answer never came. A device sees only some of those. */
    private static boolean refusalInDoubt(Ledger ledger, Output command, Step ending, boolean retried) {
        List<Operation> got = ledger.attempts(command);
        if (EffectChecks.count(got, Reaction.REFUSED) != 1 || !(retried || got.size() > 1)) {
            return false;
        }
        long from = command.step().millis();
        return got.subList(0, got.size() - 1).stream().anyMatch(call -> !call.answered())
                || ending.incarnation() > command.step().incarnation()
                || ending.millis() - from > PROMPT_MILLIS
                || !wasCalm(ledger, command.step(), ending);
    }

    private static boolean wasCalm(Ledger ledger, Step from, Step until) {
        return ledger.evidence.calm().stream()
                .anyMatch(calm -> calm.from() <= from.millis() - DeadlineChecks.SKEW_MILLIS
                        && until.millis() + DeadlineChecks.SKEW_MILLIS <= calm.until());
    }
}
