package dev.hopmail.runtime.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Observer;
import dev.hopmail.runtime.Clocks;
import dev.hopmail.runtime.Jvm;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.net.Halt;
import dev.hopmail.runtime.net.Networks;
import dev.hopmail.runtime.net.Probe;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
final class PuppetTest {
    @TempDir
    Path folder;

    private final NetworkFaults weather = new NetworkFaults();
    private Networks networks;
    private List<String> command;
    private Puppet server;
    private Probe host;
    private String address;
    private Link link;

    @BeforeEach
    void start() throws Exception {
        networks = new Networks(folder);
        address = Ports.free(1).getFirst();
        List<String> arguments = List.of(
                networks.issue(Identity.Role.SERVER, "server-0").toString(),
                address,
                folder.resolve("trace").toString());
        command = Jvm.command(Jvm.Profile.HOST, List.of(), List.of(), EchoChild.class.getName(), arguments);
        server = new Puppet("server-0", () -> command, folder.resolve("server.log"), true);
        Faults faults = new Faults();
        host = new Probe(networks.open(Identity.Role.HOST, "host-0", faults).loop("host"), false);
        weather.add("server-0", server);
        weather.add("host-0", faults);
        restart();
        host.send(link, 1, "first");
        host.expect(1);
    }

    private void restart() {
        server.start();
        server.ready().join();
        link = host.dial("server-0", address, 1);
    }

    @AfterEach
    void stop() {
        server.close();
        networks.close();
    }

    @Test
    void aPausedChildAnswersOnceResumed() throws Exception {
        server.pause();
        host.send(link, 2, "");
        host.expectSilence();
        server.resume();
        host.expect(2);
        assertThat(server.counters().join().written()).isPositive();
    }

    @Test
    void eachQuestionAndEachAnswerIsASegment() throws Exception {
        long before = server.segments().join();
        for (int id = 2; id < 52; id++) {
            host.send(link, id, "");
            host.expect(id);
        }
        assertThat(server.segments().join() - before).isBetween(100L, 1_000L);
    }

    @Test
    void aTrappedHopBlocksOnceAndItsTraceOutlivesAKill() throws Exception {
        CompletableFuture<Observer.Hop> trap = server.arm(Observer.HopStep.COMMITTED, "hot-", true);
        server.sync().join();
        host.send(link, 2, "cold-1");
        host.expect(2);
        host.send(link, 3, "hot-1");
        assertThat(trap.join().agent()).isEqualTo("hot-1");
        host.expectSilence();
        server.go().join();
        host.expect(3);
        host.send(link, 4, "hot-2");
        host.expect(4);
        server.kill();
        host.expectEnd(link);
        List<String> agents = new ArrayList<>();
        try (TraceReader reader = new TraceReader(folder.resolve("trace"))) {
            reader.poll((_, agent, _, _, _, _) -> agents.add(agent));
        }
        assertThat(agents).containsExactly("first", "cold-1", "hot-1", "hot-2");
    }

    @Test
    void aBlackoutIsHeardOfOnlyWhenItEnds() throws Exception {
        Runnable undo = weather.silence(Set.of("server-0"));
        server.powerCut().join();
        host.send(link, 2, "");
        Link attempt = host.dial("server-0", address, 1);
        host.expectSilence();
        undo.run();
        assertThat(List.of(host.next(), host.next()))
                .allMatch(event -> event.frame() == null, "the end of a link")
                .extracting(Probe.Event::link)
                .containsExactlyInAnyOrder(link, attempt);
    }

    @Test
    void faultsStandAcrossARestart() throws Exception {
        server.kill();
        host.expectEnd(link);
        server.clock(Duration.ofDays(-2), 0).join();
        Runnable undo = weather.oneWay(Set.of("host-0"), Set.of("server-0"));
        restart();
        host.send(link, 2, "");
        host.expectSilence();
        undo.run();
        assertThat(host.next().frame().term()).isLessThan(Clocks.trueMicros() - TimeUnit.DAYS.toMicros(1));
    }

    @Test
    void aBugInANodeHaltsItsProcessAndIsLogged() throws Exception {
        host.send(link, -1, "");
        assertThat(server.exited().join()).isEqualTo(Halt.STATUS);
        assertThat(server.log()).content().contains("a planted bug");
    }

    @Test
    void aChildThatCannotStartSaysWhere() {
        try (Puppet rival = new Puppet("rival", () -> command, folder.resolve("rival.log"), true)) {
            rival.start();
            assertThatThrownBy(() -> rival.ready().join()).hasMessageContaining("rival.log");
            assertThat(rival.log()).content().contains("the port is in use");
        }
    }

    @Test
    void aChildEndsWhenItsParentsPipeCloses() throws Exception {
        Process orphan = new ProcessBuilder(command).start();
        orphan.getOutputStream().close();
        assertThat(orphan.errorReader().readLine()).contains("standard input closes");
        assertThat(orphan.waitFor()).isEqualTo(1);
    }
}
