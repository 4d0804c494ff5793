package dev.hopmail.core.backup;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.Digests;
import dev.hopmail.core.log.History.Relation;
import dev.hopmail.core.log.Pedigree;
import dev.hopmail.core.node.Invariant;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A backup's folder, for the one job that writes it. A data file stays while a manifest names it or a copy writes it.
 * Manifests are written last and deleted first, so no crash leaves one without its files.
 */
final class Archive {
    private static final Pattern DATA = Pattern.compile("[a-z]+(-\\d+)?-[0-9a-f]{16}\\.(snapshot|log|trail)");

    private final BackupStore store;
    private final Catalog catalog;
    private final RandomGenerator random;
    private final Consumer<String> warn;
    private final Map<Catalog.Id, Manifest> manifests = new TreeMap<>(Catalog.Id.OLDEST_FIRST);
    private final Map<String, Integer> users = new HashMap<>();
    private final Set<DataFile> open = new LinkedHashSet<>();

    /** Refuses another cluster's folder, and clears away what a killed job has left. */
    Archive(BackupStore store, String authority, RandomGenerator random, Consumer<String> warn) {
        this.store = store;
        this.catalog = new Catalog(store);
        this.random = random;
        this.warn = warn;
        List<Catalog.Id> cuts = catalog.cuts();
        for (Catalog.Id id : cuts) {
            try {
                hold(catalog.manifest(id));
            } catch (BackupException damage) {
                warn.accept("an earlier cut is spoilt, since " + damage.getMessage());
            }
        }
        for (Manifest earlier : manifests.values()) {
            if (!earlier.authority().equals(authority)) {
                throw new BackupException("it holds backups of another cluster, named " + earlier.cluster());
            }
        }
        if (manifests.size() == cuts.size() && hasLatest()) {
            store.names().stream()
                    .filter(name -> DATA.matcher(name).matches() && !users.containsKey(name))
                    .forEach(store::delete);
        }
    }

    /** If a manifest is lost or damaged, someone may yet find it, and need its files. */
    private boolean hasLatest() {
        try {
            return !store.names().contains(Catalog.LATEST) || manifests.containsKey(catalog.latest());
        } catch (BackupException damage) {
            return false;
        }
    }

    /** A restore takes the numbers back, but in one folder a number names one cut. */
    long leastNumber(long era) {
        return catalog.cuts().stream()
                .filter(id -> id.era() < era)
                .mapToLong(id -> id.cut() + 1)
                .max()
                .orElse(0);
    }

    /**
     * Why that cut may not be added, or empty. A cluster that does not continue the newest cut has lost data, and its cuts
     * would hide, overwrite or prune the ones that have it. Before level 7 only the number and the founding can show that.
     *
     * @param logs by group, as their leaders have them
     * @param digests theirs at the entries of {@link #marksToContinue}
     */
    String objectionTo(
            String cluster, Catalog.Id next, long founding, Map<Integer, Pedigree> logs, Map<Integer, Long> digests) {
        for (Manifest earlier : manifests.values()) {
            if (!earlier.cluster().equals(cluster)) {
                return "the folder holds backups of " + earlier.cluster() + ", and this is " + cluster
                        + ". Use another folder";
            }
        }
        List<Catalog.Id> cuts = catalog.cuts();
        if (cuts.isEmpty()) {
            return "";
        }
        boolean later = Catalog.Id.OLDEST_FIRST.compare(next, cuts.getLast()) > 0;
        Manifest newest = newestOf(next.era());
        boolean forked = marksToContinue(next.era()).entrySet().stream()
                .anyMatch(mark ->
                        Digests.differ(mark.getValue().digest(), digests.getOrDefault(mark.getKey(), Digests.UNKNOWN)));
        return later
                        && !forked
                        && (newest == null
                                || (newest.founding() == founding
                                        && relations(logs, newest).noneMatch(Relation::lacks)))
                ? ""
                : "the cluster has gone back behind cut " + cuts.getLast().cut()
                        + ", as when its servers have lost their data. Restore it, or use another folder";
    }

    /** By group, those marks of the era's newest cut that have a digest. */
    Map<Integer, Pedigree.Mark> marksToContinue(long era) {
        Map<Integer, Pedigree.Mark> marks = new TreeMap<>();
        Stream.ofNullable(newestOf(era))
                .flatMap(cut -> cut.parts().stream())
                .filter(part -> part.mark().digest() != Digests.UNKNOWN)
                .forEach(part -> marks.put(part.group(), part.mark()));
        return marks;
    }

    /** For {@link Manifest#continuesFrom} of a cut of those logs, to which there is no objection. */
    long continuedFrom(long era, Map<Integer, Pedigree> logs) {
        Manifest newest = newestOf(era);
        if (newest == null) {
            return 0;
        } else if (relations(logs, newest).allMatch(Relation.CONTAINS::equals)) {
            return newest.continuesFrom();
        }
        warn.accept(
                "cut " + newest.cut() + " and those before it will not be pruned, since the cluster has had too many"
                        + " elections to tell whether it still has all of them");
        return newest.cut() + 1;
    }

    private @Nullable Manifest newestOf(long era) {
        return catalog.cuts().reversed().stream()
                .filter(id -> id.era() == era)
                .flatMap(id -> Stream.ofNullable(manifests.get(id)))
                .findFirst()
                .orElse(null);
    }

    private static Stream<Relation> relations(Map<Integer, Pedigree> logs, Manifest cut) {
        return cut.parts().stream().filter(part -> part.mark().known()).map(part -> {
            Pedigree log = logs.get(part.group());
            return log == null ? Relation.BEHIND : log.relationTo(part.mark());
        });
    }

    /** The start of the names of a new copy's files. */
    String newStem(ClusterMap.Group group) {
        return group.label().replace(' ', '-') + "-" + HexFormat.of().toHexDigits(random.nextLong());
    }

    DataFile create(String name) {
        users.merge(name, 1, Integer::sum);
        DataFile file = new DataFile(store.create(name), name);
        open.add(file);
        var _ = file.append(List.of(name.getBytes(StandardCharsets.UTF_8)));
        return file;
    }

    void close(DataFile file) {
        open.remove(file);
        file.close();
        release(file.name());
    }

    /** Deletes what was being copied, unless a cut names it. */
    void close() {
        List.copyOf(open).forEach(this::close);
    }

    void add(Manifest manifest) {
        Invariant.check(!catalog.cuts().contains(Catalog.Id.of(manifest)), "no cut is overwritten");
        // First, since a failure may leave the manifest in place.
        hold(manifest);
        try {
            catalog.add(manifest);
        } catch (BackupException e) {
            if (!catalog.cuts().contains(Catalog.Id.of(manifest))) {
                forget(manifest);
            }
            throw e;
        }
    }

    private void forget(Manifest manifest) {
        manifests.remove(Catalog.Id.of(manifest));
        manifest.files().forEach(file -> release(file.name()));
    }

    private void hold(Manifest manifest) {
        manifests.put(Catalog.Id.of(manifest), manifest);
        manifest.files().forEach(file -> users.merge(file.name(), 1, Integer::sum));
    }

    /** An earlier era's cuts stay, since they may be all that is left of what a restore gave up. */
    void prune(Manifest newest, Retention retention, Map<Integer, Long> clocks) {
        List<Manifest> candidates = new ArrayList<>(manifests.values());
        candidates.removeIf(
                each -> !each.prunable() || each.era() != newest.era() || each.cut() < newest.continuesFrom());
        for (Manifest expired : retention.expired(candidates, clocks)) {
            Invariant.check(!Catalog.Id.of(expired).equals(Catalog.Id.of(newest)), "the newest cut is never pruned");
            store.delete(Catalog.Id.of(expired).file());
            forget(expired);
        }
    }

    private void release(String name) {
        Invariant.check(users.containsKey(name), "a file is released only as often as it was held");
        if (users.computeIfPresent(name, (_, count) -> count > 1 ? count - 1 : null) == null) {
            store.delete(name);
        }
    }
}
