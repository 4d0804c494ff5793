package dev.hopmail.cli.demo;

import dev.hopmail.api.StateKey;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Sender;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Observer;
import dev.hopmail.runtime.bundle.Bundles;
import dev.hopmail.runtime.bundle.Jars;
import dev.hopmail.runtime.fault.Puppet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The demo's story, from start to ledger. */
final class Demo {
    private static final Duration ROUND = Duration.ofMillis(20);
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Stage stage;
    private final Consumer<String> story;
    private final Script script;
    private final Map<Integer, List<CompletableFuture<Receipt>>> receipts = new HashMap<>();

    Demo(Stage stage, Consumer<String> story) {
        this.stage = stage;
        this.story = story;
        this.script = new Script(stage.cluster.folder().map().hosts().stream()
                .map(ClusterMap.Host::name)
                .toList());
    }

    Ledger run() throws IOException, InterruptedException {
        story.accept("Starting 3 servers and 6 hosts in 3 districts, each a process, and a simulated breaker.");
        stage.cluster.start();
        try (ClientNode client = stage.cluster.connect()) {
            createInspectors(client);
            story.accept("Deployed " + Script.INSPECTORS + " inspectors. On orders they hop, write to each other and "
                    + "operate the breaker.");
            Sender controlRoom = client.sender("admin/control-room");
            sendOrders(controlRoom, 1, Script.ORDERS / 4);
            CompletableFuture<Void> crash = killAHostMidHop().thenAcceptAsync(hop -> followUp(client, hop));
            sendOrders(controlRoom, Script.ORDERS / 4 + 1, Script.ORDERS);
            await(crash, "no hop between districts was interrupted and finished");
            story.accept("All orders are sent. Checking each against the agents' committed state and the breaker.");
            awaitQuiet(client);
            return ledger(client);
        }
    }

    private void createInspectors(ClientNode client) throws IOException {
        Path jar = Files.write(stage.folder.resolve("demo.jar"), Jars.ofClasses(Inspector.class));
        new Bundles(client).deploy(jar, "demo.jar", false);
        CompletableFuture.allOf(inspectors().stream()
                        .map(i -> client.create(Script.name(i), "Inspector", script.firstHost(i), null))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        // One message each, so that the story starts with every inspector running.
        Sender rollCall = client.sender("admin/roll-call");
        inspectors().stream()
                .map(i -> rollCall.ask(Script.name(i), new Inspector.RollCall()))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private void sendOrders(Sender sender, int first, int last) throws InterruptedException {
        for (int number = first; number <= last; number++) {
            for (int i : inspectors()) {
                receipts.computeIfAbsent(i, _ -> new ArrayList<>())
                        .add(sender.send(Script.name(i), script.order(i, number))
                                .exceptionally(Receipt::of));
            }
            Thread.sleep(ROUND);
        }
    }

    /** Holds the next hop between districts once its mailbox has landed, and kills the host that was to load it. */
    private CompletableFuture<Observer.Hop> killAHostMidHop() {
        List<Puppet> servers = stage.cluster.servers();
        return CompletableFuture.anyOf(servers.stream()
                        .map(server -> server.arm(Observer.HopStep.PARCEL_COMMITTED, "", true))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(caught -> {
                    Observer.Hop hop = (Observer.Hop) caught;
                    Puppet victim = stage.cluster.process(hop.toHost());
                    long pid = victim.pid();
                    victim.kill();
                    servers.stream().map(Puppet::go).toList().forEach(CompletableFuture::join);
                    story.accept(hop.agent() + " has left " + hop.fromHost() + " and has not reached " + hop.toHost()
                            + ". Killed " + hop.toHost() + " (SIGKILL, process " + pid + ").");
                    return hop;
                });
    }

    private void followUp(ClientNode client, Observer.Hop hop) {
        client.sender("admin/follow-up")
                .ask(hop.agent(), new Inspector.RollCall())
                .join()
                .ifPresent(reply -> {
                    Inspector.Here here = reply.as(Inspector.Here.class);
                    story.accept(hop.agent() + " answers from " + here.host() + ", as incarnation " + here.incarnation()
                            + ".");
                });
    }

    private static void await(CompletableFuture<?> future, String otherwise) {
        if (!future.thenApply(_ -> true)
                .completeOnTimeout(false, PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .join()) {
            throw new HopmailException(Problem.TIMEOUT, otherwise + " in " + PATIENCE.toSeconds() + " s");
        }
    }

    /** Gives up quietly, since the ledger then shows what is missing. */
    private void awaitQuiet(ClientNode client) throws InterruptedException {
        receipts.values().forEach(all -> all.forEach(CompletableFuture::join));
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        // Two rounds, since a note can reach an inspector that the first round has passed.
        for (int quietRounds = 0; quietRounds < 2 && System.nanoTime() - deadlineNanos < 0; ) {
            boolean quiet = inspectors().stream()
                    .map(i -> client.inspect(Script.name(i)).join())
                    .allMatch(info -> info.mailbox() + info.outbox() + info.unfinishedEffects() == 0);
            quietRounds = quiet ? quietRounds + 1 : 0;
            Thread.sleep(ROUND);
        }
    }

    private Ledger ledger(ClientNode client) {
        Tally orders = Tally.NONE;
        Tally notes = Tally.NONE;
        Tally breaker = Tally.NONE;
        long hops = 0;
        for (int i : inspectors()) {
            AgentState own = client.peek(Script.name(i)).join();
            AgentState colleague = client.peek(Script.name(Script.colleague(i))).join();
            List<Integer> handled = numbers(own, Inspector.ORDERS);
            int unsettled = client.inspect(Script.name(i)).join().outbox();
            List<Integer> operations = script.breakerOrders(i);
            List<Integer> confirmed = numbers(own, Inspector.CONFIRMED);

            orders = orders.plus(Tally.of(script.numbers(), acknowledged(i), handled));
            notes = notes.plus(Tally.of(
                    handled, handled.subList(0, handled.size() - unsettled), numbers(colleague, Inspector.NOTES)));
            breaker = breaker.plus(Tally.of(operations, confirmed, stage.breaker.operations(Script.name(i))));
            hops += own.location().incarnation() - 1;
        }
        return Ledger.of(orders, notes, breaker, hops, stage.breaker.repeats());
    }

    private List<Integer> acknowledged(int inspector) {
        List<CompletableFuture<Receipt>> all = receipts.getOrDefault(inspector, List.of());
        return script.numbers().stream()
                .filter(number -> all.get(number - 1).join().acknowledged())
                .toList();
    }

    private static List<Integer> numbers(AgentState state, StateKey<int[]> key) {
        return Arrays.stream(state.get(key).orElse(new int[0])).boxed().toList();
    }

    private static List<Integer> inspectors() {
        return IntStream.range(0, Script.INSPECTORS).boxed().toList();
    }
}
