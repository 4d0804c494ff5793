package dev.hopmail.bench.watch;

import dev.hopmail.bench.check.TurnRecorder;
import dev.hopmail.bench.deploy.Deployment;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Which machines late messages ended on, so that a long tail can be traced. */
public final class LateMail {
    private static final int NAMED = 5;

    private final Deployment deployment;
    private final Map<String, Long> byServerMachine = new HashMap<>();
    private final Map<String, Long> byHostMachine = new HashMap<>();
    private long count;

    LateMail(Deployment deployment) {
        this.deployment = deployment;
    }

    synchronized void add(int participant, Iterable<Integer> hosts) {
        for (int host : hosts) {
            count++;
            byServerMachine.merge(deployment.sites().get(participant).name(), 1L, Long::sum);
            byHostMachine.merge(deployment.map().hosts().get(host).machine(), 1L, Long::sum);
        }
    }

    /** Those since the last call, in words, if there were any. */
    public synchronized Optional<String> take() {
        if (count == 0) {
            return Optional.empty();
        }
        String words = count + " took over " + TurnRecorder.LATE_MICROS / 1_000 + " ms | committed on "
                + worst(byServerMachine) + " | handled on " + worst(byHostMachine);
        count = 0;
        byServerMachine.clear();
        byHostMachine.clear();
        return Optional.of(words);
    }

    private String worst(Map<String, Long> byMachine) {
        return byMachine.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(NAMED)
                .map(machine -> machine.getKey() + " " + 100 * machine.getValue() / count + "%")
                .collect(Collectors.joining(", "));
    }
}
