package dev.hopmail.bench.event;

import dev.hopmail.bench.breaker.BreakerServer;
import dev.hopmail.bench.crew.Task;
import dev.hopmail.bench.deploy.Deployment;
import dev.hopmail.bench.workload.WorkloadEvent;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** Applies network events to packets between hosts and the breaker. Commands are too small for a cap to matter. */
public final class BreakerRoute implements BreakerServer.Route {
    /** Linux's least wait before it sends a lost packet again. */
    private static final long RETRANSMIT_MICROS = 200_000;

    private record Rule(WorkloadEvent event, Set<String> hosts) {}

    private final Map<Integer, Rule> rules = new ConcurrentHashMap<>();

    void add(Task.Impair impair) {
        if (impair.peers().contains(Deployment.OUTSIDE.name())) {
            rules.put(impair.occurrence(), new Rule(impair.event(), Set.copyOf(impair.on())));
        }
    }

    void remove(int occurrence) {
        rules.remove(occurrence);
    }

    @Override
    public long transit(String host, boolean toBreaker) {
        RandomGenerator random = ThreadLocalRandom.current();
        long micros = 0;
        for (Rule rule : rules.values()) {
            WorkloadEvent event = rule.event();
            if (!rule.hosts().contains(host)) {
                continue;
            }
            if (event.action() == WorkloadEvent.Action.PARTITION
                    || (event.action() == WorkloadEvent.Action.ONE_WAY && toBreaker)
                    || event.loss().value() == 1) {
                return -1;
            }
            micros += event.delay() + random.nextLong(event.jitter() + 1);
            while (random.nextDouble() < event.loss().value()) {
                micros += RETRANSMIT_MICROS;
            }
        }
        return micros;
    }
}
