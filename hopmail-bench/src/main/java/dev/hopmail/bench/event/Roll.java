package dev.hopmail.bench.event;

import dev.hopmail.bench.agent.Naming;
import dev.hopmail.bench.deploy.BenchMachine;
import dev.hopmail.bench.deploy.Deployment;
import dev.hopmail.bench.workload.Range;
import dev.hopmail.bench.workload.Selector;
import dev.hopmail.bench.workload.WorkloadEvent;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.runtime.cluster.Ports;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every process of the run: which participant has it, and whether an event has stopped it. */
final class Roll {
    private final Deployment deployment;
    private final Map<String, Integer> participants = new HashMap<>();
    private final List<ClusterMap.Server> servers = new ArrayList<>();
    private final Set<String> stopped = new HashSet<>();

    Roll(Deployment deployment) {
        this.deployment = deployment;
        List<String> machines =
                deployment.sites().stream().map(BenchMachine::name).toList();
        deployment.map().hosts().forEach(host -> participants.put(host.name(), machines.indexOf(host.machine())));
        deployment
                .map()
                .servers()
                .forEach(server -> participants.put(server.name(), machines.indexOf(server.machine())));
        servers.addAll(deployment.map().servers());
    }

    synchronized Set<Integer> participantsOf(Collection<String> processes) {
        return processes.stream()
                .map(participants::get)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    /** The processes of a selector that needs no draw. */
    synchronized List<String> named(Selector selector) {
        Set<String> regions =
                selector.range().stream().mapToObj(Deployment::region).collect(Collectors.toSet());
        Stream<String> chosenServers = servers.stream()
                .filter(server -> switch (selector.kind()) {
                    case HOST -> false;
                    case REGION -> regions.contains(server.region());
                    default -> true;
                })
                .map(ClusterMap.Server::name);
        Range hosts = selector.kind() == Selector.Kind.SERVERS
                ? new Range(0, 0)
                : deployment.workload().hostsOf(selector);
        return Stream.concat(chosenServers, hosts.stream().mapToObj(Naming::host))
                .toList();
    }

    /** The other end of a network event. {@link Deployment#OUTSIDE} stands for the breaker too. */
    synchronized List<String> peers(WorkloadEvent event, List<String> on) {
        Selector peer = event.peer();
        if (peer != null && peer.kind() != Selector.Kind.ALL) {
            return named(peer);
        }
        Set<String> peers = new TreeSet<>(participants.keySet());
        peers.add(Deployment.OUTSIDE.name());
        if (peer == null) {
            on.forEach(peers::remove);
        }
        return List.copyOf(peers);
    }

    synchronized List<String> runningHosts() {
        return deployment.map().hosts().stream()
                .map(ClusterMap.Host::name)
                .filter(host -> !stopped.contains(host))
                .toList();
    }

    /** Marks processes as stopped, and returns those that were not already. */
    synchronized List<String> stop(List<String> processes) {
        return processes.stream().filter(stopped::add).toList();
    }

    synchronized void revive(List<String> processes) {
        processes.forEach(stopped::remove);
    }

    /** Plans a new server in another's region: on a spare machine if one is free, or else on the other's. */
    synchronized ClusterMap.Server spareFor(String lost) throws IOException {
        ClusterMap.Server like = servers.stream()
                .filter(server -> server.name().equals(lost))
                .findFirst()
                .orElseThrow();
        List<BenchMachine> sites = deployment.sites();
        BenchMachine site = sites.stream()
                .filter(other -> other.role() == BenchMachine.Role.SPARE
                        && Deployment.region(other.region()).equals(like.region())
                        && serversOn(other) == 0)
                .findFirst()
                .orElse(sites.get(Objects.requireNonNull(participants.get(lost))));
        String address = sites.size() == 1 ? Ports.free(1).getFirst() : site.serverAddress(serversOn(site));
        ClusterMap.Server spare =
                new ClusterMap.Server("server-" + servers.size(), address, like.region(), site.name());
        servers.add(spare);
        participants.put(spare.name(), sites.indexOf(site));
        return spare;
    }

    private int serversOn(BenchMachine site) {
        return (int) servers.stream()
                .filter(server -> server.machine().equals(site.name()))
                .count();
    }
}
