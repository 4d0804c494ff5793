package dev.hopmail.sim.load;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Effect;
import dev.hopmail.api.HopFailure;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.api.Undeliverable;
import dev.hopmail.sim.check.DeviceKind;
import dev.hopmail.sim.check.Letter;
import dev.hopmail.sim.check.Step;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An agent that does everything at random and notes what it did. Two runs of one turn never do the same, so anything
 * that leaks from a turn that did not commit is recognised.
 *
 * <p>Its name sets its role: {@code hot} ones hop all the time, and {@code pinned} ones never hop.
 */
public sealed class Worker implements Agent permits PickyWorker {
    public static final String TYPE = "Worker";

    private static final StateKey<byte[]> NONCE = StateKey.bytes("nonce");
    private static final StateKey<byte[]> BLOB = StateKey.bytes("blob");
    private static final StateKey<byte[]> SCROLL = StateKey.bytes("scroll");
    private static final int SCROLL_BYTES = 256;

    private static final String BEAT = "beat";

    private final Stage stage;
    private final Dice dice;
    private final Habits habits;
    final List<Step.Deed> deeds = new ArrayList<>();
    private long turnBeganNanos;

    public Worker(Stage stage) {
        this.stage = stage;
        dice = stage.dice;
        habits = stage.habits;
    }

    @Override
    public void onMessage(Turn turn, Message message) {
        act(turn, () -> {
            long letter = Letter.idOf(message.payload());
            deeds.add(new Step.Applied(message.sender(), letter));
            judge(turn, message);
            if (stage.busy() && dice.chance(0.3)) {
                long reply = stage.ledger.nextId();
                turn.reply(stage.payload(reply));
                boolean outside = message.sender().startsWith("@");
                deeds.add(outside ? new Step.Replied(letter, reply) : new Step.Sent(message.sender(), reply));
            }
        });
    }

    /** May reject the message. */
    void judge(Turn turn, Message message) {}

    @Override
    public void onArrival(Turn turn, Arrival arrival) {
        stage.world.reach("arrival " + arrival.cause());
        act(turn, () -> {
            deeds.add(new Step.Arrived(turn.host(), turn.incarnation(), arrival.cause()));
            if (turn.get(BLOB).isEmpty()) {
                turn.set(BLOB, dice.bytes(habits.stateBytes()));
                setTimer(turn, BEAT, dice.around(habits.beatNanos()));
            }
            if (stage.busy() && turn.self().startsWith("hot") && dice.chance(0.7)) {
                hop(turn, dice.pick(stage.hosts));
            }
        });
    }

    @Override
    public void onTimer(Turn turn, Timer timer) {
        act(turn, () -> {
            deeds.add(new Step.TimerFired(timer.name(), Letter.idOf(timer.payload())));
            if (stage.busy() && timer.name().equals(BEAT)) {
                setTimer(turn, BEAT, Math.min(dice.around(habits.beatNanos()), 3 * World.SECOND));
                send(turn, stage.anyAgent(), dice.chance(habits.burst()) ? dice.between(2, 12) : 1);
                if (turn.self().startsWith("hot")) {
                    hop(turn, dice.pick(stage.hosts));
                }
            }
        });
    }

    @Override
    public void onHopFailed(Turn turn, HopFailure failure) {
        act(turn, () -> {});
    }

    @Override
    public void onOutcome(Turn turn, Outcome outcome) {
        stage.world.reach("effect " + outcome.status());
        stage.ledger.effectsOnce().told(outcome);
        act(turn, () -> deeds.add(new Step.Heard(outcome.id(), outcome.status())));
    }

    @Override
    public void onReading(Turn turn, DeviceReading reading) {
        stage.world.reach("read " + reading.status());
        String host = reading.answered() ? new String(reading.value().bytes(), StandardCharsets.UTF_8) : "";
        act(turn, () -> deeds.add(new Step.HeardReading(reading.id(), host)));
    }

    @Override
    public void onUndeliverable(Turn turn, Undeliverable returned) {
        stage.world.reach(returned.reason().contains("recalled") ? "mail recalled" : "mail returned");
        if (returned.reason().contains("unknown")) {
            stage.ledger.neverLost().toldUncreatable(returned.receiver());
        }
        act(turn, () -> deeds.add(new Step.Returned(returned.receiver(), Letter.idOf(returned.payload()))));
    }

    final void act(Turn turn, Runnable cause) {
        turnBeganNanos = stage.world.now();
        deeds.clear();
        long before = digest(turn);
        cause.run();
        if (Fiber.inside() && dice.chance(0.4)) {
            Fiber.sleep(dice.anyScale(World.MILLI, 3 * World.SECOND));
        }
        changeState(turn);
        if (stage.busy()) {
            improvise(turn);
        }
        turn.note(Step.CODEC.encode(new Step(turn.host(), turn.incarnation(), before, digest(turn), deeds)));
        if (stage.busy() && dice.chance(stage.failing(turn.self()) ? 0.8 : habits.fail())) {
            stage.failed(turn.self(), true);
            throw new IllegalStateException("a handler fails on purpose");
        }
        stage.failed(turn.self(), false);
    }

    private void changeState(Turn turn) {
        turn.set(NONCE, Letter.encode(stage.ledger.nextId(), 0));
        if (dice.chance(0.3) && turn.keys().contains(BLOB.name())) {
            turn.patch(BLOB, dice.between(0, habits.stateBytes() - 8), dice.bytes(8));
        }
        StateKey<byte[]> spare = StateKey.bytes("spare" + dice.between(0, 2));
        if (dice.chance(0.1)) {
            byte[] line = dice.bytes(dice.between(0, 40));
            turn.set(spare, line);
            scroll(turn, line);
        }
        if (dice.chance(0.1)) {
            turn.remove(spare);
        }
    }

    /** Drops the start of a value and adds to its end, which is saved as a delta. */
    private static void scroll(Turn turn, byte[] line) {
        byte[] old = turn.get(SCROLL, new byte[SCROLL_BYTES]);
        turn.set(
                SCROLL,
                ByteBuffer.allocate(SCROLL_BYTES + line.length)
                        .put(old, old.length - SCROLL_BYTES, SCROLL_BYTES)
                        .put(line)
                        .array());
    }

    private void improvise(Turn turn) {
        boolean pinned = turn.self().startsWith("pinned");
        if (stage.emit > 0) {
            makeHistory(turn);
        }
        if (dice.chance(habits.send())) {
            send(turn, stage.anyAgent(), 1);
        }
        if (!pinned && dice.chance(habits.hop())) {
            hop(turn, dice.chance(0.02) ? "no-such-host" : dice.pick(stage.hosts));
        }
        if (dice.chance(habits.timer())) {
            setTimer(turn, "t" + dice.between(0, 2), dice.anyScale(World.MILLI, 2 * World.SECOND));
        }
        if (dice.chance(habits.timer() / 2)) {
            String name = "t" + dice.between(0, 2);
            turn.cancelTimer(name);
            deeds.add(new Step.TimerCancelled(name));
        }
        if (dice.chance(habits.effect())) {
            command(turn, pinned ? DeviceKind.COIL : dice.pick(List.of(DeviceKind.values())));
        }
        if (dice.chance(habits.effect() / 4)) {
            DeviceKind kind = dice.pick(List.of(DeviceKind.values()));
            String device = device(turn, kind);
            DeviceRead unlimited =
                    kind.shared ? DeviceRead.shared(kind.name(), device) : DeviceRead.of(kind.name(), device);
            Duration limit = Duration.ofNanos(dice.anyScale(World.MILLI, 2 * World.SECOND));
            DeviceRead read = limit.toMillis() % 2 == 0
                    ? unlimited.within(limit)
                    : unlimited.before(turn.now().plus(limit));
            deeds.add(new Step.AskedToRead(turn.read(read), kind.shared));
        }
        if (dice.chance(stage.extras.stay())) {
            stayOrRoam(turn);
        }
        if (dice.chance(habits.create())) {
            create(turn);
        }
        if (dice.chance(habits.retire()) && mayRetire(turn.self())) {
            turn.retire();
            deeds.add(new Step.Retired());
        }
    }

    /** Some agents always stay, so that the load never dies out. */
    static boolean mayRetire(String agent) {
        return agent.startsWith("brief");
    }

    private void makeHistory(Turn turn) {
        if (dice.chance(stage.emit / 20)) {
            turn.because("a whim");
        }
        for (int left = dice.chance(stage.emit) ? dice.between(1, 3) : 0; left > 0; left--) {
            long id = stage.ledger.nextId();
            turn.emit("topic", stage.payload(id));
            deeds.add(new Step.Emitted(id));
        }
    }

    private void stayOrRoam(Turn turn) {
        boolean staying = dice.chance(0.7);
        if (staying) {
            stage.world.reach("asked to stay");
            turn.stay();
        } else {
            turn.roam();
        }
        deeds.add(new Step.AskedToStay(staying));
    }

    private void hop(Turn turn, String host) {
        turn.hop(host);
        deeds.add(new Step.AskedToHop(host));
    }

    private void send(Turn turn, String receiver, int count) {
        for (int i = 0; i < count; i++) {
            long letter = stage.ledger.nextId();
            turn.send(receiver, stage.payload(letter));
            deeds.add(new Step.Sent(receiver, letter));
        }
    }

    private void setTimer(Turn turn, String name, long delayNanos) {
        long timer = stage.ledger.nextId();
        turn.setTimer(name, turn.now().plusNanos(delayNanos), Letter.encode(timer, 0));
        deeds.add(new Step.TimerSet(name, timer));
    }

    private String device(Turn turn, DeviceKind kind) {
        boolean common = stage.extras.common() > 0 && dice.chance(stage.extras.common());
        return kind + (common ? "-of-all" : "-" + dice.between(0, 1) + "-of-" + turn.self());
    }

    @SuppressWarnings("deprecation")
    private void command(Turn turn, DeviceKind kind) {
        long command = stage.ledger.nextId();
        String device = device(turn, kind);
        Object letter = Letter.encode(command, 0);
        // As a stored bundle's, unless it says where.
        Effect effect =
                kind.shared ? Effect.shared(kind.name(), device, letter) : Effect.of(kind.name(), device, letter);
        String host = "";
        if (dice.chance(0.2)) {
            host = dice.chance(0.5) ? turn.host() : dice.pick(stage.hosts);
            effect = Effect.at(host, kind.name(), device, letter);
            if (!turn.self().startsWith("pinned") && dice.chance(0.5)) {
                hop(turn, host);
            }
        }
        boolean mayExpire = dice.chance(0.3);
        long nanos = mayExpire ? dice.anyScale(World.MILLI, 2 * World.SECOND) : Effect.PATIENCE.toNanos();
        boolean instant = mayExpire && command % 2 == 0;
        if (mayExpire) {
            effect = instant ? effect.before(turn.now().plusNanos(nanos)) : effect.within(Duration.ofNanos(nanos));
        } else if (kind.storesIds) {
            effect = effect.withoutDeadline();
        }
        String id = turn.effect(effect);
        stage.ledger.effectsOnce().recording(command, turnBeganNanos);
        if (mayExpire || !kind.storesIds) {
            stage.ledger.effectsOnce().deadlines().allowed(command, turnBeganNanos, turn.now(), nanos, instant);
        }
        deeds.add(new Step.Commanded(id, kind, host, device, command, mayExpire));
    }

    // Few names, so that creations collide with each other and with agents that have retired.
    private void create(Turn turn) {
        boolean knownType = dice.chance(0.9);
        String name = (knownType ? "brief-" : "stillborn-") + dice.between(0, 11);
        if (knownType && dice.chance(0.3)) {
            send(turn, name, dice.between(1, 2));
        }
        long letter = stage.ledger.nextId();
        turn.create(name, knownType ? TYPE : "NoSuchType", dice.pick(stage.hosts), stage.payload(letter));
        deeds.add(new Step.Created(name, knownType));
        deeds.add(new Step.Sent(name, letter));
        send(turn, name, dice.between(0, 2));
    }

    private static long digest(Turn turn) {
        Map<String, byte[]> values = new HashMap<>();
        turn.keys().forEach(key -> values.put(key, turn.get(StateKey.bytes(key)).orElseThrow()));
        return Step.digest(values);
    }
}
