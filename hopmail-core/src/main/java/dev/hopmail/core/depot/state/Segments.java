package dev.hopmail.core.depot.state;

import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.mail.MailStore;
import dev.hopmail.core.mail.Segment;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.store.Footprint;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The mail that agents have left in this depot, and the segments in other depots that its own residents are done with. Replicated. */
public final class Segments {
    private final Map<Segment.Id, Backlog> held = new LinkedHashMap<>();

    /** With the depot that holds each, until that has freed it. */
    private final Map<Segment.Id, Integer> spent = new LinkedHashMap<>();

    public Map<Segment.Id, Backlog> held() {
        return Collections.unmodifiableMap(held);
    }

    public Map<Segment.Id, Integer> spent() {
        return Collections.unmodifiableMap(spent);
    }

    public @Nullable Backlog letters(Segment.Id id) {
        return held.get(id);
    }

    void hold(Segment.Id id, Backlog letters) {
        Invariant.check(held.put(id, letters) == null, "a segment's number is used once");
    }

    void restore(DepotItem.LeftMail more, MailStore store) {
        held.computeIfAbsent(more.segment(), _ -> new Backlog(store)).add(more.piece());
    }

    void free(Segment.Id id) {
        Backlog letters = held.remove(id);
        if (letters != null) {
            letters.release();
        }
    }

    void spend(Segment.Id id, int holder) {
        spent.put(id, holder);
    }

    void forget(Segment.Id id) {
        spent.remove(id);
    }

    /** For a new era, in which no other depot will say what is spent. */
    void keepOnly(Predicate<Segment.Id> needed) {
        held.keySet().stream().filter(needed.negate()).toList().forEach(this::free);
        spent.clear();
    }

    /** Without the letters, which their store counts. */
    long footprint() {
        return (long) Footprint.NAME * (held.size() + spent.size());
    }
}
