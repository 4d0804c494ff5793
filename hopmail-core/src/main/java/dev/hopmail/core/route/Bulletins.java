package dev.hopmail.core.route;

import dev.hopmail.core.group.GroupContext;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2LongHashMap;

/**
 * Tells the other depots who has landed here. An agent gets far more messages than it makes hops, so telling is cheaper
 * than searching. These are only {@link Hints}: losing one costs a detour.
 */
public final class Bulletins {
    private static final int ARRIVAL_BYTES = 2 * Long.BYTES;
    /** Bounds the frames that a leader sends, however large the fleet. */
    private static final int DEPOTS_PER_TICK = 20;
    /** A depot hears of so many at most in each turn, so a drain's excess is dropped. */
    private static final int KEPT = 256;

    private final GroupContext<?> context;
    private final long[] keys = new long[KEPT];
    private final long[] incarnations = new long[KEPT];
    /** How many arrivals each depot has been told of, or has missed. */
    private final Long2LongHashMap told = new Long2LongHashMap(0);

    private long arrivals;
    private int turn;

    public Bulletins(GroupContext<?> context) {
        this.context = context;
    }

    /** Takes the agent's {@link Hints#key}. */
    public void landed(long key, long incarnation) {
        int slot = (int) (arrivals++ % KEPT);
        keys[slot] = key;
        incarnations[slot] = incarnation;
    }

    public void tick() {
        List<Integer> depots = context.topology().depots();
        for (int left = Math.min(DEPOTS_PER_TICK, depots.size()); left > 0; left--) {
            turn = (turn + 1) % depots.size();
            tell(depots.get(turn));
        }
    }

    private void tell(int depot) {
        long from = Math.max(told.get(depot), arrivals - KEPT);
        if (from == arrivals || depot == context.group() || !context.connected(depot)) {
            return;
        }
        ByteBuffer news = ByteBuffer.allocate((int) (arrivals - from) * ARRIVAL_BYTES);
        for (long arrival = from; arrival < arrivals; arrival++) {
            int slot = (int) (arrival % KEPT);
            news.putLong(keys[slot]).putLong(incarnations[slot]);
        }
        told.put(depot, arrivals);
        context.send(depot, new RouteFrame.Bulletin(news.array()));
    }

    /** Also gives {@code landed} each agent's key. */
    public static void read(int depot, RouteFrame.Bulletin bulletin, Hints hints, LongConsumer landed) {
        for (ByteBuffer news = ByteBuffer.wrap(bulletin.arrivals()); news.remaining() >= ARRIVAL_BYTES; ) {
            long key = news.getLong();
            hints.learn(key, depot, news.getLong());
            landed.accept(key);
        }
    }
}
