package dev.hopmail.core.mail;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.store.Slab;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An agent's committed sends that are not yet known to be saved, by receiver. */
public final class Outbox {
    /** One send. */
    public record Outgoing(Entry.Letter letter, @Nullable Spawn spawn) {}

    /** An outbox as it travels. */
    public record Image(
            Map<String, List<Outgoing>> queues,
            long issued,
            @Since(3) List<Recall> recalls) {}

    private final MailStore store;
    private final Slab slab;
    // Holds the one queue itself, or a map once there have been several.
    private int slot = Slab.NONE;
    // Survives hops, so that no number is ever used twice whatever the clocks do.
    private long issued;
    private long footprint;
    private int size;
    /** By receiver. They end when the outbox is next empty. */
    private Map<String, Recall> recalls = Map.of();

    public Outbox(Image image, MailStore store) {
        this.store = store;
        this.slab = store.slab;
        image.queues().forEach((receiver, waiting) -> waiting.forEach(outgoing -> add(receiver, outgoing)));
        issued = image.issued();
        image.recalls().forEach(this::keep);
    }

    public Image image() {
        Map<String, List<Outgoing>> queues = new LinkedHashMap<>();
        queues().forEach(queue -> queues.put(queue.receiver(), queue.copy()));
        return new Image(queues, issued, List.copyOf(recalls.values()));
    }

    public long issue(long micros) {
        issued = Math.max(issued + 1, micros);
        return issued;
    }

    public long issued() {
        return issued;
    }

    public ReceiverQueue add(String receiver, Outgoing outgoing) {
        ReceiverQueue queue = queueFor(receiver);
        if (queue == null) {
            queue = new ReceiverQueue(receiver);
            keep(queue);
        }
        count(queue, -1);
        queue.add(outgoing);
        count(queue, 1);
        return queue;
    }

    /** Takes a queue out of the counts before it changes, with a sign of -1, or puts it back. */
    private void count(ReceiverQueue queue, int sign) {
        count(sign * queue.size(), sign * queue.footprint());
    }

    private void count(int more, long moreFootprint) {
        size += more;
        footprint += moreFootprint;
        store.inOutboxes += more;
        store.queuesFootprint += moreFootprint;
    }

    private void keep(ReceiverQueue queue) {
        if (slot == Slab.NONE) {
            slot = slab.put(queue);
            return;
        }
        if (slab.get(slot) instanceof ReceiverQueue lone) {
            slab.set(slot, new LinkedHashMap<>(Map.of(lone.receiver(), lone)));
        }
        several().put(queue.receiver(), queue);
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

    /** The queue that holds the letter with that number. It looks at each, the oldest first. */
    public @Nullable ReceiverQueue queueWith(long seq) {
        if (slot == Slab.NONE) {
            return null;
        }
        if (slab.get(slot) instanceof ReceiverQueue lone) {
            return lone.indexOf(seq) >= 0 ? lone : null;
        }
        for (ReceiverQueue queue : several().values()) {
            if (queue.indexOf(seq) >= 0) {
                return queue;
            }
        }
        return null;
    }

    /** Brings its fields into the cache, since they may lie in two lines. The result means nothing. */
    public long peekHeader() {
        return issued + (hasRecalls() ? 1 : 0);
    }

    /** Brings a lone queue into the cache. The result means nothing. */
    public long peek() {
        return slot != Slab.NONE && slab.get(slot) instanceof ReceiverQueue lone ? lone.peek() : 0;
    }

    /** False only if no queue is {@link ReceiverQueue#backlogged}. */
    public boolean mayBeBacklogged() {
        return size >= ReceiverQueue.BACKLOG_MESSAGES || footprint >= ReceiverQueue.BACKLOG_BYTES;
    }

    public boolean isEmpty() {
        return slot == Slab.NONE;
    }

    /** Removes what the receiver has saved: everything up to {@code seq}. */
    public void settle(ReceiverQueue queue, long seq) {
        count(queue, -1);
        queue.removeThrough(seq);
        count(queue, 1);
        dropIfEmpty(queue);
    }

    /** Removes refused mail, from {@code seq} through the other number. Nothing if {@code seq} is not here. */
    public List<Outgoing> recall(ReceiverQueue queue, long seq, long through) {
        count(queue, -1);
        List<Outgoing> recalled = queue.remove(seq, through);
        count(queue, 1);
        dropIfEmpty(queue);
        return recalled;
    }

    private void dropIfEmpty(ReceiverQueue queue) {
        if (queue.size() > 0) {
            return;
        }
        if (slab.get(slot) instanceof ReceiverQueue || several().size() == 1) {
            discard();
        } else {
            several().remove(queue.receiver());
        }
    }

    /** Frees its share of the slab, when it is empty or its agent leaves. */
    public void discard() {
        slot = slab.release(slot);
        count(-size, -footprint);
        if (hasRecalls()) {
            recalls = Map.of();
        }
    }

    /** Marks all that waits now for that receiver, or for any if it is empty. */
    public void orderRecall(String receiver, boolean discard) {
        if (receiver.isEmpty()) {
            recalls = Map.of();
        }
        keep(new Recall(receiver, issued, discard));
    }

    private void keep(Recall order) {
        recalls = recalls.isEmpty() ? new TreeMap<>() : recalls;
        recalls.put(order.receiver(), order);
    }

    public boolean hasRecalls() {
        return !recalls.isEmpty();
    }

    /** The latest order that covers that message, if any. */
    public @Nullable Recall recallOf(ReceiverQueue queue, long seq) {
        Recall order = recalls.getOrDefault(queue.receiver(), recalls.get(""));
        return order != null && seq <= order.through() ? order : null;
    }

    public long footprint() {
        return footprint;
    }

    /** No number at or below the mark will ever be sent to that receiver again. */
    public long mark(String receiver) {
        ReceiverQueue queue = queueFor(receiver);
        return queue == null ? issued : queue.seq(0) - 1;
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
        return size;
    }
}
