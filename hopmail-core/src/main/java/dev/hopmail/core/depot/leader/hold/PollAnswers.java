package dev.hopmail.core.depot.leader.hold;

import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.PollFrame;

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
        context.afterCommit(() -> context.confirm(() -> context.tellRoster(new PollFrame.Word(
                question.number(),
                state.holds.unlisted(),
                question.devices().stream()
                        .flatMap(state.unknownOutcomes::on)
                        .distinct()
                        .toList(),
                uplinks.spools()))));
    }
}
