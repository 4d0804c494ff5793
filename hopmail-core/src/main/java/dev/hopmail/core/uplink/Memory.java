package dev.hopmail.core.uplink;

import dev.hopmail.api.Payload;
import dev.hopmail.api.StateMap;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.CodedBy;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.step.WaitNames;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An agent's values and timers. This is a host's copy. Its depot's is {@code StoredMemory}. */
public final class Memory implements MemorySizes {
    /** Values and timers as they travel. */
    @CodedBy(Image.Coder.class)
    public interface Image {
        Image EMPTY = new Parts(Map.of(), List.of());

        /** The values are borrowed. */
        Parts parts();

        /** Writes what its {@link #parts} would, in any order. */
        void writeTo(Out out);

        /** Borrows what it reads. */
        final class Coder extends Codec<Image> {
            @Override
            public void write(Out out, Image image) {
                image.writeTo(out);
            }

            @Override
            public Image read(In in) {
                return Codec.of(Parts.class).read(in);
            }
        }
    }

    /** An image whose declaration gives the format. */
    public record Parts(Map<String, Slice> values, List<Action.SetTimer> timers) implements Image {
        @Override
        public Parts parts() {
            return this;
        }

        @Override
        public void writeTo(Out out) {
            Codec.of(Parts.class).write(out, this);
        }
    }

    /** A timer has a name, a slot, a payload, a cause, and entries in a map and a tree. */
    static final int TIMER_ITEMS = 3;

    private static final long UNSET = 0;
    // Up to this many, looking through them all is cheaper than keeping them sorted.
    private static final int FEW_TIMERS = 16;
    private static final Comparator<Slot> BY_DUE =
            Comparator.<Slot>comparingLong(slot -> slot.dueMicros).thenComparing(slot -> slot.name);

    // Changed in place, like a value of unchanged size: a new object would be one more for the collector to promote.
    private static final class Slot {
        final String name;
        final boolean limitsWait;
        long dueMicros;
        Payload payload = Payload.EMPTY;

        @Nullable
        String cause;

        Slot(String name) {
            this.name = name;
            this.limitsWait = WaitNames.isWait(name);
        }

        Action.SetTimer timer() {
            return new Action.SetTimer(name, dueMicros, payload, cause);
        }
    }

    // Most agents have few keys. The first two are kept here, three cache misses nearer than those in the map.
    private @Nullable String firstKey;
    private byte @Nullable [] firstValue;
    private @Nullable String secondKey;
    private byte @Nullable [] secondValue;
    private Map<String, byte[]> otherValues = Map.of();
    // The entries of each state map, by its name. Null until a handler has asked.
    private @Nullable Map<String, Integer> mapSizes;
    private final Map<String, Slot> timers = new HashMap<>(2);
    // The last timer to end stays in the map, unset, since it is usually set again at once. Until one has, the first
    // set.
    private @Nullable Slot latest;
    // The timers that are set, from when there are more than a few until there are none.
    private @Nullable TreeSet<Slot> sortedTimers;
    private int timerCount;
    private int waitTimerCount;
    private long bytes;

    public Memory(Image image) {
        image.parts().values().forEach((key, value) -> put(key, value.toBytes()));
        image.parts().timers().forEach(this::set);
    }

    /** What a value or a timer counts toward the limit on state. */
    public static long size(String key, byte @Nullable [] value) {
        return value == null ? 0 : size(key.length(), value.length);
    }

    public static long size(String timer, Payload payload, @Nullable String cause) {
        return size(timer, payload.bytes()) + (cause == null ? 0 : cause.length());
    }

    public static long size(int keyChars, int bytes) {
        return keyChars + 8L + bytes;
    }

    @Override
    public long valueSize(String key) {
        return size(key, value(key));
    }

    @Override
    public long timerSize(String name) {
        Action.SetTimer timer = timer(name);
        return timer == null ? 0 : timer.size();
    }

    /** Applies an action on values or timers. */
    public void apply(Action action) {
        switch (action) {
            case Action.Put(String key, byte[] value) -> put(key, value, 0, value.length);
            case Action.Patch(String key, int offset, byte[] patch) -> patch(key, offset, patch, 0, patch.length);
            case Action.Remove(String key) -> put(key, null);
            case Action.SetTimer timer -> set(timer);
            case Action.CancelTimer(String name) -> cancel(name);
            default -> throw new IllegalArgumentException("changes no memory: " + action);
        }
    }

    /** Sets a value to a copy of that range. */
    public void put(String key, byte[] source, int from, int length) {
        byte[] old = value(key);
        if (old != null && old.length == length) {
            System.arraycopy(source, from, old, 0, length);
        } else {
            put(key, Arrays.copyOfRange(source, from, from + length));
        }
    }

    /** Copies that range into a value. */
    public void patch(String key, int offset, byte[] source, int from, int length) {
        byte[] value = value(key);
        // The depot ignores a range outside the value, and the two copies must agree.
        if (value != null && offset >= 0 && offset <= value.length - length) {
            System.arraycopy(source, from, value, offset, length);
        }
    }

    /** About how many values would take as much heap as its values and timers, apart from their bytes. */
    public int items() {
        return otherValues.size() + TIMER_ITEMS * timerCount;
    }

    /** Brings its fields into the cache. The result means nothing. */
    public long peekHeader() {
        return bytes + (latest == null ? 0 : 1);
    }

    /** Brings the first values into the cache, as far in as that offset. The result means nothing. */
    public long peek(int offset) {
        return peek(firstValue, offset) + peek(secondValue, offset);
    }

    private static long peek(byte @Nullable [] value, int offset) {
        return value == null || value.length == 0 ? 0 : value[Math.min(offset, value.length - 1)];
    }

    /** The same for the timer that is likeliest to fire. */
    public long peekTimer() {
        return latest == null ? 0 : latest.dueMicros + latest.payload.bytes().length;
    }

    public byte @Nullable [] value(String key) {
        return key.equals(firstKey) ? firstValue : key.equals(secondKey) ? secondValue : otherValues.get(key);
    }

    /** Sets a value to that very array, or removes it. */
    public void put(String key, byte @Nullable [] value) {
        byte[] old = value(key);
        bytes += size(key, value) - size(key, old);
        if (mapSizes != null && (old == null) != (value == null)) {
            countEntry(mapSizes, key, old == null ? 1 : -1);
        }
        // Agents of a type mostly use the same keys, and one shared copy of each stays in the processor's cache.
        if (key.equals(firstKey) || (old == null && firstKey == null)) {
            firstKey = value == null ? null : key.intern();
            firstValue = value;
        } else if (key.equals(secondKey) || (old == null && secondKey == null)) {
            secondKey = value == null ? null : key.intern();
            secondValue = value;
        } else {
            otherValues = otherValues.isEmpty() ? new HashMap<>() : otherValues;
            otherValues.compute(key, (_, _) -> value);
        }
    }

    /** How many entries the {@link StateMap} of that name has. */
    public int mapSize(String name) {
        if (mapSizes == null) {
            Map<String, Integer> sizes = new HashMap<>();
            keys().forEach(key -> countEntry(sizes, key, 1));
            mapSizes = sizes;
        }
        return mapSizes.getOrDefault(name, 0);
    }

    private static void countEntry(Map<String, Integer> sizes, String key, int change) {
        int end = key.indexOf(StateMap.SEPARATOR);
        if (end > 0) {
            sizes.merge(key.substring(0, end), change, (size, more) -> size + more == 0 ? null : size + more);
        }
    }

    /** In any order. */
    public List<String> keys() {
        return Stream.concat(Stream.of(firstKey, secondKey).filter(Objects::nonNull), otherValues.keySet().stream())
                .toList();
    }

    /** In any order. */
    public List<String> timerNames() {
        return timers.values().stream()
                .filter(slot -> slot.dueMicros != UNSET)
                .map(slot -> slot.name)
                .toList();
    }

    private void set(Action.SetTimer timer) {
        setTimer(timer.name(), timer.dueMicros(), timer.payload(), timer.cause());
    }

    public void setTimer(String name, long dueMicros, Payload payload, @Nullable String cause) {
        cancel(name);
        Slot slot = slot(name);
        if (slot == null) {
            slot = new Slot(timers.isEmpty() ? name.intern() : name);
            timers.put(slot.name, slot);
        }
        slot.dueMicros = Math.max(1, dueMicros);
        if (!slot.payload.equals(payload)) {
            slot.payload = payload;
        }
        if (!Objects.equals(slot.cause, cause)) {
            slot.cause = cause;
        }
        if (latest == null) {
            latest = slot;
        }
        if (sortedTimers != null) {
            sortedTimers.add(slot);
        }
        timerCount++;
        waitTimerCount += slot.limitsWait ? 1 : 0;
        bytes += size(slot.name, payload, cause);
    }

    private @Nullable Slot slot(String name) {
        return latest != null && latest.name.equals(name) ? latest : timers.get(name);
    }

    public void cancel(String name) {
        Slot slot = slot(name);
        if (slot == null || slot.dueMicros == UNSET) {
            return;
        }
        if (sortedTimers != null && sortedTimers.remove(slot) && sortedTimers.isEmpty()) {
            sortedTimers = null;
        }
        slot.dueMicros = UNSET;
        timerCount--;
        waitTimerCount -= slot.limitsWait ? 1 : 0;
        bytes -= size(name, slot.payload, slot.cause);
        if (slot != latest) {
            if (latest != null && latest.dueMicros == UNSET) {
                timers.remove(latest.name);
            }
            latest = slot;
        }
    }

    public void clear() {
        cancelAll();
        firstKey = null;
        firstValue = null;
        secondKey = null;
        secondValue = null;
        otherValues = Map.of();
        mapSizes = null;
        bytes = 0;
    }

    public void cancelAll() {
        List.copyOf(timers.keySet()).forEach(this::cancel);
    }

    public Action.@Nullable SetTimer timer(String name) {
        Slot slot = slot(name);
        return slot == null || slot.dueMicros == UNSET ? null : slot.timer();
    }

    /** The timer that falls due first, or null. */
    public Action.@Nullable SetTimer nextTimer() {
        if (timerCount == 1 && latest != null && latest.dueMicros != UNSET) {
            return latest.timer();
        }
        if (sortedTimers == null && timerCount > FEW_TIMERS) {
            sortedTimers = new TreeSet<>(BY_DUE);
            timers.values().stream().filter(slot -> slot.dueMicros != UNSET).forEach(sortedTimers::add);
        }
        if (sortedTimers != null) {
            return sortedTimers.first().timer();
        }
        Slot next = null;
        for (Slot slot : timers.values()) {
            if (slot.dueMicros != UNSET && (next == null || slot.dueMicros < next.dueMicros)) {
                next = slot;
            }
        }
        return next == null ? null : next.timer();
    }

    @Override
    public int timerCount() {
        return timerCount;
    }

    /** How many of its timers are the time limits of waits. */
    public int waitTimerCount() {
        return waitTimerCount;
    }

    /** All values, by key. The arrays are shared. */
    public SortedMap<String, byte[]> values() {
        SortedMap<String, byte[]> all = new TreeMap<>(otherValues);
        if (firstKey != null && firstValue != null) {
            all.put(firstKey, firstValue);
        }
        if (secondKey != null && secondValue != null) {
            all.put(secondKey, secondValue);
        }
        return all;
    }

    @Override
    public long bytes() {
        return bytes;
    }
}
