package dev.hopmail.verify.evidence;

import dev.hopmail.client.AgentState;
import dev.hopmail.verify.agent.Forgotten;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Witness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Copies of witnesses' steps, which they may then forget. Safe for any thread. */
public final class Transcripts {
    private final Map<String, List<Step>> byAgent = new HashMap<>();

    /** Adds the steps that are new in that state, and returns how many of that agent's it now has. */
    public synchronized int copy(String agent, AgentState state) {
        List<Step> copied = byAgent.computeIfAbsent(agent, _ -> new ArrayList<>());
        copied.addAll(stepsFrom(copied.size(), state).toList());
        return copied.size();
    }

    /** The whole history up to that state. Unless the copy is just what the witness forgot, it is left out, so the history has a gap. */
    public synchronized List<Step> history(String agent, AgentState state) {
        Forgotten forgotten = state.get(Forgotten.KEY).orElse(Forgotten.NOTHING);
        List<Step> copied = byAgent.getOrDefault(agent, List.of());
        List<Step> first = copied.subList(0, Math.min(copied.size(), forgotten.steps()));
        Forgotten due = Forgotten.NOTHING;
        for (Step step : first) {
            due = due.plus(Optional.of(step));
        }
        return Stream.concat(due.equals(forgotten) ? first.stream() : Stream.empty(), stepsFrom(0, state))
                .toList();
    }

    private static Stream<Step> stepsFrom(int number, AgentState state) {
        // A step beyond the count would be part of a turn, and must show.
        return IntStream.range(
                        number,
                        state.get(Witness.COUNT).orElse(0) + state.values().size())
                .mapToObj(each -> state.get(Witness.step(each)))
                .flatMap(Optional::stream);
    }
}
