package dev.hopmail.runtime.operate;

import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.client.Precondition;
import dev.hopmail.core.depot.state.Health;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Retries the agents that failures have paused, a page at a time. Those that an operator paused stay paused. */
public final class Retries {
    public static final String OVERTAKEN =
            "the failed turn did not run, since waiting mail first cancelled its timer or set it again";

    public static final int PAGE = 1_000;

    /** Each part may be empty, and then matches anything. {@code error} is text that the failure's message contains. */
    public record Filter(String prefix, String type, String host, String region, String error) {}

    /** How one retry ended. */
    public enum Outcome {
        PASSED,
        FAILED,
        /** No answer came in time, as when the agent has no live host. */
        UNKNOWN,
        /** It runs again, but its failed turn did not. */
        RESUMED,
        /** It was not retried, since another order came first. */
        STALE,
        /** It was not retried, since the caller's grants do not cover it. */
        DENIED
    }

    /** One agent's retry. */
    public record Retried(String agent, Outcome outcome, String detail) {}

    /** {@code next} is the {@code after} of the next page, or null on the last. */
    public record Page(List<Retried> agents, @Nullable String next) {}

    private Retries() {}

    /** One page of the agents to retry, and the {@code after} of the next, or null on the last. */
    public record Candidates(
            List<AgentInfo> agents, @Nullable String next) {}

    public static Candidates find(ClientNode client, Filter filter, String after) {

        List<AgentInfo> paused = Operator.await(client.agents(new ServerRequest.ListAgents(
                after,
                PAGE,
                new AgentFilter(filter.prefix(), filter.type(), filter.host(), filter.region(), Map.of()),
                AgentInfo.Phase.PAUSED,
                false)));
        return new Candidates(
                paused.stream()
                        .filter(agent -> !Health.isOrder(agent.problem())
                                && agent.problem().contains(filter.error()))
                        .toList(),
                paused.size() < PAGE ? null : paused.getLast().name());
    }

    /** Blocks until each retry of the page has ended. */
    public static Page run(ClientNode client, Filter filter, String after) {
        Candidates found = find(client, filter, after);
        return new Page(each(found.agents().stream().map(AgentInfo::name).toList(), client::retryTurn), found.next());
    }

    /** Gives all those retries at once, and blocks until each has ended. {@code retry} tells whether the turn ran. */
    public static List<Retried> each(List<String> agents, Function<String, CompletableFuture<Boolean>> retry) {
        List<CompletableFuture<Retried>> retries = agents.stream()
                .map(agent -> retry.apply(agent).handle((ran, thrown) -> retried(agent, ran, thrown)))
                .toList();
        return retries.stream().map(Operator::await).toList();
    }

    /** Gives them back, or refuses the whole request if each was denied, since only then did nothing happen. */
    public static List<Retried> unlessAllDenied(List<Retried> all) {
        if (!all.isEmpty() && all.stream().allMatch(each -> each.outcome() == Outcome.DENIED)) {
            throw new HopmailException(Problem.DENIED, all.getFirst().detail());
        }
        return all;
    }

    private static Retried retried(String agent, @Nullable Boolean ran, @Nullable Throwable thrown) {
        if (thrown == null) {
            return Boolean.TRUE.equals(ran)
                    ? new Retried(agent, Outcome.PASSED, "")
                    : new Retried(agent, Outcome.RESUMED, OVERTAKEN);
        }
        if (thrown.getCause() instanceof Precondition.Failed stale) {
            return new Retried(
                    agent, stale.mayHaveActed() ? Outcome.UNKNOWN : Outcome.STALE, String.valueOf(stale.getMessage()));
        }
        if (!(thrown.getCause() instanceof HopmailException refusal)) {
            throw new IllegalStateException(thrown);
        }
        Outcome outcome = switch (refusal.problem()) {
            case DENIED -> Outcome.DENIED;
            case CONFLICT -> Outcome.FAILED;
            default -> Outcome.UNKNOWN;
        };
        return new Retried(agent, outcome, String.valueOf(refusal.getMessage()));
    }
}
