package dev.hopmail.core.depot.leader.query;

import dev.hopmail.api.Limits;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.Location;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.RawValues;
import dev.hopmail.core.store.Footprint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Answers reads of state. A large one is copied once, and its readers fetch the copy a page at a time. Sent whole to each,
 * it would hold up the district's mail and take many times its size in every server on the way.
 */
public final class StateCopies {
    private static final int LARGE_BYTES = 1 << 20;
    private static final int PART_BYTES = 256 << 10;
    private static final long IDLE_NANOS = 10_000_000_000L;
    private static final long FINISHED_NANOS = 1_000_000_000;
    // 64 MiB a second, since copying is done on the leader's thread.
    private static final long NANOS_PER_BYTE = 15;
    // Readers that are refused together return together, up to 2 s later. Without this only one of them would pass.
    private static final long BURST_NANOS = 250_000_000;

    private static final class Copy {
        final String agent;
        final long turns;
        final List<List<AgentAnswer.Part>> pages = new ArrayList<>();
        long bytes;
        long expiresAt;
        int readers;

        Copy(Resident of) {
            agent = of.name;
            turns = of.turns;
        }
    }

    private final GroupContext<?> context;
    // By a random number, so that no page comes from another leader's copy.
    private final Map<Long, Copy> copies = new LinkedHashMap<>();
    private long nextCopyAt;

    public StateCopies(GroupContext<?> context) {
        this.context = context;
        this.nextCopyAt = context.env().nanos();
    }

    Answer read(Resident agent, Location location) {
        long bytes = agent.memory().bytes();
        if (bytes < LARGE_BYTES) {
            return new AgentAnswer.State(stateOf(agent, location));
        }
        long room = context.headroom().left();
        if (bytes > room) {
            return new ServerAnswer.Refused(
                    Problem.CONFLICT,
                    "the state of " + agent.name + " is too large to copy now: "
                            + context.headroom().shortage());
        }
        for (Map.Entry<Long, Copy> each : copies.entrySet()) {
            if (each.getValue().agent.equals(agent.name) && each.getValue().turns == agent.turns) {
                return offer(each.getKey(), each.getValue(), location);
            }
            room -= each.getValue().bytes;
        }
        if (bytes > room || context.env().nanos() - nextCopyAt < 0) {
            return new ServerAnswer.Refused(Problem.OVERLOADED, "its depot is busy with other large reads");
        }
        long now = context.env().nanos();
        nextCopyAt = now - Math.min(now - nextCopyAt, BURST_NANOS) + bytes * NANOS_PER_BYTE;
        long id = context.env().random().nextLong();
        return offer(id, copies.computeIfAbsent(id, _ -> copy(agent)), location);
    }

    private static AgentState stateOf(Resident agent, Location location) {
        Map<String, byte[]> values = new TreeMap<>();
        List<String> rawKeys = new ArrayList<>();
        agent.memory().values().forEach((key, stored) -> {
            values.put(key, RawValues.plain(stored));
            if (RawValues.isMarked(Slice.of(stored))) {
                rawKeys.add(key);
            }
        });
        return new AgentState(location, values, rawKeys);
    }

    private Answer offer(long id, Copy copy, Location location) {
        copy.readers++;
        copy.expiresAt = context.env().nanos() + IDLE_NANOS;
        return new AgentAnswer.LargeState(location, id, copy.pages.size(), Math.min(copy.bytes, Limits.STATE_BYTES));
    }

    private static Copy copy(Resident agent) {
        Copy copy = new Copy(agent);
        agent.memory().parts().values().forEach((key, value) -> {
            int length = RawValues.length(value);
            for (int from = 0; from == 0 || from < length; from += PART_BYTES) {
                if (copy.bytes >= 2L * PART_BYTES * copy.pages.size()) {
                    copy.pages.add(new ArrayList<>());
                }
                byte[] part =
                        new Slice(value.array(), value.from() + from, Math.min(length - from, PART_BYTES)).toBytes();
                copy.pages.getLast().add(new AgentAnswer.Part(key, length, from, part, RawValues.isMarked(value)));
                copy.bytes += Footprint.ITEM + part.length;
            }
        });
        return copy;
    }

    public Answer page(ServerRequest.ReadPage request) {
        Copy copy = copies.get(request.copy());
        if (copy == null || request.index() < 0 || request.index() >= copy.pages.size()) {
            return new ServerAnswer.Refused(Problem.TOO_OLD, "the depot no longer has the state that was being read");
        }
        copy.readers -= request.index() == copy.pages.size() - 1 ? 1 : 0;
        copy.expiresAt = context.env().nanos() + (copy.readers > 0 ? IDLE_NANOS : FINISHED_NANOS);
        return new AgentAnswer.Page(copy.pages.get(request.index()));
    }

    public void tick() {
        copies.values().removeIf(copy -> context.env().nanos() - copy.expiresAt > 0);
    }
}
