package dev.hopmail.core.backup;

import dev.hopmail.core.depot.state.Segments;
import dev.hopmail.core.mail.Segment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The segments that copies of depots hold, to be compared with their agents' tails. In copies of one moment, each is needed or spent. */
public final class SegmentCensus {
    private record Held(int depot, Segment.Id id) {}

    private final Map<Held, Long> sizes = new HashMap<>();
    private final Set<Held> spent = new HashSet<>();

    public void add(int depot, Segments segments) {
        segments.held().forEach((id, letters) -> sizes.put(new Held(depot, id), letters.size()));
        segments.spent().forEach((id, holder) -> spent.add(new Held(holder, id)));
    }

    /** Whether its depot has it. */
    public boolean has(String agent, Segment segment) {
        return sizes.getOrDefault(new Held(segment.depot(), segment.idFor(agent)), 0L) == segment.end();
    }

    /** The agents of the segments that nobody would ever fetch or free, given all the tails. */
    List<String> orphans(Map<String, List<Segment>> tails) {
        Set<Held> known = new HashSet<>(spent);
        tails.forEach(
                (agent, tail) -> tail.forEach(segment -> known.add(new Held(segment.depot(), segment.idFor(agent)))));
        return sizes.keySet().stream()
                .filter(held -> !known.contains(held))
                .map(held -> held.id().agent())
                .sorted()
                .toList();
    }
}
