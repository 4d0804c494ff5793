package dev.hopmail.core.host;

import dev.hopmail.api.Limits;
import dev.hopmail.core.uplink.Crash;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Notes whose handlers and attempts are running, in flat memory. No Java code runs as a process crashes, but that memory
 * can still be saved, for the next process to {@link #read}. Thread-safe.
 */
public final class BlackBox {
    /** For handlers, and as many again for attempts. */
    private static final int SLOTS = 256;

    private static final int SLOT_BYTES = 1 << 10;
    public static final int BYTES = 2 * SLOTS * SLOT_BYTES;

    static final int UNNOTED = -1;
    /** An outside sender's name has an {@code @} before it. */
    private static final int MOST_CHARS = Limits.NAME_CHARS + 1;

    // A slot's fields.
    private static final int IN_USE = 0;
    private static final int KIND = 1;
    private static final int SINGLED_OUT = 2;
    private static final int SHARE = 3;
    private static final int BOOT = 8;
    private static final int SEQ = 16;
    private static final int CANARY = 24;
    private static final int MICROS = 32;
    private static final int AGENT = 40;
    private static final int KEY = AGENT + Character.BYTES * (1 + MOST_CHARS);

    /** What {@link TimeShares} has measured of a running handler's agent. */
    enum Share {
        UNMEASURED,
        /** A crash with another cause could well have come in one of its turns. */
        LARGE,
        SMALL
    }

    private final ByteBuffer memory;
    private final List<HostFrame.Crashed> lastCrash;
    private final AtomicIntegerArray taken = new AtomicIntegerArray(2 * SLOTS);
    private final int slots;

    /** With less memory than {@link #BYTES} it notes fewer. {@code lastCrash} is what the process before left. */
    public BlackBox(ByteBuffer memory, List<HostFrame.Crashed> lastCrash) {
        this.memory = memory;
        this.lastCrash = lastCrash;
        this.slots = slotsIn(memory);
    }

    /** For a host that has nowhere to save it. */
    public static BlackBox none() {
        return new BlackBox(ByteBuffer.allocate(0), List.of());
    }

    private static int slotsIn(ByteBuffer memory) {
        return Math.min(memory.capacity(), BYTES) / SLOT_BYTES;
    }

    List<HostFrame.Crashed> lastCrash() {
        return lastCrash;
    }

    /** Gives what to pass to {@link #ended}. */
    int handlerBegins(long boot, long micros, String agent, Input input, boolean singledOut, long canary) {
        int at = take(0);
        if (at != UNNOTED) {
            memory.put(at + KIND, (byte) input.kind().ordinal())
                    .put(at + SINGLED_OUT, (byte) (singledOut ? 1 : 0))
                    .put(at + SHARE, (byte) 0)
                    .putLong(at + SEQ, input.seq())
                    .putLong(at + CANARY, canary);
            putText(at + KEY, input.key());
            publish(at, boot, micros, agent);
        }
        return at;
    }

    /** Gives what to pass to {@link #ended}. */
    int attemptBegins(long boot, long micros, String agent) {
        int at = take(1);
        if (at != UNNOTED) {
            publish(at, boot, micros, agent);
        }
        return at;
    }

    /** For a handler that has begun and not ended. */
    void note(int at, Share share) {
        if (at != UNNOTED) {
            memory.put(at + SHARE, (byte) share.ordinal());
        }
    }

    void ended(int at) {
        if (at != UNNOTED) {
            memory.put(at + IN_USE, (byte) 0);
            taken.setRelease(at / SLOT_BYTES, 0);
        }
    }

    /** Handlers have the even slots and attempts the odd ones, so that neither crowds the other out. */
    private int take(int first) {
        for (int slot = first; slot < slots; slot += 2) {
            if (taken.get(slot) == 0 && taken.compareAndSet(slot, 0, 1)) {
                return slot * SLOT_BYTES;
            }
        }
        return UNNOTED;
    }

    private void publish(int at, long boot, long micros, String agent) {
        putText(at + AGENT, agent);
        memory.putLong(at + BOOT, boot).putLong(at + MICROS, micros).put(at + IN_USE, (byte) 1);
    }

    private void putText(int at, String text) {
        int length = Math.min(text.length(), MOST_CHARS);
        memory.putChar(at, (char) length);
        for (int i = 0; i < length; i++) {
            memory.putChar(at + Character.BYTES * (1 + i), text.charAt(i));
        }
    }

    private static String text(ByteBuffer saved, int at) {
        int length = Math.min(saved.getChar(at), MOST_CHARS);
        return saved.slice(at + Character.BYTES, Character.BYTES * length)
                .asCharBuffer()
                .toString();
    }

    /** A report for each agent that was at work when that memory was saved. */
    public static List<HostFrame.Crashed> read(ByteBuffer saved) {
        Map<String, Integer> handlers = new TreeMap<>();
        Set<String> attempts = new TreeSet<>();
        Map<String, Long> lastBegun = new TreeMap<>();
        long noted = 0;
        for (int slot = 0; slot < slotsIn(saved); slot++) {
            int at = slot * SLOT_BYTES;
            if (saved.get(at + IN_USE) == 1) {
                noted = saved.getLong(at + BOOT);
                lastBegun.merge(text(saved, at + AGENT), saved.getLong(at + MICROS), Math::max);
                if (slot % 2 == 0) {
                    handlers.put(text(saved, at + AGENT), at);
                } else {
                    attempts.add(text(saved, at + AGENT));
                }
            }
        }
        long boot = noted;
        return lastBegun.entrySet().stream()
                .map(begun -> {
                    String agent = begun.getKey();
                    Integer at = handlers.get(agent);
                    boolean attempt = attempts.contains(agent);
                    Share share = at == null ? Share.UNMEASURED : share(saved, at);
                    boolean othersAttempt = attempts.size() > (attempt ? 1 : 0) && share != Share.SMALL;
                    return new HostFrame.Crashed(
                            agent,
                            new Crash(
                                    boot,
                                    begun.getValue(),
                                    at == null ? null : input(saved, at),
                                    handlers.size() > (at == null ? 0 : 1) || share == Share.LARGE,
                                    at != null && saved.get(at + SINGLED_OUT) == 1,
                                    attempt,
                                    othersAttempt,
                                    at == null ? 0 : saved.getLong(at + CANARY)));
                })
                .toList();
    }

    private static Share share(ByteBuffer saved, int at) {
        Share[] shares = Share.values();
        return shares[Math.floorMod(saved.get(at + SHARE), shares.length)];
    }

    private static Input input(ByteBuffer saved, int at) {
        Input.Kind[] kinds = Input.Kind.values();
        return new Input(
                kinds[Math.floorMod(saved.get(at + KIND), kinds.length)],
                text(saved, at + KEY),
                saved.getLong(at + SEQ));
    }
}
