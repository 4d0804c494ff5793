package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.api.Limits;
import dev.hopmail.core.depot.leader.admission.MemoryGuard;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.MailboxRoom;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.FeedAddress;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.TurnBytes;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Carries word of a receiver that is too slow back to where the work enters. An agent that passes mail on never waits, so it asks
 * its feeders to slow down: those whose messages it passes that way. An outside feeder is refused. An agent has its timers held, and
 * asks its own feeders in turn. While room is short, so does any agent whose waiting mail is over its share.
 *
 * <p>No handler stops, so a cycle cannot deadlock, and the word fades as it goes round one.
 */
public final class Backpressure {
    /** How many agents the word may pass. */
    private static final int REACH = 16;

    private static final long REVIEW_NANOS = 200_000_000;
    private static final long RENEW_NANOS = 1_000_000_000;
    private static final long LAPSE_NANOS = 3 * RENEW_NANOS;
    private static final int FEEDERS_PER_TICK = 4_096;

    private record Word(int reach, long nanos) {}

    /** A sender whose mail is passed on to {@code receiver}, and what it was last told. */
    private record Feeder(String name, String receiver, Word told) {}

    /** What is kept for an agent while some of its mail goes toward a slow receiver. */
    private static final class Watch implements AgentSession.Part {
        final Resident agent;
        /** By receiver. */
        final Map<String, Word> heard = new HashMap<>();

        final Map<String, Feeder> feeders = new LinkedHashMap<>();
        long reviewedAt;

        Watch(Resident agent, long now) {
            this.agent = agent;
            this.reviewedAt = now;
        }
    }

    private final Env env;
    private final DepotState state;
    private final MemoryGuard memory;
    private final Router router;
    private final Consumer<Resident> slowedChanged;
    /** In the order of their last reviews. */
    private final ArrayDeque<Watch> watches = new ArrayDeque<>();

    /** Whether the heap or the disk was, at the last tick. */
    private boolean isShort;

    Backpressure(Env env, DepotState state, MemoryGuard memory, Router router, Consumer<Resident> slowedChanged) {
        this.state = state;
        this.memory = memory;
        this.env = env;
        this.router = router;
        this.slowedChanged = slowedChanged;
    }

    /** Whether that sender's mail to the agent should wait. */
    public static boolean slows(Resident agent, String sender) {
        return AgentSession.of(agent).pressure instanceof Watch watch && watch.feeders.containsKey(sender);
    }

    void changed(Transmission transmission) {
        if (isTooSlow(transmission)) {
            var _ = watch(transmission.sender);
        }
    }

    /** A missing name is not, since a feeder's timer may be what creates it. */
    private static boolean isTooSlow(Transmission transmission) {
        boolean tooMuch =
                MailboxRoom.fill(transmission.countedLetters(), transmission.countedBytes()) >= MailboxRoom.CAP
                        || (transmission.waitingBytes > 0
                                && AgentSession.of(transmission.sender).waitingBytes >= Limits.QUEUE_BYTES);
        return tooMuch && !Waitlists.foundNoReceiver(transmission);
    }

    private Watch watch(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        if (stay.pressure instanceof Watch watch) {
            return watch;
        }
        Watch watch = new Watch(agent, env.nanos());
        stay.pressure = watch;
        watches.add(watch);
        return watch;
    }

    /** Finds feeders. */
    public void turnProposed(Resident agent, TurnBytes turn) {
        if ((AgentSession.of(agent).pressure == null && !isShort) || turn.kind() != Input.Kind.ENTRY) {
            return;
        }
        String sender = turn.key().toString();
        if (sender.isEmpty() || slows(agent, sender)) {
            return;
        }
        for (Action action : turn.decode().actions().list()) {
            String receiver = switch (action) {
                case Action.Send send -> send.receiver();
                case Action.Emit _, Action.Reject _ -> FeedAddress.of(agent.name);
                default -> null;
            };
            if (receiver != null && reach(agent, receiver) > 0) {
                tell(watch(agent), sender, receiver);
                return;
            }
        }
    }

    /** How far word of mail to that receiver should go, or 0 if that mail flows. */
    private int reach(Resident agent, String receiver) {
        ReceiverQueue queue = agent.outbox().mayBeBacklogged() ? agent.outbox().queueFor(receiver) : null;
        Transmission transmission = queue == null ? null : Transmission.of(queue);
        if ((transmission != null && isTooSlow(transmission))
                || (isShort && MemoryGuard.waitingMail(agent, state.agent(receiver)) > memory.share())) {
            return REACH;
        }
        Word word = AgentSession.of(agent).pressure instanceof Watch watch ? watch.heard.get(receiver) : null;
        return word == null ? 0 : word.reach() - 1;
    }

    private void tell(Watch watch, String feeder, String receiver) {
        int reach = reach(watch.agent, receiver);
        if (reach > 0) {
            watch.feeders.put(feeder, new Feeder(feeder, receiver, new Word(reach, env.nanos())));
        } else {
            watch.feeders.remove(feeder);
        }
        if (!feeder.startsWith("@")) {
            router.send(feeder, new Body.SlowDown(watch.agent.name, reach));
        }
    }

    public void take(Resident agent, Body.SlowDown word) {
        Watch watch = watch(agent);
        if (word.reach() > 0) {
            watch.heard.put(word.receiver(), new Word(word.reach(), env.nanos()));
        } else {
            watch.heard.remove(word.receiver());
        }
        judge(watch);
    }

    private void judge(Watch watch) {
        AgentSession.of(watch.agent).slowed = !watch.heard.isEmpty();
        slowedChanged.accept(watch.agent);
    }

    void tick(long now) {
        isShort = memory.roomForNewWork() < 0;
        int left = FEEDERS_PER_TICK;
        while (left > 0 && !watches.isEmpty() && now - watches.element().reviewedAt >= REVIEW_NANOS) {
            Watch watch = watches.remove();
            left -= 1 + watch.feeders.size();
            if (watch.agent.session != null) {
                review(watch, now);
            }
        }
    }

    private void review(Watch watch, long now) {
        watch.heard.values().removeIf(word -> now - word.nanos() > LAPSE_NANOS);
        judge(watch);
        for (Feeder feeder : List.copyOf(watch.feeders.values())) {
            if (reach(watch.agent, feeder.receiver()) != feeder.told().reach()
                    || now - feeder.told().nanos() >= RENEW_NANOS) {
                tell(watch, feeder.name(), feeder.receiver());
            }
        }
        if (watch.heard.isEmpty() && watch.feeders.isEmpty() && !AgentSession.of(watch.agent).timersHeld) {
            AgentSession.of(watch.agent).pressure = null;
        } else {
            watch.reviewedAt = now;
            watches.add(watch);
        }
    }
}
