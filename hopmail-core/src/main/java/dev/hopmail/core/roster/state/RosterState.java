package dev.hopmail.core.roster.state;

import dev.hopmail.client.CanaryStatus;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.cluster.MapHistory;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.source.DeviceNames;
import dev.hopmail.core.source.SpoolLife;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The roster's replicated state. Only records change it. */
public final class RosterState {
    /** A host's release, presence and proof, and its places in indexes. */
    private static final int HOST_BYTES = 600;

    public final BundleShelf shelf = new BundleShelf();
    public final Map<String, RosterRecord.Token> tokens = new LinkedHashMap<>();
    public final Set<String> stopping = new TreeSet<>();
    public final Set<String> owed = new TreeSet<>();
    public final Set<Integer> met = new TreeSet<>();
    public final BridgeNotes bridges = new BridgeNotes();
    public final Balance balance = new Balance();
    public final DeviceRegister register = new DeviceRegister();
    public final HostDirectory directory = new HostDirectory(register);
    public final Releases releases = new Releases();
    public final AuditTrail audit = new AuditTrail();
    public final AdminRequests orders = new AdminRequests();
    public final DeviceLocks locks = new DeviceLocks();
    public final RosterHolds holds = new RosterHolds();
    public RosterRecord.@Nullable BackedUp newestBackup;
    long tokensFootprint;

    private @Nullable MapHistory maps;
    private List<String> builtInTypes = List.of();
    private long previousBundle;
    private RosterRecord.Staged staged = RosterRecord.Staged.NONE;
    private long restoreStamp;
    private RosterRecord.@Nullable CanaryChanged lastCanary;

    /** It is 0 after each change, until it is asked for. */
    private long footprint;

    public long footprint() {
        if (footprint == 0 && founded()) {
            footprint = topology().footprint()
                    + (long) HOST_BYTES * map().hosts().size()
                    + directory.footprint()
                    + register.footprint()
                    + bridges.footprint()
                    + holds.book.footprint()
                    + audit.footprint()
                    + orders.footprint();
        }
        return footprint + shelf.footprint() + tokensFootprint;
    }

    public boolean founded() {
        return maps != null;
    }

    /** 0 until it is founded. */
    public long version() {
        return founded() ? map().version() : 0;
    }

    public ClusterMap map() {
        return topology().map();
    }

    public Topology topology() {
        return maps().topology();
    }

    public MapHistory maps() {
        return Objects.requireNonNull(maps, "the roster has no map yet");
    }

    /** Since that server last lost a member for staying behind, or the longest time. Another leader's clock may have been far ahead. */
    public long nanosSinceWeak(String server, long micros) {
        RosterRecord.Shunned weak = balance.shunned.get(server);
        Long at = weak != null ? Long.valueOf(weak.micros()) : audit.weakMoveOf(server);
        return at == null ? Long.MAX_VALUE : TimeUnit.MICROSECONDS.toNanos(Math.abs(micros - at));
    }

    /** Whether that was in the last day, so that it should get no member. */
    public boolean shuns(String server, long micros) {
        return nanosSinceWeak(server, micros) < TimeUnit.DAYS.toNanos(1);
    }

    /** Hosts know code by its number. After a restore it counts on from the clock's seconds, which no deploys outrun. */
    public long nextBundle() {
        return Math.max(shelf.nextVersion(), TimeUnit.MICROSECONDS.toSeconds(restoreStamp) + 1);
    }

    public RosterAnswer.Bundles bundles() {
        return new RosterAnswer.Bundles(shelf.bundles(), map().bundle(), previousBundle, stagedBundle(), canary());
    }

    /** The latest, which may have ended. */
    @Nullable
    public CanaryStatus canary() {
        return lastCanary == null ? null : lastCanary.status();
    }

    public long judgedRejections() {
        return lastCanary == null ? 0 : lastCanary.judgedRejections();
    }

    public long canaryAlertMicros() {
        return lastCanary == null ? 0 : lastCanary.alertMicros();
    }

    /** It is 0 if there is none. */
    public long stagedBundle() {
        return staged.version();
    }

    /** What stages that version for the order that is being decided. */
    public RosterRecord.Staged staging(long version) {
        List<Long> waiting = new ArrayList<>(version == staged.version() ? staged.orders() : List.of());
        waiting.add(orders.count() + 1);
        return new RosterRecord.Staged(version, waiting);
    }

    /** Unless the staged version is the one that goes on, its orders have failed, and a repeat of one must say so. */
    private void unstage(long successor) {
        if (successor != staged.version()) {
            orders.fail(staged.orders(), RosterAnswer.Bundles.calledOff(staged.version()));
        }
        staged = RosterRecord.Staged.NONE;
    }

    public void apply(RosterRecord record, long micros) {
        boolean replacesMap = record instanceof RosterRecord.Founded || record instanceof RosterRecord.Restored;
        ClusterMap before = founded() && !replacesMap ? map() : null;
        int revocations = before == null ? 0 : topology().revocations();
        change(record, micros);
        if (before != null) {
            Invariant.atMost("the map's version never falls", before.version(), version());
            // Other groups tell from this count alone whether they have heard of every revocation.
            Invariant.atMost(
                    "no revocation is taken back", revocations, topology().revocations());
        }
    }

    private void change(RosterRecord record, long micros) {
        footprint = 0;
        switch (record) {
            case RosterRecord.Founded first -> {
                maps = new MapHistory(first.map());
                builtInTypes = first.map().agentTypes();
            }
            case RosterRecord.EraTaken taken -> changeSettings(map().inEra(taken.era(), List.of()), version() + 1);
            case RosterRecord.QuorumsChosen chosen -> changeSettings(map().with(chosen.quorums()), version() + 1);
            case RosterRecord.Granted granted -> changeGrants(granted.grants());
            case RosterRecord.PolicySet set -> changeSettings(map().withNewer(set.policy()), version() + 1);
            case RosterRecord.Locking locking -> locks.apply(locking.record(), this);
            case RosterRecord.Edited edit -> {
                locks.noteAdded(edit.hosts(), topology());
                maps().edit(changesOf(edit));
                directory.remove(edit.revoked());
                register.remove(edit.revoked(), knowsSpools());
                releases.remove(edit.revoked());
            }
            case RosterRecord.Described described -> directory.apply(described);
            case RosterRecord.LevelReached(int level) -> reach(level);
            case RosterRecord.Runs runs -> releases.put(runs);
            case RosterRecord.Assigned assigned -> register.apply(assigned, knowsSpools());
            case RosterRecord.HandedOn saved -> register.handovers.apply(saved);
            case RosterRecord.RegisterOpened _ -> register.open();
            case RosterRecord.Stopping hosts ->
                hosts.hosts().forEach(hosts.stopping() ? stopping::add : stopping::remove);
            case RosterRecord.DepotsMet(List<Integer> depots) -> met.addAll(depots);
            case RosterRecord.HoldsChanged change -> holds.apply(change, lastDepot());
            case RosterRecord.BridgeNoted noted -> bridges.apply(noted);
            case RosterRecord.Balancing balancing -> balance.on = balancing.on();
            case RosterRecord.Filling filling -> balance.apply(filling);
            case RosterRecord.Displaced displaced -> balance.apply(displaced);
            case RosterRecord.Relieved relief -> balance.relieved.put(relief.server(), relief);
            case RosterRecord.Shunned weak -> balance.shunned.put(weak.server(), weak);
            case RosterRecord.PlanAudited audited -> audit.addPlanned(audited.entry());
            case RosterRecord.Lent lent -> balance.apply(lent);
            case RosterRecord.Owed share -> {
                owed.remove(share.server());
                if (share.owed()) {
                    owed.add(share.server());
                }
            }
            case RosterRecord.Token token -> {
                tokens.values().removeIf(old -> old.expiresMicros() < micros);
                tokens.put(token.ticket(), token);
                tokensFootprint = tokens.values().stream()
                        .mapToLong(RosterRecord.Token::footprint)
                        .sum();
            }
            case RosterRecord.Uploaded piece -> shelf.put(piece);
            case RosterRecord.Stored stored -> shelf.store(stored.bundle());
            case RosterRecord.Cleared cleared -> {
                shelf.clear(cleared.upload(), map().bundle(), previousBundle);
                if (shelf.bundle(staged.version()) == null) {
                    unstage(0);
                }
            }
            case RosterRecord.Staged next -> {
                unstage(next.version());
                staged = next;
                shelf.trim(map().bundle(), previousBundle);
            }
            case RosterRecord.Activated activated -> activate(activated.version());
            case RosterRecord.CanaryChanged changed -> changeCanary(changed);
            case RosterRecord.Audited audited -> audit.add(audited.entry(), false, releases.level);
            case RosterRecord.HostAudited audited -> audit.add(audited.entry(), true, releases.level);
            case RosterRecord.AuditDropped(long count) -> audit.dropped = count;
            case RosterRecord.BackedUp newest -> newestBackup = newest;
            case RosterRecord.Ordered decided -> orders.add(decided);
            case RosterRecord.Resumed resumed -> {
                // Any of them may have been used since the copy.
                tokens.clear();
                tokensFootprint = 0;
                restoreStamp = resumed.stamp();
                if (founded()) {
                    changeSettings(map(), Math.max(version() + 1, restoreStamp));
                }
            }
            case RosterRecord.Restored last -> {
                maps = new MapHistory(last.map());
                builtInTypes = last.builtInTypes();
                previousBundle = last.previousBundle();
            }
        }
    }

    public boolean knowsSpools() {
        return Feature.KNOWN_SPOOLS.existsAt(releases.level);
    }

    /** A device leaves a standby that loses its grant. */
    private void changeGrants(List<CreationGrant> grants) {
        if (knowsSpools()) {
            Set<CreationGrant> kept = Set.copyOf(grants);
            map().grants().stream()
                    .filter(grant -> !kept.contains(grant))
                    .map(grant -> DeviceNames.deviceOf(grant.source()))
                    .filter(device -> !device.isEmpty())
                    .forEach(register.handovers::add);
        }
        changeSettings(map().granting(grants), version() + 1);
    }

    private void reach(int level) {
        boolean upgraded = founded() && releases.level > 0 && !knowsSpools();
        releases.level = Math.max(releases.level, level);
        if (upgraded && knowsSpools()) {
            // Nobody has counted their spools' lives so far.
            map().hosts().forEach(host -> directory.noteLife(host.name(), SpoolLife.DOUBTED));
        }
    }

    private void changeCanary(RosterRecord.CanaryChanged changed) {
        lastCanary = changed;
        // In a snapshot it comes before the map, which has it already.
        if (founded()) {
            CanaryStatus now = changed.status();
            changeSettings(
                    map().withCanary(now.running() ? new Canary(now.id(), now.version(), now.share()) : null),
                    version() + 1);
            shelf.trim(map().bundle(), previousBundle);
        }
    }

    private void activate(long version) {
        ClusterMap old = map();
        Bundle bundle = shelf.bundle(version);
        List<String> types = union(builtInTypes, bundle == null ? List.of() : bundle.agentTypes());
        previousBundle = old.bundle();
        changeSettings(old.withCode(types, version), old.version() + 1);
        shelf.trim(version, previousBundle);
        unstage(version);
    }

    /** Takes all but the servers, groups, hosts and revocations from that map. */
    private void changeSettings(ClusterMap wanted, long version) {
        maps().edit(wanted.withLists(List.of(), List.of(), List.of(), wanted.retiring(), List.of())
                .numbered(version));
    }

    /** What a record would change, for {@link Topology#edited}. */
    public ClusterMap changesOf(RosterRecord.Edited edit) {
        List<String> retiring = union(map().retiring(), edit.retiring()).stream()
                .filter(name -> !edit.revoked().contains(revocationOfServer(name)))
                .toList();
        return map().withLists(edit.servers(), groupsChangedBy(edit), edit.hosts(), retiring, edit.revoked())
                .numbered(version() + 1);
    }

    /** A depot is in use from the very map that first gives it a host. */
    private List<ClusterMap.Group> groupsChangedBy(RosterRecord.Edited edit) {
        Map<Integer, ClusterMap.Group> changed = new LinkedHashMap<>();
        edit.groups().forEach(group -> changed.put(group.id(), group));
        for (ClusterMap.Host host : edit.hosts()) {
            ClusterMap.Group depot = changed.containsKey(host.depot())
                    ? changed.get(host.depot())
                    : topology().group(host.depot());
            if (depot != null && depot.unused()) {
                changed.put(depot.id(), depot.withUnused(false));
            }
        }
        return List.copyOf(changed.values());
    }

    private int lastDepot() {
        return founded() && Feature.ONE_VERDICT.existsAt(releases.level)
                ? topology().usedDepots().stream().reduce(0, Math::max)
                : 0;
    }

    public static String revocationOfServer(String name) {
        return ClusterMap.revocationOf(new Identity(Identity.Role.SERVER, name));
    }

    public static String revocationOfHost(String name) {
        return ClusterMap.revocationOf(new Identity(Identity.Role.HOST, name));
    }

    private static List<String> union(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).distinct().toList();
    }

    /** Records that rebuild this state from nothing, when applied at time 0. */
    public List<RosterRecord> asRecords() {
        List<RosterRecord> records = new ArrayList<>(shelf.asRecords());
        records.add(new RosterRecord.Stopping(List.copyOf(stopping), true));
        owed.forEach(server -> records.add(new RosterRecord.Owed(server, true)));
        records.addAll(balance.asRecords());
        directory.asRecords().forEach(records::add);
        register.asRecords().forEach(records::add);
        bridges.asRecords().forEach(records::add);
        holds.asRecords().forEach(records::add);
        releases.asRecords().forEach(records::add);
        audit.asRecords().forEach(records::add);
        records.addAll(orders.asRecords());
        if (!met.isEmpty()) {
            records.add(new RosterRecord.DepotsMet(List.copyOf(met)));
        }
        if (newestBackup != null) {
            records.add(newestBackup);
        }
        locks.asRecords().map(RosterRecord.Locking::new).forEach(records::add);
        if (restoreStamp > 0) {
            records.add(new RosterRecord.Resumed(restoreStamp));
        }
        records.addAll(tokens.values());
        if (lastCanary != null) {
            records.add(lastCanary);
        }
        if (founded()) {
            records.add(new RosterRecord.Restored(map(), builtInTypes, previousBundle));
        }
        if (stagedBundle() != 0) {
            records.add(staged);
        }
        return records;
    }
}
