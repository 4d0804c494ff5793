import dev.hopmail.api.Agent;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Turn;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.host.Code;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.host.HostLock;
import dev.hopmail.runtime.host.HostProcess;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.server.ServerProcess;
import dev.hopmail.runtime.tls.Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What a command costs. Three servers and a host share this process, and each agent sends its next command on the outcome of
 * its last, to a device that answers at once.
 *
 * <pre>java -cp 'hopmail-cli/target/lib/*' experiments/commands/CommandCost.java EMPTY_FOLDER AGENTS</pre>
 */
public final class CommandCost {
    private static final AtomicLong SENT = new AtomicLong();

    public static void main(String[] arguments) throws Exception {
        int agents = Integer.parseInt(arguments[1]);
        ClusterMap map = Planner.local(List.of(1), Ports.free(3), new Layout(1, 3, 1, 0, 0), List.of("Pump"));
        ClusterFolder folder = ClusterFolder.create(Path.of(arguments[0]), map);
        for (ClusterMap.Server server : map.servers()) {
            ServerProcess.start(
                    new Network(Credentials.load(folder.credentials(server.name()))),
                    new ServerProcess.Settings(
                            map, folder.data(server.name()), server.address(), Observer.NONE, Tuning.DEFAULT, null));
        }
        String host = map.hosts().getFirst().name();
        HostProcess.start(
                        new Network(Credentials.load(folder.credentials(host))),
                        map.seeds(),
                        new Pumps(),
                        Map.of("unit", new Unit()),
                        null,
                        HostLock.take(folder.data(host)),
                        Tuning.DEFAULT)
                .ready()
                .join();
        var client = Hopmail.connect(map.seeds(), folder.credentials(ClusterFolder.ADMIN));
        for (int i = 0; i < agents; i++) {
            client.create("pump-" + i, "Pump", host, "go").join();
        }
        Thread.sleep(10_000);
        long before = SENT.get();
        Thread.sleep(5_000);
        double rate = (SENT.get() - before) / 5.0;
        System.out.printf("%d agents: %.0f commands/s, %.2f ms each%n", agents, rate, 1_000 * agents / rate);
        Runtime.getRuntime().halt(0);
    }

    private static final class Pump implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.effect(Effect.at(turn.host(), "unit", turn.self(), "step"));
        }

        @Override
        public void onOutcome(Turn turn, Outcome outcome) {
            turn.effect(Effect.at(turn.host(), "unit", turn.self(), "step"));
        }
    }

    private static final class Pumps implements Code {
        @Override
        public void require(long bundle, Runnable ready) {
            ready.run();
        }

        @Override
        public long bundle() {
            return 0;
        }

        @Override
        public Agent instantiate(String type) {
            return new Pump();
        }
    }

    private static final class Unit implements Connector {
        @Override
        public boolean storesIds() {
            return false;
        }

        @Override
        public CompletableFuture<Result> perform(Command command) {
            SENT.incrementAndGet();
            return CompletableFuture.completedFuture(new Result(true, ""));
        }
    }
}
