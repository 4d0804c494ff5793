package dev.hopmail.runtime.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.Networks;
import dev.hopmail.runtime.net.Probe;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class NetworkFaultsTest {
    private static final Set<String> HOST = Set.of("host-0");
    private static final Set<String> SERVER = Set.of("server-0");

    @TempDir
    Path folder;

    private final NetworkFaults weather = new NetworkFaults();
    private Networks networks;
    private Probe member;
    private Probe host;
    private String address;
    private Link link;

    private Network open(Identity.Role role, String name) {
        Faults faults = new Faults();
        weather.add(name, faults);
        return networks.open(role, name, faults);
    }

    @BeforeEach
    void start() throws Exception {
        networks = new Networks(folder);
        Network server = open(Identity.Role.SERVER, "server-0");
        member = new Probe(server.loop("depot", 1), true);
        address = "127.0.0.1:" + server.listen("127.0.0.1:0");
        host = new Probe(open(Identity.Role.HOST, "host-0").loop("host"), false);
        link = host.dial("server-0", address, 1);
        host.send(link, 1, "");
        member.expect(1);
        host.expect(1);
    }

    @AfterEach
    void stop() {
        networks.close();
    }

    @Test
    void aPartitionHoldsFramesAndClosesAndSparesOthers() throws Exception {
        Runnable undo = weather.partition(HOST, SERVER);
        host.send(link, 2, "");
        host.loop().execute(link::close);
        member.expectSilence();
        Probe other = new Probe(open(Identity.Role.HOST, "host-1").loop("other"), false);
        other.send(other.dial("server-0", address, 1), 3, "");
        member.expect(3);
        undo.run();
        member.expect(2);
        assertThat(member.next().frame()).isNull();
    }

    @Test
    void aOneWayCutPassesTheOtherDirectionButNoNewLink() throws Exception {
        Runnable undo = weather.oneWay(SERVER, HOST);
        host.send(link, 2, "");
        member.expect(2);
        host.send(host.dial("server-0", address, 1), 3, "");
        member.expectSilence();
        host.expectSilence();
        undo.run();
        member.expect(3);
    }

    @Test
    void aStreamStaysWholeAndInOrderUnderOverlappingImpairments() throws Exception {
        Set<String> both = Set.of("host-0", "server-0");
        Runnable undo = weather.link(both, both, Duration.ofMillis(2), Duration.ofMillis(5), 0.02, 0);
        weather.link(HOST, both, Duration.ZERO, Duration.ZERO, 0, 200);
        for (int i = 2; i < 1_000; i++) {
            host.send(link, i, "x".repeat(i % 100 == 0 ? 800_000 : 100));
        }
        for (int i = 2; i < 1_000; i++) {
            host.expect(i);
            if (i == 500) {
                undo.run();
            }
        }
    }

    @Test
    void aLongDelayOrATightCapHoldsAFrameBack() throws Exception {
        weather.link(HOST, SERVER, Duration.ZERO, Duration.ZERO, 0, 0.000_001);
        host.send(link, 2, "");
        member.expectSilence();
        assertThat(host.onLoop(link::backlogBytes)).isPositive();
        Probe far = new Probe(open(Identity.Role.HOST, "host-1").loop("far"), false);
        weather.link(Set.of("host-1"), SERVER, Duration.ofMinutes(1), Duration.ZERO, 0, 0);
        far.send(far.dial("server-0", address, 1), 3, "");
        member.expectSilence();
    }
}
