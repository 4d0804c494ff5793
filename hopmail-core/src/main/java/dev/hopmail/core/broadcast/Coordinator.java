package dev.hopmail.core.broadcast;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.api.Undeliverable;
import dev.hopmail.core.mail.Recall;
import java.time.Duration;
import java.util.List;

/**
 * The agent whose creation commits a broadcast. Its name comes from the broadcast's id and is used once, so of all
 * attempts only one has its {@link Courier}s started. Its messages and its state outlast upgrades.
 */
public final class Coordinator implements Agent {
    public static final String TYPE = "hopmail.Broadcast";

    public static final StateKey<Plan> PLAN = StateKey.of("plan", Plan.class);
    public static final StateKey<Progress> PROGRESS = StateKey.of("progress", Progress.class);

    /** How long it tells the counts after the last message has been sent. */
    private static final Duration KEPT = Duration.ofDays(1);

    /** Its first message. {@code digest} is that of the filter and the message. */
    public record Plan(String digest, long receivers, List<String> couriers) {}

    /** From a courier, what to add to the counts. With nothing to add, it asks whether the courier is wanted. */
    public record Progress(long sent, long returned) {
        public static final Progress NONE = new Progress(0, 0);
    }

    @Override
    public void onMessage(Turn turn, Message message) {
        Plan plan = turn.get(PLAN).orElse(null);
        if (plan == null) {
            begin(turn, message.as(Plan.class));
        } else if (plan.couriers().contains(message.sender())) {
            count(turn, plan, message.as(Progress.class));
        } else if (message.sender().startsWith(turn.self() + "/")) {
            turn.reply(new Courier.Verdict(false));
        }
    }

    private static void begin(Turn turn, Plan plan) {
        turn.set(PLAN, plan);
        plan.couriers().forEach(courier -> turn.send(courier, new Courier.Verdict(true)));
        count(turn, plan, Progress.NONE);
    }

    private static void count(Turn turn, Plan plan, Progress more) {
        Progress before = turn.get(PROGRESS, Progress.NONE);
        Progress now = new Progress(before.sent() + more.sent(), before.returned() + more.returned());
        turn.set(PROGRESS, now);
        // No sooner, since a courier that finds it retired gives up.
        if (now.sent() == plan.receivers()) {
            turn.setTimer("forget", KEPT);
        }
    }

    /** A courier that is never started would keep the broadcast from being done. */
    @Override
    public void onUndeliverable(Turn turn, Undeliverable mail) {
        if (mail.reason().equals(Recall.REASON)) {
            turn.send(mail.receiver(), mail.payload());
        }
    }

    @Override
    public void onTimer(Turn turn, Timer timer) {
        turn.retire();
    }
}
