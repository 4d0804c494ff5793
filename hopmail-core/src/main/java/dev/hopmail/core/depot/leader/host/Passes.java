package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.depot.state.FirstMessage;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lets due timers and other senders' mail pass a message that waits for room, since one of them may be what frees it. The agent is
 * loaded again, and for a while is sent nothing from the senders that wait. If another's message must wait too, the next pass leaves
 * that sender out as well.
 */
public final class Passes {
    /** Each pass costs a load of the agent. */
    private static final long GAP_NANOS = 10_000_000_000L;

    private static final long NEXT_SENDER_NANOS = 1_000_000_000L;
    private static final long LONGEST_NANOS = 5_000_000_000L;

    /** While an agent has one, it alone gives the host mail. */
    static final class Pass {
        private final Resident agent;
        private final long dueMicros;
        private final long endNanos;
        private boolean timers;
        private boolean mail;
        private boolean loaded;

        private Pass(Resident agent, Env env) {
            this.agent = agent;
            this.dueMicros = env.micros();
            this.endNanos = env.nanos() + LONGEST_NANOS;
        }
    }

    private final Env env;
    private final ArrayDeque<Pass> passes = new ArrayDeque<>();

    public Passes(Env env) {
        this.env = env;
    }

    /** A turn on that sender's mail has to wait. */
    public void held(Resident agent, String sender) {
        Holds own = AgentSession.of(agent).holds();
        own.leastMailbox = Math.min(own.leastMailbox, agent.mailbox().footprint());
        own.heldInPass = own.pass != null;
        // With no turn since, each would only wait again, and agents that multiply mail would be loaded for ever.
        if (!own.heldInPass && own.turnsThen != agent.turns) {
            own.turnsThen = agent.turns;
            own.waitingSenders.clear();
        }
        own.waitingSenders.add(sender);
        own.passAtNanos = env.nanos() + (own.heldInPass ? NEXT_SENDER_NANOS : GAP_NANOS);
        own.pass = null;
    }

    /** Letters of its tail have joined its mailbox. They waited already, so they must not take the share of mail that would pass. */
    static void fetched(Resident agent) {
        Holds own = AgentSession.of(agent).holds;
        if (own != null && own.leastMailbox != Long.MAX_VALUE) {
            own.leastMailbox = agent.mailbox().footprint();
        }
    }

    /** The part of its mailbox that would not be ahead of that sender's message. */
    public static long passable(Resident agent, String sender) {
        Holds own = AgentSession.of(agent).holds;
        return own == null || own.hold == null || own.hold.timer() || own.waitingSenders.contains(sender)
                ? 0
                : Math.min(own.leastMailbox, agent.mailbox().footprint());
    }

    /** Says whether it has begun a pass, for which the caller must load the agent. */
    public boolean begin(Hold hold) {
        Resident agent = hold.agent();
        Holds own = AgentSession.of(agent).holds();
        if (hold.timer() || agent.attachment != 0 || env.nanos() - own.passAtNanos < 0 || agent.health.isPaused()) {
            return false;
        }
        Pass pass = new Pass(agent, env);
        pass.timers = takesTimerPass(agent, own);
        pass.mail = nextToPass(agent, own, true) != null;
        // Once each sender has been tried the oldest message is tried again, since it may need less than the last.
        if (!pass.timers && !pass.mail && !own.heldInPass) {
            own.passAtNanos = env.nanos() + GAP_NANOS;
            return false;
        }
        own.pass = pass;
        passes.add(pass);
        return true;
    }

    /** Timers that are themselves held must be twice as late each time, so that one which only adds to the backlog adds little. */
    private boolean takesTimerPass(Resident agent, Holds own) {
        boolean held = AgentSession.of(agent).timersHeld;
        if (!hasTimerDue(agent, env.micros() - (held ? own.timerLateMicros : 0))) {
            return false;
        }
        own.timerLateMicros = held ? Math.max(GAP_NANOS / 1_000, 2 * own.timerLateMicros) : 0;
        return true;
    }

    private static boolean hasTimerDue(Resident agent, long micros) {
        Action.SetTimer timer = agent.memory().nextTimer();
        return timer != null && timer.dueMicros() <= micros;
    }

    private @Nullable StoredEntry nextToPass(Resident agent, Holds own, boolean thorough) {
        if (FirstMessage.mayBeUnhandled(agent)) {
            return null;
        }
        return new SenderKin(agent).oldestBeside(own.waitingSenders, thorough);
    }

    public void tick() {
        for (int left = passes.size(); left > 0; left--) {
            Pass pass = passes.remove();
            if (!(pass.agent.session instanceof AgentSession stay) || !pass.equals(stay.holds().pass)) {
                continue;
            }
            if (env.nanos() - pass.endNanos < 0 ? !stay.loaded || goesOn(pass, stay) : stay.delivered > 0) {
                passes.add(pass);
            } else {
                stay.holds().pass = null;
                if (stay.loaded) {
                    Deliveries.feed(Objects.requireNonNull(stay.host), pass.agent);
                }
            }
        }
    }

    /** Sends the host what is next, and says whether anything is still to be run. */
    private boolean goesOn(Pass pass, AgentSession stay) {
        Resident agent = pass.agent;
        HostSession host = Objects.requireNonNull(stay.host);
        if (!pass.loaded && pass.timers && stay.timersHeld) {
            HostSessions.tell(
                    agent,
                    new DepotFrame.PassTimers(agent.attachment, agent.memory().timerCount()));
        }
        if (pass.mail && stay.delivered == 0 && Deliveries.hasRoom(host)) {
            StoredEntry next = nextToPass(agent, stay.holds(), !pass.loaded);
            pass.mail = next != null;
            if (next != null) {
                Deliveries.send(host, agent, next);
            }
        }
        pass.loaded = true;
        return pass.mail || (pass.timers && timersGoOn(pass, stay.holds()));
    }

    private static boolean timersGoOn(Pass pass, Holds own) {
        return own.hold == null ? hasTimerDue(pass.agent, pass.dueMicros) : overtake(pass.agent);
    }

    /** As {@link Overtaking#advance}. */
    public static boolean overtake(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        Overtaking overtaking = stay.holds().overtaking;
        return overtaking != null
                && !stay.timersHeld
                && overtaking.advance(stay.loaded, frame -> HostSessions.tell(agent, frame));
    }
}
