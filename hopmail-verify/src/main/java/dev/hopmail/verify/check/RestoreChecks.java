package dev.hopmail.verify.check;

import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.evidence.Evidence;
import dev.hopmail.verify.evidence.Evidence.Send;
import dev.hopmail.verify.evidence.Evidence.Sighting;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** A restored backup is a state that the agents were in, has all that came before it, and goes on from there. */
final class RestoreChecks {
    private RestoreChecks() {}

    static void check(Ledger ledger, Verdict verdict) {
        Evidence evidence = ledger.evidence;
        Evidence.Restored restored = Objects.requireNonNull(evidence.restored());
        verdict.needs("agents", "earlier reads", "earlier mail");
        evidence.histories().forEach((agent, whole) -> {
            List<Step> atCut = restored.atCut().getOrDefault(agent, List.of());
            verdict.saw("agents");
            verdict.require(startsWith(whole, atCut), () -> agent + " was restored with turns that it never took");
            verdict.require(
                    startsWith(restored.afterwards().getOrDefault(agent, List.of()), atCut),
                    () -> agent + " did not go on from its restored state");
        });
        for (Sighting seen : evidence.sightings()) {
            if (seen.end() < restored.began()
                    && seen.steps() > 0
                    && evidence.histories().containsKey(seen.agent())) {
                int kept =
                        restored.atCut().getOrDefault(seen.agent(), List.of()).size();
                verdict.saw("earlier reads");
                verdict.require(
                        kept >= seen.steps(), () -> "the backup has " + kept + " turns, though it began after " + seen);
            }
        }
        mail(evidence, restored, verdict);
    }

    private static void mail(Evidence evidence, Evidence.Restored restored, Verdict verdict) {
        Map<String, Long> applied = restored.afterwards().values().stream()
                .flatMap(List::stream)
                .filter(step -> step.cause() == Step.Cause.MAIL)
                .collect(Collectors.groupingBy(Step::subject, Collectors.counting()));
        for (Send send : evidence.sends()) {
            long times = applied.getOrDefault(send.errand().id(), 0L);
            boolean owed = send.acknowledged()
                    && send.end() < restored.began()
                    && !send.errand().poisoned()
                    && evidence.histories().containsKey(send.agent());
            verdict.saw(owed ? "earlier mail" : "other mail");
            verdict.require(
                    times == 1 || (times == 0 && !owed),
                    () -> send + " was applied " + times + " times after the restore");
        }
    }

    private static boolean startsWith(List<Step> history, List<Step> start) {
        return history.size() >= start.size()
                && history.subList(0, start.size()).equals(start);
    }
}
