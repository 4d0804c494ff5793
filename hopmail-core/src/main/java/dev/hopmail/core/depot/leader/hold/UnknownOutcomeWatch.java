package dev.hopmail.core.depot.leader.hold;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.host.Reviewer;
import dev.hopmail.core.depot.leader.mail.Router;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.depot.state.UnknownOutcomes;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.route.Body;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Has each unknown outcome hold its device wherever another agent could command it. The outcome travels with its agent,
 * whose depot tells those that may release such a command. They keep it until they hear that it is resolved, and ask the
 * agent in case that word is lost.
 */
public final class UnknownOutcomeWatch implements Reviewer {
    private static final int ROUND_TICKS = 100;
    private static final int MOST_A_ROUND = 256;

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final UnknownOutcomes known;
    private final Router router;
    private final Set<String> proposed = new HashSet<>();
    private final Map<Integer, List<UnknownOutcome>> untold = new TreeMap<>();
    private String lastVisited = "";
    private long ticks;

    public UnknownOutcomeWatch(GroupContext<DepotRecord> context, DepotState state, Router router) {
        this.context = context;
        this.state = state;
        this.known = state.unknownOutcomes;
        this.router = router;
    }

    /** Finds those that came with a parcel, or from before level 8. */
    @Override
    public boolean review(Resident agent) {
        if (agent.effects.size() > 0 && context.env().levels().has(Feature.HOLDS)) {
            adopt(agent.effects
                    .unknownStream()
                    .map(effect -> UnknownOutcomes.of(agent, effect))
                    .toList());
        }
        return false;
    }

    @Override
    public boolean polls(Resident agent) {
        return false;
    }

    /** Proposes those that are new to it. */
    public void adopt(List<UnknownOutcome> heard) {
        List<UnknownOutcome> news = heard.stream()
                .filter(outcome -> known.get(outcome.id()) == null && proposed.add(outcome.id()))
                .toList();
        if (!news.isEmpty()) {
            context.propose(new DepotRecord.NoteUnknown(news));
            context.afterCommit(() -> news.forEach(outcome -> proposed.remove(outcome.id())));
        }
    }

    /** It has been committed here. */
    public void noted(UnknownOutcome outcome) {
        if (state.agent(outcome.agent()) != null) {
            otherDepots(outcome)
                    .forEach(depot -> untold.computeIfAbsent(depot, _ -> new ArrayList<>())
                            .add(outcome));
        }
    }

    /** An operator has resolved it here. */
    public void resolved(UnknownOutcome outcome) {
        untold.values().forEach(outcomes -> outcomes.remove(outcome));
        otherDepots(outcome).forEach(depot -> context.send(depot, new HoldFrame.Resolved(outcome.id())));
    }

    public void forget(String id) {
        if (known.get(id) != null || proposed.contains(id)) {
            context.propose(new DepotRecord.ForgetUnknown(id));
        }
    }

    public void asked(Resident agent, Body.AskResolved question) {
        if (!hasEnded(agent, question.number())) {
            return;
        } else if (question.depot() == context.group()) {
            forget(question.id());
        } else {
            context.send(question.depot(), new HoldFrame.Resolved(question.id()));
        }
    }

    /** Once true it stays true, so even a deposed leader may say it. */
    private static boolean hasEnded(Resident agent, long effect) {
        return agent.effects.recorded() >= effect && agent.effects.get(effect) == null;
    }

    public void tick() {
        if (++ticks % ROUND_TICKS == 0 && !known.isEmpty()) {
            List<UnknownOutcome> some =
                    known.after(lastVisited).limit(MOST_A_ROUND).toList();
            lastVisited = some.size() < MOST_A_ROUND ? "" : some.getLast().id();
            some.forEach(this::visit);
        }
        if (!untold.isEmpty()) {
            untold.forEach((depot, outcomes) -> context.send(depot, new HoldFrame.Unknown(outcomes)));
            untold.clear();
        }
    }

    private void visit(UnknownOutcome outcome) {
        Resident agent = state.agent(outcome.agent());
        if (agent == null) {
            router.send(outcome.agent(), new Body.AskResolved(context.group(), outcome.number(), outcome.id()));
        } else if (hasEnded(agent, outcome.number())) {
            forget(outcome.id());
        } else {
            noted(outcome);
        }
    }

    private Stream<Integer> otherDepots(UnknownOutcome outcome) {
        ClusterMap.Host host = context.topology().host(outcome.host());
        Stream<Integer> depots = outcome.host().isEmpty()
                ? context.topology().usedDepots().stream()
                : host == null ? Stream.empty() : Stream.of(host.depot(), host.movingFrom());
        return depots.filter(depot -> depot != 0 && depot != context.group());
    }
}
