package dev.hopmail.core.group;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.log.ReplicatedLog;
import dev.hopmail.core.node.Feature;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A follower says how quick it is, and a leader hands over: as the map orders, or as its {@link Tenure} demands. */
final class LeaderTransfer {
    private static final int TRIAL_REVIEWS = 50;

    private final GroupContext<?> context;
    private final Service<?> service;
    private final ReplicatedLog log;
    private final Peers peers;
    private final Leaders leaders;
    private final StandbyLinks standbyLinks;
    private final GroupHealth health;
    private final Tenure tenure = new Tenure(this::large);
    private final Lag lag = new Lag();
    final SlownessGauge gauge;
    private @Nullable Handover handover;
    /** Why it is handing over for being slow, or empty. */
    private String leaving = "";

    /** The last that it has briefed on its way out of the group, or empty. */
    private String leftFor = "";

    private boolean outclassed;
    private int trialReviews;
    private Peers.@Nullable Peer lastLeader;
    private long strandingsReported;
    private long reportedIndex;
    private boolean skippedReport;

    LeaderTransfer(
            GroupContext<?> context,
            Service<?> service,
            ReplicatedLog log,
            Peers peers,
            Leaders leaders,
            StandbyLinks standbyLinks,
            GroupHealth health) {
        this.health = health;
        this.context = context;
        this.service = service;
        this.log = log;
        this.peers = peers;
        this.leaders = leaders;
        this.standbyLinks = standbyLinks;
        this.gauge = new SlownessGauge(context, log);
    }

    void linesMeasured(LineQuality lines) {
        gauge.linesMeasured(lines);
        log.linesMeasured(outclassed, lines.congested());
    }

    void heard(String member, GroupFrame.Hearing hearing) {
        tenure.heard(member, hearing, context.env().nanos());
    }

    void heard(String member, GroupFrame.Briefed answer) {
        if (handover != null) {
            handover.heard(member, answer);
        }
    }

    void tick() {
        gauge.tick();
        // A deaf leader is about to give these hosts up, so this cannot wait for the next review.
        if (lastLeader != null && service.strandings() != strandingsReported && !context.leading()) {
            peers.send(lastLeader, hearing());
        }
        if (handover != null && !handover.tick()) {
            handover = null;
        }
        String first = members().getFirst();
        if (tenure.awaitsLead(
                        first, context.server(), log.leader(), context.env().nanos())
                && context.leading()) {
            offerTo(first);
        }
    }

    void beforeLog() {
        if (handover != null) {
            handover.beforeLog();
        }
    }

    void afterLog() {
        if (handover != null) {
            handover.afterLog();
        }
    }

    void officeChanged(boolean leads, String label) {
        if (leads) {
            tenure.tookOffice();
        } else if (leaving.isEmpty() && handover == null && trialReviews > 0) {
            // It may have collapsed before it could judge itself.
            tenure.leftForSlowness(
                    "it lost the lead within seconds", context.env().nanos());
            trialReviews = TRIAL_REVIEWS;
        } else if (!leaving.isEmpty()) {
            tenure.leftForSlowness(leaving, context.env().nanos());
            trialReviews = TRIAL_REVIEWS;
            context.event("slow-server", label, context.server() + " gives up the lead, since " + leaving);
        }
        handover = null;
        leaving = "";
        leftFor = "";
    }

    /** Why this member leads in place of the group's first, if that is for being slow, or else empty. */
    String passedOver() {
        String first = members().getFirst();
        if (context.leading() && health.onProbation(first)) {
            return first + " has lately taken no new connections";
        }
        String why = context.leading() ? tenure.objectionTo(first, gauge.strict(), context.server()) : "";
        return why.isEmpty() ? "" : first + " is slow: " + why;
    }

    private boolean large() {
        return Layout.leavesHeadroom(context.topology().serversWithDepots());
    }

    private boolean ofLargeClustersDepot() {
        return large() && !context.topology().district(context.group()).isEmpty();
    }

    private List<String> members() {
        return context.topology().members(context.group());
    }

    /** Called once in each {@link Tenure#INTERVAL_NANOS}. */
    void review() {
        Slowness own = judged();
        List<String> relief = tenure.relief(
                successors(own), own, service.hostsHeard(), context.env().nanos());
        outclassed = !relief.isEmpty();
        tenure.withheld(ofLargeClustersDepot() ? context.env().stolenPercent() : 0);
        tenure.countFit(members(), gauge.strict(), service.hostsHeard());
        String leader = log.leader();
        if (context.leading() && leaveIfUnreachable()) {
            return;
        }
        if (context.leading()) {
            lag.leads(log.syncedIndex(), context.env().nanos());
            if (handover == null && !(outclassed && leave(relief, own))) {
                leaving = "";
            }
            if (context.leading()) {
                followTheMap();
            }
        } else if (leader != null) {
            standBy(leader);
            reportLag();
        }
    }

    /** Two depots overload a server of a large cluster, so one that has its own is a last resort there. */
    private List<String> successors(Slowness own) {
        return members().stream()
                .filter(member -> !health.onProbation(member) && (own.crippled() || !leadsAnotherDepot(member)))
                .sorted(Comparator.comparing(this::leadsAnotherDepot))
                .toList();
    }

    private boolean leadsAnotherDepot(String member) {
        return ofLargeClustersDepot() && isFirstOfAnotherDepot(member);
    }

    private boolean isFirstOfAnotherDepot(String member) {
        Topology topology = context.topology();
        return topology.depotsOn(member).stream()
                .anyMatch(depot -> depot != context.group()
                        && topology.members(depot).getFirst().equals(member)
                        && !topology.district(depot).isEmpty());
    }

    /** At once, since a handover's briefing may be what its line drops. */
    private boolean leaveIfUnreachable() {
        List<String> heirs = health.reachableHeirs().stream()
                .filter(member -> tenure.hearsAboutAsMany(member, service.hostsHeard()))
                .toList();
        return !heirs.isEmpty() && log.stepDownFor(heirs);
    }

    /** A queue on its line is taken for its load's doing, unless it comes as a server that was too slow leads again. */
    private Slowness judged() {
        Slowness own = gauge.lenient();
        trialReviews = context.leading() ? Math.max(0, trialReviews - 1) : trialReviews;
        return context.leading() && trialReviews > 0
                ? new Slowness(gauge.unexcusedLineNanos(), own.stallNanos(), own.diskNanos(), own.hostsNanos())
                : own;
    }

    private void reportLag() {
        String why = tenure.weakness(gauge.strict());
        lag.review(
                log.syncedIndex(),
                tenure.othersSyncedIndex(),
                log.mostPieces(),
                !why.isEmpty(),
                context.env().nanos());
        // The roster's log comes in bursts, such as a deploy's jar, which say nothing of what a server can keep up
        // with.
        if (context.group() != ClusterMap.ROSTER && lag.lasting() && !why.isEmpty()) {
            context.tellRoster(new GroupFrame.Lagging(why));
        }
    }

    /** By a handover, unless that has been tried or would wait for a full line. False if nobody could take over. */
    private boolean leave(List<String> relief, Slowness own) {
        String heir = relief.getFirst();
        boolean tried = !leaving.isEmpty();
        leaving = own.explain(tenure.strict(heir), heir);
        if (tried || gauge.congested(heir)) {
            return log.stepDownFor(relief);
        }
        begin(heir, Handover.Pace.HURRIED);
        return true;
    }

    private void followTheMap() {
        List<String> members = members();
        String hearsMore = tenure.hearsMore(members, service.hostsHeard());
        if (hearsMore != null) {
            // A deaf leader is about to evict healthy hosts.
            log.transferTo(hearsMore);
            return;
        }
        offerTo(members.getFirst());
        // An election goes to the longest log, which need not be on the server that has room for it.
        if (ofLargeClustersDepot() && members.indexOf(context.server()) > 1 && !leadsAnotherDepot(members.get(1))) {
            offerTo(members.get(1));
        }
    }

    private void offerTo(String member) {
        if (handover == null
                && log.couldTransferTo(member)
                && !health.onProbation(member)
                && tenure.ready(member, gauge.strict(), service.hostsHeard(), waitFor(member))) {
            tenure.offeredTo(member);
            handOverTo(member);
        }
    }

    private Tenure.Wait waitFor(String member) {
        if (large()
                && member.equals(members().getFirst())
                && (context.env().warmingUp()
                        || (isFirstOfAnotherDepot(context.server()) && !tenure.warmingUp(member)))) {
            return Tenure.Wait.SHORT;
        }
        // A backlog on a server with two depots would only grow.
        boolean behind = service.behind() || leaders.behind();
        return behind && !leadsAnotherDepot(context.server()) ? Tenure.Wait.BEHIND : Tenure.Wait.USUAL;
    }

    void handOverTo(String member) {
        if (context.leading() && handover == null && log.couldTransferTo(member)) {
            begin(member, Handover.Pace.PLANNED);
        }
    }

    /** As {@code StateMachine.preparesHandover}. It tries once, and not while the successor is worse off. */
    boolean leaveFor(String successor) {
        if (tenure.robbed(successor)) {
            leftFor = "";
            return true;
        } else if (handover == null && context.leading() && !successor.equals(leftFor)) {
            leftFor = successor;
            begin(successor, Handover.Pace.PLANNED);
        }
        return handover != null;
    }

    private void begin(String successor, Handover.Pace pace) {
        Briefer briefer = new Briefer(
                context.env(), peers, peers.peer(successor, context.group()), leaders.table(), service.briefing());
        BooleanSupplier fit = () -> pace == Handover.Pace.HURRIED || tenure.hasItsTime(successor);
        handover = new Handover(context, service, log, briefer, successor, fit, pace);
    }

    long leaderlessNanos() {
        return lastLeader == null ? 0 : peers.silentNanos(lastLeader);
    }

    private GroupFrame.Hearing hearing() {
        strandingsReported = service.strandings();
        boolean inFull = context.env().levels().has(Feature.ANSWERED_BRIEFINGS);
        return new GroupFrame.Hearing(
                service.hostsHeard(),
                service.hostsStranded(),
                tenure.resting(context.env().nanos()),
                gauge.lenient(),
                gauge.strict(),
                gauge.strict(),
                log.syncedIndex(),
                inFull ? tenure.stolenPercent() : 0,
                inFull && context.env().warmingUp());
    }

    /** Reports to the other followers too, so that an election need not wait for a handshake. */
    private void standBy(String leader) {
        long now = context.env().nanos();
        List<String> followers =
                members().stream().filter(member -> !member.equals(leader)).toList();
        if (!leader.equals(context.server())) {
            lastLeader = peers.peer(leader, context.group());
        }
        // With nothing written and nobody stranded, every other report goes only to the leader, in an acknowledgment's
        // packet.
        skippedReport = !skippedReport && log.syncedIndex() == reportedIndex && service.hostsStranded() == 0;
        if (!skippedReport) {
            reportedIndex = log.syncedIndex();
            GroupFrame.Hearing hearing = hearing();
            Stream.concat(Stream.of(leader), followers.stream())
                    .filter(member -> !member.equals(context.server()))
                    .forEach(member -> peers.send(peers.peer(member, context.group()), hearing));
        } else if (lastLeader != null) {
            peers.send(lastLeader, hearing(), Tenure.INTERVAL_NANOS);
        }
        if (followers.indexOf(context.server()) == 0) {
            standbyLinks.goRound(now);
        }
    }
}
