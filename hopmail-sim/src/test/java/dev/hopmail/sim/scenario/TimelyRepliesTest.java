package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Answer;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Step;
import dev.hopmail.api.Turn;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimelyRepliesTest {
    private static final long PATIENCE = 60 * World.SECOND;
    private static final StateKey<Answer.Status> HEARD = StateKey.of("heard", Answer.Status.class);

    static final class Worker implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            switch (message.as(String.class)) {
                case "ask" -> {
                    IntStream.range(0, 500).forEach(_ -> turn.send(turn.self(), "chore"));
                    turn.ask("peer", "question", Duration.ofSeconds(1)).then("heard");
                }
                case "chore" -> Fiber.sleep(10 * World.MILLI);
                default -> turn.reply("answer");
            }
        }

        @Step
        void heard(Turn turn, Answer answer) {
            turn.set(HEARD, answer.status());
        }
    }

    @Test
    void aRunningCopyCannotTimeOutAReplyThatWaitsBehindItsChores() {
        World world = new World(Long.getLong("rig.seed", 1));
        Shape shape = new Shape(3, 3, 1, List.of("host-1"), 1, World.MILLI, 1 << 20, Tuning.DEFAULT, LogTuning.DEFAULT);
        SimCluster cluster =
                new SimCluster(world, shape, new Software(Map.of("Worker", _ -> new Worker()), _ -> Map.of()));
        cluster.start();
        ClientNode client = cluster.connect(cluster.addClientMachine(), Duration.ofNanos(PATIENCE));
        world.await(client.create("peer", "Worker", null, null), PATIENCE);
        world.await(client.create("asker", "Worker", null, null), PATIENCE);
        cluster.hosts().forEach(host -> host.allowBlocking(true));

        world.await(client.sender("ops/test").send("asker", "ask"), PATIENCE);
        world.runFor(20 * World.SECOND);

        assertThat(world.await(client.peek("asker"), PATIENCE).get(HEARD)).contains(Answer.Status.OK);
    }
}
