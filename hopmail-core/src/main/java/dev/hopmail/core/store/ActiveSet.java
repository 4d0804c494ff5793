package dev.hopmail.core.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** Numbered things, of which a periodic pass visits only those that have been woken and still have work. */
public final class ActiveSet<T> {
    private final List<T> all = new ArrayList<>();
    private final BitSet active = new BitSet();

    /** The number that the next thing will have. */
    public int size() {
        return all.size();
    }

    public void add(T thing) {
        all.add(thing);
    }

    public T get(int number) {
        return all.get(number);
    }

    public void wake(int number) {
        active.set(number);
    }

    public boolean isActive(int number) {
        return active.get(number);
    }

    /** A copy, by number. */
    public List<T> active() {
        return active.isEmpty() ? List.of() : active.stream().mapToObj(all::get).toList();
    }

    /** By number. Each stays active if its visit gives true, or if something wakes it meanwhile. */
    public void visit(Predicate<T> visitor) {
        for (int number = active.nextSetBit(0); number >= 0; number = active.nextSetBit(number + 1)) {
            active.clear(number);
            if (visitor.test(all.get(number))) {
                active.set(number);
            }
        }
    }
}
