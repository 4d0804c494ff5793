package dev.hopmail.api.json;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/** Tells a field's own getter from a helper, which computes its value and holds no data. */
final class Helpers {
    private Helpers() {}

    /** A class's fields and those that it inherits from outside the JDK. */
    static Stream<Field> fieldsOf(Class<?> type) {
        return lineage(type)
                .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
                .filter(field -> !Modifier.isStatic(field.getModifiers()) && !field.isSynthetic());
    }

    static Stream<Class<?>> lineage(Class<?> type) {
        return Stream.<Class<?>>iterate(type, owner -> owner != null && !Kinds.inJdk(owner), Class::getSuperclass);
    }

    /** Whether the class opts out of the field, with {@code transient}, or {@code @JsonIgnore} on it or its getter. */
    static boolean isLeftOut(Field field) {
        return Modifier.isTransient(field.getModifiers()) || IgnoredMethods.leaveOut(field);
    }

    /** Empty unless it is named as a getter is. */
    static String propertyOf(Method method) {
        String name = method.getName();
        return name.startsWith("get") ? name.substring(3) : name.startsWith("is") ? name.substring(2) : "";
    }

    static Stream<Method> gettersOf(Class<?> type) {
        return Arrays.stream(type.getMethods())
                .filter(method -> method.getParameterCount() == 0
                        && method.getReturnType() != void.class
                        && !Kinds.inJdk(method.getDeclaringClass())
                        && !Modifier.isStatic(method.getModifiers())
                        && !propertyOf(method).isEmpty());
    }

    /** The helpers whose values the JSON of a class may hold, by the property's name in any case. */
    static Map<String, Method> of(BeanDescription bean) {
        Map<String, Method> helpers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        gettersOf(bean.getBeanClass()).forEach(method -> helpers.put(propertyOf(method), method));
        computed(bean)
                .forEach(property ->
                        helpers.put(property.getName(), property.getGetter().getAnnotated()));
        // getAmps() beside a field amps is no helper, and "Amps" is a misspelling.
        fieldsOf(bean.getBeanClass())
                .filter(field -> !Modifier.isTransient(field.getModifiers()))
                .map(Field::getName)
                .forEach(helpers::remove);
        return helpers;
    }

    static Stream<BeanPropertyDefinition> computed(BeanDescription bean) {
        return bean.findProperties().stream()
                .filter(property -> !property.couldDeserialize()
                        && property.hasGetter()
                        && !Kinds.inJdk(property.getGetter().getDeclaringClass()));
    }
}
