package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.group.Member;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Busy leaders' mail goes by servers that lead no depot, and by the direct trunks whenever one of those fails it. */
final class RelaysTest {
    private static final int DEPOTS = 9;
    private static final int SERVERS = 14;
    private static final int GAP_MILLIS = 8;

    private static Fleet fleet(int servers, int depots, int homes, Tuning tuning, Consumer<SimCluster> beforeStart) {
        return new Fleet(servers, homes, depots, 1, Capacity.UNLIMITED, SimServer.AMPLE_MEMORY, tuning, beforeStart);
    }

    private static final class Run {
        final Fleet fleet;
        final Team all;
        /** From the first district to the second. */
        final Team pair;

        final FlowChecks checks;

        Run(int relayServers) {
            this(relayServers, 100, 5, _ -> {});
        }

        Run(int relayServers, int freePackets, int seconds, Consumer<SimCluster> beforeStart) {
            Tuning tuning = Tuning.DEFAULT.withGathering(80, freePackets, 100).withRouting(0, GAP_MILLIS, relayServers);
            fleet = fleet(SERVERS, DEPOTS, 1, tuning, beforeStart);
            all = fleet.team("all", 10 * DEPOTS, fleet.hosts);
            all.rate(0, 300 * DEPOTS).rate(seconds, 0);
            all.hopNanos = 5 * World.SECOND;
            pair = fleet.team("from", 5, fleet.hosts.subList(0, 1)).rate(0, 50).rate(seconds, 0);
            pair.receivers = fleet.team("to", 5, fleet.hosts.subList(1, 2));
            fleet.start(2 * World.SECOND);
            fleet.runTo(3);
            checks = new FlowChecks(fleet);
        }

        SimMachine busiestRelay() {
            return fleet.cluster.servers().stream()
                    .max(Comparator.comparingLong(RelaysTest::passedBy))
                    .orElseThrow()
                    .machine();
        }

        List<SimMachine> leaders() {
            return fleet.cluster.servers().stream()
                    .filter(fleet.depotsLed()::containsKey)
                    .map(SimServer::machine)
                    .toList();
        }
    }

    private static long passedBy(SimServer server) {
        return server.members().values().stream()
                .mapToLong(running -> running.member().counters().getOrDefault(Counter.RELAY_FRAMES_PASSED.name(), 0L))
                .sum();
    }

    @Test
    void relayedMailWaitsLess() {
        Run direct = new Run(SERVERS + 1);
        Run relayed = new Run(SERVERS);
        direct.checks.drainsBy(7).nothingFails();
        relayed.checks.drainsBy(7).nothingFails();

        assertThat(direct.fleet.count(Counter.RELAY_FRAMES_SENT)).isZero();
        assertThat(relayed.fleet.count(Counter.RELAY_FALLBACKS)).isZero();
        assertThat(relayed.fleet.traffic.perMille(900, relayed.all, 3, 5))
                .isLessThan(direct.fleet.traffic.perMille(900, direct.all, 3, 5) - 5);
    }

    @Test
    void aLightLoadUsesNoRelay() {
        assertThat(new Run(SERVERS, 3_000, 5, _ -> {}).fleet.count(Counter.RELAY_FRAMES_SENT))
                .isZero();
    }

    /** The fault comes at the third second. */
    private static void survives(BiConsumer<Run, SimMachine> fault) {
        Run run = new Run(SERVERS);
        fault.accept(run, run.busiestRelay());
        run.fleet.runTo(4);
        long sent = run.fleet.count(Counter.RELAY_FRAMES_SENT);
        run.checks.drainsBy(8).queuesAreBounded().repeatsAreBounded();

        assertThat(run.fleet.count(Counter.RELAYS_SHUNNED)).isPositive();
        assertThat(run.fleet.count(Counter.RELAY_FRAMES_SENT)).isGreaterThan(sent + 1_000);
        assertThat(run.fleet.traffic.perMille(990, run.all, 3, 5)).isLessThan(150);
    }

    @Test
    void aKilledRelayCostsLittle() {
        survives((_, relay) -> relay.kill());
    }

    @Test
    void aRelayWithoutPowerCostsLittle() {
        survives((_, relay) -> relay.cutPower());
    }

    @Test
    void aFrozenRelayCostsLittleAndItsLateFramesNothing() {
        survives((_, relay) -> Objects.requireNonNull(relay.process()).pause(400 * World.MILLI));
    }

    @Test
    void aFrozenRelayDelaysNoOtherPair() {
        Run run = new Run(SERVERS);
        Fleet fleet = run.fleet;
        Member<?> sender = fleet.cluster
                .leader(fleet.depotOf(fleet.hosts.get(0)))
                .orElseThrow()
                .member();
        Member<?> receiver = fleet.cluster
                .leader(fleet.depotOf(fleet.hosts.get(1)))
                .orElseThrow()
                .member();
        Map<String, List<String>> relays = sender.env().relays().plan().relays();
        String theirs = Objects.requireNonNull(relays.get(receiver.server())).getFirst();
        String other = relays.values().stream()
                .map(List::getFirst)
                .filter(relay -> !relay.equals(theirs))
                .sorted()
                .findFirst()
                .orElseThrow();
        fleet.cluster.servers().stream()
                .map(SimServer::machine)
                .filter(machine -> machine.name().equals(other))
                .forEach(machine -> Objects.requireNonNull(machine.process()).pause(World.SECOND));
        run.checks.drainsBy(8);

        assertThat(fleet.traffic.worst(run.all, 3, 4)).isGreaterThan(80);
        assertThat(fleet.traffic.worst(run.pair, 3, 4)).isLessThan(50);
    }

    @Test
    void aRelayThatSomeLeadersCannotHearCostsLittle() {
        survives((run, relay) -> run.fleet
                .cluster
                .network()
                .partition(List.of(relay), run.leaders().subList(0, 4), false));
    }

    @Test
    void aRelayThatIsSlowButNeverLateIsLeft() {
        Run run = new Run(SERVERS, 100, 7, _ -> {});
        SimMachine slow = run.busiestRelay();
        SimServer server = run.fleet.cluster.servers().stream()
                .filter(each -> each.machine() == slow)
                .findAny()
                .orElseThrow();
        run.fleet.cluster.network().lengthen(slow, 15 * World.MILLI);
        run.fleet.runTo(6);
        long passed = passedBy(server);
        long sent = run.fleet.count(Counter.RELAY_FRAMES_SENT);
        run.checks.drainsBy(8);

        assertThat(passedBy(server)).isEqualTo(passed);
        assertThat(run.fleet.count(Counter.RELAY_FRAMES_SENT)).isGreaterThan(sent + 600);
    }

    @Test
    void aLeaderThatHearsNobodyBlamesNoRelay() {
        Run run = new Run(SERVERS);
        Runnable mend = run.fleet
                .cluster
                .network()
                .partition(run.fleet.cluster.machines(), run.leaders().subList(0, 1), false);
        run.fleet.world.runFor(200 * World.MILLI);
        long shunned = run.fleet.count(Counter.RELAYS_SHUNNED);
        mend.run();

        run.checks.drainsBy(8).nothingFails();
        assertThat(run.fleet.count(Counter.RELAY_FALLBACKS)).isPositive();
        assertThat(shunned).isZero();
    }

    @Test
    void changesOfPathUnderJitterEndNoCircuit() {
        Run run = new Run(SERVERS);
        run.fleet.cluster.network().weather(new Network.Weather(0, 0, 0.02, 150 * World.MILLI));

        run.checks.drainsBy(8).nothingFails().repeatsAreBounded();
        assertThat(run.fleet.count(Counter.RELAY_FALLBACKS)).isGreaterThan(20);
    }

    /** The grid's servers, and for a second its rate. It prints the journal's figures. */
    @Test
    @EnabledIfSystemProperty(named = "mesh.relayMillis", matches = "\\d+")
    void theGridsMesh() {
        int depots = Integer.getInteger("mesh.depots", 140);
        Tuning tuning = Tuning.DEFAULT
                .withGathering(80, 3 * depots, 100)
                .withRouting(1, Integer.getInteger("mesh.relayMillis"), 0);
        Fleet fleet = fleet(depots * 10 / 7, depots, depots * 2 / 7, tuning, _ -> {});
        fleet.cluster.servers().forEach(server -> fleet.cluster.network().lengthen(server.machine(), World.MILLI));
        Team all = fleet.team("all", 30 * depots, fleet.hosts);
        all.rate(0, 7.0 * depots * depots).rate(3, 51.0 * depots * depots).rate(4, 0);
        fleet.start();
        fleet.runTo(3);
        Collection<SimServer> leaders = fleet.depotsLed().keySet();
        List<SimServer> servers = fleet.cluster.servers();
        long[] before = trunkPackets(fleet);
        fleet.runTo(4);
        long[] after = trunkPackets(fleet);
        long ofLeaders = 0;
        long ofOthers = 0;
        long mostOfOthers = 0;
        for (int i = 0; i < servers.size(); i++) {
            boolean leads = leaders.contains(servers.get(i));
            ofLeaders += leads ? after[i] - before[i] : 0;
            ofOthers += leads ? 0 : after[i] - before[i];
            mostOfOthers = Math.max(mostOfOthers, leads ? 0 : after[i] - before[i]);
        }
        fleet.runTo(5);

        System.out.printf(
                "trunks' packets a second: %d at a leader, at most %d elsewhere, %d in all; p50 %.1f, p99 %.1f, p99.9 %.1f; %d fallbacks%n",
                ofLeaders / leaders.size(),
                mostOfOthers,
                (ofLeaders + ofOthers) / 2,
                fleet.traffic.perMille(500, all, 3, 4),
                fleet.traffic.perMille(990, all, 3, 4),
                fleet.traffic.perMille(999, all, 3, 4),
                fleet.count(Counter.RELAY_FALLBACKS));
        assertThat(fleet.traffic.underWay()).isZero();
    }

    private static long[] trunkPackets(Fleet fleet) {
        return fleet.cluster.servers().stream()
                .mapToLong(server -> fleet.cluster.network().trunkPackets(server.machine()))
                .toArray();
    }
}
