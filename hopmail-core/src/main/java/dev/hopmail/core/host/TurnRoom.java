package dev.hopmail.core.host;

import dev.hopmail.api.Limits;
import dev.hopmail.core.node.BytePool;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.Input;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a host's heavy turns within the heap that its agents leave. Nobody knows a turn's size before it has run, so it claims
 * room as it grows, and is abandoned if there is none. Its next run waits in line for twice as much before it starts. A
 * handler never waits here, since it would keep its own memory and locks meanwhile.
 *
 * <p>Only {@link #grow} is for handlers' threads.
 */
final class TurnRoom {
    /** A turn needs no room up to this size or weight. It is then sure to be light, and to hold up none in line. */
    static final int FREE_BYTES = 60 << 10;

    static final int STEP_BYTES = 64 << 10;

    // In the state, and in a buffer that is copied to one half as large again when it grows.
    private static final int COPIES = 4;
    private static final long FORGET_NANOS = 600_000_000_000L;

    /** Until that input has had its turn, each job of its agent starts with room for so many bytes. */
    private record Refusal(Input input, long bytes, long nanos) {}

    private record Waiter(Job job, long bytes) {}

    private final Env env;
    private final Handlers handlers;
    private final BytePool pool;
    private final BytePool.Account account;
    private final AgentLoader loader;
    private final LongSupplier finishedBytes;
    // By name, which outlasts a reload.
    private final Map<String, Refusal> refusals = new HashMap<>();
    private long heapBytes;

    // Guarded by this room. Turns are counted by their own bytes, and not their copies'.
    private final SequencedMap<Guest, Waiter> line = new LinkedHashMap<>();
    private long claimed;
    private long finished;

    /** {@code finishedBytes} gives the heavy turns that may not have left. */
    TurnRoom(Env env, Handlers handlers, BytePool pool, AgentLoader loader, LongSupplier finishedBytes) {
        this.env = env;
        this.handlers = handlers;
        this.pool = pool;
        this.account = pool.account("turns");
        this.loader = loader;
        this.finishedBytes = finishedBytes;
    }

    /** The largest turn that fits when there is no other. A sixteenth of the heap is left for mail and readings. */
    private long capacity(long agentsBytes) {
        return Math.max(0, pool.capacity() - handlers.heapBytes() / 16 - agentsBytes) / COPIES;
    }

    /** Loads end, so they only delay a turn. */
    private long capacityAlone() {
        return capacity(loader.guestsBytes());
    }

    private long capacityForNewTurns() {
        return capacity(loader.usedBytes() + loader.awaitedBytes());
    }

    /** Brings the pool up to date with the heavy turns that may not have left. */
    synchronized void countFinished() {
        long now = finishedBytes.getAsLong();
        if (now != finished) {
            account.add(COPIES * (now - finished));
            finished = now;
        }
    }

    /** Whether that guest's turns should keep the means to be undone, since there may be no room to load it again. */
    boolean dearToReload(Guest guest) {
        return guest.heapBytes > heapBytes / 64;
    }

    /** Says whether the job may start now. Otherwise {@link #next} gives it later. */
    boolean admit(Job job) {
        Guest guest = job.guest;
        Refusal refusal = refusals.isEmpty() ? null : refusals.get(guest.name);
        long likely = TurnWindow.isHeavy(guest.lastWeight) ? guest.lastWeight + STEP_BYTES : 0;
        long bytes = refusal == null ? likely : Math.max(likely, refusal.bytes());
        return bytes == 0 || join(new Waiter(job, bytes));
    }

    private synchronized boolean join(Waiter waiter) {
        boolean now = line.isEmpty() && reserve(waiter);
        if (!now) {
            line.put(waiter.job().guest, waiter);
        }
        return now;
    }

    /** Called in each burst. Gives the first job in line if it has room now. */
    synchronized @Nullable Job next() {
        heapBytes = handlers.heapBytes();
        countFinished();
        return !line.isEmpty() && reserve(line.firstEntry().getValue())
                ? line.pollFirstEntry().getValue().job()
                : null;
    }

    /** One that wants more than there is starts when it can have it all, since its turn may yet be smaller. */
    private boolean reserve(Waiter waiter) {
        countFinished();
        long bytes = Math.min(waiter.bytes(), capacityAlone());
        boolean fits = claimed + finished + bytes <= capacityForNewTurns();
        if (fits) {
            waiter.job().expected = true;
            setClaim(waiter.job(), bytes);
        }
        return fits;
    }

    /** Says whether the job's turn may grow to that size. One that was not expected does not pass those in line. */
    synchronized boolean grow(Job job, long bytes) {
        if (bytes <= job.claim) {
            return true;
        }
        long capacity = job.expected ? capacity(loader.usedBytes()) : capacityForNewTurns();
        boolean fits = (job.expected || line.isEmpty()) && claimed - job.claim + finished + bytes <= capacity;
        if (fits) {
            setClaim(job, bytes);
        }
        return fits;
    }

    private void setClaim(Job job, long bytes) {
        account.add(COPIES * (bytes - job.claim));
        claimed += bytes - job.claim;
        job.claim = bytes;
    }

    /** Notes that a turn could not grow to that size, and says whether it could have if it had been alone. */
    boolean refused(Guest guest, Input input, long bytes) {
        Refusal earlier = refusals.getOrDefault(guest.name, new Refusal(input, 0, 0));
        long next = Math.max(earlier.bytes(), Math.min(2 * bytes, Limits.TURN_BYTES));
        refusals.put(guest.name, new Refusal(earlier.input(), next, env.nanos()));
        return bytes <= capacityAlone();
    }

    void turned(Guest guest, Input input) {
        Refusal refusal = refusals.isEmpty() ? null : refusals.get(guest.name);
        if (refusal != null && refusal.input().equals(input)) {
            refusals.remove(guest.name);
        }
    }

    /** Once its thread has left it or it will never start, its turns have been handed over and its guest measured. */
    void release(Job job) {
        if (job.claim != 0) {
            synchronized (this) {
                countFinished();
                setClaim(job, 0);
            }
        }
    }

    synchronized void dropped(Guest guest) {
        line.remove(guest);
    }

    /** Called now and then, for agents that have left. */
    void forgetOldRefusals() {
        refusals.values().removeIf(refusal -> env.nanos() - refusal.nanos() > FORGET_NANOS);
    }
}
