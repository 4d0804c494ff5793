package dev.hopmail.core.mail;

import static dev.hopmail.core.store.NameTables.ABSENT;

import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.store.NameTables;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * The last number saved from each recent sender. They travel with the mailbox, or a retry after a hop would act twice. A
 * view of its agent's {@link MailHeader}.
 */
public final class Lanes {
    /** Stands for no previous mail, and for an unknown lane. Real numbers are positive. */
    public static final long NONE = 0;

    public static final long UNVOUCHED = -1;

    private static final byte[] NO_NUMBER = new byte[Long.BYTES];
    private static final int USUAL_PACKED_BYTES = 24;

    /** What to do with arriving mail. */
    public enum Verdict {
        REPEAT,
        EARLY,
        DOUBT,
        NEXT
    }

    /** The lanes as they travel. */
    public record Image(
            PackedLanes last,
            long floor,
            long sweeps,
            @Since(3) Map<String, Long> barred) {}

    private final MailHeader agent;

    Lanes(MailHeader agent) {
        this.agent = agent;
    }

    /** Fills a new agent's. */
    public void restore(Image image) {
        In in = image.last().bytes().in();
        int count = in.readCount();
        agent.lanes = tables(agent).create(count, in.remaining());
        for (Name sender = new Name(); count > 0; count--) {
            advance(sender.set(in.array(), in.skipBytes(), in.position()), in.readLong());
        }
        agent.floor = image.floor();
        agent.sweeps = image.sweeps();
        agent.barred = image.barred().isEmpty() ? null : new TreeMap<>(image.barred());
    }

    /** A parcel's must be sorted, so that every member encodes it to the same bytes. */
    public Image image(boolean sorted) {
        Out out = new Out(USUAL_PACKED_BYTES * (size() + 1));
        out.writeInt(size());
        if (sorted) {
            for (int lane : tables(agent).sortedItems(agent.lanes)) {
                write(lane, out);
            }
        } else {
            for (int lane = tables(agent).first(agent.lanes);
                    lane != ABSENT;
                    lane = tables(agent).next(agent.lanes, lane)) {
                write(lane, out);
            }
        }
        PackedLanes last = new PackedLanes(new Slice(out.array(), 0, out.size()));
        return new Image(
                last, agent.floor, agent.sweeps, agent.barred == null ? Map.of() : new TreeMap<>(agent.barred));
    }

    private void write(int lane, Out out) {
        tables(agent).writeName(agent.lanes, lane, out);
        out.writeLong(lastOf(agent, lane));
    }

    private static NameTables tables(MailHeader agent) {
        return agent.store.tables;
    }

    private static long lastOf(MailHeader agent, int lane) {
        return tables(agent).number(agent.lanes, lane);
    }

    /**
     * Judges one transmission.
     *
     * @param prev the sender's previous unacknowledged number to this agent
     * @param vouched the count of sweeps with which the sender vouched for it
     */
    public Verdict judge(Name sender, long seq, long prev, long vouched) {
        return judge(agent, sender, seq, prev, vouched);
    }

    private static Verdict judge(MailHeader agent, Name sender, long seq, long prev, long vouched) {
        long saved = last(agent, sender);
        if (seq <= saved) {
            return Verdict.REPEAT;
        }
        if (prev > saved) {
            return Verdict.EARLY;
        }
        if (saved == NONE && seq <= agent.floor && vouched != agent.sweeps) {
            return Verdict.DOUBT;
        }
        return agent.barred != null && seq <= agent.barred.getOrDefault(sender.toString(), NONE)
                ? Verdict.DOUBT
                : Verdict.NEXT;
    }

    /** False only if no mail with that number can be in doubt, whatever its lane. */
    public boolean mayDoubt(long seq) {
        return seq <= agent.floor || agent.barred != null;
    }

    public Verdict judge(String sender, long seq, long prev, long vouched) {
        return judge(Name.of(sender), seq, prev, vouched);
    }

    /** Puts all of a sender's unsaved mail up to that number in doubt. Its sender never vouches for it, so it is never saved. */
    public void bar(String sender, long through) {
        long saved = last(sender);
        if (saved == NONE) {
            agent.floor = Math.max(agent.floor, through);
            agent.sweeps++;
        } else if (saved < through) {
            agent.barred = Objects.requireNonNullElseGet(agent.barred, TreeMap::new);
            agent.barred.merge(sender, through, Math::max);
        }
    }

    public void advance(Name sender, long seq) {
        advance(agent, sender, seq);
    }

    private static void advance(MailHeader agent, Name sender, long seq) {
        Invariant.check(seq > NONE, "a positive number");
        int lane = tables(agent).find(agent.lanes, sender);
        if (lane == ABSENT) {
            agent.lanes = tables(agent).put(agent.lanes, sender, NO_NUMBER, 0, Long.BYTES);
            agent.store.lanes++;
            lane = tables(agent).find(agent.lanes, sender);
        }
        tables(agent).setNumber(agent.lanes, lane, seq);
    }

    /** Forgets a lane if its sender has settled all of it, and says whether it did. */
    public boolean forget(Name sender, long mark) {
        return forget(agent, sender, mark);
    }

    private static boolean forget(MailHeader agent, Name sender, long mark) {
        int lane = tables(agent).find(agent.lanes, sender);
        if (lane == ABSENT || lastOf(agent, lane) > mark) {
            return false;
        }
        agent.floor = Math.max(agent.floor, lastOf(agent, lane));
        Long bar = agent.barred == null ? null : agent.barred.remove(sender.toString());
        if (bar != null) {
            agent.floor = Math.max(agent.floor, bar);
        }
        agent.lanes = tables(agent).remove(agent.lanes, lane);
        agent.store.lanes--;
        agent.sweeps++;
        return true;
    }

    /** Numbers are drawn from clocks, so a lane's last number tells how long it has been idle. It must change no lane. */
    public void forEachIdle(LongPredicate idle, Consumer<Name> action) {
        Name sender = new Name();
        for (int lane = tables(agent).first(agent.lanes);
                lane != ABSENT;
                lane = tables(agent).next(agent.lanes, lane)) {
            if (idle.test(lastOf(agent, lane))) {
                action.accept(tables(agent).name(agent.lanes, lane, sender));
            }
        }
    }

    public long last(Name sender) {
        return last(agent, sender);
    }

    private static long last(MailHeader agent, Name sender) {
        int lane = tables(agent).find(agent.lanes, sender);
        return lane == ABSENT ? NONE : lastOf(agent, lane);
    }

    public long last(String sender) {
        return last(Name.of(sender));
    }

    /** As {@link NameTables#foreseeSlot}. */
    public void foreseeSlot(int senderHash) {
        tables(agent).foreseeSlot(agent.lanes, senderHash);
    }

    /** As {@link NameTables#foreseeItem}. */
    public void foreseeLane(int senderHash) {
        tables(agent).foreseeItem(agent.lanes, senderHash);
    }

    /** As {@link NameTables#foreseeAll}. */
    public void foreseeAll() {
        tables(agent).foreseeAll(agent.lanes);
    }

    /** Frees its block, when its agent leaves. */
    public void discard() {
        agent.store.lanes -= size();
        agent.lanes = tables(agent).clear(agent.lanes);
    }

    /** As {@link NameTables#move}. */
    public void move() {
        agent.lanes = tables(agent).move(agent.lanes);
    }

    /** As {@link NameTables#usedBytes}. */
    public long usedBytes() {
        return tables(agent).usedBytes(agent.lanes);
    }

    /** Whether mail has ever come from another depot. */
    public boolean everUsed() {
        return agent.floor != 0 || size() > 0;
    }

    public long sweeps() {
        return agent.sweeps;
    }

    public int size() {
        return tables(agent).size(agent.lanes);
    }
}
