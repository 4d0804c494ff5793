package dev.hopmail.core.depot.leader.hold;

import dev.hopmail.client.HoldScope;
import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.PollFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Tells the roster what a device or a host would leave behind in this district. */
public final class PollAnswers {
    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final Uplinks uplinks;
    private final UnknownOutcomeWatch outcomes;

    public PollAnswers(
            GroupContext<DepotRecord> context, DepotState state, Uplinks uplinks, UnknownOutcomeWatch outcomes) {
        this.context = context;
        this.state = state;
        this.uplinks = uplinks;
        this.outcomes = outcomes;
    }

    public void asked(PollFrame.Question question) {
        outcomes.adopt(question.inherited());
        if (question.mapVersion() > state.cededHosts.getOrDefault(DepotRecord.CedeHost.ADDED, 0L)) {
            context.propose(new DepotRecord.CedeHost(DepotRecord.CedeHost.ADDED, question.mapVersion()));
        }
        context.afterCommit(() -> context.confirm(() -> context.tellRoster(new PollFrame.Word(
                question.number(),
                state.holds.unlisted(),
                question.devices().stream()
                        .flatMap(state.unknownOutcomes::on)
                        .distinct()
                        .toList(),
                uplinks.spools(),
                attemptsAt(question.devices())))));
    }

    private List<PollFrame.Attempt> attemptsAt(List<String> devices) {
        if (devices.isEmpty()) {
            return List.of();
        }
        Set<String> folded = devices.stream().map(HoldScope::fold).collect(Collectors.toSet());
        List<PollFrame.Attempt> attempts = new ArrayList<>();
        for (Resident agent : state.totals.directory.unusual()) {
            for (Effects.Pending effect : agent.effects.heads()) {
                if (effect.isCommandUnderWay()) {
                    String host = Binding.hostOf(agent, effect);
                    String device = HoldScope.fold(effect.act().device());
                    if (!host.isEmpty() && folded.contains(device)) {
                        attempts.add(new PollFrame.Attempt(agent.name, host, device));
                    }
                }
            }
        }
        folded.stream()
                .sorted()
                .flatMap(state.unknownOutcomes::underWayAt)
                .filter(left -> !left.host().isEmpty() && state.agent(left.agent()) == null)
                .forEach(left ->
                        attempts.add(new PollFrame.Attempt(left.agent(), left.host(), HoldScope.fold(left.device()))));
        return attempts;
    }
}
