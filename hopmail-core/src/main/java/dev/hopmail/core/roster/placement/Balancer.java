package dev.hopmail.core.roster.placement;

import dev.hopmail.client.HopmailException;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.cluster.ClusterMap.Move;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.roster.Decision;
import dev.hopmail.core.roster.HostChanges;
import dev.hopmail.core.roster.placement.PlacementPlanner.Step;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import dev.hopmail.core.roster.state.Balance;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the {@link PlacementPlanner} for the roster's leader, and turns its plans into changes of the map. */
public final class Balancer {
    private static final long LEAST_GAP_NANOS = 250_000_000;

    public final Surveyor surveyor;
    private final GroupContext<?> context;
    private @Nullable Survey survey;
    private List<ServerAnswer.Standing> ranking = List.of();
    /** By part of the planner, why its last round was skipped. */
    private final Map<String, String> failures = new TreeMap<>();

    private long reviewedAt;
    private long nextRoundAt;

    public Balancer(GroupContext<?> context) {
        this.context = context;
        this.surveyor = new Surveyor(context.env());
        this.nextRoundAt = context.env().nanos();
        this.reviewedAt = nextRoundAt;
    }

    public static void set(Decision decision, boolean on) {
        if (decision.state.balance.on != on) {
            decision.records.add(new RosterRecord.Balancing(on));
            decision.audit("balance hosts", on ? "on" : "off", "");
        }
    }

    /** No promise rests on placement, so a bug in that part of it only skips its round. */
    public void advise(String part, Decision decision, Consumer<Decision> round) {
        String last = failures.remove(part);
        try {
            round.accept(decision);
        } catch (HopmailException | IllegalArgumentException refusal) {
            decision.records.clear();
        } catch (RuntimeException bug) {
            decision.records.clear();
            failures.put(part, bug.toString());
            if (last == null) {
                context.env().survived(bug);
            }
        }
    }

    /** Before level 9 they share the operators' trail. */
    private void keepAuditApart(Decision decision) {
        if (context.env().levels().has(Feature.MOVES_BY_ROOM)) {
            decision.records.replaceAll(record -> record instanceof RosterRecord.Audited(AuditEntry entry)
                    ? new RosterRecord.PlanAudited(entry)
                    : record);
        }
    }

    /** Whether a report of late mail or withheld time calls for a review before the next second's. */
    public boolean alarmed() {
        return surveyor.alarmed && context.env().nanos() - reviewedAt >= LEAST_GAP_NANOS;
    }

    /** It makes one change of the map at most. */
    public void review(Decision decision, Set<String> up, Set<Integer> formed) {
        long now = context.env().nanos();
        reviewedAt = now;
        decision.state
                .topology()
                .movingHosts()
                .forEach(host -> surveyor.hostMoves(host.name(), host.movingFrom(), host.depot()));
        survey = surveyor.survey(decision.state, up, formed);
        ranking = new Standings(survey).ranking();
        decision.state.balance.lent.keySet().stream()
                .filter(host -> decision.state.topology().host(host) == null)
                .forEach(removed -> decision.records.add(new RosterRecord.Lent(removed, 0)));
        boolean due = now - nextRoundAt >= 0;
        PlacementPlanner.Plan plan = PlacementPlanner.plan(survey, due);
        if (due && (!plan.steps().isEmpty() || plan.hosts().budgeted())) {
            nextRoundAt = now + PlacementPlanner.ROUND_NANOS;
        }
        moveGroups(decision, plan.steps());
        moveHosts(decision, up, plan.hosts());
        keepAuditApart(decision);
    }

    private void moveGroups(Decision decision, List<Step> steps) {
        if (steps.isEmpty() || begin(decision, steps)) {
            return;
        }
        // One copy that is unsafe says nothing of the others.
        List<Step> reorders = steps.stream().filter(step -> !step.copies()).toList();
        for (Step copy : steps.stream().filter(Step::copies).toList()) {
            if (begin(
                    decision, Stream.concat(reorders.stream(), Stream.of(copy)).toList())) {
                return;
            }
            surveyor.refused(copy.next().id(), copy.next().joining());
        }
        moveGroups(decision, reorders);
    }

    /** False, with nothing changed, if the rules of placement or of memory refuse those steps. */
    private boolean begin(Decision decision, List<Step> steps) {
        List<Group> groups = steps.stream().map(Step::next).toList();
        try {
            if (steps.stream().anyMatch(Step::copies)) {
                decision.moveByChoice(groups);
            } else {
                // The order of a group's members breaks no rule, and the check reads every host.
                decision.records.add(new RosterRecord.Edited(List.of(), groups, List.of(), List.of(), List.of()));
            }
        } catch (IllegalArgumentException | HopmailException unsafe) {
            return false;
        }
        steps.forEach(step -> note(decision, step));
        return true;
    }

    private void note(Decision decision, Step step) {
        int id = step.next().id();
        String detail = step.next().label() + " to " + step.to() + ", since " + step.why();
        if (step.copies()) {
            decision.audit(step.action(), step.from(), detail);
            if (step.action().equals(Balance.WEAK_MOVE)
                    && context.env().levels().has(Feature.MOVES_BY_ROOM)) {
                decision.records.add(new RosterRecord.Shunned(step.from(), decision.micros));
            }
        }
        if (!step.next().members().contains(step.from())) {
            // An added server would be given another member for each that it loses.
            Shares.end(decision, step.from(), "it gets no more, since " + step.why());
        }
        context.event("placement", step.from(), step.action() + ": " + detail);
        if (step.owed() != null) {
            decision.records.add(new RosterRecord.Displaced(id, step.owed()));
            surveyor.changing(id);
        }
        if (step.blame() != PlacementPlanner.Blame.NONE) {
            decision.records.add(surveyor.relieved(decision.state.balance, step));
        }
    }

    private void moveHosts(Decision decision, Set<String> up, HostMoves.Batch batch) {
        batch.filled().forEach(depot -> decision.records.add(new RosterRecord.Filling(depot, false)));
        if (batch.moves().isEmpty()) {
            return;
        }
        new HostChanges(decision, up).begin(batch.moves(), List.of(), ", since " + batch.why(), true);
        context.event("placement", "hosts", "move " + batch.moves().size() + " hosts, since " + batch.why());
        batch.moves().forEach((host, target) -> {
            surveyor.hostMoves(host.name(), host.depot(), target);
            if (batch.cause() == HostMoves.Cause.HOT) {
                int lender = decision.state.balance.lent.getOrDefault(host.name(), host.depot());
                decision.records.add(new RosterRecord.Lent(host.name(), lender == target ? 0 : lender));
            }
        });
    }

    /** The servers that should be given no member. */
    public Set<String> unfit() {
        Set<String> unfit = new HashSet<>();
        if (survey != null) {
            unfit.addAll(survey.topology().map().retiring());
            survey.servers().forEach((name, server) -> {
                if (server.shunned() || server.lagging()) {
                    unfit.add(name);
                }
            });
        }
        return unfit;
    }

    /** The servers' standings, and an alert for each that stays behind. */
    public void addTo(ServerAnswer.RosterStatus status) {
        failures.forEach((part, bug) -> status.alerts()
                .add(new DepotStatus.Alert(
                        "planner-failed",
                        part,
                        "a bug keeps it from moving anything. Please report it, with the log of " + context.server()
                                + ": " + bug)));
        Survey survey = this.survey;
        if (survey == null) {
            return;
        }
        status.standings().addAll(ranking);
        for (Map.Entry<String, Survey.Server> server : survey.servers().entrySet()) {
            if (server.getValue().behindIn().stream()
                    .anyMatch(group -> survey.topology().members(group).contains(server.getKey()))) {
                status.alerts()
                        .add(new DepotStatus.Alert(
                                "weak-server",
                                server.getKey(),
                                "it stays behind, since " + server.getValue().weakness()
                                        + ". No other server can safely take its place, so mend it or add one"));
            }
        }
    }

    /** Calls off a move that any leader of the roster began, if it cannot go on. An operator's waits, with a note if its host is cut off. */
    public void callOff(Decision decision, Set<String> up, DistrictFrame.Stuck stuck) {
        Host host = decision.state.topology().host(stuck.host());
        Move move = host == null ? null : host.move();
        if (host == null || move == null || move.version() != stuck.version()) {
            return;
        }
        if (move.optional()) {
            surveyor.stuck(host.depot());
            new HostChanges(decision, up)
                    .begin(Map.of(host, host.movingFrom()), List.of(), ", since " + stuck.why(), false);
            keepAuditApart(decision);
        } else if (!move.cutOff()
                && stuck.why().equals(DistrictFrame.Stuck.CUT_OFF)
                && context.env().levels().current() >= Move.CUT_OFF_LEVEL) {
            Host marked = host.withMove(new Move(move.from(), move.version(), false, true));
            decision.records.add(RosterRecord.Edited.ofHosts(List.of(marked)));
        }
    }
}
