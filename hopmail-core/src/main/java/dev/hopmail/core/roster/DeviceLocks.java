package dev.hopmail.core.roster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Restore;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.lock.Clearance;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Losses;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.roster.LockRecord.HostState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The roster's replicated state about locked devices. A restore needs to change none of it: the new era alone makes every
 * host's report out of date.
 */
final class DeviceLocks {
    private static final int MOST_WITHHELD_IDS = 4_096;
    private static final int MOST_IDS_TOLD = 256;
    // Hosts name them, and a stolen one must not fill the roster.
    private static final int MOST_SHARED = 1_024;

    private final SortedMap<Target, Lock> locks = new TreeMap<>(
            Comparator.comparing(Target::host).thenComparing(Target::device).thenComparing(Target::connector));
    private final Map<String, HostState> hosts = new TreeMap<>();
    private final Map<String, Long> sharedLockedIn = new TreeMap<>();
    private final SequencedSet<LockRecord.Withheld> withheld = new LinkedHashSet<>();

    void apply(LockRecord record, RosterState state) {
        switch (record) {
            case LockRecord.Reported report -> judge(report, state.map());
            case LockRecord.Shares shares -> shares.shared().forEach(connector -> lockShared(connector, state.map()));
            case LockRecord.Asked asked ->
                asked.commands().forEach(command -> withhold(asked.host(), command, state.map()));
            case LockRecord.Unlocked(Target target) -> {
                locks.remove(target);
                if (!target.device().isEmpty()) {
                    locks.computeIfPresent(Target.wholeHost(target.host()), (_, lock) -> lock.sparing(target.device()));
                }
            }
            case LockRecord.Gap gap -> {
                HostState was = host(gap.host());
                if (gap.open() || was.gap() == gap.id()) {
                    put(new HostState(
                            gap.host(), was.judgedIn(), was.addedIn(), was.bareIn(), gap.open() ? gap.id() : 0));
                }
            }
            case LockRecord.Bare(String name) -> {
                HostState was = host(name);
                put(new HostState(
                        name, was.judgedIn(), was.addedIn(), state.map().era(), was.gap()));
            }
            case LockRecord.Held(Lock lock) -> locks.put(lock.target(), lock);
            case HostState host -> put(host);
            case LockRecord.SharedState shared -> sharedLockedIn.put(shared.connector(), shared.lockedIn());
            case LockRecord.Withheld id -> withheld.add(id);
        }
    }

    HostState host(String name) {
        return hosts.getOrDefault(name, new HostState(name, 0, 0, 0, 0));
    }

    private void put(HostState host) {
        hosts.put(host.host(), host);
    }

    /** A host that is new since the restore has an empty record with good reason. */
    void noteAdded(List<ClusterMap.Host> edited, Topology before) {
        if (before.map().statedEra().restored()) {
            edited.stream()
                    .map(ClusterMap.Host::name)
                    .filter(name -> before.host(name) == null)
                    .forEach(name -> put(new HostState(
                            name,
                            host(name).judgedIn(),
                            before.map().era(),
                            0,
                            host(name).gap())));
        }
    }

    private void judge(LockRecord.Reported report, ClusterMap map) {
        String name = report.host();
        HostState was = host(name);
        if (was.judgedIn() == map.era()) {
            return;
        }
        Losses losses = report.losses();
        boolean predates = was.addedIn() != map.era() || losses.since().era() != map.era();
        if (map.statedEra().restored() && (predates || unreported(map).findAny().isPresent())) {
            report.shared().forEach(connector -> lockShared(connector, map));
        }
        put(new HostState(name, map.era(), was.addedIn(), 0, was.gap()));
        List<CommandNote> ofHost = new ArrayList<>();
        // Without a restore, as after a second upgrade, its lines are the only sign that anything went back.
        boolean whole = map.statedEra().restored()
                ? predates && !recordIsWhole(losses, was, map)
                : was.gap() != 0 || !losses.locks().isEmpty();
        for (Lock claimed : losses.locks()) {
            Target target = claimed.target();
            Lock lock = Lock.of(target, claimed.lostKnown(), claimed.lostCount(), claimed.lost());
            if (!target.connector().isEmpty() && !hostLockCoversShared(map)) {
                locks.computeIfPresent(target, (_, held) -> held.and(lock));
            } else if (whole) {
                ofHost.addAll(lock.lost());
            } else {
                locks.merge(target, lock, Lock::and);
            }
        }
        if (whole) {
            Target all = Target.wholeHost(name);
            locks.merge(all, Lock.of(all, false, 0, ofHost), Lock::and);
        }
    }

    /** Whether the host's record reaches back to before everything that the cluster has forgotten since its last report. */
    private static boolean recordIsWhole(Losses losses, HostState host, ClusterMap map) {
        List<Restore> unjudged = map.restores().stream()
                .filter(restore -> restore.era() > host.judgedIn())
                .toList();
        return host.gap() == 0
                && !losses.since().lostTo(map.restores(), host.judgedIn())
                && unjudged.stream()
                        .allMatch(restore -> restore.lossesKnown()
                                && restore.era() > losses.since().era());
    }

    /** No host can say what all the others have sent through it. */
    private void lockShared(String connector, ClusterMap map) {
        if (!lockedInThisEra(connector, map)
                && (sharedLockedIn.size() < MOST_SHARED || sharedLockedIn.containsKey(connector))) {
            sharedLockedIn.put(connector, map.era());
            Target target = Target.shared(connector);
            locks.merge(target, Lock.of(target, false, 0, List.of()), Lock::and);
        }
    }

    private boolean lockedInThisEra(String connector, ClusterMap map) {
        return sharedLockedIn.getOrDefault(connector, 0L) == map.era();
    }

    /** Those of the connectors that a host which has yet to report may have used. */
    List<String> stillToLock(List<String> shared, ClusterMap map) {
        List<String> unjudged = shared.stream()
                .filter(connector -> !lockedInThisEra(connector, map))
                .toList();
        return unjudged.isEmpty() || unreported(map).findAny().isEmpty() ? List.of() : unjudged;
    }

    private void withhold(String host, CommandNote command, ClusterMap map) {
        List<Lock> covering = covering(host, command, map);
        if (!covering.isEmpty() && withheld.add(new LockRecord.Withheld(command.shared() ? "" : host, command.id()))) {
            covering.forEach(lock -> locks.put(lock.target(), lock.withholding(command)));
            if (withheld.size() > MOST_WITHHELD_IDS) {
                withheld.removeFirst();
            }
        }
    }

    private List<Lock> covering(String host, CommandNote command, ClusterMap map) {
        Lock ofHost = locks.get(Target.wholeHost(host));
        boolean coversIt = ofHost != null
                && (command.shared()
                        ? hostLockCoversShared(map)
                        : !ofHost.except().contains(command.device()));
        return Stream.concat(
                        Stream.ofNullable(locks.get(command.target(host))), Stream.ofNullable(coversIt ? ofHost : null))
                .toList();
    }

    /**
     * Without a restore, as after a second upgrade, only hosts know that they have been in another era. One host's word must
     * not lock a connector for all.
     */
    private static boolean hostLockCoversShared(ClusterMap map) {
        return !map.statedEra().restored();
    }

    Clearance clearance(String host, List<String> shared, ClusterMap map) {
        Lock ofHost = locks.get(Target.wholeHost(host));
        List<String> stillToLock = stillToLock(shared, map);
        return new Clearance(
                map.era(),
                host(host).judgedIn(),
                map.restores(),
                ofHost(host).stream()
                        .map(lock -> lock.target().device())
                        .filter(device -> !device.isEmpty())
                        .toList(),
                ofHost != null,
                ofHost == null ? List.of() : ofHost.except(),
                shared.stream()
                        .filter(connector ->
                                !locks.containsKey(Target.shared(connector)) && !stillToLock.contains(connector))
                        .filter(_ -> ofHost == null || !hostLockCoversShared(map))
                        .toList(),
                withheld.reversed().stream()
                        .filter(id -> id.host().isEmpty()
                                ? !shared.isEmpty()
                                : id.host().equals(host))
                        .limit(MOST_IDS_TOLD)
                        .map(LockRecord.Withheld::id)
                        .toList());
    }

    /** The hosts that were in the restored map, and have not said what they sent after its cut. */
    private Stream<String> unreported(ClusterMap map) {
        if (!map.statedEra().restored()) {
            return Stream.of();
        }
        return map.hosts().stream()
                .map(ClusterMap.Host::name)
                .filter(name -> host(name).judgedIn() != map.era() && host(name).addedIn() != map.era());
    }

    /** Those of them that an operator has to wait for. */
    List<String> unheard(ClusterMap map) {
        return unreported(map).filter(name -> host(name).bareIn() != map.era()).toList();
    }

    Collection<Lock> all() {
        return locks.values();
    }

    Collection<Lock> ofHost(String host) {
        return locks.subMap(Target.wholeHost(host), Target.wholeHost(host + '\0'))
                .values();
    }

    Stream<LockRecord> asRecords() {
        return Stream.<Stream<? extends LockRecord>>of(
                        locks.values().stream().map(LockRecord.Held::new),
                        hosts.values().stream(),
                        sharedLockedIn.entrySet().stream()
                                .map(each -> new LockRecord.SharedState(each.getKey(), each.getValue())),
                        withheld.stream())
                .flatMap(records -> records);
    }
}
