import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Ports;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Three servers of 512 MiB and six hosts, on this machine. Nothing restarts a process that ends. */
final class SmallCluster {
    static final int HOSTS = 6;

    final Path credentials;
    final ClusterMap map;
    private final Path folder;
    private final List<Process> processes = new ArrayList<>();

    SmallCluster(Path folder, Path jar) throws IOException, InterruptedException {
        this.folder = folder;
        credentials = folder.resolve("credentials/admin");
        map = Planner.local(Planner.split(HOSTS, 3), Ports.free(3), new Layout(0, 0, 0, 0, 0), List.of());
        ClusterFolder.create(folder, map);
        Runtime.getRuntime().addShutdownHook(new Thread(this::stop));
        for (ClusterMap.Server server : map.servers()) {
            ProcessBuilder command = hopmail("server", server.name());
            command.environment().merge("HOPMAIL_JAVA_OPTS", " -Xms512m -Xmx512m", String::concat);
            processes.add(command.start());
        }
        for (ClusterMap.Host host : map.hosts()) {
            processes.add(hopmail("host", host.name()).start());
        }
        for (int tries = 1; hopmail("status").start().waitFor() != 0 && tries < 60; tries++) {
            Thread.sleep(1_000);
        }
        if (hopmail("deploy", jar.toString()).start().waitFor() != 0) {
            throw new IllegalStateException("the cluster did not start");
        }
    }

    private ProcessBuilder hopmail(String... arguments) {
        List<String> line = new ArrayList<>(List.of("./hopmail"));
        line.addAll(List.of(arguments));
        line.addAll(List.of("--dir", folder.toString()));
        return new ProcessBuilder(line)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(folder.resolve("all.log").toFile()));
    }

    ClientNode connect() {
        return Hopmail.connect(map.seeds(), credentials);
    }

    List<ServerAnswer.MemberStatus> depotLeaders(ClientNode client) {
        return client.status(map).join().stream()
                .filter(member -> member.depot() != null)
                .toList();
    }

    long deaths() {
        return processes.stream().filter(process -> !process.isAlive()).count();
    }

    private void stop() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }
}
