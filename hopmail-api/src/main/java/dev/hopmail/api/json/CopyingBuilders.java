package dev.hopmail.api.json;

import static java.util.stream.Collectors.toSet;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Objects;
import java.util.Set;
import tools.jackson.databind.util.ClassUtil;

/** Builders whose methods set no field, and return a changed copy. */
final class CopyingBuilders {
    private CopyingBuilders() {}

    /** The names of the fields in which two copies differ, when the method is given zero and one. */
    static Set<String> fieldsSetBy(Method setter) {
        Class<?> type = setter.getDeclaringClass();
        Class<?> parameter = setter.getParameterTypes()[0];
        if (setter.getReturnType() != type || !parameter.isPrimitive()) {
            return Set.of();
        }
        try {
            Constructor<?> constructor = type.getDeclaredConstructor();
            constructor.setAccessible(true);
            setter.setAccessible(true);
            Object builder = constructor.newInstance();
            Object zero = setter.invoke(builder, ClassUtil.defaultValue(parameter));
            Object one = setter.invoke(builder, one(parameter));
            return Difference.fields(type).stream()
                    .filter(field -> field.getType().isPrimitive()
                            && !Objects.equals(Difference.valueOf(field, zero), Difference.valueOf(field, one)))
                    .map(Field::getName)
                    .collect(toSet());
        } catch (ReflectiveOperationException _) {
            return Set.of();
        }
    }

    /** A byte widens to every other number. */
    private static Object one(Class<?> primitive) {
        return primitive == boolean.class ? (Object) true : primitive == char.class ? (Object) '1' : (Object) (byte) 1;
    }
}
