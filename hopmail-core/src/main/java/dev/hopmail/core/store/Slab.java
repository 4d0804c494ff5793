package dev.hopmail.core.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Short-lived objects that long-lived ones refer to by number. The numbers are reused, so the live slots stay dense. */
public final class Slab {
    public static final int NONE = -1;

    private final List<@Nullable Object> items = new ArrayList<>();
    private int[] free = new int[16];
    private int freeCount;

    public int put(Object item) {
        if (freeCount == 0) {
            items.add(item);
            return items.size() - 1;
        }
        int slot = free[--freeCount];
        items.set(slot, item);
        return slot;
    }

    public Object get(int slot) {
        return Objects.requireNonNull(items.get(slot));
    }

    public void set(int slot, Object item) {
        items.set(slot, item);
    }

    /** Frees a slot, if it is one. Returns {@link #NONE}, for its holder to keep. */
    public int release(int slot) {
        if (slot != NONE) {
            items.set(slot, null);
            if (freeCount == free.length) {
                free = Arrays.copyOf(free, 2 * freeCount);
            }
            free[freeCount++] = slot;
        }
        return NONE;
    }
}
