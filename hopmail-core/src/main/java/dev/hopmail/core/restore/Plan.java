package dev.hopmail.core.restore;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.cluster.Admissions;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.cluster.Fence;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.PolicyRuns;
import dev.hopmail.core.cluster.Reseating;
import dev.hopmail.core.cluster.Restore;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.hold.HoldAnswer;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.roster.RosterRewrite;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** All that a restore will do, worked out before it changes anything. */
public final class Plan {
    /**
     * Who restores, and when.
     *
     * @param layout turns the site's map into the one whose servers and sizes of groups are wanted
     * @param switchedOff servers that the operator says are off, and will not come back by themselves
     * @param builtInTypes the agent types that hosts can run without a jar
     */
    public record Order(
            String operator,
            long micros,
            RandomGenerator random,
            UnaryOperator<ClusterMap> layout,
            List<String> switchedOff,
            List<String> builtInTypes) {}

    private final Remains remains;
    private final Site site;
    private final Order order;
    private final RosterRewrite roster;
    private final Census census;
    private final Losses losses;
    private final int level;
    private final ClusterMap map;
    private final Exclusion exclusion;
    private final Rewrite rewrite;
    private final HoldAnswer.Known holds;

    /** Replays every group. Throws a {@link HopmailException} if the data or the servers will not do. */
    public Plan(Remains remains, Site site, Order order, Consumer<String> progress) {
        this.remains = remains;
        this.site = site;
        this.order = order;
        roster = new RosterRewrite(remains.replay(ClusterMap.Kind.ROSTER, ClusterMap.ROSTER)
                .service()
                .snapshot(Integer.MAX_VALUE));
        ClusterMap contents = remains.map(roster.map());
        if (!contents.cluster().equals(site.map().cluster())) {
            throw refusal("the data is of cluster " + contents.cluster() + ", and these servers are of cluster "
                    + site.map().cluster());
        }
        site.learnFrom(contents, remains);
        exclusion = new Exclusion(contents, site, order.switchedOff());
        ClusterMap placed = place(contents, order.layout().apply(site.map()));
        exclusion.requireTrusted(placed, serversOf(placed));
        Invariant.check(
                placed.era() > Math.max(site.highestEra(), contents.era()),
                "a restore begins an era above every known one");
        Invariant.check(
                placed.revokedIdentities().containsAll(site.map().revokedIdentities()),
                "a restore forgets no revocation that the servers know");
        census = new Census(contents, remains, group -> progress.accept("Checking " + group.label()));
        if (remains.source() != Restore.Source.SALVAGE) {
            requireOneMoment(contents);
        }
        // Only now has every group been replayed. What the servers know may be newer than all of them.
        level = remains.level();
        map = fitted(placed);
        holds = Codec.of(HoldAnswer.Known.class).fitted(site.holds(), level);
        losses = Losses.of(contents, remains, census, site.silent());
        rewrite = new Rewrite(remains, census, map, order.micros());
        roster.keepHolds(holds, order.operator(), order.micros(), map.era());
    }

    /** As the new era's level can store and send it. */
    private ClusterMap fitted(ClusterMap placed) {
        List<String> revoked =
                Feature.BOUNDED_LISTS.existsAt(level) ? placed.revoked() : PolicyRuns.spelledOut(placed.revoked());
        return Codec.of(ClusterMap.class)
                .fitted(placed.reseated(placed.servers(), placed.groups(), placed.hosts(), revoked), level);
    }

    private ClusterMap place(ClusterMap contents, ClusterMap wanted) {
        long era = Era.after(
                Math.max(Math.max(site.highestEra(), contents.era()), site.leastGeneration(site.running())),
                order.micros(),
                order.random());
        ClusterMap restored = contents.after(new Restore(era, contents.era(), remains.cut(), remains.source()));
        // Agents and clients remember versions of the map.
        long version = Math.max(restored.restoreStamp(), Math.max(contents.version(), wanted.version()) + 1);
        List<String> running =
                site.running().stream().map(ClusterMap.Server::name).toList();
        KnownPolicy policy = new KnownPolicy(contents, site);
        boolean informed = remains.continuedAt(site, contents.era()) && !policy.lostChanges();
        List<String> revoked = Stream.of(
                        contents.revoked(),
                        site.revoked(),
                        site.succession(),
                        exclusion.entries(),
                        informed ? List.<String>of() : Admissions.holding(era, order.operator()))
                .flatMap(List::stream)
                // A trial may have an authority of its own, and so no server of that generation.
                .filter(entry -> !(site.map().trial() && Fence.revokesGenerations(entry)))
                .toList();
        // Nobody else may be left who could admit the other clients.
        if (revoked.contains(ClusterMap.revocationOf(new Identity(Identity.Role.ADMIN, order.operator())))) {
            throw refusal(order.operator() + " is revoked in that data. Restore as another admin, with --credentials");
        }
        Admissions admissions = new Admissions(revoked);
        boolean unmarked = admissions.heldAfter(contents.era()) || !site.descendsFrom(contents.era(), remains.cut());
        List<ClusterMap.Host> hosts = markedHosts(contents, unmarked, version);
        // A trial's keys are all on the machine that it is restored on.
        List<String> entries = site.map().trial() && contents.trial()
                ? Stream.concat(revoked.stream(), admissions.admittingMembers(contents).stream())
                        .toList()
                : revoked;
        try {
            return Reseating.of(
                    restored.reseated(contents.servers(), contents.groups(), hosts, entries)
                            .granting(lastingGrants(contents))
                            .withNewer(policy.chosen(version))
                            .numbered(version),
                    wanted,
                    running);
        } catch (IllegalArgumentException e) {
            throw refusal(
                    site.silent().isEmpty()
                            ? String.valueOf(e.getMessage())
                            : "too few servers answer (" + e.getMessage() + "). Start " + Names.summary(site.silent())
                                    + ", if need be with empty data folders, or make new servers with: hopmail init --like");
        }
    }

    /** If the register may have changed without a mark, as by a lost roster or another restore, any host that had a device may have lost it to another. */
    private List<ClusterMap.Host> markedHosts(ClusterMap contents, boolean unmarked, long mark) {
        return contents.hosts().stream()
                .map(site::withRewiring)
                .map(host -> unmarked && roster.hasDevices(host.name())
                        ? host.rewiredAt(Math.max(host.rewired() + 1, mark))
                        : host)
                .toList();
    }

    /** The data's grants, without those that have been taken back since, unless they were then given again. */
    private List<CreationGrant> lastingGrants(ClusterMap contents) {
        NavigableSet<String> later = new TreeSet<>(site.revoked());
        contents.revoked().forEach(later::remove);
        NavigableSet<String> afterSite = new TreeSet<>(later);
        site.map().revoked().forEach(afterSite::remove);
        Set<CreationGrant> present = Set.copyOf(site.map().grants());
        Topology topology = new Topology(contents);
        return contents.grants().stream()
                .filter(grant -> !grant.removedBy(present.contains(grant) ? afterSite : later))
                .filter(grant -> !grant.orphanedBy(later, topology))
                .toList();
    }

    Exclusion exclusion() {
        return exclusion;
    }

    /** The servers that it revokes for taking no part. */
    public List<String> shutOut() {
        return exclusion.names();
    }

    private void requireOneMoment(ClusterMap contents) {
        List<String> faults = new ArrayList<>(census.evenness.conflicts());
        if (remains.newerMapThan(contents)) {
            faults.add("a server's map is later than the roster");
        }
        if (!faults.isEmpty()) {
            throw refusal("the copies are of different moments: " + String.join("; ", faults)
                    + ". Restore another backup, or see what --salvage would lose");
        }
        for (ClusterMap.Group group : contents.groups()) {
            LogCopy log = remains.log(group.id());
            List<String> missing = new ArrayList<>(log == null ? List.of() : log.voters());
            missing.removeAll(remains.holders(group.id()));
            if (log != null && 2 * missing.size() >= log.voters().size()) {
                throw refusal("the copies may lack the latest of " + group.label() + ", since those of "
                        + Names.summary(missing)
                        + " are missing or damaged. Add them, or see what --salvage would lose");
            }
        }
    }

    static HopmailException refusal(String why) {
        return new HopmailException(Problem.CONFLICT, why + ". Nothing has changed");
    }

    /** The new era's. */
    public ClusterMap map() {
        return map;
    }

    Site site() {
        return site;
    }

    /** The level at which the new era begins. */
    public int level() {
        return level;
    }

    /** Those that the running servers have. */
    public List<Hold> holds() {
        return holds.holds();
    }

    public Losses losses() {
        return losses;
    }

    /** How many have not retired. */
    public long agents() {
        return census.agents().values().stream().filter(copy -> !copy.ended()).count();
    }

    /** Those that get a folder: all of the new map's that answer, spares too. */
    public List<ClusterMap.Server> servers() {
        return serversOf(map);
    }

    private List<ClusterMap.Server> serversOf(ClusterMap placed) {
        return site.running().stream().filter(placed.servers()::contains).toList();
    }

    /** The chunks of that group's first snapshot. */
    Iterator<byte[]> snapshot(ClusterMap.Group group) {
        return switch (group.kind()) {
            case DEPOT -> rewrite.depot(group.id());
            case HOME -> rewrite.home(group.id());
            case ROSTER ->
                roster.finish(
                        map,
                        order.builtInTypes(),
                        level(),
                        census::hasRecorded,
                        new AuditEntry(order.micros(), order.operator(), "restore", "era " + map.era(), origin()));
        };
    }

    private String origin() {
        return switch (remains.source()) {
            case BACKUP -> "from cut " + remains.cut() + " of a backup";
            case OLD_RELEASE -> "from copies of stopped servers' folders";
            case SALVAGE -> "salvaged, with " + losses.lost().size() + " agents lost";
        };
    }
}
