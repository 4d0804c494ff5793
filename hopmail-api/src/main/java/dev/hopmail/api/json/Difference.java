package dev.hopmail.api.json;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.net.URL;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Finds where a value that was read differs from the one written. It compares fields, as {@code equals} may skip some. */
final class Difference {
    private static final int SHOWN_CHARS = 60;

    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            List<Field> fields = Helpers.fieldsOf(type)
                    .filter(field -> !Helpers.isLeftOut(field))
                    .toList();
            fields.forEach(field -> field.setAccessible(true));
            return fields;
        }
    };

    private final boolean forOutside;
    // Jackson's annotations for identity let a cycle be written.
    private final IdentityHashMap<Object, Object> compared = new IdentityHashMap<>(4);

    /** With {@code forOutside}, whatever was read as plain JSON, for want of a declared class, passes. */
    Difference(boolean forOutside) {
        this.forOutside = forOutside;
    }

    /** The fields that hold a value's data. Its class opts out of one with {@code transient} or {@code @JsonIgnore}. */
    static List<Field> fields(Class<?> type) {
        return FIELDS.get(type);
    }

    static @Nullable Object valueOf(Field field, Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw new LinkageError(field + " was made accessible", e);
        }
    }

    /** The path to the first difference and what it is, or null if there is none. */
    @Nullable
    @SuppressWarnings("ReferenceEquality")
    String between(@Nullable Object written, @Nullable Object read) {
        if (written == read) {
            return null;
        } else if (written == null || read == null) {
            return changed(written, read);
        }
        String inside = switch (written) {
            case JsonNode tree
            when read instanceof JsonNode other ->
                tree.equals(Difference::compareLeaves, other) ? null : changed(written, read);
            case Map<?, ?> map when read instanceof Map<?, ?> other -> maps(map, other);
            case Map.Entry<?, ?> entry
            when read instanceof Map.Entry<?, ?> other ->
                inOrder(
                        Arrays.asList(entry.getKey(), entry.getValue()),
                        Arrays.asList(other.getKey(), other.getValue()));
            case Collection<?> all
            when read instanceof Collection<?> other && Containers.areAlike(all, other) -> collections(all, other);
            default -> written.getClass() == read.getClass() ? sameClass(written, read) : otherClass(written, read);
        };
        if (inside != null
                || written instanceof JsonNode
                || Kinds.inJdk(written.getClass())
                || written.getClass().isArray()) {
            return inside;
        }
        if (written.getClass() != read.getClass()) {
            // The user's own class of collection may hold more than its elements.
            return fields(written.getClass()).isEmpty() ? null : otherClass(written, read);
        }
        return compared.put(written, read) == read ? null : fieldsOf(written, read);
    }

    private static int compareLeaves(JsonNode one, JsonNode other) {
        boolean numbers = one.isNumber() && other.isNumber();
        return numbers
                ? one.decimalValue().compareTo(other.decimalValue())
                : one.toString().compareTo(other.toString());
    }

    private @Nullable String otherClass(Object written, Object read) {
        boolean plainJson = read instanceof Number
                || read instanceof String
                || read instanceof Boolean
                || read instanceof LinkedHashMap
                || read instanceof ArrayList;
        return plainJson && forOutside
                ? null
                : changed(written, read)
                        + (plainJson
                                ? "; declare its exact type, with a ValueType if that is generic"
                                : "; declare its exact type, or a sealed one");
    }

    private @Nullable String sameClass(Object written, Object read) {
        if (written.getClass().isArray()) {
            return written.getClass().componentType().isPrimitive() && Objects.deepEquals(written, read)
                    ? null
                    : inOrder(elements(written), elements(read));
        }
        return switch (written) {
            case Optional<?> optional -> between(optional.orElse(null), ((Optional<?>) read).orElse(null));
            case AtomicReference<?> reference -> between(reference.get(), ((AtomicReference<?>) read).get());
            case Pattern pattern ->
                pattern.flags() == ((Pattern) read).flags() ? null : " has flags, which are not stored";
            case Enum<?> _ -> changed(written, read);
            // Some of these have no equals, and a URL's asks a name server.
            case Number _, CharSequence _, AtomicBoolean _, URL _
            when Kinds.inJdk(written.getClass()) ->
                written.toString().equals(read.toString()) ? null : changed(written, read);
            default -> !Kinds.inJdk(written.getClass()) || written.equals(read) ? null : changed(written, read);
        };
    }

    private static List<Object> elements(Object array) {
        Object[] elements = new Object[Array.getLength(array)];
        Arrays.setAll(elements, i -> Array.get(array, i));
        return Arrays.asList(elements);
    }

    private @Nullable String fieldsOf(Object written, Object read) {
        for (Field field : fields(written.getClass())) {
            String difference = between(valueOf(field, written), valueOf(field, read));
            if (difference != null) {
                return "." + field.getName() + difference + IgnoredMethods.adviceOn(field);
            }
        }
        return null;
    }

    private @Nullable String collections(Collection<?> written, Collection<?> read) {
        String lost = lost(written, read);
        return lost != null ? lost : inOrder(written, written instanceof Set ? arranged(written, read) : read);
    }

    private @Nullable String inOrder(Collection<?> written, Collection<?> read) {
        if (written.size() != read.size()) {
            return " has " + written.size() + " elements, but would be read with " + read.size();
        }
        Iterator<?> others = read.iterator();
        int index = 0;
        for (Object element : written) {
            String difference = between(element, others.next());
            if (difference != null) {
                return "[" + index + "]" + difference;
            }
            index++;
        }
        return null;
    }

    private @Nullable String maps(Map<?, ?> written, Map<?, ?> read) {
        String lost = lost(written, read);
        if (lost != null) {
            return lost;
        } else if (written.size() != read.size()) {
            return " has " + written.size() + " keys, but would be read with " + read.size();
        }
        // A copy, since get() reorders a map that is in access order.
        Iterator<?> keys = new ArrayList<>(arranged(written.keySet(), read.keySet())).iterator();
        for (Map.Entry<?, ?> entry : written.entrySet()) {
            Object key = keys.next();
            String difference = between(entry.getKey(), key);
            if (difference != null) {
                return "'s key" + difference;
            }
            difference = between(entry.getValue(), read.get(key));
            if (difference != null) {
                return "[" + shortened(String.valueOf(key)) + "]" + difference;
            }
        }
        return null;
    }

    /** What was read, in the order of its equals among what was written, if each has one. */
    private static Collection<?> arranged(Collection<?> written, Collection<?> read) {
        Map<Object, Object> unmatched = new HashMap<>();
        read.forEach(element -> unmatched.put(element, element));
        List<@Nullable Object> matches = new ArrayList<>();
        written.forEach(element -> matches.add(unmatched.remove(element)));
        return unmatched.isEmpty() ? matches : read;
    }

    private @Nullable String lost(Object written, Object read) {
        if (!Containers.sortAlike(written, read, (one, other) -> between(one, other) == null)) {
            // It also decides which keys are the same, whatever the declared type.
            return " has a comparator, which is not stored";
        }
        String lost = forOutside ? null : Containers.otherRule(written, read);
        return lost == null ? null : " has " + lost + ", which is not stored";
    }

    private static String changed(@Nullable Object written, @Nullable Object read) {
        return " is " + shown(written) + ", but would be read as " + shown(read);
    }

    private static String shown(@Nullable Object value) {
        return value == null
                ? "null"
                : "the " + value.getClass().getSimpleName() + " " + shortened(String.valueOf(value));
    }

    static String shortened(@Nullable String text) {
        return text == null || text.length() <= SHOWN_CHARS
                ? String.valueOf(text)
                : text.substring(0, SHOWN_CHARS) + "...";
    }
}
