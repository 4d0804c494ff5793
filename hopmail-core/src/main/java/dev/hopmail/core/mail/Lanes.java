package dev.hopmail.core.mail;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.store.NameTable;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The last number saved from each recent sender. They travel with the mailbox, or a retry after a hop would act twice. */
public final class Lanes {
    /** Stands for no previous mail, and for an unknown lane. Real numbers are positive. */
    public static final long NONE = NameTable.ABSENT;

    public static final long UNVOUCHED = -1;

    /** What to do with arriving mail. */
    public enum Verdict {
        REPEAT,
        EARLY,
        DOUBT,
        NEXT
    }

    /** The lanes as they travel. */
    public record Image(
            Map<String, Long> last,
            long floor,
            long sweeps,
            @Since(3) Map<String, Long> barred) {}

    private final MailStore store;
    private final NameTable last;
    // At least the last number of every forgotten lane. Unknown mail at or below it may be a repeat.
    private long floor;
    // Rises whenever a lane is forgotten, which voids every earlier vouching.
    private long sweeps;
    // For a known lane, the number up to which its sender has recalled what is unsaved.
    private Map<String, Long> barred = Map.of();

    public Lanes(Image image, MailStore store) {
        this.store = store;
        last = new NameTable(image.last().size());
        image.last().forEach(last::put);
        store.lanes += last.size();
        floor = image.floor();
        sweeps = image.sweeps();
        if (!image.barred().isEmpty()) {
            barred = new TreeMap<>(image.barred());
        }
    }

    /**
     * For lanes that will not change again. Sorted, so that every member encodes a parcel to the same bytes, but only if
     * it comes to that: usually the leader alone does.
     */
    public Image frozenImage() {
        return new Image(last.asSortedMap(), floor, sweeps, barred);
    }

    /** Cheaper than an image, but in no order, and only good until the next change. */
    public Image view() {
        return new Image(last.asMap(), floor, sweeps, barred);
    }

    /**
     * Judges one transmission.
     *
     * @param prev the sender's previous unacknowledged number to this agent
     * @param vouched the count of sweeps with which the sender vouched for it
     */
    public Verdict judge(String sender, long seq, long prev, long vouched) {
        long saved = last(sender);
        if (seq <= saved) {
            return Verdict.REPEAT;
        }
        if (prev > saved) {
            return Verdict.EARLY;
        }
        if (saved == NONE && seq <= floor && vouched != sweeps) {
            return Verdict.DOUBT;
        }
        return !barred.isEmpty() && seq <= barred.getOrDefault(sender, NONE) ? Verdict.DOUBT : Verdict.NEXT;
    }

    /** Puts all of a sender's unsaved mail up to that number in doubt. Its sender never vouches for it, so it is never saved. */
    public void bar(String sender, long through) {
        long saved = last(sender);
        if (saved == NONE) {
            floor = Math.max(floor, through);
            sweeps++;
        } else if (saved < through) {
            barred = barred.isEmpty() ? new TreeMap<>() : barred;
            barred.merge(sender, through, Math::max);
        }
    }

    public void advance(String sender, long seq) {
        int before = last.size();
        last.put(sender, seq);
        store.lanes += last.size() - before;
    }

    /** Forgets a lane if its sender has settled all of it, and says whether it did. */
    public boolean forget(String sender, long mark) {
        long saved = last(sender);
        if (saved == NONE || saved > mark) {
            return false;
        }
        last.remove(sender);
        store.lanes--;
        floor = Math.max(floor, saved);
        if (barred.containsKey(sender)) {
            floor = Math.max(floor, barred.remove(sender));
        }
        sweeps++;
        return true;
    }

    /** Numbers are drawn from clocks, so a lane's last number tells how long it has been idle. */
    public void forEachIdle(long sinceMicros, Consumer<String> action) {
        last.forEach(seq -> seq < sinceMicros, (sender, _) -> action.accept(sender));
    }

    public long last(String sender) {
        return last.get(sender);
    }

    /** As {@link NameTable#peekSlot}. */
    public long peekSlot(int senderHash) {
        return last.peekSlot(senderHash);
    }

    /** As {@link NameTable#peekEntry}. */
    public long peekEntry(int senderHash) {
        return last.peekEntry(senderHash);
    }

    /** Takes its lanes out of the totals, when its agent leaves. A parcel may still read them. */
    public void discard() {
        store.lanes -= last.size();
    }

    public long sweeps() {
        return sweeps;
    }

    public int size() {
        return last.size();
    }
}
