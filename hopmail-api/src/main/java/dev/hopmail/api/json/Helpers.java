package dev.hopmail.api.json;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;

/** Tells a field's own getter from a helper, which computes its value and holds no data. */
final class Helpers {
    private Helpers() {}

    /** A class's fields and those that it inherits from outside the JDK. */
    static Stream<Field> fieldsOf(Class<?> type) {
        return lineage(type)
                .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
                .filter(field -> !Modifier.isStatic(field.getModifiers()) && !field.isSynthetic());
    }

    private static Stream<Class<?>> lineage(Class<?> type) {
        return Stream.<Class<?>>iterate(type, owner -> owner != null && !Kinds.inJdk(owner), Class::getSuperclass);
    }

    /** Whether the class opts out of the field, with {@code transient}, or {@code @JsonIgnore} on it or its getter. */
    static boolean isLeftOut(Field field) {
        return Modifier.isTransient(field.getModifiers())
                || isIgnored(field)
                || Arrays.stream(field.getDeclaringClass().getDeclaredMethods())
                        .anyMatch(method -> isIgnored(method) && gets(method, field));
    }

    /** Jackson would drop every field of such a method's name. */
    static boolean isIgnoredHelper(Method method) {
        return isIgnored(method) && fieldsOf(method.getDeclaringClass()).noneMatch(field -> gets(method, field));
    }

    private static boolean isIgnored(AnnotatedElement member) {
        JsonIgnore ignore = member.getAnnotation(JsonIgnore.class);
        return ignore != null && ignore.value();
    }

    private static boolean gets(Method method, Field field) {
        return method.getParameterCount() == 0
                && method.getReturnType() == field.getType()
                && (method.getName().equals(field.getName())
                        || (!field.getDeclaringClass().isRecord()
                                && propertyOf(method).equalsIgnoreCase(field.getName())));
    }

    /** Empty unless it is named as a getter is. */
    private static String propertyOf(Method method) {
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
        fieldsOf(bean.getBeanClass()).map(Field::getName).forEach(helpers::remove);
        return helpers;
    }

    private static Stream<BeanPropertyDefinition> computed(BeanDescription bean) {
        return bean.findProperties().stream()
                .filter(property -> !property.couldDeserialize()
                        && property.hasGetter()
                        && !Kinds.inJdk(property.getGetter().getDeclaringClass()));
    }

    /** Writes no helper's value unless it asks to be, since later code could not tell that from a field's. */
    static final class Unwritten extends ValueSerializerModifier {
        private static final long serialVersionUID = 1;

        @Override
        public List<BeanPropertyWriter> changeProperties(
                SerializationConfig config, BeanDescription.Supplier bean, List<BeanPropertyWriter> properties) {
            if (readsItsOwnWay(bean.getBeanClass())) {
                return properties;
            }
            Set<String> unwritten = computed(bean.get())
                    .filter(property -> !property.isExplicitlyIncluded())
                    .map(BeanPropertyDefinition::getName)
                    .collect(Collectors.toSet());
            List<BeanPropertyWriter> written = new ArrayList<>(properties);
            written.removeIf(property -> unwritten.contains(property.getName()));
            return written;
        }

        /** A builder, or a creator that takes the whole JSON, may need any getter's value. */
        private static boolean readsItsOwnWay(Class<?> type) {
            return Mapping.isCustomised(type)
                    || Arrays.stream(type.getDeclaredConstructors())
                            .anyMatch(constructor -> constructor.isAnnotationPresent(JsonCreator.class)
                                    && constructor.getParameterCount() == 1);
        }
    }
}
