package dev.hopmail.core.roster.state;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.lock.Clearance;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Presence;
import dev.hopmail.core.lock.Proof;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.roster.compat.Format6Locks;
import dev.hopmail.core.roster.state.LockRecord.HostState;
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
import org.jspecify.annotations.Nullable;

/**
 * The roster's replicated state about locked devices. {@code LockJudge} decides what goes into it.
 *
 * <p>A restore is <em>open</em> until an operator writes off everything. Meanwhile any host or connector that turns up may have
 * been at work in the future that was lost.
 */
public final class DeviceLocks {
    private static final int MOST_WITHHELD_IDS = 4_096;
    private static final int WITHHELD_ID_BYTES = 700;
    private static final int MOST_IDS_TOLD = 256;
    // Hosts name them, and a stolen one must not fill the roster.
    private static final int MOST_SHARED = 1_024;
    private static final String UNNAMED = "";

    public static final LockRecord CLOSING = opening(0);

    private final SortedMap<Target, Lock> locks = new TreeMap<>(
            Comparator.comparing(Target::host).thenComparing(Target::device).thenComparing(Target::connector));
    private final Map<String, HostState> hosts = new TreeMap<>();
    private final Map<String, Presence> presences = new TreeMap<>();
    private final Map<String, Proof> proofs = new TreeMap<>();
    private final Map<String, Long> sharedLockedIn = new TreeMap<>();
    private final SequencedSet<LockRecord.Withheld> withheld = new LinkedHashSet<>();
    private long footprint;

    public static LockRecord opening(long era) {
        return new LockRecord.SharedState(UNNAMED, era);
    }

    public void apply(LockRecord record, RosterState state) {
        switch (record) {
            case LockRecord.Judged verdict -> take(verdict, state.map(), state.register);
            case LockRecord.Present(String name, Presence heard) ->
                presences.put(name, Presence.after(presence(name), heard));
            case LockRecord.Reconfigured(String name) -> {
                if (proofs.remove(name) != null) {
                    add(Lock.unproved(Target.wholeHost(name)));
                }
            }
            case LockRecord.Reported report -> {
                ClusterMap map = state.map();
                HostState was = host(report.host());
                if (was.judgedIn() != map.era()) {
                    Format6Locks.judge(
                                    report, was, map, unreported(map).findAny().isPresent())
                            .forEach(each -> apply(each, state));
                }
            }
            case LockRecord.Shares shares -> shares.shared().forEach(connector -> lockShared(connector, state.map()));
            case LockRecord.Asked asked ->
                asked.commands().forEach(command -> withhold(asked.host(), command, state.map()));
            case LockRecord.Unlocked(Target target) -> {
                footprint -= footprintOf(locks.remove(target));
                Lock ofHost = locks.get(Target.wholeHost(target.host()));
                if (ofHost != null && !target.device().isEmpty()) {
                    put(ofHost.sparing(target.device()));
                }
            }
            case LockRecord.Gap gap -> {
                HostState was = host(gap.host());
                if (gap.open() || was.gap() == gap.id()) {
                    put(Format6Locks.after(gap, was));
                }
            }
            case LockRecord.Bare(String name) -> {
                HostState was = host(name);
                put(new HostState(
                        name, was.judgedIn(), was.addedIn(), state.map().era(), was.gap()));
            }
            case LockRecord.Held(Lock lock) -> put(lock);
            case HostState host -> put(host);
            case LockRecord.Proved(String name, Proof proof) -> proofs.put(name, proof);
            case LockRecord.SharedState(String connector, long era) -> {
                sharedLockedIn.put(connector, era);
                if (connector.equals(UNNAMED)) {
                    proofs.clear();
                }
            }
            case LockRecord.Withheld id -> withheld.add(id);
        }
    }

    public HostState host(String name) {
        return hosts.getOrDefault(name, new HostState(name, 0, 0, 0, 0));
    }

    @Nullable
    public Presence presence(String host) {
        return presences.get(host);
    }

    @Nullable
    public Proof proof(String host) {
        return proofs.get(host);
    }

    public boolean restoreOpen(ClusterMap map) {
        return map.statedEra().restored() && lockedInThisEra(UNNAMED, map);
    }

    /** Whether that host may have sent commands after the cut, and has yet to be judged. */
    public boolean needsProof(String name, ClusterMap map) {
        return restoreOpen(map) ? host(name).judgedIn() != map.era() : unheard(name, map);
    }

    private void add(Lock lock) {
        Lock before = locks.get(lock.target());
        Lock after = before == null ? lock : before.and(lock);
        Invariant.check(after.except().isEmpty(), "a new loss locks again the devices that were spared");
        put(after);
    }

    private void put(Lock lock) {
        footprint += lock.footprint() - footprintOf(locks.put(lock.target(), lock));
    }

    private static long footprintOf(@Nullable Lock lock) {
        return lock == null ? 0 : lock.footprint();
    }

    public long footprint() {
        return footprint + (long) WITHHELD_ID_BYTES * withheld.size();
    }

    private void put(HostState host) {
        hosts.put(host.host(), host);
    }

    /** Nobody waits for the report of a host that is added after the restore. */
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

    private void take(LockRecord.Judged verdict, ClusterMap map, DeviceRegister register) {
        HostState was = host(verdict.host());
        if (was.judgedIn() == map.era()) {
            return;
        }
        put(was.judged(map.era()));
        if (verdict.proof() != null && restoreOpen(map)) {
            proofs.put(verdict.host(), verdict.proof());
        }
        // Other hosts may have heard that a shared connector is free again.
        verdict.locks().stream()
                .filter(lock -> lock.target().connector().isEmpty() || locks.containsKey(lock.target()))
                .forEach(this::add);
        lossesAtOtherHosts(verdict.host(), map, register).forEach(this::add);
    }

    /**
     * A repeat goes to the host that the register names, so a known loss must outlast the writing off of that host's lock.
     * Each is copied once, when the later of the two hosts reports.
     */
    private List<Lock> lossesAtOtherHosts(String reporter, ClusterMap map, DeviceRegister register) {
        List<Lock> copies = new ArrayList<>();
        for (Lock loss : locks.values()) {
            String sender = loss.target().host();
            String owner =
                    loss.lostCount() == 0 ? "" : register.hostOf(loss.target().device());
            if (!owner.isEmpty()
                    && reporter.equals(sender) != reporter.equals(owner)
                    && Stream.of(sender, owner).allMatch(name -> host(name).judgedIn() == map.era())) {
                Target registered = Target.oneDevice(owner, loss.target().device());
                // A backup of an open restore has the copies that were made then.
                List<CommandNote> fresh = new ArrayList<>(loss.lost());
                fresh.removeAll(locks.getOrDefault(registered, Lock.unproved(registered))
                        .lost());
                long count = loss.lostCount() - (loss.lost().size() - fresh.size());
                if (count > 0 && underHostsLock(registered)) {
                    copies.add(Lock.of(registered, loss.lostKnown(), count, fresh));
                }
            }
        }
        return copies;
    }

    private void lockShared(String connector, ClusterMap map) {
        if (!lockedInThisEra(connector, map)
                && (sharedLockedIn.size() < MOST_SHARED || sharedLockedIn.containsKey(connector))) {
            sharedLockedIn.put(connector, map.era());
            add(Lock.unproved(Target.shared(connector)));
        }
    }

    private boolean lockedInThisEra(String connector, ClusterMap map) {
        return sharedLockedIn.getOrDefault(connector, 0L) == map.era();
    }

    /** Those of the shared connectors that the restore locks, and that no host has named before. */
    public List<String> yetToLock(List<String> shared, ClusterMap map) {
        List<String> unnamed = shared.stream()
                .filter(connector -> !lockedInThisEra(connector, map))
                .toList();
        return unnamed.isEmpty() || restoreOpen(map) || !unheard(map).isEmpty() ? unnamed : List.of();
    }

    private void withhold(String host, CommandNote command, ClusterMap map) {
        List<Lock> covering = covering(host, command, map);
        if (!covering.isEmpty() && withheld.add(new LockRecord.Withheld(command.shared() ? "" : host, command.id()))) {
            covering.forEach(lock -> put(lock.withholding(command)));
            if (withheld.size() > MOST_WITHHELD_IDS) {
                withheld.removeFirst();
            }
        }
    }

    private List<Lock> covering(String host, CommandNote command, ClusterMap map) {
        Lock ofHost = locks.get(Target.wholeHost(host));
        // Without a restore no connector is locked, and a shared one's command is not noted as a local one too.
        boolean coversIt = ofHost != null
                && (command.shared()
                        ? !map.statedEra().restored()
                        : !ofHost.except().contains(command.device()));
        return Stream.concat(
                        Stream.ofNullable(locks.get(command.target(host))), Stream.ofNullable(coversIt ? ofHost : null))
                .toList();
    }

    public Clearance clearance(String host, List<String> shared, ClusterMap map) {
        Lock ofHost = locks.get(Target.wholeHost(host));
        List<String> yetToLock = yetToLock(shared, map);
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
                                !locks.containsKey(Target.shared(connector)) && !yetToLock.contains(connector))
                        // A host of 0.5.0 does not hold these against its own lock.
                        .filter(_ -> ofHost == null || !ofHost.except().isEmpty())
                        .toList(),
                withheld.reversed().stream()
                        .filter(id -> id.host().isEmpty()
                                ? !shared.isEmpty()
                                : id.host().equals(host))
                        .limit(MOST_IDS_TOLD)
                        .map(LockRecord.Withheld::id)
                        .toList(),
                proof(host));
    }

    /** The hosts that were in the restored map, and have not said what they sent after its cut. */
    private Stream<String> unreported(ClusterMap map) {
        return map.statedEra().restored()
                ? map.hosts().stream().map(ClusterMap.Host::name).filter(name -> unreported(host(name), map.era()))
                : Stream.of();
    }

    private static boolean unreported(HostState host, long era) {
        return host.judgedIn() != era && host.addedIn() != era;
    }

    /** Those of them that an operator has to wait for. */
    public List<String> unheard(ClusterMap map) {
        return unreported(map).filter(name -> unheard(name, map)).toList();
    }

    private boolean unheard(String name, ClusterMap map) {
        return map.statedEra().restored()
                && unreported(host(name), map.era())
                && host(name).bareIn() != map.era();
    }

    /** Whether that host has yet to say if it commanded anything. One that has no connector has said enough. */
    public boolean awaits(String name, ClusterMap map) {
        return needsProof(name, map) && host(name).bareIn() != map.era();
    }

    public boolean has(Target target) {
        return locks.containsKey(target);
    }

    /** Whether that host has a lock on that device, or on all its devices. */
    public boolean covers(String host, String device) {
        Target target = Target.oneDevice(host, device);
        return has(target) || underHostsLock(target);
    }

    private boolean underHostsLock(Target target) {
        Lock ofHost = locks.get(Target.wholeHost(target.host()));
        return ofHost != null && ofHost.concerns(target);
    }

    /** While its host is locked whole, a device may have lost more commands than its own lock counts. */
    public Lock asShown(Lock lock) {
        return underHostsLock(lock.target()) ? lock.atLeast() : lock;
    }

    public Collection<Lock> all() {
        return locks.values();
    }

    public Collection<Lock> ofHost(String host) {
        return locks.subMap(Target.wholeHost(host), Target.wholeHost(host + '\0'))
                .values();
    }

    Stream<LockRecord> asRecords() {
        return Stream.<Stream<? extends LockRecord>>of(
                        locks.values().stream().map(LockRecord.Held::new),
                        hosts.values().stream(),
                        sharedLockedIn.entrySet().stream()
                                .map(each -> new LockRecord.SharedState(each.getKey(), each.getValue())),
                        presences.entrySet().stream()
                                .map(each -> new LockRecord.Present(each.getKey(), each.getValue())),
                        proofs.entrySet().stream().map(each -> new LockRecord.Proved(each.getKey(), each.getValue())),
                        withheld.stream())
                .flatMap(records -> records);
    }
}
