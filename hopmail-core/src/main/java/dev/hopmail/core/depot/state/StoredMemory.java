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
import dev.hopmail.core.uplink.Memory;
import dev.hopmail.core.uplink.MemorySizes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An agent's values and timers in its depot: a view of two tables of its {@link AgentHeader}. It must change just as its
 * host's {@link Memory} does. As an image it borrows from the arena, so it must be encoded at once. A timer's data is what follows the name in the action that set it:
 *
 * <pre>timer = due, payload's kind, payload's bytes</pre>
 */
public final class StoredMemory implements MemorySizes, Memory.Image {
    /** More than that is unlikely to lie inside the table of values. */
    private static final int SMALL_BYTES = 3 * Arena.UNIT_BYTES;

    private final AgentHeader agent;

    StoredMemory(AgentHeader agent) {
        this.agent = agent;
    }

    private NameTables tables() {
        return agent.tables();
    }

    /** Fills a new agent's. */
    void restore(Memory.Parts image) {
        int bytes = 0;
        for (Map.Entry<String, Slice> value : image.values().entrySet()) {
            bytes += value.getKey().length()
                    + NameTables.inlineBytes(value.getValue().length());
        }
        agent.values = tables().create(image.values().size(), bytes);
        image.values().forEach((key, value) -> put(Name.of(key), value.array(), value.from(), value.length()));
        image.timers().forEach(this::apply);
    }

    @Override
    public void writeTo(Out out) {
        NameTables tables = tables();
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
        Map<String, Slice> values = LinkedHashMap.newLinkedHashMap(tables().size(agent.values));
        Name key = new Name();
        for (int item : tables().sortedItems(agent.values)) {
            values.put(tables().name(agent.values, item, key).toString(), tables().data(agent.values, item));
        }
        return new Memory.Parts(values, timers());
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
            case Action.Remove(String key) -> remove(Name.of(key));
            case Action.SetTimer(String name, long dueMicros, Payload payload) -> {
                Out out = new Out(Arena.UNIT_BYTES + payload.bytes().length);
                out.writeLong(dueMicros);
                out.writeString(payload.kind());
                out.writeBytes(payload.bytes());
                setTimer(Name.of(name), out.array(), 0, out.size(), payload.bytes().length);
            }
            case Action.CancelTimer(String name) -> cancel(Name.of(name));
            default -> throw new IllegalArgumentException("changes no memory: " + action);
        }
    }

    /** Adds a value or a timer to the counts, or with a sign of -1 takes it out. */
    private void count(Name name, int length, int sign) {
        agent.growMemory(
                sign * (int) Memory.size(name.chars(), length),
                sign * (Footprint.ITEM + (int) Footprint.padding(length)));
    }

    /** Sets a value to a copy of that range. */
    void put(Name key, byte[] source, int from, int length) {
        int item = tables().find(agent.values, key);
        if (item != ABSENT && tables().dataLength(agent.values, item) == length) {
            patch(key, 0, source, from, length);
            return;
        }
        if (item != ABSENT) {
            count(key, tables().dataLength(agent.values, item), -1);
        }
        agent.values = tables().put(agent.values, key, source, from, length);
        count(key, length, 1);
    }

    /** Copies that range into a value. A sound host has checked the range, and a faulty one's patch does nothing. */
    void patch(Name key, int offset, byte[] source, int from, int length) {
        tables().overwrite(agent.values, key, offset, source, from, length);
    }

    private void remove(Name key) {
        int item = tables().find(agent.values, key);
        if (item != ABSENT) {
            count(key, tables().dataLength(agent.values, item), -1);
            agent.values = tables().remove(agent.values, item);
        }
    }

    /** Takes the range of an encoded timer, whose payload has that many bytes. */
    void setTimer(Name name, byte[] source, int from, int end, int payloadBytes) {
        cancel(name);
        agent.timers = tables().put(agent.timers, name, source, from, end - from);
        agent.timerCount++;
        count(name, payloadBytes, 1);
    }

    void cancel(Name name) {
        int item = agent.timerCount == 0 ? ABSENT : tables().find(agent.timers, name);
        if (item != ABSENT) {
            count(name, payloadBytes(item), -1);
            agent.timerCount--;
            agent.timers = tables().remove(agent.timers, item);
        }
    }

    void cancelAll() {
        timers().forEach(timer -> cancel(Name.of(timer.name())));
    }

    private In timerData(int item) {
        return new In(
                tables().dataArray(agent.timers, item),
                tables().dataFrom(agent.timers, item),
                tables().dataLength(agent.timers, item));
    }

    private static long readDue(In timer) {
        return Math.max(1, timer.readLong());
    }

    private int payloadBytes(int item) {
        In in = timerData(item);
        in.readLong();
        in.skipBytes();
        return in.readCount();
    }

    private Action.SetTimer timerAt(int item) {
        In in = timerData(item);
        String name = tables().name(agent.timers, item, new Name()).toString();
        return new Action.SetTimer(name, readDue(in), new Payload(in.readString(), in.readBytes()));
    }

    boolean hasTimer(Name name) {
        return tables().find(agent.timers, name) != ABSENT;
    }

    public Action.@Nullable SetTimer timer(String name) {
        int item = tables().find(agent.timers, Name.of(name));
        return item == ABSENT ? null : timerAt(item);
    }

    /** The timer that falls due first, or null. */
    public Action.@Nullable SetTimer nextTimer() {
        int next = tables().first(agent.timers);
        for (int item = next; item != ABSENT; item = tables().next(agent.timers, item)) {
            next = readDue(timerData(item)) < readDue(timerData(next)) ? item : next;
        }
        return next == ABSENT ? null : timerAt(next);
    }

    /** In the order of their names' bytes. */
    public List<Action.SetTimer> timers() {
        List<Action.SetTimer> all = new ArrayList<>(agent.timerCount);
        for (int item : tables().sortedItems(agent.timers)) {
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
        int item = tables().find(agent.values, Name.of(key));
        return item == ABSENT ? 0 : Memory.size(key.length(), tables().dataLength(agent.values, item));
    }

    @Override
    public long timerSize(String name) {
        int item = tables().find(agent.timers, Name.of(name));
        return item == ABSENT ? 0 : Memory.size(name.length(), payloadBytes(item));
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
        agent.values = tables().clear(agent.values);
        agent.timers = tables().clear(agent.timers);
        agent.timerCount = 0;
        agent.uncountMemory();
    }

    /** As {@link NameTables#move}. */
    void move() {
        agent.values = tables().move(agent.values);
        agent.timers = tables().move(agent.timers);
    }

    /** As {@link NameTables#usedBytes}. */
    long usedBytes() {
        return tables().usedBytes(agent.values) + tables().usedBytes(agent.timers);
    }

    /** As {@link NameTables#foreseeSlot}. */
    void foreseeValue(int keyHash) {
        tables().foreseeSlot(agent.values, keyHash);
    }

    /** The same for a timer. */
    void foreseeTimer(int nameHash) {
        tables().foreseeSlot(agent.timers, nameHash);
    }

    /** As {@link NameTables#foreseeAll}. */
    void foreseeAll() {
        tables().foreseeAll(agent.values);
        tables().foreseeAll(agent.timers);
    }

    boolean isSmall() {
        return agent.memoryBytes <= SMALL_BYTES;
    }

    /** The block that holds that value, unless it lies in the table. */
    int blockOf(Name key) {
        int item = tables().find(agent.values, key);
        return item == ABSENT ? Arena.NONE : tables().dataBlock(agent.values, item);
    }
}
