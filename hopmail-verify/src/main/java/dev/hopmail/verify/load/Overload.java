package dev.hopmail.verify.load;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Client;
import dev.hopmail.client.HopmailException;
import dev.hopmail.verify.agent.Errand.Task;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Flood;
import dev.hopmail.verify.evidence.Evidence.Flow;
import dev.hopmail.verify.evidence.Evidence.Goodput;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Stage;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Evidence.Via;
import dev.hopmail.verify.evidence.Recorder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Offers more than the cluster can commit for as long as the faults last, and measures goodput before and after. The first
 * sink is kept busy until its mailbox is full, again and again, so it is left out of the measures.
 */
final class Overload {
    private static final Duration WINDOW = Duration.ofSeconds(5);
    private static final Duration WARMING = Duration.ofSeconds(25);
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Task LADE = Task.of(Verb.LADE, "4000");

    private final Client client;
    private final Mailer mailer;
    private final Script script;
    private final Recorder recorder;
    private final Watcher watcher;

    Overload(Client client, Mailer mailer, Script script, Recorder recorder) {
        this.client = client;
        this.mailer = mailer;
        this.script = script;
        this.recorder = recorder;
        watcher = new Watcher(recorder);
    }

    String fullSink() {
        return script.sinks.getFirst();
    }

    /** Call it while the usual load runs. */
    void around(Runnable faults) {
        List<String> sinks = script.sinks.subList(1, script.sinks.size());
        tell(script.haulers, _ -> LADE);
        Crew.sleep(WINDOW);
        long usual = warmRate(Stage.USUAL_LOAD, script.agents);
        try (Crew crew = new Crew()) {
            tell(script.sources, source -> Task.of(Verb.FLOOD, script.sinks.get(script.sources.indexOf(source))));
            crew.repeat(Duration.ofSeconds(3), this::fillMailbox);
            crew.repeat(
                    Duration.ofSeconds(1), () -> mailer.send(script.any(script.sources), script.errand(script.hop())));
            crew.repeat(Duration.ofSeconds(2), this::moveSink);
            script.haulers.forEach(hauler -> crew.repeat(Duration.ofSeconds(2), () -> haul(hauler)));
            Crew.sleep(WINDOW);
            long peak = warmRate(Stage.FLOOD, sinks);
            faults.run();
            within(PATIENCE, () -> measure(Stage.FLOOD_AFTER_FAULTS, sinks).regains(peak));
            script.haulers.forEach(this::awaitHop);
            tell(script.sources, _ -> Task.of(Verb.CANCEL_TIMER, Flood.TIMER));
        }
        within(Ending.PATIENCE, () -> sum(sinks).backlog() == 0);
        within(
                PATIENCE,
                () -> measure(Stage.USUAL_LOAD_AFTER_FLOOD, script.agents).regains(usual));
    }

    /**
     * Takes over a witness's steps. Otherwise each hop would carry them all, and the usual load would grow until it crowded
     * out the floods, with or without a fault.
     */
    void lighten(String witness) {
        int copied = recorder.transcripts.copy(witness, watcher.state(new JavaDoor(client), witness, false));
        mailer.deliver(witness, script.errand(Task.of(Verb.FORGET, Integer.toString(copied))));
    }

    private void tell(List<String> agents, Function<String, Task> task) {
        try (Crew crew = new Crew()) {
            agents.forEach(agent ->
                    crew.once(() -> within(PATIENCE, () -> mailer.deliver(agent, script.errand(task.apply(agent))))));
        }
    }

    private void haul(String hauler) {
        if (JavaDoor.await(client.inspect(hauler)).mailbox() == 0) {
            mailer.deliver(hauler, script.errand(script.hop()));
        }
    }

    private void awaitHop(String hauler) {
        Set<String> hosts = new HashSet<>();
        within(PATIENCE, () -> {
            hosts.add(JavaDoor.await(client.inspect(hauler)).location().host());
            return hosts.size() >= script.hostsToTour();
        });
        recorder.tried(
                Via.JAVA,
                Trial.LADEN_HOP,
                hauler,
                hosts.size() >= script.hostsToTour() ? Guard.ACCEPTED : "it was seen only on " + hosts);
    }

    private void moveSink() {
        String sink = script.any(script.sinks);
        String host = script.host();
        recorder.move(sink, host, () -> JavaDoor.await(client.move(sink, host)));
    }

    /** A pause would not do, since a paused agent's mailbox has no cap. */
    private void fillMailbox() {
        Duration busy = WINDOW.multipliedBy(2);
        if (mailer.deliver(fullSink(), script.errand(new Task(Verb.BLOCK, "", (int) busy.toMillis(), List.of())))) {
            Crew.sleep(busy);
        }
    }

    /** Measures until the rate stops rising, since processes that have just started would set an easy mark. */
    private long warmRate(Stage stage, List<String> agents) {
        List<Goodput> windows = new ArrayList<>();
        within(WARMING, () -> {
            windows.add(measure(stage, agents));
            return windows.size() > 1
                    && windows.getLast().turnsPerSecond()
                            < 1.2 * windows.get(windows.size() - 2).turnsPerSecond();
        });
        return windows.isEmpty() ? 0 : windows.getLast().turnsPerSecond();
    }

    private Goodput measure(Stage stage, List<String> agents) {
        long start = recorder.now();
        long turns = sum(agents).turns();
        Crew.sleep(WINDOW);
        Sum end = sum(agents);
        Goodput window =
                new Goodput(stage, (end.turns() - turns) * 1_000_000 / (recorder.now() - start), end.backlog());
        recorder.measured(window);
        return window;
    }

    private record Sum(long turns, long backlog) {}

    /** A sink's backlog includes its source's outbox. */
    private Sum sum(List<String> agents) {
        Stream<String> sources = agents.stream()
                .filter(script.sinks::contains)
                .map(sink -> script.sources.get(script.sinks.indexOf(sink)));
        List<AgentInfo> infos = Stream.concat(agents.stream(), sources).map(client::inspect).toList().stream()
                .map(JavaDoor::await)
                .toList();
        return new Sum(
                infos.stream().limit(agents.size()).mapToLong(AgentInfo::turns).sum(),
                infos.stream().mapToLong(info -> info.mailbox() + info.outbox()).sum());
    }

    /** Gives up in silence, since the checks then find the measure or the rest missing. */
    private static void within(Duration patience, BooleanSupplier done) {
        long deadline = System.nanoTime() + patience.toNanos();
        while (System.nanoTime() - deadline < 0) {
            try {
                if (done.getAsBoolean()) {
                    return;
                }
            } catch (HopmailException delayedOrRefused) {
                // It is tried again.
            }
            Crew.sleep(Duration.ofMillis(300));
        }
    }

    List<Flow> flows() {
        List<Flow> flows = new ArrayList<>();
        for (int i = 0; i < script.sources.size(); i++) {
            flows.add(new Flow(script.sources.get(i), totals(script.sources.get(i)), totals(script.sinks.get(i))));
        }
        return flows;
    }

    /** An agent that cannot be read has none, so its mail counts as lost. */
    private Flood.Totals totals(String agent) {
        return client.peek(agent)
                .thenApply(state -> state.get(Flood.TOTALS))
                .exceptionally(_ -> Optional.empty())
                .join()
                .orElse(Flood.Totals.NONE);
    }
}
