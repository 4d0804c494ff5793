package dev.hopmail.api.json;

import java.lang.reflect.Method;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;

/** What the JSON has given so far for the object that is being read. */
final class Given {
    /** The value's class, or its builder's. */
    final Class<?> type;

    final Map<String, Method> helpers;
    final Predicate<String> ignored;
    final Set<String> properties = new HashSet<>();
    /** The values under helpers' names that are not marked as theirs. */
    final Map<String, JsonNode> spare = new LinkedHashMap<>();
    /** A delegating creator sets the fields itself, from a value that has its own check. */
    boolean delegated;

    @Nullable
    Object builder;

    Given(Class<?> type, Map<String, Method> helpers, Predicate<String> ignored) {
        this.type = type;
        this.helpers = helpers;
        this.ignored = ignored;
    }

    /** Null unless the innermost object that is being checked has that class. */
    static @Nullable Given to(Class<?> type, DeserializationContext context) {
        return context.getAttribute(Given.class) instanceof Given given && given.type.isAssignableFrom(type)
                ? given
                : null;
    }
}
