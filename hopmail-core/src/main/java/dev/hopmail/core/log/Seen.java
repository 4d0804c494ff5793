package dev.hopmail.core.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** The last landmark that a process has had from each group. Its nodes share it, from any thread. */
public final class Seen {
    /** A landmark, and the era in which it was issued. */
    public record Kept(long era, Landmark landmark) {}

    private final Map<Integer, Kept> byGroup;
    private final BiConsumer<Integer, Kept> save;
    private long era;

    /**
     * Goes on from what an earlier process saved.
     *
     * @param save keeps a group's landmark for the next process, and must not block
     */
    public Seen(Map<Integer, Kept> saved, BiConsumer<Integer, Kept> save) {
        this.byGroup = new HashMap<>(saved);
        this.save = save;
    }

    /** One that saves to that map. */
    public static Seen in(Map<Integer, Kept> saved) {
        return new Seen(saved, saved::put);
    }

    /** Voids what it has of other eras. */
    public synchronized void enter(long current) {
        era = current;
    }

    public synchronized Landmark of(int group) {
        return of(era, group);
    }

    public synchronized Landmark of(long inEra, int group) {
        Kept kept = byGroup.get(group);
        return kept != null && kept.era() == inEra ? kept.landmark() : Landmark.NONE;
    }

    /** Those of which it has a landmark. */
    public synchronized List<Integer> groups(long inEra) {
        return byGroup.keySet().stream()
                .filter(group -> !of(inEra, group).equals(Landmark.NONE))
                .sorted()
                .toList();
    }

    public synchronized void replace(int group, long judgedSeal, Landmark newer) {
        replace(era, group, judgedSeal, newer);
    }

    /** Gives up only the very landmark that the leader has judged, or a group that went back could talk its witness out of one. */
    public synchronized void replace(long inEra, int group, long judgedSeal, Landmark newer) {
        if (of(inEra, group).id() == judgedSeal) {
            Kept kept = new Kept(inEra, newer);
            byGroup.put(group, kept);
            save.accept(group, kept);
        }
    }
}
