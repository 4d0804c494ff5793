package dev.hopmail.cli.cluster;

import dev.hopmail.cli.FolderOption;
import dev.hopmail.cli.Output;
import dev.hopmail.cli.Table;
import dev.hopmail.connectors.Connectors;
import dev.hopmail.connectors.SettingException;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Exposure;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.runtime.cluster.ClusterFile;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.DevicesFile;
import dev.hopmail.runtime.cluster.Kit;
import dev.hopmail.runtime.cluster.MachinesFile;
import dev.hopmail.runtime.net.RevokedServers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "init",
        description = "Plan a cluster from a list of machines, and make a folder with credentials for each.")
public final class InitCommand implements Callable<Integer> {
    @Parameters(paramLabel = "MACHINES", description = "A TOML file that lists the machines.")
    private Path machines = Path.of("");

    @Mixin
    private final FolderOption folder = new FolderOption();

    @Mixin
    private final Output output = new Output();

    @Option(names = "--dry-run", description = "Print the plan and write nothing.")
    private boolean dryRun;

    @Option(
            names = "--like",
            paramLabel = "FOLDER",
            description =
                    "The folder of a cluster that exists. Make new servers for it, which wait for \"hopmail restore\".")
    private @Nullable Path like;

    @Option(
            names = "--take-over",
            description =
                    "With --like: the new servers replace the old ones, so the file may list the cluster's seeds.")
    private boolean takeOver;

    @Option(
            names = "--drill",
            description =
                    "With --like: the new servers rehearse a restore beside the old ones, and get none of their connectors.")
    private boolean drill;

    @Override
    public Integer call() throws IOException {
        checkPurpose();
        ClusterFolder old = like == null ? null : ClusterFolder.open(like);
        ClusterFile file =
                old == null ? planAnew() : MachinesFile.like(machines, old.read(), old.nextServerNumber(), drill);
        List<String> apiNames = MachinesFile.apiNames(
                machines, old == null ? List.of() : old.authority().apiNames());
        try {
            if (old == null) {
                Connectors.checkFor(
                        file.connectors(),
                        file.map().hosts().stream().map(ClusterMap.Host::name).collect(Collectors.toSet()));
            } else {
                // The backup has the hosts.
                Connectors.open(file.connectors());
            }
        } catch (SettingException wrong) {
            throw ConnectorFile.locate(wrong, machines);
        }
        if (old != null && drill) {
            checkDrill(file, old.read());
        }
        ClusterMap map = file.map();
        if (old != null) {
            checkDevices(old);
        }
        Map<String, List<String>> devices = old == null ? MachinesFile.devices(machines, map) : Map.of();
        Set<String> serverMachines =
                map.servers().stream().map(ClusterMap.Server::machine).collect(Collectors.toSet());
        Path kits = folder.folder().path().resolve("machines");
        if (!dryRun) {
            output.progress("Issuing credentials for " + map.servers().size() + " servers and "
                    + map.hosts().size() + " hosts");
            if (old != null) {
                folder.folder().takeAuthorityOf(old);
            }
            ClusterFolder here = ClusterFolder.begin(folder.folder().path(), map, apiNames);
            if (old != null) {
                // Hosts get the same list with their kits.
                new RevokedServers(here.credentials(ClusterFolder.ADMIN)).update(map.version(), map.revokedServers());
            }
            output.progress("Writing each machine's folder");
            map.namesByMachine().entrySet().parallelStream().forEach(machine -> {
                try {
                    ClusterFolder kit = ClusterFolder.open(kits.resolve(machine.getKey()));
                    // An interrupted attempt may have had another plan, which must not be merged with this one.
                    Files.deleteIfExists(kit.clusterFile());
                    Kit.pack(here, file, machine.getValue()).unpack(kit);
                    DevicesFile.write(kit, serverMachines.contains(machine.getKey()) ? devices : Map.of());
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            DevicesFile.write(here, devices);
            if (old == null) {
                here.founding().markNew();
            }
            here.write(file);
        }
        output.print(map, () -> describe(map, kits));
        return 0;
    }

    private void checkPurpose() {
        if (like == null && (takeOver || drill)) {
            throw new IllegalArgumentException((drill ? "--drill" : "--take-over") + " goes with --like");
        } else if (like != null && takeOver == drill) {
            throw new IllegalArgumentException(
                    "add either --take-over, if the new servers replace the old ones, or --drill, if the old ones stay in use");
        }
    }

    private void checkDrill(ClusterFile file, ClusterFile inUse) {
        // Both clusters have one authority, so the old one would take the new one's commands and hosts for its own.
        if (!file.lastingSeeds().isEmpty()) {
            throw new IllegalArgumentException(machines + " has seeds, which may lead to the cluster in use."
                    + " For a drill, delete that line. If the new servers replace the old ones, use --take-over");
        }
        List<String> real =
                inUse.map().drill() ? List.of() : Connectors.overlapping(file.connectors(), inUse.connectors());
        if (!real.isEmpty()) {
            throw new IllegalArgumentException(
                    "in " + machines + ", these connectors lead to the devices of the cluster in use: "
                            + String.join(", ", real) + ". For a drill, delete them or point them at stand-ins");
        }
    }

    /** A restore brings its own register. Operators reuse their first file, so the devices that it had may stay in it. */
    private void checkDevices(ClusterFolder old) throws IOException {
        Set<String> added = new TreeSet<>(MachinesFile.deviceNames(machines));
        boolean listsAny = !added.isEmpty();
        DevicesFile.read(old).values().forEach(first -> first.forEach(added::remove));
        if (!added.isEmpty()) {
            throw new IllegalArgumentException(machines + " adds the devices " + Names.summary(List.copyOf(added))
                    + ", but devices come from the backup. Delete them there. If the restored cluster lacks them, use:"
                    + " hopmail devices assign");
        } else if (listsAny) {
            output.progress("Each device keeps the host that it has in the backup, wherever " + machines + " lists it");
        }
    }

    private ClusterFile planAnew() throws IOException {
        ClusterFile planned = MachinesFile.plan(machines, BuiltInTypes.offered());
        // From the clock, so that a device's gateway which knew an earlier cluster does not take this one for stale.
        return planned.with(planned.map().inEra(System.currentTimeMillis(), List.of()));
    }

    private void describe(ClusterMap map, Path kits) {
        Topology topology = new Topology(map);
        Table table = new Table("SERVER", "MACHINE", "REGION", "ADDRESS", "GROUPS", "LEADS");
        for (ClusterMap.Server server : map.servers()) {
            long groups = map.groups().stream()
                    .filter(group -> group.runsOn(server.name()))
                    .count();
            long leads = map.groups().stream()
                    .filter(group -> group.members().getFirst().equals(server.name()))
                    .count();
            table.row(
                    server.name(),
                    server.machine(),
                    server.region(),
                    server.address(),
                    groups == 0 ? "spare" : groups,
                    leads);
        }
        table.print(output.out());
        output.line(map.hosts().size() + " hosts in " + topology.depots().size() + " districts, and "
                + topology.homes().size() + " homes, in groups of "
                + topology.members(ClusterMap.ROSTER).size() + ".");
        if (map.trial()) {
            output.line("This is a trial: it is all on one machine, and cannot survive losing that.");
        }
        ExposureText.print(Exposure.of(map), output);
        if (!dryRun) {
            output.line("Copy " + kits.resolve("NAME")
                    + " to each machine, and there run: hopmail start --dir THAT_FOLDER");
            output.line(
                    "The servers serve nothing until you run: hopmail " + (like == null ? "found" : "restore BACKUP")
                            + " --dir " + folder.folder().path());
            output.line("Keep " + folder.folder().path() + " safe. Its authority can admit anyone.");
        }
    }
}
