package dev.hopmail.api;

import org.jspecify.annotations.Nullable;

/** What commands and reads share of their limits. */
final class Deadlines {
    private Deadlines() {}

    /** Null stands for no limit. */
    static <T extends Comparable<? super T>> @Nullable T earlier(@Nullable T first, @Nullable T second) {
        return first == null || (second != null && second.compareTo(first) < 0) ? second : first;
    }
}
