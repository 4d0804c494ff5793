package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.effect.ArrivingHosts;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.PollFrame;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Answers a claim with what must go with a host. Claims are repeated, so an answer has only the outcomes that its asker lacks. */
final class CededLists {
    private static final int PAGE_OUTCOMES = 1_024;
    private static final int MANY = 32;
    private static final long CENSUS_NANOS = 100_000_000;

    /** The attempts under way, by host. One pass serves all the hosts that had been ceded by then, since they get no more. */
    private record Census(long nanos, Map<String, Long> ceded, Map<String, List<PollFrame.Attempt>> attempts) {}

    private final GroupContext<?> context;
    private final DepotState state;
    private @Nullable Census census;

    CededLists(GroupContext<?> context, DepotState state) {
        this.context = context;
        this.state = state;
    }

    void tell(ClusterMap.Host host, DistrictFrame.Claim claim, boolean emptied) {
        boolean many = state.holds.book.active().size() >= MANY || state.unknownOutcomes.size() >= MANY;
        if (!many || context.hasRoom(host.depot())) {
            context.send(host.depot(), answer(host, claim, emptied));
        }
    }

    private DistrictFrame.Ceded answer(ClusterMap.Host host, DistrictFrame.Claim claim, boolean emptied) {
        DistrictFrame.Taken taken = claim.taken();
        DistrictFrame.Taken from =
                taken != null && taken.term() == context.term() ? taken : DistrictFrame.Taken.none(context.term());
        List<UnknownOutcome> page = new ArrayList<>();
        for (Map.Entry<Long, UnknownOutcome> each :
                state.unknownOutcomes.addedAfter(Math.min(from.shared(), from.local()))) {
            UnknownOutcome outcome = each.getValue();
            long number = each.getKey();
            if (outcome.host().isEmpty()
                    ? number > from.shared()
                    : number > from.local() && outcome.isAt(host.name())) {
                page.add(outcome);
            }
            if (taken != null && page.size() == PAGE_OUTCOMES) {
                DistrictFrame.Page more = new DistrictFrame.Page(from, number, false);
                return new DistrictFrame.Ceded(host.name(), claim.version(), false, List.of(), page, null, more);
            }
        }
        return new DistrictFrame.Ceded(
                host.name(),
                claim.version(),
                emptied,
                state.holds.book.active().at(host.region(), host.name()),
                page,
                context.env().levels().has(Feature.ONE_VERDICT) ? attemptsAt(host.name()) : null,
                taken == null ? null : new DistrictFrame.Page(from, state.unknownOutcomes.additions(), true));
    }

    private List<PollFrame.Attempt> attemptsAt(String host) {
        long now = context.env().nanos();
        if (census == null
                || now - census.nanos() > CENSUS_NANOS
                || !Objects.equals(census.ceded().get(host), state.cededHosts.get(host))) {
            census = new Census(now, Map.copyOf(state.cededHosts), ArrivingHosts.attemptsByHost(state));
        }
        return census.attempts().getOrDefault(host, List.of());
    }
}
