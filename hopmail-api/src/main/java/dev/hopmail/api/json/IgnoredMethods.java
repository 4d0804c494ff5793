package dev.hopmail.api.json;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.util.ClassUtil;

/** What {@code @JsonIgnore} on a getter or a setter means for the field of its name, which Jackson would always drop. */
final class IgnoredMethods {
    private static final Map<Class<?>, Class<?>> HOLDERS = Map.of(
            OptionalInt.class, Integer.class,
            OptionalLong.class, Long.class,
            OptionalDouble.class, Double.class,
            AtomicInteger.class, Integer.class,
            AtomicLong.class, Long.class,
            AtomicBoolean.class, Boolean.class);

    private enum Meaning {
        /** It carries the field's value, so the field is left out. */
        OWN,
        /** It is a yes or no about the field, as isOpen() is about a list, so the field is kept. */
        QUESTION,
        /** It may hide a secret or merely share a name, so the field is neither written nor dropped. */
        DOUBT
    }

    private IgnoredMethods() {}

    /** Whether the field or its own getter is ignored. A setter says only that nothing may set it. */
    static boolean leaveOut(Field field) {
        return isIgnored(field)
                || on(field)
                        .anyMatch(method -> method.getParameterCount() == 0 && meaning(method, field) == Meaning.OWN);
    }

    static boolean putInDoubt(BeanPropertyDefinition property) {
        if (!property.hasField() || property.isExplicitlyIncluded() || property.hasConstructorParameter()) {
            return false;
        }
        Field field = property.getField().getAnnotated();
        return on(field).anyMatch(method -> meaning(method, field) == Meaning.DOUBT);
    }

    /** What to add to the report that a field would be lost. */
    static String adviceOn(Field field) {
        return on(field)
                .filter(method -> meaning(method, field) != Meaning.QUESTION)
                .findFirst()
                .map(method -> "; %s() has @JsonIgnore: put that on the field to leave it out, or rename the method"
                        .formatted(method.getName()))
                .orElse("");
    }

    /** Whether the method is ignored, and must not take the property of its name with it. */
    static boolean standsApart(Method method, boolean reading) {
        if (!isIgnored(method)) {
            return false;
        }
        Class<?> type = method.getDeclaringClass();
        return Helpers.fieldsOf(type)
                .filter(field -> isNamedFor(method, field))
                .findFirst()
                .map(field -> switch (meaning(method, field)) {
                    case OWN -> false;
                    case QUESTION -> true;
                    case DOUBT -> reading && !leaveOut(field);
                })
                .orElseGet(() -> type.isRecord() || (reading && !hasSetter(type, propertyOf(method))));
    }

    /** Without one, the name is only a helper's, and a stored value under it may be a former field's. */
    private static boolean hasSetter(Class<?> type, String property) {
        return Helpers.lineage(type)
                .flatMap(owner -> Arrays.stream(owner.getDeclaredMethods()))
                .anyMatch(method ->
                        method.getParameterCount() == 1 && propertyOf(method).equals(property) && !isIgnored(method));
    }

    private static Stream<Method> on(Field field) {
        return Arrays.stream(field.getDeclaringClass().getDeclaredMethods())
                .filter(method -> isIgnored(method) && !method.isBridge() && isNamedFor(method, field));
    }

    private static boolean isIgnored(AnnotatedElement member) {
        JsonIgnore ignore = member.getAnnotation(JsonIgnore.class);
        return ignore != null && ignore.value();
    }

    private static boolean isNamedFor(Method method, Field field) {
        return (method.getParameterCount() == 0
                        && method.getName().equals(field.getName())
                        && method.getReturnType() == field.getType())
                || (!field.getDeclaringClass().isRecord() && propertyOf(method).equalsIgnoreCase(field.getName()));
    }

    /** Empty unless it is a getter or a setter. */
    private static String propertyOf(Method method) {
        if (method.getParameterCount() == 0) {
            return Helpers.propertyOf(method);
        }
        return method.getParameterCount() == 1 && method.getName().startsWith("set")
                ? method.getName().substring(3)
                : "";
    }

    private static Meaning meaning(Method method, Field field) {
        Type type = content(
                method.getParameterCount() == 0 ? method.getGenericReturnType() : method.getGenericParameterTypes()[0]);
        if (areAlike(type, content(field.getGenericType()))) {
            return Meaning.OWN;
        }
        return type == Boolean.class ? Meaning.QUESTION : Meaning.DOUBT;
    }

    /** The type without what merely holds a value. */
    private static Type content(Type type) {
        return switch (type) {
            case Class<?> plain ->
                plain.isPrimitive() && plain != void.class
                        ? ClassUtil.wrapperType(plain)
                        : HOLDERS.getOrDefault(plain, plain);
            case ParameterizedType generic
            when generic.getRawType() == Optional.class || generic.getRawType() == AtomicReference.class ->
                content(generic.getActualTypeArguments()[0]);
            case WildcardType wildcard -> content(wildcard.getUpperBounds()[0]);
            default -> type;
        };
    }

    private static boolean areAlike(Type one, Type other) {
        if (one instanceof ParameterizedType first && other instanceof ParameterizedType second) {
            Type[] ones = first.getActualTypeArguments();
            Type[] others = second.getActualTypeArguments();
            return areAlike(first.getRawType(), second.getRawType())
                    && IntStream.range(0, Math.min(ones.length, others.length))
                            .allMatch(i -> areAlike(content(ones[i]), content(others[i])));
        }
        if (rawOf(one) instanceof Class<?> first && rawOf(other) instanceof Class<?> second) {
            return first.isAssignableFrom(second) || second.isAssignableFrom(first);
        }
        return one.equals(other);
    }

    private static Type rawOf(Type type) {
        return type instanceof ParameterizedType generic ? generic.getRawType() : type;
    }
}
