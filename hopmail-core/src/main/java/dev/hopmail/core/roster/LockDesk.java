package dev.hopmail.core.roster;

import dev.hopmail.api.Limits;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Access;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.Need;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Right;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.core.roster.state.DeviceLocks;
import dev.hopmail.core.roster.state.LockRecord;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.roster.state.RosterState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
                state.locks.host(host).gap(),
                state.locks.presence(host)));
        List<LockRecord> records = LockJudge.recordsFor(state, host, check);
        if (records.isEmpty()) {
            context.confirm(answer);
        } else {
            records.forEach(record -> context.propose(new RosterRecord.Locking(record)));
            context.afterCommit(answer);
        }
    }

    private static void validate(String host, SupervisorRequest.CheckLocks check) {
        List<String> local = check.claim() == null ? List.of() : check.claim().local();
        if (Stream.of(check.shared(), local, check.commands())
                .anyMatch(list -> list.size() > SupervisorRequest.CheckLocks.MOST)) {
            throw new IllegalArgumentException(
                    "a host may ask about " + SupervisorRequest.CheckLocks.MOST + " commands or connectors at once");
        }
        Stream.concat(check.shared().stream(), local.stream())
                .forEach(connector -> Limits.checkText("a connector's", connector));
        check.commands().forEach(CommandNote::check);
        if (check.losses() != null) {
            check.losses().check(host);
        }
    }

    /**
     * The locks that the hosts which these entries revoke must leave behind. One that has not reported never will, and the
     * register forgets which devices a host had.
     */
    static List<RosterRecord> bequests(RosterState state, List<String> revoked) {
        return bequests(state, revoked, host -> state.locks.awaits(host, state.map()));
    }

    static List<RosterRecord> bequests(RosterState state, List<String> revoked, Predicate<String> unheard) {
        Set<String> entries = Set.copyOf(revoked);
        Set<String> leaving = state.map().hosts().stream()
                .map(ClusterMap.Host::name)
                .filter(host -> entries.contains(RosterState.revocationOfHost(host)))
                .collect(Collectors.toCollection(TreeSet::new));
        Stream<Target> devices = state.register.devices().stream()
                .map(device -> Target.oneDevice(state.register.hostOf(device), device))
                .filter(each -> leaving.contains(each.host())
                        && (unheard.test(each.host()) || state.locks.covers(each.host(), each.device())));
        return Stream.concat(leaving.stream().filter(unheard).map(Target::wholeHost), devices)
                .filter(target -> !state.locks.has(target))
                .<RosterRecord>map(target -> new RosterRecord.Locking(new LockRecord.Held(Lock.unproved(target))))
                .toList();
    }

    static HoldFrame.Locks sort(RosterState state, HoldFrame.AskLocks question) {
        Map<Boolean, List<Target>> parted =
                question.targets().stream().collect(Collectors.partitioningBy(target -> mayBeLocked(state, target)));
        return new HoldFrame.Locks(parted.getOrDefault(true, List.of()), parted.getOrDefault(false, List.of()));
    }

    private static boolean mayBeLocked(RosterState state, Target target) {
        if (!target.connector().isEmpty()) {
            return state.locks.has(target)
                    || !state.locks
                            .yetToLock(List.of(target.connector()), state.map())
                            .isEmpty();
        }
        return state.locks.covers(target.host(), target.device())
                || (state.topology().host(target.host()) != null && state.locks.awaits(target.host(), state.map()));
    }

    /** A lost command's text is only for a caller who may read every agent, or end its lock. */
    static RosterAnswer.Locks shown(RosterAnswer.Locks all, Identity caller, Topology topology) {
        if (Access.readsAll(caller, topology.map().rules())) {
            return all;
        }
        List<Lock> locks = all.locks().stream()
                .map(lock -> Access.refusal(
                                        caller,
                                        Need.at(Right.HOLD, "", lock.target().host()),
                                        topology)
                                == null
                        ? lock
                        : new Lock(
                                lock.target(),
                                lock.lostKnown(),
                                lock.lostCount(),
                                unquoted(lock.lost()),
                                lock.withheldCount(),
                                unquoted(lock.withheld()),
                                lock.except()))
                .toList();
        return new RosterAnswer.Locks(locks, all.total(), all.unreported(), all.restoreOpen());
    }

    private static List<CommandNote> unquoted(List<CommandNote> notes) {
        return notes.stream()
                .map(note -> new CommandNote(
                        note.micros(), note.connector(), note.shared(), note.device(), note.agent(), note.id(), "", 0))
                .toList();
    }

    static RosterAnswer.Locks list(RosterState state, RosterRequest.ListLocks query) {
        Collection<Lock> locks = query.host().isEmpty() ? state.locks.all() : state.locks.ofHost(query.host());
        return new RosterAnswer.Locks(
                // Thousands of unproved hosts must not push a known loss out of sight.
                locks.stream()
                        .sorted(Comparator.comparing(lock -> lock.concerns(Target.UNPROVED)))
                        .limit(MOST_LISTED)
                        .map(state.locks::asShown)
                        .toList(),
                locks.size(),
                state.locks.unheard(state.map()).stream()
                        .filter(host -> query.host().isEmpty() || host.equals(query.host()))
                        .toList(),
                state.locks.restoreOpen(state.map()));
    }

    /** Any host may have sent the lost command, through a shared connector or to a device that it had for a while. */
    private static void requireAllHeard(RosterState state) {
        List<String> unheard = state.map().hosts().stream()
                .map(ClusterMap.Host::name)
                .filter(host -> state.locks.awaits(host, state.map()))
                .toList();
        if (!unheard.isEmpty()) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    "unheard hosts may know of lost commands under these locks. Start or remove "
                            + Names.summary(unheard) + ", or check the devices and unlock them by name");
        }
    }

    static void unlock(Decision decision, RosterRequest.Unlock order) {
        if (order.target().equals(Target.UNPROVED)) {
            requireAllHeard(decision.state);
        }
        List<Lock> chosen = decision.state.locks.all().stream()
                .filter(lock -> lock.concerns(order.target()))
                .toList();
        boolean closing = order.target().equals(Target.ALL)
                && order.writeOff()
                && decision.state.locks.restoreOpen(decision.state.map());
        if (chosen.isEmpty() && !closing) {
            String what = order.target().equals(Target.ALL)
                    ? "nothing is"
                    : order.target().equals(Target.UNPROVED)
                            ? "nothing without a known lost command is"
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
        if (closing) {
            decision.records.add(new RosterRecord.Locking(DeviceLocks.CLOSING));
        }
        boolean oneDevice =
                !order.target().host().isEmpty() && !order.target().device().isEmpty();
        Stream<Target> targets =
                oneDevice ? Stream.of(order.target()) : chosen.stream().map(Lock::target);
        targets.forEach(target -> decision.records.add(new RosterRecord.Locking(new LockRecord.Unlocked(target))));
        String tally = chosen.size() == 1
                ? chosen.getFirst().tally()
                : chosen.size() + " locks, with "
                        + chosen.stream().mapToLong(Lock::lostCount).sum() + " commands known to be lost and "
                        + chosen.stream().mapToLong(Lock::withheldCount).sum() + " withheld";
        decision.audit(
                RosterRequest.Unlock.ACTION,
                order.target().label(),
                tally + (unbalanced.isEmpty() ? "" : "; written off") + (closing ? "; the restore is closed" : ""));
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
                locks.size(),
                state.locks.unheard(state.map()).size(),
                alerts,
                null,
                state.balance.on,
                new ArrayList<>());
    }
}
