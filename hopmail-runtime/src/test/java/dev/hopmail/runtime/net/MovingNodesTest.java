package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Identity.Role;
import dev.hopmail.core.node.Link;
import dev.hopmail.runtime.fault.Faults;
import dev.hopmail.runtime.fault.Impairment;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A member keeps its links, and all that is on its way over them, as it moves between its own thread and the shared one. */
@Timeout(120)
final class MovingNodesTest {
    private static final String OWN = "moving-depot";
    private static final String SHARED = "exchange";

    @TempDir
    Path folder;

    private final Faults faults = new Faults();
    private Networks networks;
    private Network server;
    private Probe member;
    private Probe host;
    private Link link;

    @BeforeEach
    void start() {
        networks = new Networks(folder);
        server = networks.open(Role.SERVER, "server", faults);
        String address = "127.0.0.1:" + server.listen("127.0.0.1:0");
        member = new Probe(server.sharingLoop(OWN, 1), true);
        host = new Probe(networks.open(Role.HOST, "host").loop("host"), false);
        link = host.dial("server", address, 1);
    }

    @AfterEach
    void stop() {
        networks.close();
    }

    private void takeLongStep() {
        member.loop().execute(() -> LockSupport.parkNanos(20_000_000));
    }

    @Test
    void framesOnASlowLineKeepTheirOrderThroughEachMove() throws InterruptedException {
        faults.impair(1, new Impairment(List.of("host"), Impairment.Cut.NONE, 150_000, 0, 0, 0))
                .join();
        int sent = 0;
        for (String thread : List.of(SHARED, OWN, SHARED)) {
            while (!member.thread().equals(thread)) {
                if (thread.equals(OWN)) {
                    takeLongStep();
                }
                host.send(link, sent++, "x".repeat(sent * 997 % 40_000));
                Thread.sleep(10);
            }
        }
        for (int i = 0; i < sent; i++) {
            host.expect(i);
        }
        host.expectSilence();
    }

    @Test
    void aFullSocketGoesOnAfterAMove() throws InterruptedException {
        host.send(link, 0, "");
        host.expect(0);
        Link accepted = member.next().link();
        member.awaitThread(SHARED);
        CompletableFuture<Void> reads = new CompletableFuture<>();
        host.loop().execute(reads::join);
        try {
            member.send(accepted, 1, "x".repeat(15 << 20));
            while (!member.thread().equals(OWN)) {
                takeLongStep();
            }
            assertThat(member.onLoop(accepted::backlogBytes)).isPositive();
        } finally {
            reads.complete(null);
        }
        host.expect(1);
        host.send(link, 2, "");
        host.expect(2);
    }

    @Test
    void aNeighboursWorkIsNotCountedAsAMembersOwn() throws InterruptedException {
        Probe neighbour = new Probe(server.sharingLoop("neighbour", 2), false);
        member.awaitThread(SHARED);
        neighbour.awaitThread(SHARED);
        long before = neighbour.onLoop(neighbour.loop()::busyNanos);
        long membersBefore = member.onLoop(member.loop()::busyNanos);
        member.loop().execute(() -> LockSupport.parkNanos(2_000_000_000));
        member.awaitThread(OWN);

        assertThat(neighbour.onLoop(neighbour.loop()::busyNanos) - before)
                .isLessThan((member.onLoop(member.loop()::busyNanos) - membersBefore) / 2);
    }

    @Test
    void aMemberThatStopsOnTheSharedThreadEndsItsLinksAndItsOwnThread() throws InterruptedException {
        host.send(link, 0, "");
        host.expect(0);
        member.awaitThread(SHARED);
        member.loop().close();
        host.expectEnd(link);
        assertThat(member.loop().ownThread.ended).isDone();
    }
}
