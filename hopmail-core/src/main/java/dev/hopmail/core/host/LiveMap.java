package dev.hopmail.core.host;

import dev.hopmail.api.StateKey;
import dev.hopmail.api.StateMap;
import dev.hopmail.core.uplink.Memory;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One turn's view of a {@link StateMap}. It decodes only the values that are asked for. */
final class LiveMap<K, V> extends AbstractMap<K, V> {
    private final LiveTurn turn;
    private final StateMap<K, V> map;

    LiveMap(LiveTurn turn, StateMap<K, V> map) {
        this.turn = turn;
        this.map = map;
    }

    private @Nullable StateKey<V> stored(@Nullable Object key) {
        Memory memory = turn.memory();
        StateKey<V> entry =
                map.keyType().isInstance(key) ? map.entry(map.keyType().cast(key)) : null;
        return entry == null || memory.value(entry.name()) == null ? null : entry;
    }

    @Override
    public int size() {
        return turn.memory().mapSize(map.name());
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
        return stored(key) != null;
    }

    @Override
    public @Nullable V get(@Nullable Object key) {
        StateKey<V> entry = stored(key);
        return entry == null ? null : turn.get(entry).orElse(null);
    }

    @Override
    public @Nullable V put(K key, V value) {
        V old = get(key);
        turn.set(map.entry(key), value);
        return old;
    }

    @Override
    public @Nullable V remove(@Nullable Object key) {
        V old = get(key);
        keySet().remove(key);
        return old;
    }

    @Override
    public void clear() {
        keySet().clear();
    }

    @Override
    public Set<K> keySet() {
        return new View<>() {
            @Override
            K element(K key) {
                return key;
            }

            @Override
            public boolean contains(@Nullable Object key) {
                return containsKey(key);
            }

            @Override
            public boolean remove(@Nullable Object key) {
                StateKey<V> entry = stored(key);
                if (entry != null) {
                    turn.remove(entry);
                }
                return entry != null;
            }
        };
    }

    @Override
    public Set<Map.Entry<K, V>> entrySet() {
        return new View<>() {
            @Override
            Map.Entry<K, V> element(K key) {
                return new SimpleEntry<>(
                        key, turn.get(map.entry(key)).orElseThrow(ConcurrentModificationException::new)) {
                    @Override
                    public V setValue(V value) {
                        turn.set(map.entry(key), value);
                        return super.setValue(value);
                    }
                };
            }
        };
    }

    /** Goes through the keys that the map had when the iteration began. */
    private abstract class View<E> extends AbstractSet<E> {
        abstract E element(K key);

        @Override
        public int size() {
            return LiveMap.this.size();
        }

        @Override
        public Iterator<E> iterator() {
            Iterator<K> keys = map.keysAmong(turn.memory().keys()).iterator();
            return new Iterator<>() {
                private @Nullable K last;

                @Override
                public boolean hasNext() {
                    return keys.hasNext();
                }

                @Override
                public E next() {
                    last = keys.next();
                    return element(last);
                }

                @Override
                public void remove() {
                    keys.remove();
                    keySet().remove(last);
                }
            };
        }
    }
}
