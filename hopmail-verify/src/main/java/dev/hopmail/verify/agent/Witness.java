package dev.hopmail.verify.agent;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Effect;
import dev.hopmail.api.HopFailure;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.api.Undeliverable;
import dev.hopmail.verify.agent.Errand.Task;
import dev.hopmail.verify.agent.Step.Act;
import dev.hopmail.verify.agent.Step.Cause;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Does what its errands say, and keeps every turn in its state. It filters no duplicates and sorts nothing.
 *
 * <p>State ends with retirement, so a <em>mortal</em> witness, named {@code HEIR~anything}, also sends each step to its
 * heir.
 */
public final class Witness implements Agent {
    public static final String TYPE = Witness.class.getSimpleName();
    public static final String CONNECTOR = "verify-ids";
    public static final String PLAIN_CONNECTOR = "verify-plain";
    /** A device that is always busy, so its commands are repeated until their deadline or their withdrawal. */
    public static final String STUBBORN = "stubborn";

    public static final String STEP_KEY = "step-";
    public static final char AT_HOST = '@';
    public static final char MORTAL = '~';
    public static final StateKey<Integer> COUNT = StateKey.of("count", Integer.class);
    public static final StateKey<Tour> TOUR = StateKey.of("tour", Tour.class);
    public static final String TANTRUM = "thrown as the errand asked";
    public static final String POISONED = "this errand can only be skipped";

    private static final int CARGO_BYTES = 500;
    private static final int TOUR_HOPS = 20;
    private static final int REPLY_CHARS = 16 << 10;

    /** The hops that a roaming witness has yet to ask for. */
    public record Tour(List<String> hosts, int left) {}

    /** What an outside sender gets back. */
    public record Reply(int number, int nonce, String filler) {
        public static Reply of(int number, int nonce) {
            return new Reply(number, nonce, Filler.text(nonce, Filler.size(new SplittableRandom(nonce), REPLY_CHARS)));
        }
    }

    /** What a device gets. */
    public record Command(String token) {}

    public static StateKey<Step> step(int number) {
        return StateKey.of(STEP_KEY + number, Step.class);
    }

    /** The device that a task's target stands for. Each agent and connector has its own, or one's unknown outcome would hold it against the rest. */
    public static String device(String agent, Errand.Verb verb, String target) {
        return target.equals(STUBBORN)
                ? target
                : agent + (verb == Errand.Verb.OPERATE_PLAIN ? "/plain/" : "/") + target;
    }

    static String device(Turn turn, Task task) {
        return device(turn.self(), task.verb(), task.target());
    }

    /** The host that a device's name binds its commands to, or empty. */
    public static String namedHost(String device) {
        return device.indexOf(AT_HOST) < 0 ? "" : device.substring(device.indexOf(AT_HOST) + 1);
    }

    public static boolean isMortal(String agent) {
        return agent.indexOf(MORTAL) >= 0;
    }

    @Override
    public void onMessage(Turn turn, Message message) {
        if (message.is(Flood.Drop.class)) {
            Flood.take(turn, message.as(Flood.Drop.class));
            return;
        }
        if (message.is(Step.class)) {
            take(turn, Cause.COPY, "", message.sender(), List.of(), message.as(Step.class));
            return;
        }
        Errand errand = message.as(Errand.class);
        Step step = take(turn, Cause.MAIL, errand.id(), message.sender(), errand.tasks(), null);
        if (message.sender().startsWith("@")) {
            turn.reply(Reply.of(step.number(), step.nonce()));
        }
    }

    @Override
    public void onTimer(Turn turn, Timer timer) {
        if (timer.name().equals(Flood.TIMER)) {
            Flood.pour(turn, timer.payload().as(String.class));
            return;
        }
        Errand errand = timer.payload().as(Errand.class);
        take(turn, Cause.TIMER, errand.id(), timer.name(), errand.tasks(), null);
    }

    @Override
    public void onArrival(Turn turn, Arrival arrival) {
        take(turn, Cause.ARRIVAL, arrival.from(), arrival.cause().name(), onward(turn), null);
    }

    @Override
    public void onHopFailed(Turn turn, HopFailure failure) {
        take(turn, Cause.HOP_FAILED, failure.host(), "", onward(turn), null);
    }

    @Override
    public void onOutcome(Turn turn, Outcome outcome) {
        String unchecked = outcome.detail().contains(Step.UNCHECKED) ? Step.UNCHECKED : "";
        String why = outcome.detail().contains(Step.UNTIMED) ? Step.UNTIMED : unchecked;
        note(turn, Cause.OUTCOME, outcome.id(), outcome.status().name() + why);
    }

    @Override
    public void onReading(Turn turn, DeviceReading reading) {
        note(
                turn,
                Cause.READING,
                reading.id(),
                reading.answered()
                        ? reading.as(Long.class).toString()
                        : reading.status().name());
    }

    @Override
    public void onUndeliverable(Turn turn, Undeliverable returned) {
        note(turn, Cause.RETURNED, returned.payload().as(Errand.class).id(), returned.receiver());
    }

    private static List<Task> onward(Turn turn) {
        Tour tour = turn.get(TOUR, new Tour(List.of(), 0));
        if (tour.left() == 0) {
            return List.of();
        }
        turn.set(TOUR, new Tour(tour.hosts(), tour.left() - 1));
        return List.of(Task.of(Errand.Verb.HOP, elsewhere(turn, tour.hosts())));
    }

    private static String elsewhere(Turn turn, List<String> hosts) {
        int draw = ThreadLocalRandom.current().nextInt(hosts.size());
        return hosts.get(hosts.get(draw).equals(turn.host()) ? (draw + 1) % hosts.size() : draw);
    }

    private static boolean inline() {
        return !Thread.currentThread().getName().equals("handler");
    }

    /** A host trusts its network thread only with handlers that are seldom slow, so most stalls elsewhere are left out. */
    private static void stall(Task task) {
        if (task.verb() != Errand.Verb.BLOCK
                && !inline()
                && ThreadLocalRandom.current().nextInt(10) > 0) {
            return;
        }
        long end = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(task.millis());
        for (long left = 1; left > 0; left = end - System.nanoTime()) {
            if (task.verb() != Errand.Verb.SPIN) {
                LockSupport.parkNanos(left);
            }
        }
    }

    private static void note(Turn turn, Cause cause, String subject, String detail) {
        take(turn, cause, subject, detail, List.of(), null);
    }

    private static Step take(
            Turn turn, Cause cause, String subject, String detail, List<Task> tasks, @Nullable Step copy) {
        int number = turn.get(COUNT, 0);
        int nonce = ThreadLocalRandom.current().nextInt();
        // One write comes before the acts and one after, so a turn that is cut anywhere shows.
        turn.set(COUNT, number + 1);
        List<Act> acts = new ArrayList<>();
        for (Task task : tasks) {
            acts.add(perform(turn, task, Step.token(turn.self(), number, nonce, acts.size())));
        }
        boolean bundled = !Objects.equals(Witness.class.getClassLoader(), Agent.class.getClassLoader());
        Step step = new Step(
                number,
                nonce,
                System.currentTimeMillis(),
                turn.incarnation(),
                turn.host(),
                inline(),
                bundled,
                cause,
                subject,
                detail,
                acts,
                copy);
        turn.set(step(number), step);
        if (isMortal(turn.self())) {
            turn.send(turn.self().substring(0, turn.self().indexOf(MORTAL)), step);
        }
        return step;
    }

    private static Act perform(Turn turn, Task task, String token) {
        Errand next = new Errand(token, task.then());
        String effectId = "";
        long due = 0;
        String host = null;
        switch (task.verb()) {
            case SEND -> turn.send(task.target(), next);
            case CREATE -> turn.create(task.target(), TYPE, turn.host(), next);
            case HOP -> turn.hop(task.target());
            case SET_TIMER -> {
                Instant at = turn.now().plusMillis(task.millis());
                turn.setTimer(task.target(), at, next);
                due = at.toEpochMilli();
            }
            case CANCEL_TIMER -> turn.cancelTimer(task.target());
            case RETIRE -> turn.retire();
            case ROAM -> {
                List<String> hosts = List.of(task.target().split(","));
                turn.set(TOUR, new Tour(hosts, TOUR_HOPS));
                effectId = elsewhere(turn, hosts);
                turn.hop(effectId);
            }
            case THROW -> {
                if (ThreadLocalRandom.current().nextBoolean()) {
                    throw new IllegalStateException(TANTRUM);
                }
            }
            case POISON -> throw new IllegalStateException(POISONED);
            case SLEEP, SPIN, BLOCK -> stall(task);
            case PAD ->
                effectId = task.equals(Task.padding(task.millis(), Integer.parseInt(task.target())))
                        ? Sample.EQUAL
                        : "changed";
            case STORE -> effectId = Stock.compareAndChange(turn, task.millis());
            case FLOOD -> Flood.pour(turn, task.target());
            case LADE -> lade(turn, Integer.parseInt(task.target()));
            case FORGET -> Forgotten.forgetBefore(turn, Integer.parseInt(task.target()));
            case COMPARE -> effectId = Sample.compareAndReplace(turn);
            case READ -> {
                Command query = new Command(token);
                effectId = Orders.read(turn, task, query);
                host = Orders.host(turn, task);
                due = turn.now().plusMillis(task.millis()).toEpochMilli();
            }
            case OPERATE, OPERATE_PLAIN -> {
                String connector = task.verb() == Errand.Verb.OPERATE ? CONNECTOR : PLAIN_CONNECTOR;
                Command command = new Command(token);
                effectId = Orders.operate(turn, connector, task, command);
                host = Orders.host(turn, task);
                if (task.millis() != 0) {
                    due = turn.now().plusMillis(task.millis()).toEpochMilli();
                } else if (task.verb() == Errand.Verb.OPERATE_PLAIN) {
                    due = turn.now().plus(Effect.PATIENCE).toEpochMilli();
                }
            }
        }
        return new Act(task.verb(), task.target(), effectId, due, due == 0 ? 0 : System.currentTimeMillis(), host);
    }

    private static void lade(Turn turn, int values) {
        for (int i = 0; i < values; i++) {
            turn.set(StateKey.bytes("cargo-" + i), Filler.bytes(i, CARGO_BYTES));
        }
    }
}
