package dev.hopmail.core.cluster;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/** A list in pages, which a copy shares until it writes to one. It must not be written to once it has been copied or handed out. */
final class PagedList<T> extends AbstractList<T> implements RandomAccess {
    private static final int PAGE_ITEMS = 128;

    private final List<List<T>> pages;
    private final BitSet ownPages = new BitSet();
    private int size;

    PagedList() {
        pages = new ArrayList<>();
    }

    PagedList(PagedList<T> original) {
        pages = new ArrayList<>(original.pages);
        size = original.size;
    }

    @Override
    public T get(int index) {
        return pages.get(Objects.checkIndex(index, size) / PAGE_ITEMS).get(index % PAGE_ITEMS);
    }

    @Override
    public int size() {
        return size;
    }

    void append(T item) {
        if (size % PAGE_ITEMS == 0) {
            pages.add(List.of());
        }
        ownPageOf(size++).add(item);
    }

    void replace(int index, T item) {
        ownPageOf(index).set(index % PAGE_ITEMS, item);
    }

    private List<T> ownPageOf(int index) {
        int page = index / PAGE_ITEMS;
        if (!ownPages.get(page)) {
            ownPages.set(page);
            pages.set(page, new ArrayList<>(pages.get(page)));
        }
        return pages.get(page);
    }
}
