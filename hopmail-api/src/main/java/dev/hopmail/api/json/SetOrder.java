package dev.hopmail.api.json;

import java.util.AbstractMap;
import java.util.HashSet;
import java.util.Set;
import java.util.Spliterator;
import org.jspecify.annotations.Nullable;

/** Tells the JDK's hash tables from sets whose order may mean something, which many do not say of themselves. */
final class SetOrder {
    private static final Set<String> HASH_TABLES = Set.of(
            "java.util.HashMap",
            "java.util.Hashtable",
            "java.util.IdentityHashMap",
            "java.util.WeakHashMap",
            "java.util.concurrent.ConcurrentHashMap",
            // Set.of, and its serial form.
            "java.util.ImmutableCollections",
            "java.util.CollSer");

    private SetOrder() {}

    static boolean isArbitrary(Set<?> set) {
        // A view's later parts are its lock.
        return !set.spliterator().hasCharacteristics(Spliterator.ORDERED)
                && Containers.unwrapped(set).limit(1).anyMatch(SetOrder::isHashTable);
    }

    private static boolean isHashTable(Object part) {
        Class<?> family = part.getClass().getNestHost();
        if (family == AbstractMap.class && part instanceof Set<?> keys) {
            return new Probe().findsImmutableMap(keys);
        }
        return part instanceof HashSet || HASH_TABLES.contains(family.getName());
    }

    /** The keys of {@code Map.of} have the same class as those of a user's own map. A lookup shows which is behind them. */
    private static final class Probe {
        private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

        private boolean found;

        boolean findsImmutableMap(Set<?> keys) {
            try {
                return !keys.contains(this) && found;
            } catch (ClassCastException _) {
                return false;
            }
        }

        @Override
        public int hashCode() {
            found = STACK.getCallerClass().getNestHost() == Set.of().getClass().getNestHost();
            return 0;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Probe;
        }
    }
}
