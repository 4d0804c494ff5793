package dev.hopmail.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.bench.wire.Futures;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Sender;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Observer.HopStep;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.fault.LocalCluster;
import dev.hopmail.runtime.fault.Puppet;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Kills each party to a hop between districts, at each step of it, on one cluster of real processes. */
class HopCrashTest {
    private static final String SOURCE = "host-0";
    private static final String DESTINATION = "host-1";
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration RETURN_PATIENCE = Duration.ofSeconds(25);

    enum Victim {
        SOURCE_HOST,
        DESTINATION_HOST,
        SOURCE_LEADER,
        DESTINATION_LEADER,
        HOME_LEADER
    }

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static ClientNode client;
    private static Topology topology;

    @BeforeAll
    static void start() throws IOException {
        // The home has servers of its own, so that killing its leader is a case of its own.
        ClusterMap map = Planner.local(List.of(1, 1, 1), Ports.free(6), new Layout(1, 3, 1, 3, 0), List.of("Diarist"));
        topology = new Topology(map);
        cluster = LocalCluster.of(ClusterFolder.create(folder, map))
                .testing()
                .serverArguments("--http", "off", "--tuning", "restMillis=100")
                .serverJvm("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC")
                .build();
        cluster.start();
        client = Hopmail.connect(map.seeds(), cluster.folder().credentials(ClusterFolder.ADMIN), PATIENCE);
    }

    @AfterAll
    static void stop() {
        cluster.close();
        client.close();
    }

    static Stream<Arguments> cases() {
        return Arrays.stream(Victim.values())
                .flatMap(victim -> Arrays.stream(HopStep.values()).map(step -> Arguments.of(victim, step)));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void oneCopyLivesOnWithAllItsMail(Victim victim, HopStep step) throws Exception {
        awaitHealth(RETURN_PATIENCE);
        String agent = victim + "." + step;
        client.create(agent, "Diarist", SOURCE, null).get();
        Correspondence mail = new Correspondence(agent);
        mail.send("before", 5);
        assertThat(client.read(agent).get().location().host()).isEqualTo(SOURCE);
        Puppet target = cluster.process(nameOf(victim, agent));

        CompletableFuture<?>[] traps = cluster.servers().stream()
                .map(server -> server.arm(step, agent, true))
                .toArray(CompletableFuture<?>[]::new);
        Futures.all(cluster.servers().stream().map(Puppet::sync).toList()).get();
        mail.send(DESTINATION);
        mail.send("behind the hop", 10);
        Futures.await("the hop's step", PATIENCE, CompletableFuture.anyOf(traps));
        mail.send("during", 5);
        target.kill();
        Futures.all(cluster.servers().stream().map(Puppet::go).toList()).get();
        mail.send("after", 5);

        assertThat(Futures.all(mail.receipts).get()).allMatch(Receipt::acknowledged);
        AgentState state = client.read(agent).get();
        assertThat(state.get(Diarist.DIARY).orElseThrow())
                .asString(StandardCharsets.UTF_8)
                .isEqualTo(mail.sent.toString());
        assertThat(state.get(Diarist.LUGGAGE).orElseThrow()).isEqualTo(Diarist.luggage());

        // What comes back must not bring a second copy with it.
        target.start();
        awaitHealth(RETURN_PATIENCE);
        mail.send("last");
        assertThat(mail.receipts.getLast().get().acknowledged()).isTrue();
        assertThat(client.read(agent).get().get(Diarist.DIARY).orElseThrow())
                .asString(StandardCharsets.UTF_8)
                .isEqualTo(mail.sent.toString());
        // Only residents count here, so it asks for no departures.
        List<AgentInfo> copies = topology.depots().stream()
                .map(depot -> client.call(
                                depot,
                                new ServerRequest.ListResidents(
                                        new ServerRequest.ListAgents("", 10, agent, "", "", null), Long.MAX_VALUE))
                        .join())
                .flatMap(answer -> ((ServerAnswer.Agents) answer).agents().stream())
                .toList();
        assertThat(copies).singleElement().satisfies(copy -> {
            assertThat(copy.phase()).isEqualTo(AgentInfo.Phase.RUNNING);
            assertThat(copy.mailbox()).isZero();
        });
    }

    private static final class Correspondence {
        final StringBuilder sent = new StringBuilder();
        final List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
        private final String agent;
        private final Sender sender;

        Correspondence(String agent) {
            this.agent = agent;
            sender = client.sender(ClusterFolder.ADMIN + "/" + agent);
        }

        void send(String line) {
            sent.append(line).append('\n');
            receipts.add(
                    sender.send(agent, line.getBytes(StandardCharsets.UTF_8)).exceptionally(Receipt::of));
        }

        void send(String topic, int count) {
            IntStream.range(0, count).forEach(i -> send(topic + " " + i));
        }
    }

    private static String nameOf(Victim victim, String agent) throws InterruptedException {
        return switch (victim) {
            case SOURCE_HOST -> SOURCE;
            case DESTINATION_HOST -> DESTINATION;
            case SOURCE_LEADER -> leaderOf(topology.host(SOURCE).depot());
            case DESTINATION_LEADER -> leaderOf(topology.host(DESTINATION).depot());
            case HOME_LEADER -> leaderOf(topology.homeOf(agent));
        };
    }

    private static String leaderOf(int group) throws InterruptedException {
        return awaitHealth(Duration.ZERO).stream()
                .filter(member -> member.group() == group && member.leading())
                .findFirst()
                .orElseThrow()
                .server();
    }

    /**
     * Waits until every member is verified, every group has one leader and every host is up. Leaders get only so long to
     * return to their first members, since a server that has stalled twice rests for minutes.
     */
    private static List<MemberStatus> awaitHealth(Duration forReturns) throws InterruptedException {
        long began = System.nanoTime();
        while (true) {
            List<MemberStatus> members = client.status().join();
            Duration waited = Duration.ofNanos(System.nanoTime() - began);
            if (healthy(members) && (ledByFirstMembers(members) || waited.compareTo(forReturns) >= 0)) {
                return members;
            }
            assertThat(waited).as("the cluster is whole again: %s", members).isLessThan(PATIENCE);
            Thread.sleep(50);
        }
    }

    private static boolean healthy(List<MemberStatus> members) {
        List<Integer> led = members.stream()
                .filter(MemberStatus::leading)
                .map(MemberStatus::group)
                .toList();
        int groups = topology.map().groups().size();
        return members.size() == 3 * groups
                && led.size() == groups
                && Set.copyOf(led).size() == groups
                && members.stream()
                        .allMatch(member -> member.log().verified()
                                && (member.depot() == null
                                        || member.depot().hosts().stream().allMatch(DepotStatus.HostStatus::up)));
    }

    private static boolean ledByFirstMembers(List<MemberStatus> members) {
        return members.stream()
                .filter(MemberStatus::leading)
                .allMatch(leader -> topology.members(leader.group()).getFirst().equals(leader.server()));
    }
}
