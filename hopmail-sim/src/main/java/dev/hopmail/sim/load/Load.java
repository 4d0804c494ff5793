package dev.hopmail.sim.load;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.FeedPage;
import dev.hopmail.client.FeedQuery;
import dev.hopmail.client.FeedRecord;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.sim.check.Ledger;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Starts a run's agents and clients, and at its end checks that everything has drained. */
public final class Load {
    private static final List<String> SENDERS = List.of("ops/a", "ops/b");
    private static final String FLOODER = "ops/flood";
    private static final Duration OPERATOR_TIMEOUT = Duration.ofSeconds(2);

    private final Stage stage;
    private final World world;
    private final Ledger ledger;
    private final SimCluster cluster;
    private final ClientNode console;
    final Operator operator;
    final AtomicLong highestNumber = new AtomicLong();

    public Load(Stage stage, SimCluster cluster) {
        this.stage = stage;
        this.cluster = cluster;
        world = stage.world;
        ledger = stage.ledger;
        console = cluster.connect(cluster.addClientMachine(), OPERATOR_TIMEOUT);
        operator = new Operator(stage, console);
    }

    public void start() {
        create("worker-", stage.dice.between(2, 8));
        create("hot-", stage.habits.hotAgents());
        create("pinned-", 1);
        create("brief-", stage.dice.between(0, 4));
        world.repeat(700 * World.MILLI, () -> true, operator::makeRounds);
        world.repeat(4 * World.SECOND, stage::busy, operator::meddle);
        if (stage.extras.recall()) {
            world.repeat(300 * World.MILLI, stage::busy, operator::recall);
            world.repeat(5 * World.SECOND, () -> true, operator::createMissing);
        }
        if (stage.extras.unruly()) {
            new LateOrders(stage, cluster.network(), console).round();
        }
        if (stage.extras.flood() > 0) {
            world.after(stage.dice.anyScale(500 * World.MILLI, 6 * World.SECOND), this::flood);
        }
        for (int left = stage.dice.between(1, 3); left > 0; left--) {
            runClient(cluster.addClientMachine());
        }
    }

    private void create(String prefix, int count) {
        for (int i = 0; i < count; i++) {
            operator.create(prefix + i);
        }
    }

    /** The operator's next round resumes the agent. It is then moved about, so that it hops with its backlog whatever its habits. */
    private void flood() {
        String agent = "worker-1";
        ClientNode client = cluster.connect(cluster.addClientMachine(), Duration.ofSeconds(5));
        Customer customer = new Customer(stage, client, FLOODER);
        Runnable send = () -> customer.flood(agent, stage.busy() ? stage.extras.flood() : 0);
        stage.call(agent, () -> console.pause(agent), _ -> send.run(), _ -> send.run());
        world.repeat(300 * World.MILLI, stage::busy, () -> customer.move(agent));
    }

    /** Runs a client on the machine, and a new one each time that it dies. */
    private void runClient(SimMachine machine) {
        Dice dice = stage.dice;
        ClientNode client = cluster.connect(machine, Duration.ofMillis(dice.anyScale(200, 5_000)));
        SimProcess process = Objects.requireNonNull(machine.process());
        Customer customer = new Customer(stage, client, dice.pick(SENDERS));
        Numberer numberer = new Numberer(stage, client, "worker-0", highestNumber);
        BooleanSupplier working = () -> stage.busy() && process.alive();
        world.repeat(dice.anyScale(30 * World.MILLI, 500 * World.MILLI), working, customer::act);
        world.repeat(dice.anyScale(20 * World.MILLI, 500 * World.MILLI), working, numberer::act);
        restartWhenDead(machine);
    }

    private void restartWhenDead(SimMachine machine) {
        if (stage.busy()) {
            world.after(200 * World.MILLI, machine.up() ? () -> restartWhenDead(machine) : () -> runClient(machine));
        }
    }

    /** Reads each living agent through a client, and checks it against the committed turns. */
    public void audit() {
        for (String agent : ledger.living()) {
            int turns = ledger.oneIncarnation().turns(agent);
            ledger.oneIncarnation().read(agent, turns, await(readResuming(agent)));
            for (String sender : SENDERS) {
                await(console.openLane(sender, agent).thenCompose(console::closeLane));
            }
            if (stage.extras.flood() > 0) {
                await(console.openLane(FLOODER, agent).thenCompose(console::closeLane));
            }
        }
    }

    /** The operator's last pause, and mail behind it, may land only now. */
    private CompletableFuture<AgentState> readResuming(String agent) {
        return console.read(agent)
                .exceptionallyCompose(error ->
                        error.getCause() instanceof HopmailException refusal && refusal.problem() == Problem.CONFLICT
                                ? console.resume(agent).thenCompose(_ -> console.read(agent))
                                : CompletableFuture.failedFuture(error));
    }

    /** Once the cluster is at rest. */
    public void readRejects() {
        List<FeedRecord> records = new ArrayList<>();
        for (FeedPage page = new FeedPage(List.of(), FeedPage.START, true); page.more(); ) {
            page = await(console.feed(FeedQuery.of("rejects"), page.cursor()));
            records.addAll(page.records());
        }
        ledger.rejects().read(records);
    }

    /** Checks that the depots hold each living agent once, and nobody else. */
    public void census() {
        List<String> listed =
                await(operator.list()).stream().map(AgentInfo::name).toList();
        ledger.oneIncarnation().census(listed, ledger.living());
    }

    private <T extends @Nullable Object> T await(CompletableFuture<T> call) {
        try {
            return world.await(call, 10 * World.SECOND);
        } catch (HopmailException e) {
            throw new Violation(
                    "Progress", "a call failed in a healed cluster: " + e.problem() + ", " + e.getMessage());
        }
    }
}
