package dev.hopmail.core.host;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.DeviceMask;
import dev.hopmail.core.cluster.District;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A host's links to the members of its depot. Whichever leads sends a welcome, which makes its link the uplink. A host that
 * changes district dials its new depot at once, and keeps its links to the old one until its farewell or the new one's welcome.
 *
 * <p>While the leader answers, the other links rest between rare beats. One unanswered beat wakes them all, so followers
 * know who has lost the leader before the leader can give those hosts up. See journal/idle-cost.md.
 */
final class DepotLinks {
    private static final int SILENT_BEATS = 7;
    // From further away, the answer to a new leader's welcome could come too late to end a rest's silence.
    private static final long DISTANT_MICROS = 700_000;
    private static final long REDIAL_NANOS = 50_000_000;
    private static final long MAX_REDIAL_NANOS = 800_000_000;
    private static final long METERED_REDIAL_NANOS = 60_000_000_000L;
    private static final Logger LOG = LoggerFactory.getLogger(DepotLinks.class);

    private static final class Line {
        final ClusterMap.Server server;
        final int depot;

        @Nullable
        Link link;

        int silentBeats;
        int failures;

        /** Whether it is not dialled for a long while, since the host is metered and its leader answers. */
        boolean putOff;

        /** How many more beats its member expects to be spared. */
        int restBeats;

        /** Whether its rest is a metered host's, and whether its member led as that began. */
        boolean quiet;

        boolean led;

        Line(ClusterMap.Server server, int depot) {
            this.depot = depot;
            this.server = server;
        }
    }

    private final Env env;
    private final GapOffer gapOffer;
    private final PledgeLinks pledgeLinks;
    private final List<String> seeds;
    private final Seen seen;
    private final Code code;
    private final CodeChoice choice;

    /** Gives what a beat to the leader carries to renew the host's lease, or 0. */
    private final LongSupplier renewal;

    private final Consumer<Link> onLost;
    private final Runnable onCodeReady;
    private final DepotClock clock;
    private final Map<Integer, District.Former> formerDistricts = new TreeMap<>();
    private final List<Line> lines = new ArrayList<>();
    private Consumer<District> onDistrict = _ -> {};
    private LongSupplier eventsLost = () -> 0;
    private LongSupplier backlogs = () -> DeviceMask.NONE;
    private Supplier<String> unreachable = () -> "";
    private @Nullable District district;
    private @Nullable Link seed;
    private @Nullable Link uplink;
    /** The depot that last welcomed it or that it has turned back to, or 0 after its farewell. */
    private int servedBy;

    private long boot;
    private long era;
    private long lastHeldMicros;
    private int nextSeed;
    private int seedBeats;
    private int unansweredSeeds;
    private int lonelyBeats;
    private int leaderlessBeats;
    private int unservedBeats;
    private int unlistedRestBeats;
    private boolean borrowsClocks;
    private long codeRequests;
    private boolean codePending;
    private long codeWantedNanos;
    private boolean hasCode;
    private boolean metered;
    private String complaint = "";

    DepotLinks(
            Env env,
            List<String> seeds,
            Seen seen,
            Code code,
            LongSupplier renewal,
            Consumer<Link> onLost,
            Runnable onCodeReady) {
        this.env = env;
        this.clock = new DepotClock(env, () -> env.execute(this::askForTime));
        this.gapOffer = new GapOffer(env.nanos());
        this.pledgeLinks = new PledgeLinks(env);
        this.seeds = seeds;
        this.seen = seen;
        this.code = code;
        this.choice = new CodeChoice(code, onCodeReady);
        this.renewal = renewal;
        this.onLost = onLost;
        this.onCodeReady = onCodeReady;
    }

    /** {@code boot} is as in {@link HostFrame.Beat}. */
    void start(long boot) {
        this.boot = boot;
        nextSeed = env.random().nextInt(seeds.size());
        askSeed();
    }

    void reportDevices(LongSupplier lost, Supplier<String> outOfReach, LongSupplier waiting) {
        backlogs = waiting;
        eventsLost = lost;
        unreachable = outOfReach;
    }

    void meter() {
        metered = true;
    }

    DepotClock clock() {
        return clock;
    }

    CodeChoice choice() {
        return choice;
    }

    private void askSeed() {
        if (seed != null) {
            seed.close();
        }
        seedBeats = 0;
        unansweredSeeds++;
        // In turn, since after a restore onto new machines only one may answer.
        seed = env.connect("", seeds.get(Math.floorMod(nextSeed++, seeds.size())), Link.SUPERVISOR);
        seed.send(new CallFrame.Call(1, new ServerRequest.FindDistrict(), null));
    }

    /** Takes any frame that concerns the links themselves. */
    void heard(Link link, Frame frame) {
        if (frame instanceof CallFrame.Return answer && link.equals(seed)) {
            unansweredSeeds = 0;
            if (answer.answer() instanceof ServerAnswer.Depots found) {
                testifyTo(found);
            } else if (answer.answer() instanceof ServerAnswer.YourDistrict yours) {
                adopt(yours.district());
                if (district != null && district.depot() != yours.district().depot()) {
                    noteFormer(yours.district());
                }
            } else if (answer.answer() instanceof ServerAnswer.Refused refused && !complaint.equals(refused.detail())) {
                complaint = refused.detail();
                LOG.warn("The cluster does not take this host yet: {}", complaint);
            }
            askAfterOtherDepotsOrClose(link, answer.answer());
            return;
        }
        // A depot answers a witness even as it turns the host away.
        if (!(frame instanceof GroupFrame.Remember)) {
            alive(link);
        }
        if (frame instanceof DepotFrame.Prefetch(long bundle) && code.prefetch(bundle)) {
            link.send(new HostFrame.Prefetched(bundle));
        } else if (frame instanceof DepotFrame.Redistricted update) {
            adopt(update.district());
        } else if (frame instanceof DepotFrame.Farewell) {
            if (depotAt(link) == servedBy) {
                servedBy = 0;
            }
            closed(link);
        } else if (frame instanceof DepotFrame.Time time) {
            clock.heard(link.peer().name(), time);
        } else if (frame instanceof GroupFrame.Remember later) {
            seen.replace(era(), link.peerGroup(), later.judgedSeal(), later.landmark());
        }
    }

    private void noteFormer(District former) {
        formerDistricts.put(former.depot(), new District.Former(former.depot(), former.members()));
    }

    private List<Integer> depotsSeenBut(int own) {
        return seen.groups(era()).stream().filter(depot -> depot != own).toList();
    }

    private void askAfterOtherDepotsOrClose(Link link, Answer answer) {
        List<Integer> depots = List.of();
        if (answer instanceof ServerAnswer.YourDistrict && district != null) {
            depots = depotsSeenBut(district.depot()).stream()
                    .filter(depot -> !formerDistricts.containsKey(depot))
                    .toList();
        } else if (answer instanceof ServerAnswer.Refused refused && refused.problem() == Problem.UNKNOWN_HOST) {
            depots = seen.groups(era());
        }
        if (depots.isEmpty()) {
            link.close();
            seed = null;
        } else {
            link.send(new CallFrame.Call(2, new ServerRequest.FindDepots(depots), null));
        }
    }

    private void testifyTo(ServerAnswer.Depots found) {
        for (District.Former depot : found.depots()) {
            if (found.listed()) {
                formerDistricts.put(depot.depot(), depot);
                FormerDepot.testify(env, depot, seen.of(era(), depot.depot()));
            } else if (unlistedRestBeats == 0) {
                unlistedRestBeats = SILENT_BEATS;
                seen.groups(era()).stream()
                        .limit(1)
                        .forEach(any -> FormerDepot.testify(env, depot, seen.of(era(), any)));
            }
        }
    }

    /** The first that it finds its process in. The next has a host of its own, and other logs. */
    private long era() {
        era = era == 0 ? env.eras().own().number() : era;
        return era;
    }

    /** The depot whose welcome that is, or 0 if it does not count. */
    int depotOf(DepotFrame.Welcome welcome, Link link) {
        int depot = depotAt(link);
        if (welcome.untilMoved() && depot != servedBy) {
            // Its leader would send no other welcome on this link.
            closed(link);
            return 0;
        }
        return depot;
    }

    /** The depot that the link leads to, or 0 if that neither serves the host nor is to. */
    int depotAt(Link link) {
        return lines.stream()
                .filter(line -> link.equals(line.link) && (isWanted(line) || isParting(line)))
                .mapToInt(line -> line.depot)
                .findAny()
                .orElse(0);
    }

    void uplinkIs(Link link) {
        uplink = link;
        gapOffer.sessionBegins();
        servedBy = depotAt(link);
        // The new leader expects a beat soon, and the old one should not take the host for stranded.
        lines.stream().filter(line -> line.quiet).forEach(line -> line.restBeats = 0);
        if (borrowsClocks && district != null && servedBy == district.depot()) {
            borrowsClocks = false;
            clock.carryOver();
            clock.setMembers(district.members());
        }
        dropUnwanted();
    }

    private boolean isParting(Line line) {
        return district != null && line.depot != district.depot() && line.depot == servedBy;
    }

    /** A leader whose server is leaving the depot serves the host until another does. */
    private boolean isWanted(Line line) {
        return district != null
                && line.depot == district.depot()
                && (district.members().contains(line.server) || (uplink != null && uplink.equals(line.link)));
    }

    private void dropUnwanted() {
        for (Line line : List.copyOf(lines)) {
            if (!isWanted(line) && !isParting(line)) {
                lines.remove(line);
                hangUp(line);
            }
        }
    }

    void alive(Link link) {
        for (Line line : lines) {
            if (link.equals(line.link)) {
                line.silentBeats = 0;
                line.failures = 0;
                lonelyBeats = 0;
            }
        }
    }

    void onDistrict(Consumer<District> listener) {
        onDistrict = listener;
        if (district != null) {
            listener.accept(district);
        }
    }

    private void adopt(District newer) {
        District older = district;
        if (older != null && newer.version() <= older.version()) {
            return;
        }
        district = newer;
        onDistrict.accept(newer);
        if (older != null && older.depot() != newer.depot()) {
            noteFormer(older);
            formerDistricts.remove(newer.depot());
            clock.carryOver();
        }
        if (older == null || older.bundle() != newer.bundle()) {
            codeWantedNanos = codePending ? codeWantedNanos : env.nanos();
            codePending = true;
            long request = ++codeRequests;
            code.require(newer.bundle(), () -> env.execute(() -> codeReady(request)));
        }
        // Afterwards, so that a promoted candidate's agents do not go back to the old code in between.
        choice.follow(newer.canary());
        matchLines();
    }

    /** An earlier request is released when any later one is, even if its own bundle never came. */
    private void codeReady(long request) {
        if (request == codeRequests) {
            codePending = false;
            hasCode = true;
            pledgeLinks.closeAll();
            matchLines();
            onCodeReady.run();
        }
    }

    /** Whether a newer bundle is being fetched. */
    boolean codePending() {
        return codePending;
    }

    private void matchLines() {
        if (district == null || !hasCode) {
            return;
        }
        List<ClusterMap.Server> members = district.members();
        clock.setMembers(members);
        dropUnwanted();
        addLines(district.depot(), members);
    }

    /** A host whose move waits goes back to its old depot, if it has restarted or that depot's farewell came to nothing. */
    private void turnBackIfUnserved() {
        District.Former former = district == null || !hasCode || servedBy != 0 ? null : district.former();
        unservedBeats = former == null ? 0 : unservedBeats + 1;
        if (former != null && unservedBeats > SILENT_BEATS) {
            servedBy = former.depot();
            addLines(former.depot(), former.members());
        }
    }

    /** A host whose move waits may reach none of its new depot's members. */
    private void borrowClocksIfUnchecked() {
        if (!clock.settled() && lines.stream().anyMatch(this::isParting)) {
            borrowsClocks = true;
            clock.setMembers(lines.stream()
                    .filter(this::isParting)
                    .map(line -> line.server)
                    .toList());
        }
    }

    private void addLines(int depot, List<ClusterMap.Server> members) {
        for (ClusterMap.Server server : members) {
            if (lines.stream().noneMatch(line -> line.server.equals(server) && line.depot == depot)) {
                lines.add(new Line(server, depot));
                dial(lines.getLast());
            }
        }
    }

    private void dial(Line line) {
        if (line.link == null && district != null && lines.contains(line)) {
            line.putOff = false;
            line.silentBeats = 0;
            line.restBeats = 0;
            line.link = env.connect(line.server.name(), line.server.address(), line.depot);
            line.link.send(beatFor(district, line, 0, true));
        }
    }

    private HostFrame.Beat beatFor(District known, Line line, long timersHeldMicros, boolean wantsTime) {
        long asked = uplink != null && uplink.equals(line.link) ? renewal.getAsLong() : 0;

        return new HostFrame.Beat(
                env.micros(),
                known.version(),
                env.certificateExpiry(),
                timersHeldMicros,
                boot,
                clock.correctionMicros(),
                clock.check(),
                asked == 0 && wantsTime ? env.nanos() : asked,
                codePending ? (env.nanos() - codeWantedNanos) / 1_000_000_000 : 0,
                seen.of(era(), line.depot),
                line.restBeats > 0 && !line.led,
                line.quiet ? Math.max(0, line.restBeats) : 0,
                eventsLost.getAsLong(),
                unreachable.get(),
                line.link != null && Feature.KNOWN_SPOOLS.existsAt(line.link.level())
                        ? backlogs.getAsLong()
                        : DeviceMask.NONE,
                line.link != null && Feature.KNOWN_BUNDLES.existsAt(line.link.level()) ? code.bundle() : 0);
    }

    /** Null also until the clock is checked, since every member must hear of that. */
    private @Nullable Line answeringLeader() {
        for (Line line : lines) {
            if (uplink != null && uplink.equals(line.link) && line.silentBeats == 0 && clock.settled()) {
                return line;
            }
        }
        return null;
    }

    private void hangUp(Line line) {
        Link link = line.link;
        line.link = null;
        if (link != null) {
            link.close();
            onLost.accept(link);
        }
    }

    private void redial(Line line) {
        hangUp(line);
        Line leader = answeringLeader();
        line.putOff = metered && leader != null && leader.depot == line.depot;
        long most = Math.min(
                REDIAL_NANOS << Math.min(line.failures, 12), line.putOff ? METERED_REDIAL_NANOS : MAX_REDIAL_NANOS);
        int failures = ++line.failures;
        env.schedule(env.random().nextLong(most / 4, most), () -> {
            dropUnwanted();
            // Otherwise it was dialled meanwhile, and a later timer stands for that.
            if (line.failures == failures) {
                dial(line);
            }
        });
    }

    void closed(Link link) {
        pledgeLinks.closed(link);
        if (link.equals(seed)) {
            seed = null;
        }
        for (Line line : lines) {
            if (link.equals(line.link)) {
                redial(line);
            }
        }
    }

    private void askForTime() {
        for (Line line : lines) {
            if (district != null && line.link != null) {
                line.link.send(beatFor(district, line, lastHeldMicros, true));
            }
        }
    }

    /** One more, out of turn. */
    void beatToLeader() {
        for (Line line : lines) {
            if (district != null && uplink != null && uplink.equals(line.link)) {
                uplink.send(beatFor(district, line, lastHeldMicros, false));
            }
        }
    }

    /** Called at each beat too. {@code spaced} says whether its packets are frequent, and wait for gaps. */
    void offerGap(boolean spaced) {
        gapOffer.beat(env.nanos());
        if (spaced && !metered && uplink != null) {
            gapOffer.tell(uplink, 1_000 * clock.quickestRoundTripMicros());
        }
    }

    /** Whether nothing is under way that its depot follows by its beats. */
    private boolean mayKeepQuiet() {
        return metered && !codePending && lastHeldMicros == 0 && district != null && district.former() == null;
    }

    /**
     * Called at each {@link HostFrame.Beat#INTERVAL_NANOS}. On a {@code busy} uplink the beat waits to share a turn's packet.
     * An {@code idle} host has sent nothing since the last, and needs no lease.
     */
    void beat(long timersHeldMicros, boolean busy, boolean idle) {
        lastHeldMicros = timersHeldMicros;
        unlistedRestBeats = Math.max(0, unlistedRestBeats - 1);
        if (district != null && !hasCode) {
            pledgeLinks.beat(district, seen.of(era(), district.depot()));
        }
        turnBackIfUnserved();
        borrowClocksIfUnchecked();
        boolean wantsTime = clock.wantsTime(metered);
        Line leader = answeringLeader();
        for (Line line : lines) {
            if (line.putOff && leader == null) {
                dial(line);
                continue;
            }
            boolean rests = leader != null && line != leader && line.depot == leader.depot;
            boolean quiet = (rests || (line == leader && idle)) && mayKeepQuiet() && line.link != null;
            boolean spared = (rests || quiet)
                    && quiet == line.quiet
                    && !wantsTime
                    && clock.roundTripMicros(line.server.name()) < DISTANT_MICROS;
            if (line.link == null || (spared && line.silentBeats == 0 && line.restBeats-- > 0)) {
                continue;
            }
            line.quiet = quiet;
            line.led = line == leader;
            if (quiet) {
                line.restBeats = (rests ? HostFrame.Beat.METERED_RESTING_BEATS : HostFrame.Beat.METERED_BEATS) - 1;
                line.link.keepQuiet();
            } else {
                line.restBeats = rests ? HostFrame.Beat.RESTING_BEATS - 1 : 0;
            }
            // Its handshake may wait behind a crowd's. To dial again would waste that one, and lengthen the queue.
            line.silentBeats = line.link.opening() ? 1 : line.silentBeats + 1;
            if (line.silentBeats > SILENT_BEATS) {
                redial(line);
            } else if (district != null) {
                line.link.send(
                        beatFor(district, line, timersHeldMicros, wantsTime),
                        busy && line == leader && !wantsTime ? Frame.PATIENCE_NANOS : 0);
            }
        }
        // The depot may have moved to other servers while this host was cut off.
        boolean lost =
                district == null || ((leader == null || !leader.quiet) && ++lonelyBeats % (2 * SILENT_BEATS) == 0);
        leaderlessBeats = leader == null ? leaderlessBeats + 1 : 0;
        if (leaderlessBeats == 2 * SILENT_BEATS && district != null) {
            // Its depot may have halted, and a FormerDepot gone back with it.
            leaderlessBeats = 0;
            formerDistricts.forEach((depot, former) -> FormerDepot.testify(env, former, seen.of(era(), depot)));
            lost |= !depotsSeenBut(district.depot()).isEmpty();
        }
        // One server that leaves a handshake waiting may be frozen. If the next does too, a crowd is dialling.
        boolean queued = seed != null && seed.opening() && unansweredSeeds > 1;
        if (lost && !queued && (seed == null || ++seedBeats > SILENT_BEATS || district != null)) {
            askSeed();
        }
    }
}
