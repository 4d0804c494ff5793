package dev.hopmail.core.depot.state;

import dev.hopmail.client.Location;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.depot.state.compat.OldRule;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a move or a retry has ended, so that a repeat gets the first answer. While it waits, its end is read off the agent, so it
 * is {@linkplain #settle settled} before any change that would hide that.
 *
 * @param host that of a move, or null for a retry
 * @param reached where a move that is done has put the agent
 */
public record OrderEnd(
        long token,
        @Nullable String host,
        Status status,
        @Nullable Location reached) {
    public enum Status {
        WAITS,
        DONE,
        FAILED,
        /** As {@link Resident#retryOvertaken}. */
        OVERTAKEN
    }

    /** Of an order that has been obeyed. */
    public static OrderEnd of(Resident agent, AgentRequest.Command order, int depot) {
        return agent.orderEnds.stream()
                .filter(end -> end.token == order.token())
                .findAny()
                .orElseGet(() -> waiting(order))
                .now(agent, depot);
    }

    static void begin(Rules rules, Resident agent, AgentRequest.Command order) {
        boolean waits = order.verb() == AgentRequest.Verb.MOVE || order.verb() == AgentRequest.Verb.RETRY;
        if (waits && !rules.follows(OldRule.ORDER_ENDS_FORGOTTEN)) {
            agent.orderEnds = Stream.concat(agent.orderEnds.stream(), Stream.of(waiting(order)))
                    .filter(end -> agent.orders.contains(end.token))
                    .toList();
        }
    }

    /** {@code depot} is that of its present incarnation. */
    static void settle(Resident agent, int depot) {
        if (!agent.orderEnds.isEmpty() && agent.orderEnds.stream().anyMatch(end -> end.status == Status.WAITS)) {
            agent.orderEnds =
                    agent.orderEnds.stream().map(end -> end.now(agent, depot)).toList();
        }
    }

    private static OrderEnd waiting(AgentRequest.Command order) {
        return new OrderEnd(
                order.token(), order.verb() == AgentRequest.Verb.RETRY ? null : order.argument(), Status.WAITS, null);
    }

    private OrderEnd now(Resident agent, int depot) {
        if (status != Status.WAITS || agent.wantedHost.equals(host)) {
            return this;
        } else if (host == null) {
            return new OrderEnd(token, null, ofRetry(agent), null);
        }
        return agent.host.equals(host)
                ? new OrderEnd(token, host, Status.DONE, new Location(agent.host, depot, agent.incarnation))
                : new OrderEnd(token, host, Status.FAILED, null);
    }

    private static Status ofRetry(Resident agent) {
        if (agent.health.isPaused()) {
            return Status.FAILED;
        } else if (agent.retryOvertaken) {
            return Status.OVERTAKEN;
        }
        return agent.health.awaited() == null ? Status.DONE : Status.WAITS;
    }
}
