package dev.hopmail.bench;

import dev.hopmail.bench.agent.BenchAgent;
import dev.hopmail.bench.agent.LoadSchedule;
import dev.hopmail.bench.agent.Naming;
import dev.hopmail.bench.crew.Clients;
import dev.hopmail.bench.crew.Participants;
import dev.hopmail.bench.watch.AgentPositions;
import dev.hopmail.bench.wire.Futures;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Creates a workload's agents. */
final class Population {
    private static final int LEAST_IN_FLIGHT = 8_192;
    private static final int IN_FLIGHT_FOR_A_SERVER = 100;

    private Population() {}

    /** Returns once every agent has committed all its state. */
    static void create(LoadSchedule script, Clients clients, AgentPositions census, int servers)
            throws InterruptedException {
        int[] hosts = script.startingHosts();
        Semaphore room = new Semaphore(Math.max(LEAST_IN_FLIGHT, IN_FLIGHT_FOR_A_SERVER * servers));
        AtomicReference<@Nullable String> failure = new AtomicReference<>();
        for (int agent = 0; agent < hosts.length && failure.get() == null; agent++) {
            String name = script.name(agent);
            room.acquire();
            Futures.handle(
                    clients.get(agent).create(name, BenchAgent.TYPE, Naming.host(hosts[agent]), null), (_, cause) -> {
                        if (cause != null) {
                            failure.compareAndSet(null, "cannot create " + name + ": " + Futures.cause(cause));
                        }
                        room.release();
                    });
        }
        long progressAt = System.nanoTime();
        for (int ready = 0; ready < hosts.length; Thread.sleep(20)) {
            if (failure.get() != null) {
                throw new IllegalStateException(failure.get());
            } else if (census.ready() > ready) {
                ready = census.ready();
                progressAt = System.nanoTime();
            } else if (System.nanoTime() - progressAt > Participants.PATIENCE.toNanos()) {
                throw new IllegalStateException("only " + ready + " of " + hosts.length + " agents ever started");
            }
        }
    }
}
