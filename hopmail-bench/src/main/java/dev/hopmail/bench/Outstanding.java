package dev.hopmail.bench;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What one look found still to be done. Hundreds of depots may wait for the same thing, so it is told by kind. */
final class Outstanding {
    private static final int DEPOTS_NAMED = 5;

    private final Map<String, Long> inAll = new LinkedHashMap<>();
    private final Map<String, Map<Integer, Long>> byDepot = new LinkedHashMap<>();

    void note(long count, String what) {
        if (count > 0) {
            inAll.put(what, count);
        }
    }

    /** Returns whether there was any. */
    boolean note(long count, String what, int depot) {
        if (count > 0) {
            byDepot.computeIfAbsent(what, _ -> new TreeMap<>()).put(depot, count);
        }
        return count > 0;
    }

    boolean isEmpty() {
        return inAll.isEmpty() && byDepot.isEmpty();
    }

    /** One phrase for each kind, with the depots that have most of it. */
    List<String> words() {
        return Stream.concat(
                        inAll.entrySet().stream().map(kind -> kind.getValue() + " " + kind.getKey()),
                        byDepot.entrySet().stream().map(kind -> words(kind.getKey(), kind.getValue())))
                .toList();
    }

    private static String words(String what, Map<Integer, Long> counts) {
        String most = counts.entrySet().stream()
                .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
                .limit(DEPOTS_NAMED)
                .map(depot -> "depot " + depot.getKey() + ": " + depot.getValue())
                .collect(Collectors.joining(", "));
        String rest = counts.size() > DEPOTS_NAMED ? ", and " + (counts.size() - DEPOTS_NAMED) + " more depots" : "";
        return counts.values().stream().mapToLong(Long::longValue).sum() + " " + what + " (" + most + rest + ")";
    }
}
