package dev.hopmail.bench.deploy;

import dev.hopmail.bench.agent.BenchAgent;
import dev.hopmail.bench.agent.Naming;
import dev.hopmail.bench.check.RecordChecker;
import dev.hopmail.bench.workload.Expect;
import dev.hopmail.bench.workload.Workload;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.runtime.Jvm;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * A workload laid out on machines. Every participant works out the same one from the same arguments.
 *
 * @param sites the machines, in the order of their participants' indexes
 */
public record Deployment(Workload workload, DeploymentChoices choices, List<BenchMachine> sites, ClusterMap map) {
    /** The client that sends external streams and probes, and that network events can hit. */
    public static final Identity OUTSIDE = new Identity(Identity.Role.SEND, "outside");

    /** What participants prove to each other. Only a server's certificate may accept connections. */
    public static final Identity PARTICIPANT = new Identity(Identity.Role.SERVER, "bench-participant");

    /** About what a depot's one leader thread can take. */
    private static final double DEPOT_RATE = 60_000;

    private static final double AGENT_OVERHEAD_BYTES = 3_000;
    private static final double BUSY_HOST_RATE = 1_000;
    private static final double BUSY_HOST_BYTES = 64 << 20;
    private static final int MOST_DEFAULT_SERVERS = 7;
    private static final List<String> TYPES = List.of(BenchAgent.TYPE);

    public Deployment {
        if (choices.hostsShare()) {
            refuseSharing(
                    workload.groups().stream().anyMatch(group -> group.work().mean() > 0),
                    "the workload's \"work\" would stop every host on the same thread");
            refuseSharing(
                    workload.expects().stream()
                            .flatMap(expect -> expect.bounds().keySet().stream())
                            .anyMatch(List.of(Expect.Bound.HOST_CORES, Expect.Bound.HOST_MEMORY)::contains),
                    "the workload's \"host_cores\" or \"host_memory\" would not measure a real host");
            refuseSharing(
                    choices.tuning().stream().anyMatch(setting -> Tuning.hostsRead(setting.split("=", 2)[0])),
                    "such hosts take no --tuning");
        }
    }

    private static void refuseSharing(boolean unfit, String why) {
        if (unfit) {
            throw new IllegalArgumentException(
                    "hosts cannot share processes in this run, because " + why + "; leave out --hosts-per-process");
        }
    }

    /** Everything on this machine, on free loopback ports. */
    public static Deployment local(Workload workload, DeploymentChoices choices) throws IOException {
        // Leaders at a third of their capacity can catch up after a fault, as long as there are cores for more of them.
        int cores = Runtime.getRuntime().availableProcessors();
        int roomy = (int) Math.min(Math.ceil(3 * workload.peakRate() / DEPOT_RATE), cores / 3.0);
        // More depots than the cores can run would only make each message of an overload dearer.
        int needed = Math.min(depotsNeeded(workload), cores * 3 / 8);
        Layout layout = layout(workload, choices, Math.max(roomy, needed), 3);
        int servers = choices.servers() != 0
                ? choices.servers()
                : Math.clamp(workload.regions().size(), layout.groupSize(), MOST_DEFAULT_SERVERS);
        if (servers < layout.groupSize()) {
            throw new IllegalArgumentException(
                    "groups of " + layout.groupSize() + " need at least that many servers, not " + servers);
        }
        List<String> addresses = Ports.free(servers + layout.homeServers() + 1);
        String own = addresses.getLast();
        ClusterMap map = Planner.local(workload.regions(), addresses.subList(0, addresses.size() - 1), layout, TYPES);
        return new Deployment(
                workload,
                choices,
                List.of(new BenchMachine(
                        Planner.LOCAL_MACHINE, 0, BenchMachine.Role.DRIVER, Names.hostOf(own), Names.portOf(own))),
                placed(map, choices));
    }

    /** One server on each server machine, and each region's hosts shared out among its host machines. */
    public static Deployment across(Workload workload, DeploymentChoices choices, List<BenchMachine> sites) {
        if (choices.servers() != 0) {
            throw new IllegalArgumentException(
                    "with a machine list each server machine runs one server, so leave out --servers");
        }
        List<ClusterMap.Server> servers = new ArrayList<>();
        for (BenchMachine site : sites) {
            if (site.role() == BenchMachine.Role.SERVER) {
                servers.add(new ClusterMap.Server(
                        "server-" + servers.size(), site.serverAddress(0), region(site.region()), site.name()));
            }
        }
        List<ClusterMap.Host> hosts = new ArrayList<>();
        for (int region = 0; region < workload.regions().size(); region++) {
            int wanted = region;
            List<BenchMachine> here = sites.stream()
                    .filter(site -> site.role() == BenchMachine.Role.HOST && site.region() == wanted)
                    .toList();
            if (here.isEmpty()) {
                throw new IllegalArgumentException("the machine list has no host machine in region " + region);
            }
            int count = workload.regions().get(region);
            for (int i = 0; i < count; i++) {
                // In turn. Neighbours on one machine would share its cores just when a crowd needs each one's own.
                // Each round starts one further on, or a striped district could fall on one machine and share its
                // packets.
                String machine = here.get((i + i / here.size()) % here.size()).name();
                hosts.add(new ClusterMap.Host(Naming.host(hosts.size()), region(region), machine, 0, false));
            }
        }
        Layout layout = layout(workload, choices, depotsNeeded(workload), servers.size() - choices.homeServers());
        return new Deployment(
                workload, choices, sites, placed(Planner.plan("bench", servers, hosts, layout, TYPES), choices));
    }

    private static ClusterMap placed(ClusterMap plan, DeploymentChoices choices) {
        return choices.near() ? Planner.near(plan) : plan;
    }

    private static int depotsNeeded(Workload workload) {
        return (int) Math.ceil(workload.peakRate() / DEPOT_RATE);
    }

    /** The planner's default, unless the load needs more depots than that makes for so many servers. */
    private static Layout layout(Workload workload, DeploymentChoices choices, int depots, int servers) {
        int size = depots <= Math.max(servers, workload.regions().size())
                ? 0
                : Math.clamp(Math.round((double) workload.hosts() / depots), 1, Layout.DISTRICT_HOSTS);
        return new Layout(
                choices.districtSize() != 0 ? choices.districtSize() : size,
                choices.groupSize(),
                choices.homes(),
                choices.homeServers(),
                0);
    }

    public static String region(int number) {
        return "region-" + number;
    }

    private double stateBytes() {
        return workload.groups().stream()
                .mapToDouble(group -> group.agents().size() * group.state().mean())
                .sum();
    }

    /** A starting heap for a busy server on a shared machine, as an operator would set. Each growth moves the young generation into untouched memory. */
    public List<String> serverHeap() {
        if (sites.size() > 1 || hostProfile() == Jvm.Profile.HOST) {
            return List.of();
        }
        int replicas = map.groups().getFirst().members().size();
        double share = Math.min(1, (double) replicas / (map.servers().size() - choices.homeServers()));
        long mebibytes =
                2048 + (long) (5 * share * (stateBytes() + AGENT_OVERHEAD_BYTES * workload.agents())) / (1 << 20);
        // This JVM's own limit is a quarter of the machine's memory, so together they take at most half.
        mebibytes = Math.min(
                mebibytes, 2 * Runtime.getRuntime().maxMemory() / map.servers().size() / (1 << 20));
        // Touching it all would slow a restart, and is no part of what recovery should measure.
        boolean restarts =
                workload.events().stream().anyMatch(event -> event.action().stops());
        return List.of(
                "-Xms" + mebibytes + "m",
                "-XX:" + (restarts ? "-" : "+") + "AlwaysPreTouch",
                // Otherwise garbage alone makes it grow, inside a pause.
                "-XX:MinHeapFreeRatio=10");
    }

    public Jvm.Profile hostProfile() {
        double bytes = stateBytes();
        boolean busy =
                workload.peakRate() / workload.hosts() > BUSY_HOST_RATE || bytes / workload.hosts() > BUSY_HOST_BYTES;
        return busy ? Jvm.Profile.LARGE_HOST : Jvm.Profile.HOST;
    }

    /** The participant that leads the run: the first driver, or else the first host machine. */
    public int coordinator() {
        List<Integer> drivers = withRole(BenchMachine.Role.DRIVER);
        return (drivers.isEmpty() ? withRole(BenchMachine.Role.HOST) : drivers).getFirst();
    }

    /** The participant that takes backups: the last driver, so that they need not share the external clients' line. */
    public int archivist() {
        List<Integer> drivers = withRole(BenchMachine.Role.DRIVER);
        return drivers.isEmpty() ? coordinator() : drivers.getLast();
    }

    public List<Integer> everyone() {
        return IntStream.range(0, sites.size()).boxed().toList();
    }

    /** The participants that read servers' traces. */
    public List<Integer> tracers() {
        return sites.size() == 1 ? everyone() : withRole(BenchMachine.Role.SERVER, BenchMachine.Role.SPARE);
    }

    /** The participants among which the record is split. Servers' machines already have paths to each other. */
    public List<Integer> checkers() {
        return sites.size() == 1 ? everyone() : withRole(BenchMachine.Role.SERVER);
    }

    public int buckets() {
        return RecordChecker.buckets(workload, checkers().size());
    }

    private List<Integer> withRole(BenchMachine.Role... roles) {
        return everyone().stream()
                .filter(index -> List.of(roles).contains(sites.get(index).role()))
                .toList();
    }

    /** Differs between participants that were started with different files or flags. */
    public long fingerprint() {
        CRC32C crc = new CRC32C();
        crc.update(Codec.of(Workload.class).encode(workload));
        crc.update(Codec.of(ClusterMap.class).encode(map));
        crc.update(Codec.of(DeploymentChoices.class).encode(choices));
        return crc.getValue();
    }

    /** Writes the cluster file and all credentials. */
    public void prepare(Path folder) throws IOException {
        ClusterFolder cluster = ClusterFolder.create(folder, map);
        cluster.issue(OUTSIDE);
        cluster.authority().issue(PARTICIPANT, List.of(), cluster.credentials(PARTICIPANT.name()));
    }
}
