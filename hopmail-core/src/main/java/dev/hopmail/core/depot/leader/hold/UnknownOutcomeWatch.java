package dev.hopmail.core.depot.leader.hold;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.DeviceMask;
import dev.hopmail.core.depot.leader.host.Reviewer;
import dev.hopmail.core.depot.leader.mail.Router;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.depot.state.UnknownOutcomes;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.route.Body;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Has each unknown outcome hold its device wherever another agent could command it. The outcome travels with its agent,
 * whose depot tells those that may release such a command. They keep it until they hear that it is resolved, and ask the
 * agent in case that word is lost. If the command's host has lost a device, they ask the roster who has this one now.
 */
public final class UnknownOutcomeWatch implements Reviewer {
    private static final int ROUND_TICKS = 100;
    private static final int ATTEMPT_TICKS = 20;
    private static final int MOST_A_ROUND = 256;

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final UnknownOutcomes known;
    private final Router router;
    private final Set<String> proposed = new HashSet<>();
    private final Map<Integer, List<UnknownOutcome>> untold = new TreeMap<>();
    private final Set<UnknownOutcome> unlocated = new LinkedHashSet<>();
    /** The ids of those whose heirs are all known, as of {@link #mapVersion}. */
    private final Set<String> located = new HashSet<>();

    private String lastVisited = "";
    private String lastAttempt = "";
    private long mapVersion;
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
        if (agent.effects.size() > 0) {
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
                .filter(outcome -> known.lacks(outcome) && proposed.add(outcome.id()))
                .toList();
        if (!news.isEmpty()) {
            context.propose(new DepotRecord.NoteUnknown(news));
            context.afterCommit(() -> news.forEach(outcome -> proposed.remove(outcome.id())));
        }
    }

    /** It has been committed here. */
    public void noted(UnknownOutcome outcome) {
        locate(outcome);
        if (state.agent(outcome.agent()) != null) {
            otherDepots(outcome)
                    .forEach(depot -> untold.computeIfAbsent(depot, _ -> new ArrayList<>())
                            .add(outcome));
        }
    }

    /** Whether its device may have gone to a host that it does not list. */
    public boolean mayHaveMoved(UnknownOutcome outcome) {
        return hostHasLostDevice(outcome)
                && !(located.contains(outcome.id())
                        && mapVersion == context.topology().map().version());
    }

    private boolean hostHasLostDevice(UnknownOutcome outcome) {
        ClusterMap.Host host = context.topology().host(outcome.host());
        return !outcome.host().isEmpty() && (host == null || DeviceMask.mayHave(host.lostDevices(), outcome.device()));
    }

    /** Also in each round, since no map tells of a device that is assigned after a time with no host. */
    private void locate(UnknownOutcome outcome) {
        if (!outcome.underWay() && hostHasLostDevice(outcome)) {
            unlocated.add(outcome);
        }
    }

    public void rewired(HoldFrame.Rewired answer) {
        List<UnknownOutcome> moved = new ArrayList<>();
        answer.hosts().forEach((id, heir) -> {
            UnknownOutcome outcome = known.get(id);
            if (outcome != null && !heir.isEmpty()) {
                moved.add(outcome.alsoAt(List.of(heir)));
            } else if (outcome != null && answer.mapVersion() == mapVersion) {
                located.add(id);
            }
        });
        adopt(moved);
    }

    /** An operator has resolved it here. */
    public void resolved(UnknownOutcome outcome) {
        untold.values()
                .forEach(outcomes -> outcomes.removeIf(other -> other.id().equals(outcome.id())));
        otherDepots(outcome).forEach(depot -> context.send(depot, new HoldFrame.Resolved(outcome.id())));
    }

    public void forget(String id) {
        if (known.get(id) != null || proposed.contains(id)) {
            context.propose(new DepotRecord.ForgetUnknown(id));
        }
    }

    public void asked(Resident agent, Body.AskResolved question) {
        Effects.Pending effect = agent.effects.get(question.number());
        if (question.attempt() != 0 && effect != null && effect.unknown() && question.depot() != context.group()) {
            context.send(question.depot(), new HoldFrame.Unknown(List.of(UnknownOutcomes.of(agent, effect))));
        } else if (!hasEnded(agent, question.number(), question.attempt())) {
            return;
        } else if (question.depot() == context.group()) {
            forget(question.id());
        } else {
            context.send(question.depot(), new HoldFrame.Resolved(question.id()));
        }
    }

    /** Once true it stays true, so even a deposed leader may say it. */
    private static boolean hasEnded(Resident agent, long number, int attempt) {
        Effects.Pending effect = agent.effects.get(number);
        if (effect == null) {
            return agent.effects.recorded() >= number;
        }
        int made = effect.attempts().made();
        return attempt != 0 && (made > attempt || (made == attempt && !effect.released()));
    }

    public void tick() {
        if (++ticks % ROUND_TICKS == 0 && !known.isEmpty()) {
            List<UnknownOutcome> some =
                    known.after(lastVisited).limit(MOST_A_ROUND).toList();
            lastVisited = some.size() < MOST_A_ROUND ? "" : some.getLast().id();
            some.forEach(this::visit);
            located.removeIf(id -> known.get(id) == null);
        }
        if (ticks % ATTEMPT_TICKS == 0 && !known.isEmpty()) {
            List<UnknownOutcome> some =
                    known.underWayAfter(lastAttempt).limit(MOST_A_ROUND).toList();
            lastAttempt = some.size() < MOST_A_ROUND ? "" : some.getLast().id();
            some.forEach(this::visit);
        }
        if (mapVersion != context.topology().map().version()) {
            mapVersion = context.topology().map().version();
            located.clear();
            known.after("").forEach(this::locate);
        }
        if (!unlocated.isEmpty()) {
            List<UnknownOutcome> some = unlocated.stream().limit(MOST_A_ROUND).toList();
            some.forEach(unlocated::remove);
            context.tellRoster(new HoldFrame.Locate(mapVersion, some));
        }
        if (!untold.isEmpty()) {
            untold.forEach((depot, outcomes) -> context.send(depot, new HoldFrame.Unknown(outcomes)));
            untold.clear();
        }
    }

    private void visit(UnknownOutcome outcome) {
        Resident agent = state.agent(outcome.agent());
        if (agent == null) {
            locate(outcome);
            router.send(
                    outcome.agent(),
                    new Body.AskResolved(context.group(), outcome.number(), outcome.id(), outcome.attempt()));
        } else if (hasEnded(agent, outcome.number(), outcome.attempt())) {
            forget(outcome.id());
        } else if (!outcome.underWay()) {
            noted(outcome);
        }
    }

    private Stream<Integer> otherDepots(UnknownOutcome outcome) {
        Stream<Integer> depots = outcome.host().isEmpty()
                ? context.topology().usedDepots().stream()
                : Stream.concat(Stream.of(outcome.host()), outcome.heirs().stream())
                        .flatMap(name -> Stream.ofNullable(context.topology().host(name)))
                        .flatMap(host -> Stream.of(host.depot(), host.movingFrom()));
        return depots.filter(depot -> depot != 0 && depot != context.group()).distinct();
    }
}
