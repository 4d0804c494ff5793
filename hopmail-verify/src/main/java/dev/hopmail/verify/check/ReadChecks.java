package dev.hopmail.verify.check;

import dev.hopmail.client.Problem;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Witness;
import dev.hopmail.verify.evidence.Evidence.Look;
import dev.hopmail.verify.evidence.Evidence.Send;
import dev.hopmail.verify.evidence.Evidence.Sighting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks that no answer about an agent is older than something that any client knew before it was asked. */
final class ReadChecks {
    private ReadChecks() {}

    /** The highest value that was known before each moment. */
    private static final class Floor {
        private final TreeMap<Long, Long> since = new TreeMap<>();

        void raise(long time, long value) {
            if (value > before(time + 1)) {
                since.put(time, value);
                since.tailMap(time, false).values().removeIf(later -> later <= value);
            }
        }

        long before(long time) {
            Map.Entry<Long, Long> known = since.lowerEntry(time);
            return known == null ? -1 : known.getValue();
        }
    }

    static void current(Ledger ledger, Verdict verdict) {
        verdict.needs("java read", "http read");
        Map<String, List<Send>> acknowledged =
                ledger.evidence.sends().stream().filter(Send::acknowledged).collect(Collectors.groupingBy(Send::agent));
        ledger.evidence.sightings().stream()
                .collect(Collectors.groupingBy(Sighting::agent, TreeMap::new, Collectors.toList()))
                .forEach((agent, sightings) -> {
                    times(ledger, verdict, sightings, acknowledged.getOrDefault(agent, List.of()));
                    hosts(verdict, sightings, ledger.history(agent));
                });
    }

    private static void times(Ledger ledger, Verdict verdict, List<Sighting> sightings, List<Send> acknowledged) {
        Floor exists = new Floor();
        Floor mail = new Floor();
        Floor count = new Floor();
        Floor incarnation = new Floor();
        for (Send send : acknowledged) {
            exists.raise(send.end(), 1);
            ledger.applied(send.errand().id())
                    .forEach(taken -> mail.raise(send.end(), taken.step().number() + 1));
        }
        for (Sighting seen : sightings) {
            exists.raise(seen.end(), seen.problem().equals(Problem.UNKNOWN_AGENT.name()) ? -1 : 1);
            count.raise(seen.end(), seen.count());
            incarnation.raise(seen.end(), seen.incarnation());
        }
        for (Sighting seen : sightings) {
            long start = seen.start();
            verdict.saw(seen.problem().isEmpty() ? seen.via() + " " + seen.look() : seen.problem());
            if (seen.problem().equals(Problem.UNKNOWN_AGENT.name())) {
                verdict.require(exists.before(start) < 0, () -> "the agent was known to exist before " + seen);
            } else if (!seen.problem().isEmpty()) {
                verdict.require(Witness.isMortal(seen.agent()), () -> "nobody retired the agent in " + seen);
            } else if (seen.look() == Look.REPLY) {
                verdict.require(
                        ledger.applied(seen.errand()).stream()
                                .anyMatch(taken -> taken.step().number() + 1 == seen.count()),
                        () -> "another turn gave the reply in " + seen);
            } else {
                long least = Math.max(count.before(start), seen.look() == Look.READ ? mail.before(start) : -1);
                verdict.require(
                        seen.count() < 0 || seen.count() >= least, () -> least + " steps were due before " + seen);
                verdict.require(
                        seen.incarnation() >= incarnation.before(start),
                        () -> "incarnation " + incarnation.before(start) + " was seen before " + seen);
            }
        }
    }

    private static void hosts(Verdict verdict, List<Sighting> sightings, List<Step> history) {
        Map<Long, String> hosts = new HashMap<>();
        history.forEach(step -> hosts.put(step.incarnation(), step.host()));
        for (Sighting seen : sightings) {
            if (!seen.host().isEmpty()) {
                String host = hosts.computeIfAbsent(seen.incarnation(), _ -> seen.host());
                verdict.require(
                        host.equals(seen.host()), () -> "that incarnation was on " + host + ", not as in " + seen);
            }
        }
    }
}
