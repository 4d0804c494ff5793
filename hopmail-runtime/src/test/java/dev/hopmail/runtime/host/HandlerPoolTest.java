package dev.hopmail.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.host.Handlers;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import dev.hopmail.runtime.net.Networks;
import dev.hopmail.runtime.net.NodeLoop;
import dev.hopmail.runtime.net.Probe;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class HandlerPoolTest {
    @TempDir
    Path folder;

    private Networks networks;
    private NodeLoop loop;
    private HandlerPool pool;

    @BeforeEach
    void start() {
        networks = new Networks(folder);
        loop = networks.open(Identity.Role.HOST, "host-0").loop("host");
        pool = new HandlerPool(loop, () -> 0);
        new Probe(loop, false);
    }

    @AfterEach
    void stop() {
        networks.close();
        pool.close();
    }

    @Test
    void everyJobRunsOnce() throws Exception {
        int jobs = 200_000;
        Semaphore done = new Semaphore(0);
        LongAdder sum = new LongAdder();
        for (int i = 1; i <= jobs; i++) {
            int number = i;
            pool.execute(() -> {
                sum.add(number);
                done.release();
            });
        }
        done.acquire(jobs);
        assertThat(sum.sum()).isEqualTo((long) jobs * (jobs + 1) / 2);
    }

    @Test
    void aJobRunsWhileTwoThousandBeforeItAreBlocked() throws Exception {
        Semaphore gate = new Semaphore(0);
        CountDownLatch finished = new CountDownLatch(2_000);
        loop.execute(() -> {
            for (int i = 0; i < 2_000; i++) {
                pool.execute(() -> {
                    gate.acquireUninterruptibly();
                    finished.countDown();
                });
            }
            pool.execute(() -> gate.release(2_000));
        });
        assertThat(finished.await(50, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void aJobRunsWhileAnotherSpins() {
        AtomicBoolean spinning = new AtomicBoolean(true);
        pool.execute(() -> {
            while (spinning.get()) {
                Thread.onSpinWait();
            }
        });
        assertThat(CompletableFuture.supplyAsync(() -> spinning.getAndSet(false), pool)
                        .join())
                .isTrue();
    }

    @Test
    void aTaskThatBlocksItsHostsThreadCarriesOnWhileTheHostRunsOthersApart() {
        NodeLoop own = networks.open(Identity.Role.HOST, "host-1").loop("host");
        Semaphore gate = new Semaphore(0);
        CompletableFuture<Thread> began = new CompletableFuture<>();
        CompletableFuture<Thread> carriedOn = new CompletableFuture<>();
        CompletableFuture<Boolean> nextRanHere = new CompletableFuture<>();
        Handlers.Task blocker = new Handlers.Task() {
            @Override
            public void run() {
                if (began.complete(Thread.currentThread())) {
                    gate.acquireUninterruptibly();
                }
            }

            @Override
            public void carryOn() {
                carriedOn.complete(Thread.currentThread());
            }
        };
        try (HandlerPool handlers = new HandlerPool(own, () -> 0)) {
            own.start(new Node() {
                @Override
                public void flush() {
                    if (!nextRanHere.isDone()) {
                        nextRanHere.complete(handlers.tryHere(blocker));
                    }
                }

                @Override
                public void start() {}

                @Override
                public void receive(Link link, Frame frame) {}

                @Override
                public void closed(Link link) {}
            });
            assertThat(nextRanHere.join()).isFalse();
            assertThat(carriedOn).isNotDone();
            gate.release();
            assertThat(carriedOn.join()).isSameAs(began.join());
        }
    }

    @Test
    void anInterruptEndsWithItsJob() {
        CompletableFuture<Boolean> interrupted = new CompletableFuture<>();
        loop.execute(() -> {
            pool.execute(() -> Thread.currentThread().interrupt());
            pool.execute(() -> interrupted.complete(Thread.currentThread().isInterrupted()));
        });
        assertThat(interrupted.join()).isFalse();
    }
}
