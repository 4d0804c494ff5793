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

    private final Slab slab;
    // Holds the one strand itself, or a map once there have been several.
    private int slot = Slab.NONE;
    // Survives hops, so that no number is ever used twice whatever the clocks do.
    private long issued;

    public Outbox(Image image, Slab slab) {
        this.slab = slab;
        image.queues().forEach((receiver, queue) -> queue.forEach(outgoing -> add(receiver, outgoing)));
        issued = image.issued();
    }

    public Image image() {
        Map<String, List<Outgoing>> queues = new LinkedHashMap<>();
        queues().forEach(strand -> queues.put(strand.receiver(), strand.copy()));
        return new Image(queues, issued);
    }

    public long issue(long micros) {
        issued = Math.max(issued + 1, micros);
        return issued;
    }

    public long issued() {
        return issued;
    }

    public ReceiverQueue add(String receiver, Outgoing outgoing) {
        ReceiverQueue strand = queueFor(receiver);
        if (strand == null) {
            strand = new ReceiverQueue(receiver);
            keep(strand);
        }
        strand.add(outgoing);
        return strand;
    }

    private void keep(ReceiverQueue strand) {
        if (slot == Slab.NONE) {
            slot = slab.put(strand);
            return;
        }
        if (slab.get(slot) instanceof ReceiverQueue lone) {
            slab.set(slot, new LinkedHashMap<>(Map.of(lone.receiver(), lone)));
        }
        several().put(strand.receiver(), strand);
    }

    @SuppressWarnings("unchecked")
    private Map<String, ReceiverQueue> several() {
        return (Map<String, ReceiverQueue>) slab.get(slot);
    }

    public @Nullable ReceiverQueue queueFor(String receiver) {
        if (slot == Slab.NONE) {
            return null;
        }
        if (slab.get(slot) instanceof ReceiverQueue lone) {
            return lone.receiver().equals(receiver) ? lone : null;
        }
        return several().get(receiver);
    }

    /** Brings that receiver's strand into the cache. The result means nothing. */
    public long peek(String receiver) {
        ReceiverQueue strand = queueFor(receiver);
        return strand == null ? 0 : strand.size();
    }

    public boolean isEmpty() {
        return slot == Slab.NONE;
    }

    /** Removes what the receiver has saved: everything up to {@code seq}. */
    public void settle(ReceiverQueue strand, long seq) {
        strand.removeThrough(seq);
        dropIfEmpty(strand);
    }

    /** Removes refused mail, from {@code seq} through the other number. Nothing if {@code seq} is not here. */
    public List<Outgoing> recall(ReceiverQueue strand, long seq, long through) {
        List<Outgoing> recalled = strand.remove(seq, through);
        dropIfEmpty(strand);
        return recalled;
    }

    private void dropIfEmpty(ReceiverQueue strand) {
        if (strand.size() > 0) {
            return;
        }
        if (slab.get(slot) instanceof ReceiverQueue || several().size() == 1) {
            discard();
        } else {
            several().remove(strand.receiver());
        }
    }

    /** Frees its share of the slab, when it is empty or its agent leaves. */
    public void discard() {
        slot = slab.release(slot);
    }

    /** No number at or below the mark will ever be sent to that receiver again. */
    public long mark(String receiver) {
        ReceiverQueue strand = queueFor(receiver);
        return strand == null ? issued : strand.seq(0) - 1;
    }

    public Collection<ReceiverQueue> queues() {
        if (slot == Slab.NONE) {
            return List.of();
        }
        return slab.get(slot) instanceof ReceiverQueue lone
                ? List.of(lone)
                : several().values();
    }

    public int size() {
        int size = 0;
        for (ReceiverQueue strand : queues()) {
            size += strand.size();
        }
        return size;
    }
}
