package dev.hopmail.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.fault.LocalCluster;
import dev.hopmail.runtime.fault.Puppet;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Agents that each send one message and retire, on real processes. It takes minutes, so it runs only when asked. */
@EnabledIfSystemProperty(named = "senders", matches = "[0-9]+")
@Timeout(3_600)
class OneTimeSendersTest {
    private static final int EACH_SECOND = 2_500;
    private static final int ROW_SECONDS = 40;
    private static final StateKey<Long> SUM = StateKey.of("sum", Long.class);

    /** The one named {@code receiver} adds up numbers. Any other passes its number on to it, and retires. */
    public static final class Stranger implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            if (turn.self().equals("receiver")) {
                turn.set(SUM, turn.get(SUM, 0L) + message.as(Long.class));
            } else {
                turn.send("receiver", message.as(Long.class));
                turn.retire();
            }
        }
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path temp;

    @Test
    void theirLanesLevelOffAndThenGo() throws Exception {
        int seconds = Math.ceilDiv(Integer.getInteger("senders"), EACH_SECOND);
        long senders = (long) seconds * EACH_SECOND;
        Path services = Files.createDirectories(temp.resolve("types/META-INF/services"));
        Files.writeString(services.resolve(Agent.class.getName()), Stranger.class.getName());
        ClusterMap map = Planner.local(List.of(1, 1, 1), Ports.free(3), Layout.DEFAULT, List.of("Stranger"));
        try (LocalCluster cluster = LocalCluster.of(ClusterFolder.create(temp.resolve("cluster"), map))
                .classPath(temp.resolve("types"))
                .serverArguments("--http", "off")
                .build()) {
            cluster.start();
            try (ClientNode client = cluster.connect()) {
                client.create("receiver", "Stranger").join();
                int mostLanes = 0;
                for (int second = 0; second < seconds; second++) {
                    if (second % ROW_SECONDS == 0) {
                        printRow(cluster, client, (long) second * EACH_SECOND, mostLanes);
                    }
                    if (second % 10 == 0) {
                        client.move("receiver", "host-" + second / 10 % 3).join();
                    }
                    createForASecond(client, second * EACH_SECOND + 1);
                    mostLanes = Math.max(mostLanes, lanes(client));
                }
                printRow(cluster, client, senders, mostLanes);
                while (lanes(client) > 0 || residents(client) > 1) {
                    Thread.sleep(1_000);
                }
                // Until the depots' hints have expired.
                Thread.sleep(Duration.ofSeconds(130));
                printRow(cluster, client, senders, mostLanes);

                assertThat(client.read("receiver").join().get(SUM)).contains(senders * (senders + 1) / 2);
                assertThat(mostLanes).as("at most a minute's senders").isLessThan(60 * EACH_SECOND);
            }
        }
    }

    private static void createForASecond(ClientNode client, int first) throws InterruptedException {
        long end = System.nanoTime() + 1_000_000_000;
        IntStream.range(first, first + EACH_SECOND)
                .mapToObj(number -> client.create("stranger-" + number, "Stranger", null, number))
                .toList()
                .forEach(CompletableFuture::join);
        Thread.sleep(Duration.ofNanos(end - System.nanoTime()));
    }

    private static int lanes(ClientNode client) {
        return client.inspect("receiver").join().lanes();
    }

    private static long residents(ClientNode client) {
        return client.status().join().stream()
                .filter(member -> member.depot() != null)
                .mapToLong(ServerAnswer.MemberStatus::agents)
                .sum();
    }

    private static void printRow(LocalCluster cluster, ClientNode client, long senders, int mostLanes)
            throws IOException {
        System.out.printf(
                "%,9d senders: %,6d lanes (most %,6d), %,6d agents in depots, live heap %,4d MiB in server-0, %d in host-0%n",
                senders,
                lanes(client),
                mostLanes,
                residents(client),
                liveMebibytes(cluster.process("server-0")),
                liveMebibytes(cluster.process("host-0")));
    }

    /** The histogram follows a full collection, and ends with its total of bytes. */
    private static long liveMebibytes(Puppet process) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        Process asked = new ProcessBuilder(jcmd, String.valueOf(process.pid()), "GC.class_histogram").start();
        String histogram = new String(asked.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1)) >> 20;
    }
}
