package dev.hopmail.cli.cluster;

import dev.hopmail.cli.Connection;
import dev.hopmail.cli.Output;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.failover.SiteSwitch;
import dev.hopmail.core.failover.Waiter;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Mixin;

/** A command that changes which of two sites serve. */
abstract class SiteCommand implements Callable<Integer> {
    @Mixin
    final Connection connection = new Connection();

    @Mixin
    final Output output = new Output();

    private static final class RealTime implements Waiter {
        private static final Duration POLL = Duration.ofMillis(5);

        @Override
        public long nanos() {
            return System.nanoTime();
        }

        @Override
        public void await(BooleanSupplier condition, long mostNanos) {
            for (long began = nanos(); !condition.getAsBoolean() && nanos() - began < mostNanos; ) {
                LockSupport.parkNanos(POLL.toNanos());
            }
        }
    }

    final SiteSwitch switchOn(ClientNode client) {
        Set<String> said = new HashSet<>();
        return new SiteSwitch(client, new RealTime(), news -> {
            if (said.add(news)) {
                output.progress(news);
            }
        });
    }
}
