package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.CREW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.api.StateKey;
import dev.hopmail.client.Sender;
import dev.hopmail.core.call.Counter;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An agent works off a backlog, in which every fortieth message needs a command in the other district. */
class LadenHopsTest {
    private static final StateKey<Integer> COUNT = StateKey.of("count", Integer.class);

    enum Mail {
        FROM_AN_AGENT,
        FROM_A_CLIENT,
        /** From an agent, which goes on sending a message every 10 ms. */
        THAT_KEEPS_COMING
    }

    /** For each message. The time is simulated. */
    private record Cost(double logBytes, double nanos) {}

    @ParameterizedTest
    @EnumSource
    void aMessageOfALongBacklogCostsLittleMoreThanOneOfAShortBacklog(Mail mail) {
        Cost of1000 = cost(mail, 1_000);
        Cost of16000 = cost(mail, 16_000);

        assertThat(of16000.logBytes()).isLessThan(1.5 * of1000.logBytes());
        assertThat(of16000.nanos()).isLessThan(1.5 * of1000.nanos());
    }

    private static Cost cost(Mail mail, int backlog) {
        Substations grid = new Substations(1, 2);
        var servers = grid.cluster.servers().stream().map(SimServer::machine).toList();
        var _ = grid.cluster.network().bandwidth(servers, 20_000_000);
        AtomicInteger handled = new AtomicInteger();
        int job = grid.script(turn -> {
            int count = turn.get(COUNT, 0) + 1;
            turn.set(COUNT, count);
            handled.set(count);
            if (count % 40 == 0) {
                String host = count % 80 == 0 ? "host-1" : "host-3";
                turn.hop(host);
                turn.effect(Effect.at(host, Substations.GATEWAY, "breaker", "open"));
            }
        });
        grid.await(grid.client.pause(CREW));
        fill(grid, mail, job, backlog);

        long began = grid.world.now();
        long bytesBefore = count(grid, Counter.LOG_BYTES);
        grid.await(grid.client.resume(CREW));
        grid.world.runUntil(() -> handled.get() >= backlog, 600 * World.SECOND);

        long hops = count(grid, Counter.HOPS_BETWEEN_DEPOTS);
        Cost cost = new Cost(
                (double) (count(grid, Counter.LOG_BYTES) - bytesBefore) / backlog,
                (double) (grid.world.now() - began) / backlog);
        System.out.printf("%s, %d: %d hops, %s%n", mail, backlog, hops, cost);
        assertThat(handled.get()).isGreaterThanOrEqualTo(backlog);
        assertThat(hops).isGreaterThanOrEqualTo(backlog / 40 - 2);
        return cost;
    }

    private static void fill(Substations grid, Mail mail, int job, int backlog) {
        if (mail == Mail.FROM_A_CLIENT) {
            Sender sender = grid.client.sender("ops/feeder");
            for (int sent = 1; sent <= backlog; sent++) {
                var saved = sender.send(CREW, job);
                if (sent % 200 == 0) {
                    grid.await(saved);
                }
            }
            return;
        }
        grid.on("timer", turn -> {
            int sent = turn.get(COUNT, 0);
            int more = sent < backlog ? 200 : 1;
            for (int i = 0; i < more; i++) {
                turn.send(CREW, job);
            }
            turn.set(COUNT, sent + more);
            if (sent + more < backlog || mail == Mail.THAT_KEEPS_COMING) {
                turn.setTimer("feed", Duration.ofMillis(sent + more < backlog ? 50 : 10));
            }
        });
        grid.await(grid.client.create(
                "feeder", "Crew", "host-5", grid.script(turn -> turn.setTimer("feed", Duration.ZERO))));
        while (grid.inspect().mailbox() < backlog) {
            grid.runSeconds(0.1);
        }
    }

    private static long count(Substations grid, Counter counter) {
        return grid.cluster.servers().stream()
                .flatMap(server -> server.members().values().stream())
                .mapToLong(running -> running.member().counters().get(counter.name()))
                .sum();
    }
}
