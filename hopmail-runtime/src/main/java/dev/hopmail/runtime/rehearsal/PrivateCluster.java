package dev.hopmail.runtime.rehearsal;

import dev.hopmail.client.Client;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.MemoryBudget;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.supervisor.ServerSupervisor;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.host.HostProcess;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.NodeLoop;
import dev.hopmail.runtime.net.ProcessHooks;
import dev.hopmail.runtime.net.Sandbox;
import dev.hopmail.runtime.server.RunningMembers;
import dev.hopmail.runtime.tls.Authority;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Three servers, their hosts and a client, all in this process and its heap. They listen on the loopback address, and trust only an
 * authority of their own. Use it from one thread of its {@link Sandbox}.
 */
final class PrivateCluster {
    static final int SERVERS = 3;
    static final int HOSTS = 12;
    static final String CLIENT = "director";

    private static final String NAME = "rehearsal";
    private static final long SERVER_BUDGET_BYTES = 96 << 20;

    /** What it copies of the real server, so that the same code runs. */
    record Model(ProcessHooks hooks, Tuning tuning, int level) {}

    private final Model model;
    private final Sandbox sandbox;
    private final Map<String, RunningMembers> servers = new HashMap<>();
    private final Map<String, Map<String, Long>> counts = new ConcurrentHashMap<>();
    private final Map<String, List<Runnable>> closers = new HashMap<>();
    private @Nullable Function<Identity, Credentials> authority;
    private @Nullable Topology topology;

    PrivateCluster(Model model, Sandbox sandbox) {
        this.model = model;
        this.sandbox = sandbox;
    }

    static String server(int number) {
        return "server-" + number;
    }

    static String host(int number) {
        return "host-" + number;
    }

    private static String region(int number) {
        return "region-" + number % SERVERS;
    }

    Topology topology() {
        return Objects.requireNonNull(topology);
    }

    void startServers() throws IOException {
        authority = Authority.throwaway(NAME);
        String loopback = InetAddress.getLoopbackAddress().getHostAddress();
        List<Network> networks = new ArrayList<>();
        List<ClusterMap.Server> listed = new ArrayList<>();
        for (int i = 0; i < SERVERS; i++) {
            Network network = network(Identity.Role.SERVER, server(i));
            networks.add(network);
            int port = network.listen(Names.address(loopback, 0));
            listed.add(new ClusterMap.Server(server(i), Names.address(loopback, port), region(i), server(i)));
        }
        List<ClusterMap.Host> hosts = IntStream.range(0, HOSTS)
                .mapToObj(i -> new ClusterMap.Host(host(i), region(i), host(i), 0, false))
                .toList();
        topology = new Topology(
                Planner.plan(NAME, listed, hosts, new Layout(HOSTS / SERVERS, SERVERS, 1, 0, 0), List.of(Extra.TYPE)));
        for (int i = 0; i < SERVERS; i++) {
            startServer(server(i), networks.get(i), tuning(i));
        }
    }

    private void startServer(String name, Network network, Tuning tuning) throws IOException {
        ClusterMap map = topology().map();
        MemoryDisks disks = new MemoryDisks();
        Seen seen = Seen.in(new HashMap<>());
        network.eras().enter(map.statedEra());
        network.levels().resume(model.level(), _ -> true);
        network.bar(map);
        RunningMembers members = new RunningMembers(
                name,
                network,
                disks,
                new MemoryBudget(SERVER_BUDGET_BYTES),
                seen,
                network.hooks().observer(null),
                tuning);
        members.permit().grant();
        servers.put(name, members);
        NodeLoop loop = network.loop("steward", Link.SUPERVISOR);
        // Before the network, since it starts members.
        atEnd(name, loop::close);
        loop.start(new ServerSupervisor(loop, name, map, disks, seen, members, disks));
    }

    /** Lanes and pointers end within seconds. Two servers in three keep gaps between packets, as if they had many more links. */
    private Tuning tuning(int server) {
        Tuning real = model.tuning();
        return new Tuning(
                4_000,
                1_500,
                real.restMillis(),
                real.chainLimit(),
                Tuning.DEFAULT.hostSilenceMillis(),
                Tuning.DEFAULT.handlerMillis(),
                real.pieceBytes(),
                real.batchMicros(),
                1_000,
                1,
                real.gatherMillis(),
                server == 0 ? real.gatherPackets() : 200,
                Math.min(2, real.addressDepots()),
                real.relayMillis(),
                real.relayServers(),
                0,
                real.leastGapPercent());
    }

    void startHost(int number) {
        Network network = network(Identity.Role.HOST, host(number));
        HostProcess host = HostProcess.start(network, topology().map().seeds(), Extra.CODE, Extra.CONNECTORS, null);
        atEnd(host(number), host::close);
    }

    Client connect() {
        return Hopmail.client(
                network(Identity.Role.ADMIN, CLIENT), topology().map().seeds(), Duration.ofMinutes(1), null);
    }

    private Network network(Identity.Role role, String name) {
        Network network = new Network(
                Objects.requireNonNull(authority).apply(new Identity(role, name)),
                model.hooks().apart());
        atEnd(name, network::close);
        return network;
    }

    /** Has whichever server leads that depot hand it to the next. */
    void handOver(int depot) {
        for (int i = 0; i < SERVERS; i++) {
            String next = server((i + 1) % SERVERS);
            Objects.requireNonNull(servers.get(server(i))).visit(depot, member -> member.handOverTo(next));
        }
    }

    /** Has each member of a depot report its counters, and does not wait. */
    void askForCounts() {
        servers.forEach((name, members) -> topology()
                .depots()
                .forEach(depot -> members.visit(depot, member -> counts.put(name + " " + depot, member.counters()))));
    }

    /** As last reported, by all depots together. From any thread. */
    long count(Counter counter) {
        return counts.values().stream()
                .mapToLong(all -> all.getOrDefault(counter.name(), 0L))
                .sum();
    }

    private void atEnd(String process, Runnable close) {
        closers.computeIfAbsent(process, _ -> new ArrayList<>()).addFirst(close);
    }

    /** Ends that server or host without a word, and does not wait. */
    void kill(String process) {
        List<Runnable> parts = Objects.requireNonNull(closers.remove(process));
        var _ = sandbox.start("closer", () -> parts.forEach(Runnable::run));
    }

    /** Ends all at once, and does not wait. */
    void close() {
        List.copyOf(closers.keySet()).forEach(this::kill);
    }
}
