package dev.hopmail.verify;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.fault.LocalCluster;
import dev.hopmail.verify.evidence.Evidence;
import dev.hopmail.verify.evidence.Recorder;
import dev.hopmail.verify.fault.Fault;
import dev.hopmail.verify.fault.Installations;
import dev.hopmail.verify.fault.Nemesis;
import dev.hopmail.verify.fault.WitnessJar;
import dev.hopmail.verify.load.Crew;
import dev.hopmail.verify.load.Devices;
import dev.hopmail.verify.load.Drill;
import dev.hopmail.verify.load.Load;
import dev.hopmail.verify.load.Target;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one run's evidence.
 *
 * @param seed fixes the faults. The errands also depend on how threads interleave.
 * @param duration the least time that the load lasts
 * @param rate pipelined messages a second
 * @param overload whether a flood runs beside the faults
 */
public record Verification(long seed, Duration duration, int rate, boolean overload, Consumer<String> progress) {
    private static final List<Integer> REGION_HOSTS = List.of(2, 2, 2);

    /**
     * Makes a cluster of real processes in an empty folder, and deals it each of those faults at least once. Then it
     * backs that up under load, and restores it elsewhere.
     *
     * @param districtSize 0 for the default
     * @param previous the installed release on which the cluster begins, to be upgraded among the faults
     */
    public Evidence onThisMachine(
            Path place, int districtSize, int groupSize, List<Fault> faults, @Nullable Path previous)
            throws IOException {
        Recorder recorder = new Recorder(progress);
        Layout layout = Layout.DEFAULT.withDistrictSize(districtSize).withGroupSize(groupSize);
        ClusterMap map = Planner.local(REGION_HOSTS, Ports.free(layout.leastServers()), layout, List.of());
        try (Devices devices =
                new Devices(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), recorder, seed)) {
            ClusterFolder folder = ClusterFolder.create(place, map, devices.localConnectors());
            Target target = new Target(
                    map.seeds(),
                    folder.credentials(ClusterFolder.ADMIN),
                    folder.issue(new Identity(Identity.Role.SEND, "sender")),
                    folder.issue(new Identity(Identity.Role.READ, "reader")));
            Drill drill = new Drill(folder, recorder);
            Evidence evidence;
            Installations installations = new Installations(previous, map);
            try (LocalCluster cluster = LocalCluster.of(folder)
                    .testing()
                    .launchers(installations::launcherOf)
                    .build()) {
                cluster.start();
                try (ClientNode client = cluster.connect();
                        Load load = new Load(target, devices, recorder, seed, overload)) {
                    WitnessJar.deploy(client, 0);
                    Nemesis nemesis = new Nemesis(cluster, client, recorder, installations, seed);
                    evidence = load.run(rate, () -> {
                        nemesis.run(faults, duration);
                        drill.backUp(client);
                    });
                }
            }
            return drill.hasBackup()
                    ? evidence.with(drill.restore(evidence.histories().keySet()))
                    : evidence;
        }
    }

    /** Loads a cluster that is running already, while someone else breaks it. */
    public Evidence against(Target target, InetSocketAddress devicesAddress) throws IOException {
        try (ClientNode admin = Hopmail.connect(target.seeds(), target.admin())) {
            WitnessJar.deploy(admin, 0);
        }
        Recorder recorder = new Recorder(progress);
        try (Devices devices = new Devices(devicesAddress, recorder, seed);
                Load load = new Load(target, devices, recorder, seed, overload)) {
            return load.run(rate, () -> sitOut(recorder));
        }
    }

    private void sitOut(Recorder recorder) {
        for (long left = duration.toMillis(); left > 0; left -= 5_000) {
            Crew.sleep(Duration.ofMillis(Math.min(left, 5_000)));
            recorder.tell("");
        }
    }
}
