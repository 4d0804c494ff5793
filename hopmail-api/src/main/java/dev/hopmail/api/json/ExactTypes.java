package dev.hopmail.api.json;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JacksonSerializable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.json.JsonMapper;

/**
 * Works out, once for a type, which of its values are sure to be read back equal. For plain records that is all of them,
 * so a write costs nothing more. A value that fails the test is not wrong: it is read back and compared.
 */
final class ExactTypes {
    private static final Predicate<@Nullable Object> ALWAYS = _ -> true;
    private static final Predicate<@Nullable Object> UNLESS_PRESENT = Objects::isNull;

    // Well inside what Jackson's parser takes.
    private static final int DIGITS = 900;
    private static final int KEY_CHARS = 10_000;
    // A generic record can name ever larger types of itself.
    private static final int MOST_TYPES = 500;

    private static final Set<Class<?>> KEYS =
            Set.of(Integer.class, Long.class, UUID.class, LocalDate.class, Instant.class);
    private static final Set<Class<?>> SCALARS = Set.of(
            Boolean.class,
            Byte.class,
            Short.class,
            Character.class,
            Float.class,
            Double.class,
            String.class,
            Duration.class,
            Period.class,
            LocalTime.class,
            LocalDateTime.class,
            OffsetDateTime.class,
            ZonedDateTime.class);

    private final JsonMapper mapper;
    private final Map<JavaType, Predicate<@Nullable Object>> tests = new HashMap<>();

    ExactTypes(JsonMapper mapper) {
        this.mapper = mapper;
    }

    Predicate<@Nullable Object> test(JavaType type) {
        Predicate<@Nullable Object> test = tests.get(type);
        if (test == null) {
            // Stands in while a type that contains itself is examined.
            tests.put(type, value -> Objects.requireNonNull(tests.get(type)).test(value));
            test = tests.size() > MOST_TYPES ? UNLESS_PRESENT : examine(type);
            tests.put(type, test);
        }
        return test;
    }

    private Predicate<@Nullable Object> examine(JavaType type) {
        Class<?> raw = type.getRawClass();
        if (raw.isPrimitive() || KEYS.contains(raw) || SCALARS.contains(raw)) {
            return ALWAYS;
        } else if (raw == BigDecimal.class) {
            return orNull(value -> ((BigDecimal) value).precision() < DIGITS
                    && Math.abs((long) ((BigDecimal) value).scale()) < DIGITS);
        } else if (raw == BigInteger.class) {
            return orNull(value -> ((BigInteger) value).bitLength() < 3 * DIGITS);
        } else if (raw.isArray()) {
            Predicate<@Nullable Object> element = test(type.getContentType());
            return ALWAYS.equals(element)
                    ? ALWAYS
                    : orNull(value -> value.getClass() == raw && all(Arrays.asList((Object[]) value), element));
        } else if (raw == List.class || raw == Set.class) {
            Predicate<@Nullable Object> element = test(type.getContentType());
            return orNull(value -> isPlainContainer(value) && all((Collection<?>) value, element));
        } else if (raw == Map.class) {
            return map(type);
        } else if (raw == Optional.class) {
            Predicate<@Nullable Object> content = test(type.getContentType());
            return value -> value instanceof Optional<?> optional
                    && !type.getContentType().isReferenceType()
                    && content.test(optional.orElse(null));
        } else if (Kinds.inJdk(raw) || isAnnotated(raw)) {
            // Some types, and any with a reader of its own, read null as something else.
            return _ -> false;
        } else if (raw.isEnum()) {
            return readsBack(raw.getEnumConstants()) ? ALWAYS : UNLESS_PRESENT;
        } else if (raw.isRecord()) {
            return record(type);
        }
        return raw.isInterface() && Mapping.namesSubclass(raw) ? sealed(type) : _ -> false;
    }

    private static Predicate<@Nullable Object> orNull(Predicate<Object> test) {
        return value -> value == null || test.test(value);
    }

    private static boolean all(Collection<?> values, Predicate<@Nullable Object> test) {
        if (!ALWAYS.equals(test)) {
            for (Object value : values) {
                if (!test.test(value)) {
                    return false;
                }
            }
        }
        return true;
    }

    private Predicate<@Nullable Object> map(JavaType type) {
        Class<?> raw = type.getKeyType().getRawClass();
        Predicate<@Nullable Object> key = KEYS.contains(raw) || (raw.isEnum() && ALWAYS.equals(test(type.getKeyType())))
                ? raw::isInstance
                : value -> raw == String.class && value instanceof String text && isPlainKey(text);
        Predicate<@Nullable Object> content = test(type.getContentType());
        return orNull(value -> value instanceof Map<?, ?> map
                && isPlainContainer(map)
                && all(map.keySet(), key)
                && all(map.values(), content));
    }

    private static boolean isPlainContainer(Object container) {
        return Kinds.inJdk(container.getClass())
                && (container instanceof List || !byIdentity(container))
                && Containers.isPlain(container);
    }

    /** Also behind a view, which hands out the spliterator of what it wraps. */
    private static boolean byIdentity(Object container) {
        Collection<?> keys = container instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) container;
        return keys.spliterator().getClass().getNestHost() == IdentityHashMap.class;
    }

    private static boolean isPlainKey(String key) {
        for (int i = 0; i < key.length(); i++) {
            if (Character.isSurrogate(key.charAt(i))) {
                return false;
            }
        }
        return key.length() < KEY_CHARS;
    }

    private Predicate<@Nullable Object> sealed(JavaType type) {
        List<Class<?>> subclasses = Kinds.permitted(type.getRawClass());
        Map<Class<?>, Predicate<@Nullable Object>> byClass = new HashMap<>();
        if (!type.hasGenericTypes()
                && subclasses.stream().map(Class::getSimpleName).distinct().count() == subclasses.size()) {
            subclasses.stream()
                    .filter(Class::isRecord)
                    .forEach(subclass -> byClass.put(subclass, test(mapper.constructType(subclass))));
        }
        return orNull(
                value -> byClass.getOrDefault(value.getClass(), UNLESS_PRESENT).test(value));
    }

    private Predicate<@Nullable Object> record(JavaType type) {
        Class<?> raw = type.getRawClass();
        // A constructor or accessor of its own may do anything with what the reader gives it.
        if (!mapsByComponents(type) || !RecordCode.isGenerated(raw) || !hasReader(type)) {
            return UNLESS_PRESENT;
        }
        List<Predicate<Object>> checks = new ArrayList<>();
        for (Field field : Difference.fields(raw)) {
            Predicate<@Nullable Object> component =
                    test(mapper.getTypeFactory().resolveMemberType(field.getGenericType(), type.getBindings()));
            if (!ALWAYS.equals(component)) {
                checks.add(value -> component.test(Difference.valueOf(field, value)));
            }
        }
        return checks.stream().reduce(Predicate::and).map(ExactTypes::orNull).orElse(ALWAYS);
    }

    /** Jackson gives some names and interfaces a meaning of its own, and then writes more or less than the components. */
    private boolean mapsByComponents(JavaType type) {
        Class<?> raw = type.getRawClass();
        if (type.isContainerType()
                || Stream.of(Iterable.class, CharSequence.class, Map.Entry.class, JacksonSerializable.class)
                        .anyMatch(special -> special.isAssignableFrom(raw))) {
            return false;
        }
        return Arrays.stream(raw.getRecordComponents())
                .noneMatch(component -> Arrays.stream(raw.getMethods())
                        .anyMatch(method -> method.getName().equalsIgnoreCase("get" + component.getName())
                                || method.getName().equalsIgnoreCase("is" + component.getName())));
    }

    private boolean hasReader(JavaType type) {
        try {
            return mapper.readValue("null", type) == null;
        } catch (JacksonException e) {
            return false;
        }
    }

    private boolean readsBack(Object[] constants) {
        try {
            return Arrays.equals(
                    constants, mapper.readValue(mapper.writeValueAsBytes(constants), constants.getClass()));
        } catch (JacksonException e) {
            return false;
        }
    }

    private static boolean isAnnotated(Class<?> type) {
        return Stream.of(
                                new AnnotatedElement[] {type},
                                type.getDeclaredFields(),
                                type.getDeclaredMethods(),
                                type.getDeclaredConstructors())
                        .flatMap(Arrays::stream)
                        .anyMatch(Mapping::hasJacksonAnnotation)
                || Arrays.stream(type.getDeclaredConstructors())
                        .flatMap(constructor -> Arrays.stream(constructor.getParameters()))
                        .anyMatch(Mapping::hasJacksonAnnotation)
                || Mapping.supertypes(type).anyMatch(ExactTypes::isAnnotated);
    }
}
