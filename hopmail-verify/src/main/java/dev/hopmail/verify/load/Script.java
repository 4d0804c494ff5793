package dev.hopmail.verify.load;

import dev.hopmail.api.Limits;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Errand.Task;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Filler;
import dev.hopmail.verify.agent.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Names a run's agents, and draws their errands. Safe for any thread. */
final class Script {
    private static final int AGENTS = 48;
    private static final int HOT_AGENTS = 2;
    private static final int SITTERS = 6;
    private static final int FLOODS = 18;
    private static final int DEPTH = 3;
    private static final int BULKY_CHARS = 66_000;
    private static final int KEEPERS = 2;
    private static final int HAULERS = 2;
    private static final int COURIERS = 4;
    private static final int SMALL_BYTES = 32 << 10;
    private static final int LARGE_BYTES = 3 << 20;

    final List<String> agents;
    final List<String> hot;
    /** They get mail from one sender only, so they stay put and their mailboxes are mostly empty. */
    final List<String> sitters;
    /** They store megabytes. */
    final List<String> keepers;
    /** Only their mail moves them, so each command has one right host. */
    final List<String> couriers;
    /** Its only failures are poisoned errands, so a skip that arrives late drops nothing else. */
    final String taster;
    /** It commands the stubborn device, which would hold up another's hops. */
    final String fitter;
    /** Its outbox is recalled. */
    final String clerk;
    /** Each floods the sink in the same place. There are none in a run without overload. */
    final List<String> sources;

    final List<String> sinks;
    /** They hop through the floods with a large state. There are none in a run without overload. */
    final List<String> haulers;
    /** All but the mortals. */
    final List<String> lasting;

    final List<String> mortals = new CopyOnWriteArrayList<>();
    final String run;
    private final List<String> hosts;
    private final Random random;
    private final AtomicLong ids = new AtomicLong();

    /** Names are used once, so {@code run} must be new to the cluster. */
    Script(String run, List<String> hosts, long seed, boolean overload) {
        this.run = run;
        this.hosts = hosts;
        random = new Random(seed);
        agents = IntStream.range(0, AGENTS).mapToObj(i -> run + "-" + i).toList();
        hot = agents.subList(0, HOT_AGENTS);
        sitters =
                IntStream.range(0, SITTERS).mapToObj(i -> run + "-sitter-" + i).toList();
        keepers =
                IntStream.range(0, KEEPERS).mapToObj(i -> run + "-keeper-" + i).toList();
        couriers = IntStream.range(0, COURIERS)
                .mapToObj(i -> run + "-courier-" + i)
                .toList();
        taster = run + "-taster";
        fitter = run + "-fitter";
        clerk = run + "-clerk";
        sources = IntStream.range(0, overload ? FLOODS : 0)
                .mapToObj(i -> run + "-source-" + i)
                .toList();
        sinks = IntStream.range(0, sources.size())
                .mapToObj(i -> run + "-sink-" + i)
                .toList();
        haulers = IntStream.range(0, overload ? HAULERS : 0)
                .mapToObj(i -> run + "-hauler-" + i)
                .toList();
        lasting = Stream.of(agents, sitters, keepers, couriers, List.of(taster, fitter, clerk), sources, sinks, haulers)
                .flatMap(List::stream)
                .toList();
    }

    <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    boolean chance(double share) {
        return random.nextDouble() < share;
    }

    int upTo(int bound) {
        return random.nextInt(bound);
    }

    /** A name that nothing else in this run has. */
    String unique() {
        return run + "." + ids.incrementAndGet();
    }

    String host() {
        return any(hosts);
    }

    synchronized String newMortal() {
        String name = any(agents) + Witness.MORTAL + mortals.size();
        mortals.add(name);
        return name;
    }

    Errand errand(Task... tasks) {
        return new Errand(unique(), List.of(tasks));
    }

    Errand anyErrand() {
        return new Errand(unique(), tasks(DEPTH));
    }

    Task hop() {
        return Task.of(Verb.HOP, host());
    }

    /** More than one district of a trial cluster has. */
    int hostsToTour() {
        return Math.min(3, hosts.size());
    }

    /** Spreads the sitters over the districts. */
    String seatOf(String sitter) {
        return hosts.get(sitters.indexOf(sitter) * hosts.size() / SITTERS);
    }

    Task roam() {
        return Task.of(
                Verb.ROAM,
                String.join(
                        ",", Stream.generate(this::host).limit(12).distinct().toList()));
    }

    /** A timer and an effect, for a roaming agent to take along. */
    Errand luggage() {
        return errand(new Task(Verb.SET_TIMER, "timer-" + upTo(6), upTo(100), outputs()), effect());
    }

    /** Commands that are repeated until their deadline or their withdrawal, and others whose deadline has passed or passes while they wait. */
    Errand hopeless() {
        return errand(
                new Task(Verb.OPERATE, Witness.STUBBORN, chance(0.5) ? 0 : 300 + upTo(1_000), List.of()),
                new Task(Verb.OPERATE, Witness.STUBBORN, 1 + upTo(200), List.of()),
                new Task(Verb.READ, Witness.STUBBORN, 1_500, List.of()),
                new Task(Verb.OPERATE_PLAIN, "device-0", -500, List.of()));
    }

    /** Too large to be shown to a host before it is saved. */
    Errand bulky() {
        return errand(padding(BULKY_CHARS));
    }

    /** Up to nearly the limit of a message, and passed on to another agent. */
    Errand huge() {
        return errand(new Task(Verb.SEND, any(agents), 0, List.of(padding(upTo(Limits.MESSAGE_BYTES - 1_000)))));
    }

    /** Changes megabytes of state, and may take them elsewhere. */
    Errand restocking() {
        Task store = new Task(Verb.STORE, "", LARGE_BYTES, List.of());
        return errand(store, smallPadding(), chance(0.3) ? hop() : store);
    }

    /** A command for the host that the last such errand named, and a hop that has to wait for it, or fails. */
    Errand leg() {
        return errand(effect(), chance(0.15) ? Task.of(Verb.HOP, "nowhere") : hop());
    }

    Task smallPadding() {
        return padding(Filler.size(random, SMALL_BYTES));
    }

    private Task padding(int chars) {
        return Task.padding(random.nextInt(), chars);
    }

    private List<Task> tasks(int depth) {
        List<Task> tasks = new ArrayList<>();
        if (depth > 0 && chance(0.35)) {
            // Several to one receiver, so that there is an order to get wrong.
            String receiver = any(agents);
            do {
                tasks.add(new Task(Verb.SEND, receiver, 0, tasks(depth - 1)));
            } while (chance(0.3));
        }
        if (depth > 0 && chance(0.08)) {
            // Timers keep a host that is cut off at work, on a copy that is about to be fenced.
            tasks.add(new Task(Verb.SET_TIMER, "timer-" + upTo(6), upTo(3_000), outputs()));
        }
        if (chance(0.02)) {
            tasks.add(Task.of(Verb.CANCEL_TIMER, "timer-" + upTo(6)));
        }
        if (chance(0.03)) {
            tasks.add(hop());
        }
        if (chance(0.06)) {
            tasks.add(effect());
        }
        if (chance(0.02)) {
            tasks.add(effect());
            tasks.add(new Task(Verb.READ, tasks.getLast().target(), chance(0.2) ? 1 + upTo(50) : 2_000, List.of()));
        }
        if (chance(0.005)) {
            String host = host();
            tasks.add(Task.of(Verb.OPERATE, "device" + Witness.AT_HOST + host));
            tasks.add(chance(0.5) ? Task.of(Verb.HOP, host) : hop());
        }
        if (chance(0.02)) {
            tasks.add(Task.of(Verb.COMPARE, ""));
        }
        if (chance(0.2)) {
            tasks.add(depth == DEPTH && chance(0.03) ? padding(Filler.size(random, LARGE_BYTES)) : smallPadding());
        }
        if (chance(0.1)) {
            tasks.add(new Task(Verb.STORE, "", SMALL_BYTES, List.of()));
        }
        if (chance(0.003)) {
            tasks.add(new Task(chance(0.5) ? Verb.SLEEP : Verb.SPIN, "", 50 + upTo(450), List.of()));
        }
        if (chance(0.005)) {
            tasks.add(Task.of(Verb.THROW, ""));
        }
        return tasks;
    }

    private List<Task> outputs() {
        return List.of(Task.of(Verb.SEND, any(agents)), effect(), smallPadding());
    }

    private Task effect() {
        Verb verb = chance(0.5) ? Verb.OPERATE : Verb.OPERATE_PLAIN;
        return new Task(verb, "device-" + upTo(2), chance(0.2) ? 1 + upTo(50) : 0, List.of());
    }
}
