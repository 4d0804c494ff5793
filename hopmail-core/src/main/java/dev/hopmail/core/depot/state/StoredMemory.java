package dev.hopmail.core.depot.state;

import static dev.hopmail.core.store.NameTables.ABSENT;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.store.Arena;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.store.NameTables;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Delta;
import dev.hopmail.core.uplink.Memory;
import dev.hopmail.core.uplink.MemorySizes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An agent's values and timers in its depot: a view of two tables of its {@link AgentHeader}. It must change just as its
 * host's {@link Memory} does. As an image it borrows from the arena, so it must be encoded at once. A timer's data is what follows the name in the action that set it:
 *
 * <pre>timer = due, payload's kind, payload's bytes, nullable cause</pre>
 */
public final class StoredMemory implements MemorySizes, Memory.Image {
    /** More than that is unlikely to lie inside the table of values. */
    private static final int SMALL_BYTES = 3 * Arena.UNIT_BYTES;

    private final AgentHeader agent;

    StoredMemory(AgentHeader agent) {
        this.agent = agent;
    }

    /** Fills a new agent's. */
    void restore(Memory.Parts image) {
        int bytes = 0;
        for (Map.Entry<String, Slice> value : image.values().entrySet()) {
            bytes += value.getKey().length()
                    + NameTables.inlineBytes(value.getValue().length());
        }
        agent.values = agent.tables().create(image.values().size(), bytes);
        image.values().forEach((key, value) -> put(Name.of(key), value.array(), value.from(), value.length()));
        image.timers().forEach(this::apply);
    }

    @Override
    public void writeTo(Out out) {
        // At once, or a large agent would be copied again each time that the buffer grew.
        out.reserve(agent.memoryBytes);
        NameTables tables = agent.tables();
        out.writeInt(tables.size(agent.values));
        for (int item = tables.first(agent.values); item != ABSENT; item = tables.next(agent.values, item)) {
            tables.writeName(agent.values, item, out);
            out.writeInt(tables.dataLength(agent.values, item));
            tables.writeData(agent.values, item, out);
        }
        out.writeInt(agent.timerCount);
        for (int item = tables.first(agent.timers); item != ABSENT; item = tables.next(agent.timers, item)) {
            tables.writeName(agent.timers, item, out);
            tables.writeData(agent.timers, item, out);
        }
    }

    @Override
    public Memory.Parts parts() {
        Map<String, Slice> values =
                LinkedHashMap.newLinkedHashMap(agent.tables().size(agent.values));
        Name key = new Name();
        for (int item : agent.tables().sortedItems(agent.values)) {
            values.put(
                    agent.tables().name(agent.values, item, key).toString(),
                    agent.tables().data(agent.values, item));
        }
        return new Memory.Parts(values, timers());
    }

    /** In any order. The values are borrowed. */
    void forEachValue(BiConsumer<String, Slice> action) {
        NameTables tables = agent.tables();
        Name key = new Name();
        for (int item = tables.first(agent.values); item != ABSENT; item = tables.next(agent.values, item)) {
            action.accept(tables.name(agent.values, item, key).toString(), tables.data(agent.values, item));
        }
    }

    /** Outlives its agent's blocks, if the agent never changes again. Every member encodes it to the same bytes. */
    Memory.Image frozenImage() {
        Memory.Parts image = parts();
        image.values().replaceAll((_, value) -> Arena.hasOwnArray(value.length()) ? value : value.copy());
        return image;
    }

    /** Applies an action on values or timers. */
    void apply(Action action) {
        switch (action) {
            case Action.Put(String key, byte[] value) -> put(Name.of(key), value, 0, value.length);
            case Action.Patch(String key, int offset, byte[] patch) ->
                patch(Name.of(key), offset, patch, 0, patch.length);
            case Action.Edit(String key, int length, byte[] delta) -> edit(Name.of(key), length, new In(delta));
            case Action.Remove(String key) -> remove(Name.of(key));
            case Action.SetTimer(String name, long dueMicros, Payload payload, String cause) -> {
                Out out = new Out(Arena.UNIT_BYTES + payload.bytes().length);
                out.writeLong(dueMicros);
                out.writeString(payload.kind());
                out.writeBytes(payload.bytes());
                out.writeBoolean(cause != null);
                if (cause != null) {
                    out.writeString(cause);
                }
                setTimer(
                        Name.of(name),
                        out.array(),
                        0,
                        out.size(),
                        payload.bytes().length + (cause == null ? 0 : cause.length()));
            }
            case Action.CancelTimer(String name) -> cancel(Name.of(name));
            default -> throw new IllegalArgumentException("changes no memory: " + action);
        }
    }

    /** Adds a value or a timer to the counts, or with a sign of -1 takes it out. */
    private static void count(AgentHeader agent, Name name, int length, int sign) {
        agent.growMemory(
                sign * (int) Memory.size(name.chars(), length),
                sign * (Footprint.ITEM + Footprint.beyondChars(name) + (int) Footprint.padding(length)));
    }

    /** Sets a value to a copy of that range. */
    void put(Name key, byte[] source, int from, int length) {
        put(agent, key, source, from, length);
    }

    private static void put(AgentHeader agent, Name key, byte[] source, int from, int length) {
        int item = agent.tables().find(agent.values, key);
        if (item != ABSENT && agent.tables().dataLength(agent.values, item) == length) {
            agent.tables().overwrite(agent.values, key, 0, source, from, length);
            return;
        }
        if (item != ABSENT) {
            count(agent, key, agent.tables().dataLength(agent.values, item), -1);
        }
        agent.values = agent.tables().put(agent.values, key, source, from, length);
        count(agent, key, length, 1);
    }

    /** Copies that range into a value. A sound host has checked the range, and a faulty one's patch does nothing. */
    void patch(Name key, int offset, byte[] source, int from, int length) {
        agent.tables().overwrite(agent.values, key, offset, source, from, length);
    }

    /** Sets a value to that many bytes, which a {@link Delta} makes of its present ones. */
    void edit(Name key, int length, In delta) {
        int item = agent.tables().find(agent.values, key);
        Slice old = item == ABSENT ? Slice.EMPTY : agent.tables().data(agent.values, item);
        put(key, Delta.apply(old, delta, length), 0, length);
    }

    private void remove(Name key) {
        int item = agent.tables().find(agent.values, key);
        if (item != ABSENT) {
            count(agent, key, agent.tables().dataLength(agent.values, item), -1);
            agent.values = agent.tables().remove(agent.values, item);
        }
    }

    /** Takes the range of an encoded timer, whose payload and cause count for that many bytes. */
    void setTimer(Name name, byte[] source, int from, int end, int payloadBytes) {
        setTimer(agent, name, source, from, end, payloadBytes);
    }

    private static void setTimer(AgentHeader agent, Name name, byte[] source, int from, int end, int payloadBytes) {
        cancel(agent, name);
        agent.timers = agent.tables().put(agent.timers, name, source, from, end - from);
        agent.timerCount++;
        count(agent, name, payloadBytes, 1);
    }

    void cancel(Name name) {
        cancel(agent, name);
    }

    private static void cancel(AgentHeader agent, Name name) {
        int item = agent.timerCount == 0 ? ABSENT : agent.tables().find(agent.timers, name);
        if (item != ABSENT) {
            count(agent, name, payloadBytes(agent, item), -1);
            agent.timerCount--;
            agent.timers = agent.tables().remove(agent.timers, item);
        }
    }

    private static In timerData(AgentHeader agent, int item) {
        return new In(
                agent.tables().dataArray(agent.timers, item),
                agent.tables().dataFrom(agent.timers, item),
                agent.tables().dataLength(agent.timers, item));
    }

    private static long readDue(In timer) {
        return Math.max(1, timer.readLong());
    }

    private static int payloadBytes(AgentHeader agent, int item) {
        In in = timerData(agent, item);
        in.readLong();
        in.skipBytes();
        int from = in.skipBytes();
        int bytes = in.position() - from;
        return in.readBoolean() ? bytes + in.readString().length() : bytes;
    }

    private Action.SetTimer timerAt(int item) {
        In in = timerData(agent, item);
        String name = agent.tables().name(agent.timers, item, new Name()).toString();
        return new Action.SetTimer(
                name,
                readDue(in),
                new Payload(in.readString(), in.readBytes()),
                in.readBoolean() ? in.readString() : null);
    }

    /** Whether the key has just that value. */
    public boolean holds(Name key, byte[] value) {
        NameTables tables = agent.tables();
        int item = tables.find(agent.values, key);
        if (item == ABSENT || tables.dataLength(agent.values, item) != value.length) {
            return false;
        }
        int from = tables.dataFrom(agent.values, item);
        return Arrays.equals(tables.dataArray(agent.values, item), from, from + value.length, value, 0, value.length);
    }

    boolean hasTimer(Name name) {
        return agent.tables().find(agent.timers, name) != ABSENT;
    }

    public Action.@Nullable SetTimer timer(String name) {
        int item = agent.tables().find(agent.timers, Name.of(name));
        return item == ABSENT ? null : timerAt(item);
    }

    /** The timer that falls due first, or null. */
    public Action.@Nullable SetTimer nextTimer() {
        int next = agent.tables().first(agent.timers);
        for (int item = next; item != ABSENT; item = agent.tables().next(agent.timers, item)) {
            next = readDue(timerData(agent, item)) < readDue(timerData(agent, next)) ? item : next;
        }
        return next == ABSENT ? null : timerAt(next);
    }

    /** In the order of their names' bytes. */
    public List<Action.SetTimer> timers() {
        List<Action.SetTimer> all = new ArrayList<>(agent.timerCount);
        for (int item : agent.tables().sortedItems(agent.timers)) {
            all.add(timerAt(item));
        }
        return all;
    }

    /** All values, by key. Large ones are shared. */
    public SortedMap<String, byte[]> values() {
        SortedMap<String, byte[]> all = new TreeMap<>();
        parts().values()
                .forEach((key, value) ->
                        all.put(key, Arena.hasOwnArray(value.length()) ? value.array() : value.toBytes()));
        return all;
    }

    @Override
    public long valueSize(String key) {
        int item = agent.tables().find(agent.values, Name.of(key));
        return item == ABSENT ? 0 : Memory.size(key.length(), agent.tables().dataLength(agent.values, item));
    }

    @Override
    public long timerSize(String name) {
        int item = agent.tables().find(agent.timers, Name.of(name));
        return item == ABSENT ? 0 : Memory.size(name.length(), payloadBytes(agent, item));
    }

    @Override
    public int timerCount() {
        return agent.timerCount;
    }

    @Override
    public long bytes() {
        return agent.memoryBytes;
    }

    public long footprint() {
        return (long) agent.memoryBytes + agent.memoryOverhead;
    }

    /** Frees its blocks, when its agent leaves. Its sizes can still be read. */
    void discard() {
        agent.values = agent.tables().clear(agent.values);
        agent.timers = agent.tables().clear(agent.timers);
        agent.timerCount = 0;
        agent.uncountMemory();
    }

    /** As {@link NameTables#move}. */
    void move() {
        agent.values = agent.tables().move(agent.values);
        agent.timers = agent.tables().move(agent.timers);
    }

    /** As {@link NameTables#usedBytes}. */
    long usedBytes() {
        return agent.tables().usedBytes(agent.values) + agent.tables().usedBytes(agent.timers);
    }

    /** As {@link NameTables#foreseeSlot}. */
    void foreseeValue(int keyHash) {
        agent.tables().foreseeSlot(agent.values, keyHash);
    }

    /** The same for a timer. */
    void foreseeTimer(int nameHash) {
        agent.tables().foreseeSlot(agent.timers, nameHash);
    }

    /** As {@link NameTables#foreseeAll}. */
    void foreseeAll() {
        agent.tables().foreseeAll(agent.values);
        agent.tables().foreseeAll(agent.timers);
    }

    boolean isSmall() {
        return agent.memoryBytes <= SMALL_BYTES;
    }

    /** The block that holds that value, unless it lies in the table. */
    int blockOf(Name key) {
        return blockOf(agent, key);
    }

    private static int blockOf(AgentHeader agent, Name key) {
        int item = agent.tables().find(agent.values, key);
        return item == ABSENT ? Arena.NONE : agent.tables().dataBlock(agent.values, item);
    }
}
