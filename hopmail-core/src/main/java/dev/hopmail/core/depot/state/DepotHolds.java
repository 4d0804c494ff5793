package dev.hopmail.core.depot.state;

import dev.hopmail.client.Hold;
import dev.hopmail.core.hold.HoldBook;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.HoldSet;
import dev.hopmail.core.hold.PastHolds;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.store.Footprint;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** A depot's copy of all the cluster's holds, and those that it has taken on its own authority. */
public final class DepotHolds {
    private static final int REMEMBERED = 1_024;

    public final HoldBook book = new HoldBook(REMEMBERED);
    public final PastHolds past = new PastHolds();

    /** The ids that the roster's last book did not have. Only its word that one was released ends it. */
    private final Set<String> unlisted = new LinkedHashSet<>();

    /** The hosts that have told it of their holds since the restore. */
    private final Set<String> handedIn = new LinkedHashSet<>();

    private long version;

    /** That of the roster's last book, or 0 if it has had none in this era. */
    public long version() {
        return version;
    }

    public boolean hasUnlisted() {
        return !unlisted.isEmpty();
    }

    public boolean isListed(Hold hold) {
        return book.active().get(hold.id()) != null && !unlisted.contains(hold.id());
    }

    public List<Hold> unlisted() {
        return unlisted.stream()
                .map(id -> Objects.requireNonNull(book.active().get(id)))
                .toList();
    }

    /** What the depot asks the roster. */
    public HoldFrame.Ask question() {
        List<Hold> own = unlisted();
        long digest = book.active().digest()
                - own.stream().mapToLong(HoldSet::digestOf).sum();
        return new HoldFrame.Ask(version, digest, own);
    }

    public boolean hasHandedIn(String host) {
        return handedIn.contains(host);
    }

    long footprint() {
        return book.footprint() + past.footprint() + (long) Footprint.NAME * handedIn.size();
    }

    void place(DepotRecord.PlaceHolds record, DepotEvents events) {
        if (!record.host().isEmpty()) {
            handedIn.add(record.host());
        }
        List<Hold> added = record.holds().stream().filter(book::add).toList();
        added.forEach(hold -> unlisted.add(hold.id()));
        events.holdsChanged(added, List.of());
    }

    void learn(DepotRecord.LearnHolds news, DepotEvents events) {
        Invariant.atMost("a depot never goes back to an older book of holds", version, news.version());
        version = news.version();
        past.addAll(news.past());
        news.missing().stream().filter(id -> book.active().get(id) != null).forEach(unlisted::add);
        List<Hold> ended = new ArrayList<>();
        for (String id : news.released()) {
            unlisted.remove(id);
            Optional.ofNullable(book.release(id)).ifPresent(ended::add);
        }
        // The roster's word counts even against a release, which it may have forgotten.
        List<Hold> added = news.listed().stream().filter(book::reinstate).toList();
        news.listed().forEach(hold -> unlisted.remove(hold.id()));
        events.holdsChanged(added, ended);
    }

    /** For a new era, whose roster may lack some of them, and has others. */
    void unlistAll() {
        version = 0;
        book.forgetRestore();
        past.clear();
        handedIn.clear();
        unlisted.clear();
        book.active().all().forEach(hold -> unlisted.add(hold.id()));
    }

    /** Empty if it has never had anything to do with holds, so that an older level's snapshot has no such item. */
    Optional<DepotItem> asItem() {
        List<String> released = book.lastReleased(REMEMBERED);
        return version == 0 && book.active().isEmpty() && released.isEmpty() && handedIn.isEmpty()
                ? Optional.empty()
                : Optional.of(new DepotItem.Holds(
                        version,
                        book.active().all(),
                        List.copyOf(unlisted),
                        released,
                        past.imageAfter(0),
                        List.copyOf(handedIn)));
    }

    void restore(DepotItem.Holds item) {
        version = item.version();
        item.released().forEach(book::release);
        item.holds().forEach(book::add);
        unlisted.addAll(item.unlisted());
        past.addAll(item.past());
        handedIn.addAll(item.handedIn());
    }
}
