package dev.hopmail.sim.overload;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.Message;
import dev.hopmail.api.Payload;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.Fiber;
import java.nio.ByteBuffer;
import java.time.Duration;

/** An agent of a {@link Team}. Each turn notes what it did, for {@link TrafficLog}. */
final class Talker implements Agent {
    static final String TYPE = "Talker";

    private static final StateKey<byte[]> PLAN = StateKey.bytes("p");
    private static final StateKey<byte[]> BALLAST = StateKey.bytes("b");
    private static final int SENDS_PER_TURN = 16;

    /** When its next message falls due, and how many it has sent. */
    private record Plan(long due, int number) {
        static Plan of(Turn turn) {
            ByteBuffer stored = ByteBuffer.wrap(turn.get(PLAN).orElseThrow());
            return new Plan(stored.getLong(), stored.getInt());
        }

        void save(Turn turn) {
            turn.set(PLAN, ByteBuffer.allocate(12).putLong(due).putInt(number).array());
        }
    }

    private final Fleet fleet;
    private final Dice dice;

    Talker(Fleet fleet) {
        this.fleet = fleet;
        this.dice = fleet.world.dice();
    }

    @Override
    public void onArrival(Turn turn, Arrival arrival) {
        if (turn.get(PLAN).isEmpty()) {
            Team team = fleet.teamOf(turn.self());
            new Plan(team.dueAfter(0, dice), 0).save(turn);
            if (team.stateBytes > 0) {
                turn.set(BALLAST, new byte[team.stateBytes]);
            }
            catchUp(turn, team);
            planHop(turn, team);
        }
    }

    @Override
    public void onTimer(Turn turn, Timer timer) {
        Team team = fleet.teamOf(turn.self());
        if (timer.name().equals("send")) {
            catchUp(turn, team);
        } else {
            turn.hop(dice.pick(team.hosts));
            planHop(turn, team);
        }
    }

    private void planHop(Turn turn, Team team) {
        if (team.hopNanos > 0 && fleet.now() < team.end()) {
            long wait = team.hopsAnyTime
                    ? dice.around(team.hopNanos)
                    : dice.between(team.hopNanos / 2, team.hopNanos * 3 / 2);
            turn.setTimer("hop", Duration.ofNanos(Math.max(0, -fleet.now()) + wait));
        }
    }

    private void catchUp(Turn turn, Team team) {
        Plan plan = Plan.of(turn);
        int sent = 0;
        for (; plan.due <= fleet.now() && sent < SENDS_PER_TURN; sent++) {
            String receiver = team.receivers.agent(dice.between(0, team.receivers.size - 1));
            turn.send(receiver, letter(team, plan.number, plan.due, team.relays));
            plan = new Plan(team.dueAfter(plan.due, dice), plan.number + 1);
        }
        plan.save(turn);
        if (plan.due != Team.NEVER) {
            turn.setTimer("send", Duration.ofNanos(Math.max(0, plan.due - fleet.now())));
        }
        turn.note(new TrafficLog.Note(sent, plan.due == Team.NEVER, "", 0, 0).encode());
    }

    @Override
    public void onMessage(Turn turn, Message message) {
        Team team = fleet.teamOf(turn.self());
        if (team.workNanos > 0) {
            Fiber.sleep(team.workNanos);
        }
        ByteBuffer letter = ByteBuffer.wrap(message.payload().bytes());
        int number = letter.getInt();
        long due = letter.getLong();
        int relays = letter.getInt();
        if (relays > 0) {
            Plan plan = Plan.of(turn);
            int index = Integer.parseInt(turn.self().substring(team.name.length() + 1));
            turn.send(team.agent((index + 1) % team.size), letter(team, plan.number, fleet.now(), relays - 1));
            new Plan(plan.due, plan.number + 1).save(turn);
        }
        turn.note(new TrafficLog.Note(Math.min(1, relays), false, message.sender(), number, due).encode());
    }

    private static Payload letter(Team team, int number, long due, int relays) {
        ByteBuffer bytes = ByteBuffer.allocate(team.payloadBytes);
        return new Payload("", bytes.putInt(number).putLong(due).putInt(relays).array());
    }
}
