package dev.hopmail.bridges;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** A position for each of the latest 200,000 pairs of a source and an agent. */
final class Positions {
    private static final int MOST = 200_000;

    private record Pair(String source, String agent) {}

    private final SequencedMap<Pair, Long> positions = new LinkedHashMap<>();

    long getOr(String source, String agent, long otherwise) {
        return positions.getOrDefault(new Pair(source, agent), otherwise);
    }

    void put(String source, String agent, long position) {
        positions.putLast(new Pair(source, agent), position);
        if (positions.size() > MOST) {
            positions.pollFirstEntry();
        }
    }
}
