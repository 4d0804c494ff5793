package dev.hopmail.verify.load;

import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Errand.Task;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Names a run's agents, and draws their errands. Safe for any thread. */
final class Script {
    private static final int AGENTS = 48;
    private static final int HOT_AGENTS = 2;
    private static final int DEPTH = 3;

    final List<String> agents;
    final List<String> hot;
    final List<String> mortals = new CopyOnWriteArrayList<>();
    private final String run;
    private final List<String> hosts;
    private final Random random;
    private final AtomicLong ids = new AtomicLong();

    /** Names are used once, so {@code run} must be new to the cluster. */
    Script(String run, List<String> hosts, long seed) {
        this.run = run;
        this.hosts = hosts;
        random = new Random(seed);
        agents = IntStream.range(0, AGENTS).mapToObj(i -> run + "-" + i).toList();
        hot = agents.subList(0, HOT_AGENTS);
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
        return tasks;
    }

    private List<Task> outputs() {
        return List.of(Task.of(Verb.SEND, any(agents)), effect());
    }

    private Task effect() {
        Verb verb = chance(0.5) ? Verb.OPERATE : Verb.OPERATE_PLAIN;
        return new Task(verb, "device-" + upTo(2), chance(0.2) ? 1 + upTo(50) : 0, List.of());
    }
}
