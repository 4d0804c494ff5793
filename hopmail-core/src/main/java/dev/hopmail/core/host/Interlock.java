package dev.hopmail.core.host;

import dev.hopmail.client.Hold;
import dev.hopmail.core.cluster.District;
import dev.hopmail.core.lock.Clearance;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Moment;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.SupervisorRequest.CheckLocks;
import dev.hopmail.core.uplink.DepotFrame;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The one gate between a released command and its connector. It refuses those that a hold covers. So that no device is
 * operated twice after a restore, it records each command first, and withholds those for devices that were commanded in a
 * future that the cluster has forgotten.
 *
 * <p>The roster has the locks, but is asked only about a command that its last word does not allow. So a cluster that was
 * never restored never waits for it, and an unlocking takes effect with the next command. The roster is also told of each
 * session, so that a backup names the process that can vouch for this host.
 */
final class Interlock {
    // An attempt that is under way holds up its agent's hops, so it waits no longer for a roster that may be down.
    private static final long PATIENCE_NANOS = 2_000_000_000L;

    private static final int MOST_NAMED = 5;

    /** What becomes of a command. */
    sealed interface Verdict {}

    record Send() implements Verdict {}

    record Withhold(String why) implements Verdict {}

    record Refuse(String why) implements Verdict {}

    /** Nothing is known yet, so it is to be released again. */
    record Wait() implements Verdict {}

    private record Waiting(long serial, CommandNote command, long cut, String refusal, Consumer<Verdict> then) {}

    private final Env env;
    private final String host;
    private final FleetView fleet;
    private final BooleanSupplier inSession;
    private final boolean bare;
    private final List<String> shared;
    private final List<String> local;

    private final CommandHistory history;
    private final CommandLog log;
    final HostHolds holds;
    private final List<Waiting> waiting = new ArrayList<>();
    private Era era;
    private boolean neverWentBack;
    private long serials;
    private long round;
    private boolean asking;
    private boolean hasNews = true;
    private boolean claiming;
    private RosterAnswer.@Nullable Cleared unjudged;

    Interlock(HostContext context, CommandStore store, BooleanSupplier inSession) {
        this.env = context.env();
        this.host = context.host();
        this.fleet = context.fleet();
        this.inSession = inSession;
        this.era = env.eras().own();
        this.shared = connectors(context, true);
        this.local = connectors(context, false);

        this.history = store.history(host, context.salt());
        this.bare = context.connectors().isEmpty() && history.lines() == 0;
        this.log = new CommandLog(env, store, history);
        this.holds = new HostHolds(log, history.held());
    }

    private static List<String> connectors(HostContext context, boolean shared) {
        return context.connectors().entrySet().stream()
                .filter(each -> each.getValue().shared() == shared)
                .map(Map.Entry::getKey)
                .sorted()
                .limit(CheckLocks.MOST)
                .toList();
    }

    /** Only the process that has the session reports, since a second one under its name may have another's disk. */
    void sessionBegan(long cut) {
        era = era.none() ? env.eras().own() : era;
        history.reached(new Moment(era.number(), cut));
        log.write();
        neverWentBack = !era.restored() && !history.knowsOtherEraThan(era.number());
        hasNews |= asking;
        asking = false;
        round++;
        claiming = !bare;
        if (claiming) {
            history.nextSession();
            hasNews = true;
        }
        ask();
    }

    /** A host has its district before its first session of an era, and so before it reports. */
    void heard(District district) {
        if (history.rewired(district.rewired()) && claiming) {
            hasNews = true;
            ask();
        }
    }

    /** The number of the era that its commands belong to. */
    long era() {
        return era.number();
    }

    /** Gives the verdict on the host's thread, perhaps at once. */
    void judge(CommandNote command, DepotFrame.Perform order, Consumer<Verdict> then) {
        Waiting entry = new Waiting(++serials, command, order.cut(), refusal(order, command.shared()), then);
        Clearance known = clearance();
        if (neverWentBack || (known != null && known.allows(command))) {
            send(entry);
            return;
        }
        waiting.add(entry);
        env.schedule(PATIENCE_NANOS, () -> {
            if (waiting.removeIf(other -> other.serial() == entry.serial())) {
                then.accept(new Wait());
            }
        });
        ask();
    }

    /** Why the depot wants the attempt refused, or empty. */
    static String refusal(DepotFrame.Perform order, boolean shared) {
        return shared && order.refusal().isEmpty() ? order.refusalIfShared() : order.refusal();
    }

    private @Nullable Clearance clearance() {
        Clearance kept = history.clearance();
        return kept != null && kept.era() == era.number() ? kept : null;
    }

    /** Every way past the locks leads here, the shortcut of a cluster that was never restored too. */
    private void send(Waiting entry) {
        Hold hold = holds.on(entry.command().device());
        if (hold != null) {
            entry.then().accept(new Refuse("stopped by " + hold.label()));
            return;
        } else if (!entry.refusal().isEmpty()) {
            entry.then().accept(new Refuse(entry.refusal()));
            return;
        }
        CommandStore.Sent line = new CommandStore.Sent(new Moment(era.number(), entry.cut()), entry.command());
        // A host that has left the era may have reported already.
        Runnable go = () -> entry.then().accept(env.eras().own().equals(era) ? new Send() : new Wait());
        if (entry.command().shared()) {
            // A restore locks it whole in any case, so the line is only for people to read.
            log.note(line);
            go.run();
        } else {
            log.record(line, go);
        }
    }

    private void ask() {
        boolean owesReport = !neverWentBack && !bare && clearance() == null;
        if (asking || !(hasNews || owesReport || !waiting.isEmpty())) {
            return;
        }
        asking = true;
        hasNews = false;
        long askedIn = round;
        List<Waiting> asked = waiting.stream().limit(CheckLocks.MOST).toList();
        CheckLocks check = new CheckLocks(
                unjudged == null ? null : history.losses(unjudged.clearance(), unjudged.presence()),
                bare,
                shared,
                asked.stream()
                        .map(Waiting::command)
                        .filter(this::mayRepeatALostOne)
                        .toList(),
                0,
                false,
                claiming ? history.claim(local) : null);
        fleet.insist(
                check,
                "ask which of its devices are locked",
                () -> askedIn == round && inSession.getAsBoolean(),
                answer -> {
                    if (askedIn == round) {
                        asking = false;
                        answered((RosterAnswer.Cleared) answer, asked);
                        ask();
                    }
                });
    }

    /** A retry of a command that the backup knows to have been sent is withheld too, but must not balance a lost one. */
    private boolean mayRepeatALostOne(CommandNote command) {
        Clearance known = unjudged != null ? unjudged.clearance() : clearance();
        return known == null || !history.sentBeforeTheCut(command, known);
    }

    private void answered(RosterAnswer.Cleared answer, List<Waiting> asked) {
        history.heard(answer.presence());
        Clearance clearance = answer.clearance();
        unjudged = neverWentBack || bare || clearance.judged() ? null : answer;
        if (!clearance.judged()) {
            return;
        }
        log.keep(clearance);
        for (Waiting entry : asked) {
            if (waiting.removeIf(other -> other.serial() == entry.serial())) {
                if (clearance.allows(entry.command())) {
                    send(entry);
                } else {
                    entry.then().accept(new Withhold(whyWithheld(entry.command(), clearance)));
                }
            }
        }
    }

    private String whyWithheld(CommandNote command, Clearance clearance) {
        Target target = command.target(host);
        List<CommandNote> lost = history.lost(target, clearance);
        String named = lost.stream()
                .skip(Math.max(0, lost.size() - MOST_NAMED))
                .map(each -> each.summary() + " by " + each.agent() + " at "
                        + Instant.EPOCH.plus(each.micros(), ChronoUnit.MICROS).truncatedTo(ChronoUnit.SECONDS))
                .collect(Collectors.joining("; "));
        return "it was not sent, since a restore has locked "
                + (clearance.locks(command.device()) ? Target.oneDevice(host, command.device()) : target).label()
                + " and it may repeat a command that the backup lacks" + (lost.isEmpty() ? "" : ": " + named)
                + ". See: hopmail locks";
    }
}
