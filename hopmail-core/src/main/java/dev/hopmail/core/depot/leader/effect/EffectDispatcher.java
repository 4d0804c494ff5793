package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Payload;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.leader.host.Reviewer;
import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Holders;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.depot.state.Stranded;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.uplink.Deadline;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides when each committed effect is tried, tried again or given up, until it has an outcome. */
public final class EffectDispatcher implements Reviewer {
    private static final int FEW_DEVICES = 64;
    private static final int TIDY_TICKS = 500;
    private static final long FIRST_WAIT_MICROS = 250_000;
    private static final long LONGEST_WAIT_MICROS = 30_000_000;
    private static final long LONGEST_ASKED_WAIT_MICROS = 3_600_000_000L;
    // No cap turns an answer away, so only as many reads run at once as a mailbox could hold of the largest.
    private static final int READS_AT_ONCE = Limits.QUEUE_BYTES / Limits.MESSAGE_BYTES;
    private static final long POLL_NANOS = 250_000_000;
    // The wall clock may jump past a deadline.
    private static final long LONGEST_SLEEP_NANOS = 1_000_000_000;
    // Long enough for a host that was wrongly suspected, or only restarted, to be back.
    static final long AWAY_NANOS = 5_000_000_000L;
    // An agent goes back only at a moment when no effect needs its present host, and it may never have one.
    private static final long BUSY_NANOS = 10_000_000_000L;

    // Time for a release to commit and reach its device.
    private static final long LAST_CALL_MICROS = 2_000_000;
    private static final long ASK_AGAIN_NANOS = 1_000_000_000;
    // A connector's own timeout normally ends an attempt within these.
    private static final long OVERDUE_AFTER_DEADLINE_MICROS = 5_000_000;
    private static final long OVERDUE_AFTER_START_MICROS = 60_000_000;

    /** Takes an agent back to the host that it chose. */
    public interface WayBack {
        /** Says what is wrong with that host, or null if the agent is going or soon will. */
        @Nullable
        String goBack(Resident agent, String host);
    }

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final WayBack wayBack;
    private final Consumer<Resident> wake;
    private final OpenAttempts openAttempts;
    private final OffLimits offLimits;
    private final BookCheck bookCheck;
    private final LockCheck lockCheck;
    private final DeviceLines lines;
    private final ArrivingHosts arriving;
    private final Endings endings;
    private final AttemptRoom room;
    private final Uplinks uplinks;
    private long ticks;

    public EffectDispatcher(
            GroupContext<DepotRecord> context,
            DepotState state,
            WayBack wayBack,
            OpenAttempts openAttempts,
            OffLimits offLimits,
            BookCheck bookCheck,
            ArrivingHosts arriving,
            Uplinks uplinks,
            Consumer<Resident> wake) {
        this.uplinks = uplinks;
        this.openAttempts = openAttempts;
        this.offLimits = offLimits;
        this.bookCheck = bookCheck;
        this.context = context;
        this.wayBack = wayBack;
        this.wake = wake;
        this.lockCheck = new LockCheck(context);
        this.arriving = arriving;
        this.state = state;
        this.endings = new Endings(context);
        this.room = new AttemptRoom(state);
        this.lines = new DeviceLines(context.env(), state, agent -> wakeIn(agent, Progress.of(agent), 0));
    }

    /** Before the first review. */
    public void start() {
        lines.inherit();
    }

    public void tick() {
        offLimits.tick(wake);
        lockCheck.tick();
        endings.tick(this::judgeAfresh);
        if (++ticks % TIDY_TICKS == 0) {
            lines.tidy();
            room.tidy();
        }
    }

    public void heard(HoldFrame.Locks answer) {
        lockCheck.heard(answer);
    }

    private void judgeAfresh(Resident agent) {
        Progress progress = Progress.find(agent);
        if (progress != null) {
            progress.judgeAgain();
            wake.accept(agent);
        }
    }

    /** It has come to a host, perhaps with attempts under way. A review must follow. */
    public void seated(Resident agent) {
        restart(agent);
        lines.inherit(agent);
    }

    /** Whether a look at each of its devices takes too long to follow every event. */
    public static boolean hasManyDevices(Resident agent) {
        return agent.effects.devices() > FEW_DEVICES;
    }

    /** Starts over, for a new host or a new session. A review must follow. */
    public static void restart(Resident agent) {
        Progress progress = Progress.find(agent);
        if (progress != null) {
            progress.restart();
        }
    }

    /** Whether it has recorded an effect since its last review. */
    public static boolean hasNewEffects(Resident agent) {
        return agent.effects.size() > 0 && agent.effects.recorded() != Progress.of(agent).recordedSeen;
    }

    @Override
    public boolean polls(Resident agent) {
        Progress progress = Progress.find(agent);
        return progress != null
                && (progress.wakeNanos != null || progress.judgedAt != offLimits.changes() || endings.waits(agent));
    }

    @Override
    public boolean review(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        if (agent.effects.size() == 0 || stay.leaving) {
            return false;
        }
        Progress progress = Progress.of(agent);
        long steps = progress.steps;
        expire(agent, progress);
        refuseStranded(agent, progress);
        refuseOffLimits(agent, progress);
        boolean away = false;
        Map<String, Optional<String>> obstacles = new HashMap<>();
        List<Effects.Pending> heads = agent.effects.heads();
        askHolders(agent, progress, heads);
        room.review(agent, progress, heads);
        boolean lull = inLull(agent, progress, heads);
        // All that have a deadline then start together, so that they end together and leave a gap.
        boolean lastCall = lull && heads.stream().anyMatch(effect -> cannotWait(agent, progress, effect));
        for (Effects.Pending effect : heads) {
            String stranded = Stranded.why(agent, effect);
            boolean inLine = false;
            if (effect.unknown() || progress.busy(effect.number())) {
                watch(agent, progress, effect);
                passOnWithdrawal(agent, progress, effect);
            } else if (stranded != null) {
                abandon(agent, effect, false, stranded);
            } else if (!effect.released() && mayBeLate(effect)) {
                abandon(agent, effect, true, HostFrame.Performed.UNTIMED);
            } else if (Binding.awaitsOtherHost(agent, effect)) {
                away = true;
                awaitHost(agent, progress, effect, obstacles);
            } else if (lull
                    && !effect.released()
                    && retryHoldsDeparture(agent, effect)
                    && !(effect.act().deadlineMicros() != 0 && (lastCall || deviceSetRetry(effect)))) {
                wakeIn(agent, progress, POLL_NANOS);
            } else if (inSession(agent) && !stay.leaving && (effect.released() || !endings.waits(agent))) {
                inLine = advance(agent, progress, effect);
            }
            if (effect.released() && !effect.unknown()) {
                lines.occupy(agent, effect);
            } else if (!inLine && !progress.busy(effect.number())) {
                lines.leave(agent, effect.number());
            }
        }
        if (away) {
            wakeIn(agent, progress, POLL_NANOS);
        }
        endings.reviewed();
        return progress.steps != steps;
    }

    private boolean inLull(Resident agent, Progress progress, List<Effects.Pending> heads) {
        long now = context.env().nanos();
        boolean underWay = heads.stream()
                .anyMatch(effect -> !effect.unknown()
                        && (effect.released() || progress.busy(effect.number()))
                        && retryHoldsDeparture(agent, effect));
        if (underWay && progress.lull == null) {
            progress.lull = new RetryLull(now);
        }
        return progress.lull != null && progress.lull.holds(underWay, now);
    }

    /** Only our own back-off is ours to stretch. A device that named a time may have more steps to go before the deadline. */
    private static boolean deviceSetRetry(Effects.Pending effect) {
        return effect.attempts().waitMicros() > backOffMicros(effect.attempts().failed() - 1);
    }

    private static long backOffMicros(int earlierFailures) {
        return Math.min(FIRST_WAIT_MICROS << Math.min(earlierFailures, 16), LONGEST_WAIT_MICROS);
    }

    /** Whether its retry is due, and a lull that held it any longer could cost it that retry. */
    private boolean cannotWait(Resident agent, Progress progress, Effects.Pending effect) {
        long deadline = effect.act().deadlineMicros();
        return deadline != 0
                && !effect.released()
                && !progress.busy(effect.number())
                && retryHoldsDeparture(agent, effect)
                && deadline - micros(agent, effect) < LAST_CALL_MICROS
                && nanosUntilRetry(progress, effect) <= 0;
    }

    /** Whether it is a command with a deadline, and its age is unknown. The wall clocks may have been set back. */
    private boolean mayBeLate(Effects.Pending effect) {
        return effect.act().deadlineMicros() != 0
                && !effect.act().read()
                && effect.ageMicros(context.steady()).isEmpty();
    }

    /** Whether its agent is to leave, and waits for this failing effect only while an attempt is under way. */
    private boolean retryHoldsDeparture(Resident agent, Effects.Pending effect) {
        if (!effect.attempts().failing()) {
            return false;
        }
        ClusterMap.Host host = context.topology().host(agent.host);
        return (host != null && host.draining())
                || (!agent.wantedHost.isEmpty() && Binding.hostOf(agent, effect).isEmpty());
    }

    private void askHolders(Resident agent, Progress progress, List<Effects.Pending> heads) {
        List<Effects.Pending> held = heads.stream()
                .filter(effect ->
                        effect.unknown() && !effect.attempts().holders().open().isEmpty())
                .toList();
        if (held.isEmpty()) {
            return;
        }
        long now = context.env().nanos();
        if (progress.askedNanos == null || now - progress.askedNanos >= ASK_AGAIN_NANOS) {
            progress.askedNanos = now;
            held.forEach(effect -> openAttempts.ask(agent, effect));
        }
        wakeIn(agent, progress, progress.askedNanos + ASK_AGAIN_NANOS - now);
    }

    /** A connector may never answer. A read can be given up, but a command keeps its true outcome and raises an alert. */
    private void watch(Resident agent, Progress progress, Effects.Pending effect) {
        if (!(progress.phase(effect.number()) instanceof Phase.UnderWay attempt)) {
            return;
        } else if (micros(agent, effect) < attempt.dueMicros()) {
            wakeIn(agent, progress, LONGEST_SLEEP_NANOS);
            return;
        }
        progress.enter(effect.number(), new Phase.Overdue(attempt.read()));
        if (attempt.read()) {
            context.propose(new DepotRecord.Abandon(
                    agent.name, agent.incarnation, effect.number(), true, HostFrame.Performed.DEADLINE_PASSED));
        }
    }

    /** Its attempt may still wait in a connector's queue. */
    private void passOnWithdrawal(Resident agent, Progress progress, Effects.Pending effect) {
        Phase phase = progress.phase(effect.number());
        if ((phase instanceof Phase.UnderWay || phase instanceof Phase.Overdue)
                && !effect.act().read()
                && !effect.attempts().withdrawnBy().isEmpty()
                && !progress.stopped.contains(effect.number())
                && inSession(agent)
                && linkAdmits(agent, progress, effect)) {
            order(agent, effect, true, offLimits.refusalAtHost(agent, effect));
        }
    }

    /** Whether its host's connector has had the attempt under way for too long. */
    public static boolean overdue(Resident agent, Effects.Pending effect) {
        Progress progress = Progress.find(agent);
        return progress != null && progress.phase(effect.number()) instanceof Phase.Overdue;
    }

    private static boolean inSession(Resident agent) {
        HostSession host = AgentSession.of(agent).host;
        return host != null && host.inSession();
    }

    private static long boot(Resident agent) {
        return Objects.requireNonNull(AgentSession.of(agent).host).boot();
    }

    /** The time by which an effect's deadline is judged. This leader's wrong clock, or one set back, does not move it. */
    private long micros(Resident agent, Effects.Pending effect) {
        return Deadline.nowMicros(
                effect.act(),
                effect.within(),
                effect.ageMicros(context.steady()),
                uplinks.hostMicros(agent.host),
                uplinks.soundMicros(agent.host));
    }

    private boolean pastDeadline(Resident agent, Effects.Pending effect) {
        long deadline = effect.act().deadlineMicros();
        return deadline != 0 && micros(agent, effect) > deadline;
    }

    private void expire(Resident agent, Progress progress) {
        agent.effects.expiring().forEach(sameKind -> expire(agent, progress, sameKind));
    }

    private void expire(Resident agent, Progress progress, Iterable<Effects.Pending> mostUrgentFirst) {
        for (Effects.Pending effect : mostUrgentFirst) {
            if (progress.phase(effect.number()) instanceof Phase.Ending) {
                continue;
            }
            long leftMicros = effect.act().deadlineMicros() - micros(agent, effect);
            if (leftMicros < 0) {
                abandon(agent, effect, true, HostFrame.Performed.DEADLINE_PASSED + waited(agent, effect));
                // One that is busy stays, and the judged time can step back to before its deadline.
                wakeIn(agent, progress, LONGEST_SLEEP_NANOS);
                continue;
            }
            wakeIn(agent, progress, Math.min(leftMicros + 1, LONGEST_SLEEP_NANOS / 1_000) * 1_000);
            // A time limit whose age is unknown says nothing of those behind it.
            if (effect.within() == null || effect.ageMicros(context.steady()).isPresent()) {
                return;
            }
        }
    }

    private String waited(Resident agent, Effects.Pending effect) {
        if (offLimits.awaitsApproval(effect)) {
            return ", while it waited for approval";
        }
        List<DeviceLines.Command> here = lines.ahead(agent, effect.number());
        String ahead =
                here.isEmpty() ? arriving.ahead(agent, effect) : here.getFirst().agent();
        return ahead == null ? "" : ", while " + ahead + " had an attempt at its device under way";
    }

    /** Not only each device's oldest: one that waited its turn could act on some later visit to its host. */
    private void refuseStranded(Resident agent, Progress progress) {
        for (Effects.Pending effect : agent.effects.newestWhile(
                queued -> !progress.busy(queued.number()) && Stranded.why(agent, queued) != null)) {
            abandon(agent, effect, false, Objects.requireNonNull(Stranded.why(agent, effect)));
        }
    }

    /**
     * Judges the new commands, and all of them after a change, so that none fires once its obstacle has gone. For the same
     * reason, an attempt under way is its command's last.
     */
    private void refuseOffLimits(Resident agent, Progress progress) {
        long changes = offLimits.changes();
        long judged = progress.judgedAt == changes ? progress.recordedSeen : 0;
        progress.judgedAt = changes;
        progress.recordedSeen = agent.effects.recorded();
        for (Effects.Pending effect : agent.effects.newestWhile(queued -> queued.number() > judged)) {
            if (!(offLimits.verdict(agent, effect) instanceof Verdict.Refuse refusal)) {
                lockCheck.prepare(agent, effect);
                continue;
            }
            if (!effect.released()) {
                refuse(agent, effect, refusal);
            } else if (effect.attempts().withdrawnBy().isEmpty()) {
                context.propose(new DepotRecord.Withdraw(agent.name, agent.incarnation, effect.number(), refusal.by()));
            }
        }
    }

    /** {@code obstacles} keeps what this review has heard of the way back, since asking looks at every device. */
    private void awaitHost(
            Resident agent, Progress progress, Effects.Pending effect, Map<String, Optional<String>> obstacles) {
        String host = Binding.hostOf(agent, effect);
        String bound = "it is bound to " + host;
        if (host.equals(agent.wantedHost)) {
            return;
        }
        long now = context.env().nanos();
        if (progress.awayNanos == null) {
            progress.awayNanos = now;
        }
        long awayNanos = now - progress.awayNanos;
        String obstacle = obstacles
                .computeIfAbsent(host, _ -> Optional.ofNullable(goBack(agent, host, awayNanos)))
                .orElse(null);
        if (obstacle != null && awayNanos >= AWAY_NANOS) {
            abandon(agent, effect, false, bound + ", which its agent cannot go back to: " + obstacle);
        }
    }

    private @Nullable String goBack(Resident agent, String host, long awayNanos) {
        String obstacle = wayBack.goBack(agent, host);
        return obstacle == null && awayNanos >= BUSY_NANOS && !Binding.callsBackTo(agent, host)
                ? "it keeps having commands or reads to finish on " + agent.host
                : obstacle;
    }

    /** An obstacle that an operator can see is reason enough, also at a locked device. */
    private void refuse(Resident agent, Effects.Pending effect, Verdict.Refuse refusal) {
        end(
                agent,
                effect,
                new DepotRecord.Abandon(agent.name, agent.incarnation, effect.number(), false, refusal.why()));
    }

    private void abandon(Resident agent, Effects.Pending effect, boolean expired, String reason) {
        switch (effect.released() ? LockCheck.Standing.FREE : lockCheck.standing(agent, effect)) {
            case FREE ->
                end(
                        agent,
                        effect,
                        new DepotRecord.Abandon(agent.name, agent.incarnation, effect.number(), expired, reason));
            case LOCKED ->
                end(
                        agent,
                        effect,
                        new DepotRecord.EndEffect(
                                agent.name,
                                agent.incarnation,
                                effect.number(),
                                Outcome.Status.UNKNOWN,
                                LockCheck.MAY_REPEAT + reason));
            case UNHEARD -> wakeIn(agent, Progress.of(agent), POLL_NANOS);
        }
    }

    private void end(Resident agent, Effects.Pending effect, DepotRecord ending) {
        Progress progress = Progress.of(agent);
        if (!progress.busy(effect.number()) && endings.propose(agent, ending)) {
            progress.enter(effect.number(), new Phase.Ending());
        }
    }

    private boolean linkAdmits(Resident agent, Progress progress, Effects.Pending effect) {
        boolean admits = Objects.requireNonNull(AgentSession.of(agent).host)
                .admitsCommand(effect.act().command().bytes().length);
        if (!admits) {
            wakeIn(agent, progress, POLL_NANOS);
        }
        return admits;
    }

    /** Says whether the effect keeps a place in its device's line. */
    private boolean advance(Resident agent, Progress progress, Effects.Pending effect) {
        Invariant.check(
                !effect.unknown() && !progress.busy(effect.number()),
                "an effect has one attempt at a time, and none once unknown");
        if (Fencing.heldByAnother(agent, effect, boot(agent))) {
            wakeIn(agent, progress, POLL_NANOS);
            return false;
        } else if (effect.released()) {
            recall(agent, progress, effect);
            return true;
        } else if (!obey(offLimits.verdict(agent, effect), agent, effect)) {
            return false;
        } else if (effect.act().read() && agent.mailbox().full() && agent.awaitsHop()) {
            abandon(agent, effect, false, "its agent's mailbox is full, and is not emptied before its hop ends");
            return false;
        }
        boolean noRoom = room.isFull(effect)
                || (effect.act().read()
                        && (progress.reads() >= READS_AT_ONCE || agent.mailbox().full()));
        long wait = noRoom || pastDeadline(agent, effect) || heldByPause(agent, effect) || heldByDrain(agent, effect)
                ? POLL_NANOS
                : nanosUntilRetry(progress, effect);
        if (wait > 0) {
            wakeIn(agent, progress, wait);
            return false;
        } else if (!lines.admits(agent, effect)) {
            lines.ahead(agent, effect.number()).forEach(this::giveUpIfLost);
            wakeIn(agent, progress, LONGEST_SLEEP_NANOS);
            return true;
        } else if (arriving.ahead(agent, effect) != null) {
            wakeIn(agent, progress, POLL_NANOS);
            return true;
        }
        Verdict checked = bookCheck.verdict(agent, effect);
        if (obey(checked, agent, effect) && linkAdmits(agent, progress, effect)) {
            lines.occupy(agent, effect);
            room.take(effect);
            progress.enter(effect.number(), new Phase.Releasing(effect.act().read()));
            context.propose(new DepotRecord.Release(agent.name, agent.incarnation, effect.number(), boot(agent)));
        }
        // One that may wait for the roster until its deadline must not hold up new commands.
        return !(checked instanceof Verdict.Wait && effect.uncertain());
    }

    /** A depot that the agent has left keeps a device for that effect's attempt. */
    public void awaitedElsewhere(Resident agent, long number) {
        giveUpIfLost(new DeviceLines.Command(agent.name, number));
    }

    private void giveUpIfLost(DeviceLines.Command inTheWay) {
        Resident agent = state.agent(inTheWay.agent());
        Effects.Pending effect = agent == null ? null : agent.effects.get(inTheWay.number());
        if (agent == null
                || effect == null
                || !effect.isCommandUnderWay()
                || Progress.of(agent).phase(effect.number()) instanceof Phase.Ending
                || !LostAttempts.isLost(agent, pastDeadline(agent, effect), uplinks)) {
            return;
        }
        Progress.of(agent).enter(effect.number(), new Phase.Ending());
        String why = agent.host + " was lost during its attempt, and another agent's command waited for the device";
        context.propose(new DepotRecord.Abandon(agent.name, agent.incarnation, effect.number(), false, why));
    }

    /** Says whether the effect may go on. */
    private boolean obey(Verdict verdict, Resident agent, Effects.Pending effect) {
        switch (verdict) {
            case Verdict.Refuse refusal -> refuse(agent, effect, refusal);
            case Verdict.Wait _ -> wakeIn(agent, Progress.of(agent), POLL_NANOS);
            case Verdict.Go _ -> {}
        }
        return verdict instanceof Verdict.Go;
    }

    /** Asks a new session about an attempt. That renews its mandate, which therefore needs a fresh verdict. */
    private void recall(Resident agent, Progress progress, Effects.Pending effect) {
        String refusal = offLimits.refusalAtHost(agent, effect);
        Verdict checked =
                refusal.isEmpty() && asksHolder(agent, effect) ? bookCheck.verdict(agent, effect) : Verdict.GO;
        if (checked instanceof Verdict.Wait) {
            wakeIn(agent, progress, POLL_NANOS);
        } else if (linkAdmits(agent, progress, effect)) {
            perform(agent, effect, true, checked instanceof Verdict.Refuse late ? late.why() : refusal);
        }
    }

    /** A paused agent's other effects carry on. */
    private static boolean heldByPause(Resident agent, Effects.Pending effect) {
        return agent.health.isPaused()
                && !effect.released()
                && effect.attempts().holders().mayEndHosts();
    }

    private boolean heldByDrain(Resident agent, Effects.Pending effect) {
        AgentSession stay = AgentSession.of(agent);
        ClusterMap.Host host = context.topology().host(agent.host);
        if (host != null && !host.draining()) {
            Progress.of(agent).lastBeforeDrain = Long.MAX_VALUE;
            return stay.parked;
        }
        return stay.parked || !mayStartDuringDrain(agent, effect);
    }

    /** An agent that has yet to run here, or to start an effect, may have come after its host was called safe. */
    private static boolean mayStartDuringDrain(Resident agent, Effects.Pending effect) {
        return (agent.arrival == null || agent.effects.anyReleasedUnder(agent.arrivedAs))
                && effect.number() <= Progress.of(agent).lastBeforeDrain;
    }

    private long nanosUntilRetry(Progress progress, Effects.Pending effect) {
        if (effect.attempts().waitMicros() == 0) {
            return 0;
        }
        Phase.BackingOff backOff =
                progress.phase(effect.number()) instanceof Phase.BackingOff known ? known : backOff(progress, effect);
        return backOff.retryNanos() - context.env().nanos();
    }

    /** The time of the failure is committed, so that an agent that hops does not start its back-off afresh. */
    private Phase.BackingOff backOff(Progress progress, Effects.Pending effect) {
        long waitMicros = effect.attempts().waitMicros();
        long waited = Math.clamp(context.env().micros() - effect.attempts().failedMicros(), 0, waitMicros);
        Phase.BackingOff phase = new Phase.BackingOff(context.env().nanos() + (waitMicros - waited) * 1_000);
        progress.enter(effect.number(), phase);
        return phase;
    }

    private void wakeIn(Resident agent, Progress progress, long nanos) {
        long due = context.env().nanos() + nanos;
        if (progress.wakeNanos != null && progress.wakeNanos - due <= 0) {
            return;
        }
        progress.wakeNanos = due;
        context.env().schedule(nanos, () -> {
            if (Progress.find(agent) == progress && progress.wakeNanos != null && progress.wakeNanos == due) {
                progress.wakeNanos = null;
                wake.accept(agent);
            }
        });
    }

    /** Only the commit of an attempt's release leads here, so no attempt is made twice. */
    public void released(Resident agent, Effects.Pending effect) {
        Holders.Holder holder = effect.attempts().holders().latest();
        lines.occupy(agent, effect);
        if (!effect.attempts().stranded().isEmpty()) {
            unsent(agent, effect, HostFrame.Performed.Result.PUT_OFF, "it was stranded as it was released");
        } else if (offLimits.verdict(agent, effect) instanceof Verdict.Refuse refusal) {
            unsent(agent, effect, HostFrame.Performed.Result.FAILED, refusal.why());
        } else if (pastDeadline(agent, effect)) {
            unsent(agent, effect, HostFrame.Performed.Result.LATE, HostFrame.Performed.DEADLINE_PASSED);
        } else if (!inSession(agent) || (holder != null && holder.boot() != boot(agent))) {
            unsent(agent, effect, HostFrame.Performed.Result.PUT_OFF, agent.host + " was out of reach");
        } else {
            perform(agent, effect, false, offLimits.refusalAtHost(agent, effect));
        }
    }

    private void unsent(Resident agent, Effects.Pending effect, HostFrame.Performed.Result result, String reason) {
        Progress.of(agent).enter(effect.number(), new Phase.Ending());
        performed(
                agent,
                new HostFrame.Performed(
                        agent.name,
                        agent.arrivedAs,
                        effect.number(),
                        effect.attempts().made(),
                        result,
                        AttemptException.Reach.NOT_SENT,
                        result != HostFrame.Performed.Result.FAILED,
                        0,
                        reason,
                        Payload.EMPTY));
    }

    private void perform(Resident agent, Effects.Pending effect, boolean recall, String refusal) {
        Invariant.check(effect.released(), "a host is told only of a committed attempt");
        Progress progress = Progress.of(agent);
        long deadline = effect.act().deadlineMicros();
        long byDeadline = deadline == 0 ? Long.MAX_VALUE : deadline + OVERDUE_AFTER_DEADLINE_MICROS;
        long byStart = micros(agent, effect) + OVERDUE_AFTER_START_MICROS;
        boolean read = effect.act().read();
        progress.enter(effect.number(), new Phase.UnderWay(read, read ? byDeadline : Math.min(byDeadline, byStart)));
        watch(agent, progress, effect);
        order(agent, effect, recall, refusal);
    }

    private void order(Resident agent, Effects.Pending effect, boolean recall, String refusal) {
        if (!refusal.isEmpty()) {
            Progress.of(agent).stopped.add(effect.number());
        }
        HostSessions.tell(
                agent,
                new DepotFrame.Perform(
                        agent.name,
                        agent.arrivedAs,
                        effect.number(),
                        effect.attempts().made(),
                        effect.act(),
                        Binding.hostOf(agent, effect),
                        effect.uncertain(),
                        recall,
                        effect.ageMicros(context.steady()).orElse(DepotFrame.Perform.UNTIMED),
                        context.appliedCut(),
                        recall && asksHolder(agent, effect),
                        effect.within(),
                        refusal,
                        offLimits.refusalIfShared(agent, effect)));
    }

    private boolean asksHolder(Resident agent, Effects.Pending effect) {
        return new Holders.Holder(agent.host, boot(agent))
                .equals(effect.attempts().holders().latest());
    }

    public void performed(Resident agent, HostFrame.Performed attempt) {
        Effects.Pending effect = agent.effects.get(attempt.number());
        // A host has no word on an effect that is bound to another.
        if (effect == null || attempt.incarnation() != agent.arrivedAs || Binding.awaitsOtherHost(agent, effect)) {
            return;
        }
        LockCheck.Standing lock = attempt.result() == HostFrame.Performed.Result.LATE
                ? lockCheck.standing(agent, effect)
                : LockCheck.Standing.FREE;
        if (lock != LockCheck.Standing.FREE) {
            context.propose(new DepotRecord.EndAttempt(LockCheck.inPlaceOf(attempt, lock), POLL_NANOS / 1_000));
            return;
        }
        long backOff = backOffMicros(effect.attempts().failed());
        // Spread out, or a gateway that comes back would get every agent's command at once.
        long wait = backOff - context.env().random().nextLong(backOff / 4);
        context.propose(new DepotRecord.EndAttempt(
                attempt, Math.clamp(attempt.retryAfterMicros(), wait, LONGEST_ASKED_WAIT_MICROS)));
    }

    /** Another may follow. */
    public void attemptEnded(Resident agent, long number) {
        Progress progress = Progress.of(agent);
        var _ = backOff(progress, Objects.requireNonNull(agent.effects.get(number)));
        afterAttempt(agent, progress, number);
    }

    public void ended(Resident agent, long number) {
        Progress progress = Progress.of(agent);
        progress.forget(number);
        afterAttempt(agent, progress, number);
    }

    private void afterAttempt(Resident agent, Progress progress, long number) {
        progress.stopped.remove(number);
        lines.leave(agent, number);
        if (progress.awayNanos != null
                && agent.effects.all().noneMatch(effect -> Binding.awaitsOtherHost(agent, effect))) {
            progress.awayNanos = null;
        }
    }

    /** Whether an attempt at the effect is under way or about to be, and not waiting for a retry or another host. */
    public static boolean active(Resident agent, Effects.Pending effect) {
        return !effect.unknown()
                && !Binding.awaitsOtherHost(agent, effect)
                && ((!effect.attempts().failing() && !heldByPause(agent, effect))
                        || effect.released()
                        || Progress.of(agent).busy(effect.number()));
    }

    /**
     * Whether a drain should leave the agent where it is for now. Effects recorded after the first call wait instead, or
     * a busy agent could hold up a drain for ever.
     */
    public static boolean holdsDrain(Resident agent) {
        return hasWorkBeforeDrain(agent) || Fencing.mustWait(agent);
    }

    private static boolean hasWorkBeforeDrain(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        // A host that is out of session may only be looking for a new leader, with its attempts still under way.
        if (agent.effects.size() == 0 || stay.host == null || stay.host.down || stay.parked) {
            return false;
        }
        Progress progress = Progress.of(agent);
        progress.lastBeforeDrain = Math.min(progress.lastBeforeDrain, agent.effects.recorded());
        return agent.effects
                .headStream()
                .anyMatch(effect -> (mayStartDuringDrain(agent, effect)
                                || effect.released()
                                || Progress.of(agent).busy(effect.number()))
                        && active(agent, effect)
                        && Binding.needsThisHost(agent, effect));
    }
}
