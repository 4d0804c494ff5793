package dev.hopmail.core.restore;

import dev.hopmail.core.call.Holdings;
import dev.hopmail.core.call.ServerAnswer.Standing;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogPosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Finds proof that groups' states are of different moments. Two groups that both serve are never compared. */
final class Evenness {
    private final ClusterMap map;
    private final Map<Integer, Standing> standings;

    Evenness(ClusterMap map, Map<Integer, Standing> standings) {
        this.map = map;
        this.standings = standings;
    }

    /** What would lose, double or revive agents, or delete a group's data. */
    List<String> conflicts() {
        // In a backup of both, the home may have lost the entry before it was copied, and then no copy is better.
        List<String> found = lacking((group, holdings) -> wentBack(group) ? Map.of() : holdings.retirements());
        boolean rosterHeld = of(ClusterMap.ROSTER).held();
        standings.forEach((group, standing) -> {
            Set<Integer> partners = new TreeSet<>(standing.holdings().sent().keySet());
            partners.addAll(standing.holdings().landed().keySet());
            boolean knowsMore =
                    standing.loggedMap() > map.version() || !standings.keySet().containsAll(partners);
            if (knowsMore && (rosterHeld || standing.held())) {
                found.add(later(group, ClusterMap.ROSTER));
            }
            standings.forEach((target, other) -> {
                if (standing.held() || other.held()) {
                    compareParcels(group, target, found);
                }
            });
        });
        return found.stream().distinct().toList();
    }

    private void compareParcels(int source, int target, List<String> found) {
        Holdings.Sent sent = of(source).holdings().sent().getOrDefault(target, Holdings.Sent.NONE);
        Holdings.Landed landed = of(target).holdings().landed().getOrDefault(source, Holdings.Landed.NONE);
        if ((landed.above().isEmpty() ? landed.low() : Collections.max(landed.above())) > sent.issued()) {
            found.add(later(target, source));
        }
        Set<Long> somewhere = new HashSet<>(sent.kept());
        somewhere.addAll(landed.above());
        if (!LongStream.rangeClosed(landed.low() + 1, sent.issued()).allMatch(somewhere::contains)) {
            found.add(later(source, target));
        }
    }

    /** What could lose or repeat mail: logs that rest on entries which a held group's copy lacks. */
    List<String> gaps() {
        return Stream.concat(
                        lacking((_, holdings) -> holdings.heard()).stream(),
                        lacking((_, holdings) -> holdings.retirements()).stream())
                .distinct()
                .toList();
    }

    private List<String> lacking(BiFunction<Integer, Holdings, Map<Integer, LogPosition>> positions) {
        List<String> found = new ArrayList<>();
        standings.forEach((group, standing) -> positions
                .apply(group, standing.holdings())
                .forEach((source, position) -> {
                    Standing other = standings.get(source);
                    if (other != null && other.held() && position.after(other.heldAfter())) {
                        found.add(later(group, source));
                    }
                }));
        return found;
    }

    /** Whether it is held, or an interrupted run of this step has released it. */
    private boolean wentBack(int group) {
        long lastHold =
                standings.values().stream().mapToLong(Standing::heldSince).max().orElse(0);
        return of(group).held() || of(group).stamp() > lastHold;
    }

    List<String> unheld() {
        return standings.keySet().stream()
                .filter(group -> !wentBack(group))
                .map(this::label)
                .toList();
    }

    List<String> held() {
        return standings.keySet().stream()
                .filter(group -> of(group).held())
                .map(this::label)
                .toList();
    }

    /** Whether some server has a map that a held roster has lost. */
    boolean rosterBehind() {
        return of(ClusterMap.ROSTER).held()
                && standings.values().stream().anyMatch(standing -> standing.heardMap() > map.version());
    }

    private String later(int group, int other) {
        return label(group) + " is later than " + label(other);
    }

    private Standing of(int group) {
        return Objects.requireNonNull(standings.get(group));
    }

    private String label(int id) {
        return map.groups().stream()
                .filter(group -> group.id() == id)
                .findAny()
                .orElseThrow()
                .label();
    }
}
