package dev.hopmail.core.mail;

import dev.hopmail.core.store.Slab;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An agent's committed sends that are not yet known to be saved, by receiver. */
public final class Outbox {
    /** One send. */
    public record Outgoing(Entry.Letter letter, @Nullable Spawn spawn) {}

    /** An outbox as it travels. */
    public record Image(Map<String, List<Outgoing>> queues, long issued) {}

    private final Slab<Map<String, Strand>> slab;
    private int slot = Slab.NONE;
    // Survives hops, so that no number is ever used twice whatever the clocks do.
    private long issued;

    public Outbox(Image image, Slab<Map<String, Strand>> slab) {
        this.slab = slab;
        image.queues().forEach((receiver, queue) -> queue.forEach(outgoing -> add(receiver, outgoing)));
        issued = image.issued();
    }

    public Image image() {
        Map<String, List<Outgoing>> queues = new LinkedHashMap<>();
        strands().forEach(strand -> queues.put(strand.receiver(), strand.copy()));
        return new Image(queues, issued);
    }

    public long issue(long micros) {
        issued = Math.max(issued + 1, micros);
        return issued;
    }

    public long issued() {
        return issued;
    }

    public Strand add(String receiver, Outgoing outgoing) {
        if (slot == Slab.NONE) {
            slot = slab.put(new LinkedHashMap<>(2));
        }
        Strand strand = slab.get(slot).computeIfAbsent(receiver, Strand::new);
        strand.add(outgoing);
        return strand;
    }

    public @Nullable Strand strand(String receiver) {
        return slot == Slab.NONE ? null : slab.get(slot).get(receiver);
    }

    /** Removes what the receiver has saved: everything up to {@code seq}. */
    public void settle(Strand strand, long seq) {
        strand.removeThrough(seq);
        dropIfEmpty(strand);
    }

    /** Removes refused mail and all behind it, which can never be saved without it. Nothing if it is not here. */
    public List<Outgoing> recall(Strand strand, long seq) {
        List<Outgoing> recalled = strand.removeFrom(seq);
        dropIfEmpty(strand);
        return recalled;
    }

    private void dropIfEmpty(Strand strand) {
        if (strand.size() == 0) {
            Map<String, Strand> strands = slab.get(slot);
            strands.remove(strand.receiver());
            if (strands.isEmpty()) {
                discard();
            }
        }
    }

    /** Frees its share of the slab, when it is empty or its agent leaves. */
    public void discard() {
        slot = slab.release(slot);
    }

    /** No number at or below the mark will ever be sent to that receiver again. */
    public long mark(String receiver) {
        Strand strand = strand(receiver);
        return strand == null ? issued : strand.seq(0) - 1;
    }

    public Collection<Strand> strands() {
        return slot == Slab.NONE ? List.of() : slab.get(slot).values();
    }

    public int size() {
        int size = 0;
        for (Strand strand : strands()) {
            size += strand.size();
        }
        return size;
    }
}
