package dev.hopmail.core.mail;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Copies each stored entry only as it is read, so that a snapshot never holds a second copy of a whole backlog. */
final class CopyingList<T> extends AbstractList<T> {
    final List<StoredEntry> stored = new ArrayList<>();

    private final Function<StoredEntry, T> copy;

    CopyingList(Function<StoredEntry, T> copy) {
        this.copy = copy;
    }

    @Override
    public T get(int index) {
        return copy.apply(stored.get(index));
    }

    @Override
    public int size() {
        return stored.size();
    }
}
