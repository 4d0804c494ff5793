package dev.hopmail.core.roster;

import dev.hopmail.api.Limits;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Target;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What the roster's leader does about locked devices: it answers hosts, lists the locks, and decides orders to end them. */
final class LockDesk {
    private static final int MOST_LISTED = 1_000;
    private static final int MOST_ALERTS = 100;

    private LockDesk() {}

    /** Its records depend on no decision, and a whole fleet's must not queue ahead of an operator's order. */
    static void check(
            GroupContext<RosterRecord> context,
            RosterState state,
            String host,
            SupervisorRequest.CheckLocks check,
            Consumer<Answer> reply) {
        try {
            validate(host, check);
        } catch (IllegalArgumentException breach) {
            reply.accept(new ServerAnswer.Refused(Problem.INVALID, String.valueOf(breach.getMessage())));
            return;
        }
        Runnable answer = () -> reply.accept(new RosterAnswer.Cleared(
                state.locks.clearance(host, check.shared(), state.map()),
                state.locks.host(host).gap()));
        List<LockRecord> records = recordsFor(state, host, check);
        if (records.isEmpty()) {
            context.confirm(answer);
        } else {
            records.forEach(record -> context.propose(new RosterRecord.Locking(record)));
            context.afterCommit(answer);
        }
    }

    private static void validate(String host, SupervisorRequest.CheckLocks check) {
        if (Math.max(check.shared().size(), check.commands().size()) > SupervisorRequest.CheckLocks.MOST) {
            throw new IllegalArgumentException(
                    "a host may ask about " + SupervisorRequest.CheckLocks.MOST + " commands or connectors at once");
        }
        check.shared().forEach(connector -> Limits.checkText("a connector's", connector));
        check.commands().forEach(CommandNote::check);
        if (check.losses() != null) {
            check.losses().check(host);
        }
    }

    private static List<LockRecord> recordsFor(RosterState state, String host, SupervisorRequest.CheckLocks check) {
        List<LockRecord> records = new ArrayList<>();
        LockRecord.HostState known = state.locks.host(host);
        boolean judged = known.judgedIn() == state.map().era();
        if (!judged && check.losses() != null) {
            records.add(new LockRecord.Reported(host, check.losses(), check.shared()));
        }
        if (!judged
                && check.bare()
                && state.map().statedEra().restored()
                && known.bareIn() != state.map().era()) {
            records.add(new LockRecord.Bare(host));
        }
        List<String> unjudged = judged ? state.locks.stillToLock(check.shared(), state.map()) : List.of();
        if (!unjudged.isEmpty()) {
            records.add(new LockRecord.Shares(unjudged));
        }
        if (!check.commands().isEmpty() && (judged || check.losses() != null)) {
            records.add(new LockRecord.Asked(host, check.commands()));
        }
        if (check.gap() != 0 && check.gapOpen() != (known.gap() == check.gap())) {
            records.add(new LockRecord.Gap(host, check.gap(), check.gapOpen()));
        }
        return records;
    }

    static RosterAnswer.Locks list(RosterState state, RosterRequest.ListLocks query) {
        Collection<Lock> locks = query.host().isEmpty() ? state.locks.all() : state.locks.ofHost(query.host());
        return new RosterAnswer.Locks(
                locks.stream().limit(MOST_LISTED).toList(),
                locks.size(),
                state.locks.unheard(state.map()).stream()
                        .filter(host -> query.host().isEmpty() || host.equals(query.host()))
                        .toList());
    }

    static void unlock(Decision decision, RosterRequest.Unlock order) {
        List<Lock> chosen = decision.state.locks.all().stream()
                .filter(lock -> lock.concerns(order.target()))
                .toList();
        if (chosen.isEmpty()) {
            String what = order.target().equals(Target.ALL)
                    ? "nothing is"
                    : order.target().label() + " is not";
            throw new HopmailException(Problem.CONFLICT, what + " locked; \"hopmail locks\" lists what is");
        }
        List<Lock> unbalanced = chosen.stream().filter(lock -> !lock.balanced()).toList();
        if (!unbalanced.isEmpty() && !order.writeOff()) {
            Lock first = unbalanced.getFirst();
            throw new HopmailException(
                    Problem.CONFLICT,
                    "for " + first.target().label() + ", " + first.tally()
                            + (unbalanced.size() > 1 ? " (" + (unbalanced.size() - 1) + " more locks are like it)" : "")
                            + ", so an agent may yet send a lost command again. Wait for that, or make sure that none will and add --write-off");
        }
        boolean oneDevice = !order.target().device().isEmpty();
        Stream<Target> targets =
                oneDevice ? Stream.of(order.target()) : chosen.stream().map(Lock::target);
        targets.forEach(target -> decision.records.add(new RosterRecord.Locking(new LockRecord.Unlocked(target))));
        String tally = chosen.size() == 1
                ? chosen.getFirst().tally()
                : chosen.size() + " locks, with "
                        + chosen.stream().mapToLong(Lock::lostCount).sum() + " commands known to be lost and "
                        + chosen.stream().mapToLong(Lock::withheldCount).sum() + " withheld";
        decision.audit("unlock", order.target().label(), tally + (unbalanced.isEmpty() ? "" : "; written off"));
    }

    /** With an alert for each of the first locks. */
    static ServerAnswer.RosterStatus status(RosterState state) {
        Collection<Lock> locks = state.locks.all();
        List<DepotStatus.Alert> alerts = new ArrayList<>();
        locks.stream()
                .limit(MOST_ALERTS)
                .forEach(lock -> alerts.add(new DepotStatus.Alert(
                        "device-locked",
                        lock.target().label(),
                        "since a restore: " + lock.tally() + ". See: hopmail locks")));
        if (locks.size() > MOST_ALERTS) {
            alerts.add(new DepotStatus.Alert(
                    "device-locked", "others", (locks.size() - MOST_ALERTS) + " more. See: hopmail locks"));
        }
        return new ServerAnswer.RosterStatus(
                locks.size(), state.locks.unheard(state.map()).size(), alerts, null, state.balance.on);
    }
}
