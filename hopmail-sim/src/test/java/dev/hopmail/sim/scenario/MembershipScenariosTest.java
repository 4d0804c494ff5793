package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimNode;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Who belongs to the cluster, and what each may do there. */
class MembershipScenariosTest {
    private final Rig rig = new Rig();
    private final Map<String, Long> boots = new HashMap<>();

    @Test
    void addedServersTakeTheirSharesWhileMailFlows() {
        List<String> agents = List.of("host-1", "host-3", "host-5");
        agents.forEach(host -> rig.create(host, host));
        rig.cluster.servers().forEach(rig.cluster.administrator()::addBeside);

        List<String> mail = new ArrayList<>();
        AtomicLong longest = new AtomicLong();
        rig.until(() -> {
            mail.add("m" + mail.size());
            for (String agent : agents) {
                long began = rig.world.now();
                rig.await(rig.sender.ask(agent, mail.getLast()));
                longest.accumulateAndGet(rig.world.now() - began, Math::max);
            }
            return rig.await(rig.client.audit()).stream()
                            .filter(entry -> entry.action().equals("share taken"))
                            .count()
                    == 3;
        });

        assertThat(rig.cluster.servers())
                .hasSize(6)
                .allSatisfy(server -> assertThat(server.members()).hasSize(4));
        agents.forEach(agent -> assertThat(rig.diary(agent)).isEqualTo(mail));
        assertThat(rig.count(Counter.HOSTS_FAILED)).isZero();
        assertThat(longest.get()).as("the longest wait for a reply").isLessThan(World.SECOND);
    }

    @Test
    void aHostFindsItsDepotAfterEverySeedHasBeenReplaced() {
        for (SimServer founder : rig.cluster.servers()) {
            rig.cluster.administrator().replace(founder, () -> {});
            rig.until(rig.cluster.administrator()::idle);
        }
        SimMachine machine = rig.cluster.host("host-1").machine();
        machine.kill();
        rig.cluster.restart(machine);
        rig.runSeconds(3);
        assertThat(rig.cluster.host("host-1").ready()).isTrue();
    }

    /** A member that has left takes its counters along, so this looks at what leaders announce. */
    @Test
    void hostsStayWithALeaderWhoseServerIsLeavingUntilAnotherLeads() {
        List<String> agents = List.of("host-1", "host-3", "host-5");
        agents.forEach(host -> rig.create(host, host));
        rig.runSeconds(3);
        List<String> down = new ArrayList<>();
        rig.network.tap((_, _, frame, _) -> {
            if (frame instanceof GroupFrame.Leading word) {
                down.addAll(word.hostsDown());
            }
            return true;
        });
        int depot = rig.depotOf("host-1");
        SimServer leader = rig.leaderOf(depot);

        rig.cluster.administrator().replace(leader, () -> {});
        for (int i = 0; leader.members().containsKey(depot) || i < 100; i++) {
            rig.await(rig.sender.ask("host-1", "m" + i));
        }

        assertThat(down).isEmpty();
    }

    @Test
    void aServerBackWithAnEmptyDiskFindsAClusterThatHasLeftEveryServerItKnows() {
        List<SimServer> founders = List.copyOf(rig.cluster.servers());
        rig.cluster.administrator().addSpare(founders.getFirst().machine());
        rig.until(rig.cluster.administrator()::idle);
        SimServer last = rig.cluster.servers().getLast();
        founders.forEach(old -> rig.cluster.administrator().replace(old, () -> {}));
        rig.until(rig.cluster.administrator()::idle);
        assertThat(last.members()).doesNotContainKey(ClusterMap.ROSTER);
        rig.runSeconds(1);
        long version = last.map().version();

        last.machine().kill();
        last.swapFolder(last.folder().empty());
        rig.cluster.restart(last.machine());

        rig.until(() -> last.map().version() >= version);
        assertThat(last.map().servers())
                .map(ClusterMap.Server::name)
                .containsExactly("server-4", "server-5", "server-6", "server-7");
    }

    @Test
    void aClientInUseHearsOfARevocationThatOneServerHasMissed() {
        rig.create("a", "host-1");
        List<ClientNode> clients = List.of(rig.client, rig.newClient(), rig.newClient(), rig.newClient());
        clients.forEach(client -> rig.await(client.locate("a")));
        SimMachine deaf = rig.cluster.servers().getLast().machine();
        rig.network.tap((_, to, frame, _) -> !(to.equals(deaf) && frame instanceof RosterFrame.Pulse));
        rig.await(rig.newClient().call(ClusterMap.ROSTER, new RosterRequest.Revoke("server:stolen")));
        Set<ClientNode> told = new HashSet<>();
        clients.forEach(client -> client.onMap(map -> {
            if (map.revokedServers().contains("stolen")) {
                told.add(client);
            }
        }));

        for (int minute = 0; minute < 2; minute++) {
            rig.runSeconds(61);
            clients.forEach(client -> rig.await(client.locate("a")));
        }
        rig.runSeconds(1);

        assertThat(told).hasSameSizeAs(clients);
    }

    @Test
    void aHostCommitsTurnsOnlyForTheAgentsSeatedOnIt() {
        rig.network.tap((from, _, frame, _) -> {
            if (frame instanceof HostFrame.Beat beat) {
                boots.put(from.name(), beat.boot());
            }
            return true;
        });
        rig.runSeconds(1);
        rig.create("a", "host-1");
        List<Frame> turns = new ArrayList<>();
        Runnable mend = rig.drop(frame -> frame instanceof HostFrame.Turned && turns.add(frame));
        rig.send("a", "trip");
        rig.until(() -> !turns.isEmpty());
        mend.run();

        sendAs("host-2", turns.getFirst());
        assertThat(rig.diary("a")).isEmpty();
        assertThat(rig.count(Counter.TURNS_FENCED)).isEqualTo(1);

        sendAs("host-1", turns.getFirst());
        assertThat(rig.diary("a")).containsExactly("trip");
    }

    /** As that host's own process, since another would not be heard at all. */
    private void sendAs(String host, Frame frame) {
        int depot = rig.depotOf(host);
        ClusterMap.Server leader =
                rig.cluster.founding().server(rig.leaderOf(depot).machine().name());
        SimNode thread = rig.cluster
                .addClientMachine()
                .boot(rig.network, new Identity(Identity.Role.HOST, host))
                .newNode(Link.SUPERVISOR);
        thread.run(new Node() {
            @Override
            public void start() {
                Link link = thread.connect(leader.name(), leader.address(), depot);
                link.send(new HostFrame.Beat(
                        thread.micros(),
                        1,
                        thread.certificateExpiry(),
                        0,
                        boots.get(host),
                        0,
                        HostFrame.Beat.Check.NONE,
                        0,
                        0,
                        Landmark.NONE,
                        false,
                        0,
                        0,
                        "",
                        0,
                        0));
                link.send(frame);
            }

            @Override
            public void receive(Link link, Frame answer) {}

            @Override
            public void closed(Link link) {}
        });
        rig.runSeconds(0.02);
    }
}
