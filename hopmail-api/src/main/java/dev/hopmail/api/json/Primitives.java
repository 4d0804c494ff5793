package dev.hopmail.api.json;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedWithParams;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.util.ClassUtil;

/**
 * Finds a required primitive of a class, or of its builder, that was invented: it is zero or false, and nothing in the
 * JSON set it. Any other value is a default that the class has declared.
 */
final class Primitives {
    private final List<BeanPropertyDefinition> fields;
    private final List<BeanPropertyDefinition> parameters;
    private final List<BeanPropertyDefinition> settable;
    // The fields that each property sets, since setLive() may set one that is called isLive.
    private final Map<String, Set<String>> targets = new HashMap<>();
    private final Set<String> constructed = new HashSet<>();

    Primitives(BeanDescription bean, ValueInstantiator creator) {
        settable = bean.findProperties().stream()
                .filter(property -> property.couldDeserialize()
                        && !property.hasConstructorParameter()
                        && !IgnoredMethods.putInDoubt(property))
                .toList();
        fields = settable.stream().filter(Primitives::isRequired).toList();
        parameters = bean.findProperties().stream()
                .filter(property -> property.hasConstructorParameter()
                        && property.getRawPrimaryType().isPrimitive())
                .toList();
        if (!fields.isEmpty()) {
            settable.forEach(property -> targets.put(property.getName(), targetsOf(property)));
            AnnotatedWithParams withArguments = creator.getWithArgsCreator();
            if (withArguments != null && withArguments.getMember() instanceof Constructor<?> constructor) {
                constructed.addAll(ClassCode.fieldsSetBy(constructor));
                // Such a field is renamed, and its parameter is not required.
                parameters.forEach(parameter -> constructed.remove(parameter.getName()));
            }
        }
    }

    private static boolean isRequired(BeanPropertyDefinition property) {
        return property.getRawPrimaryType().isPrimitive()
                && Stream.of(property.getField(), property.getGetter(), property.getSetter(), property.getMutator())
                        .allMatch(member -> member == null || !RequiredFields.isOptional(member));
    }

    private static Set<String> targetsOf(BeanPropertyDefinition property) {
        Set<String> names = new HashSet<>();
        if (property.hasSetter()) {
            names.addAll(ClassCode.fieldsSetBy(property.getSetter().getAnnotated()));
        }
        if (property.hasField()) {
            names.add(property.getField().getName());
        }
        return names.isEmpty() && property.hasSetter()
                ? CopyingBuilders.fieldsSetBy(property.getSetter().getAnnotated())
                : names;
    }

    private Set<String> targets(String property) {
        return targets.getOrDefault(property, Set.of());
    }

    boolean hasFields() {
        return !fields.isEmpty();
    }

    boolean hasParameters() {
        return !parameters.isEmpty();
    }

    /** The properties that may set a required field. */
    List<BeanPropertyDefinition> sources() {
        return settable.stream()
                .filter(property -> fields.contains(property)
                        || fields.stream()
                                .anyMatch(field ->
                                        !Collections.disjoint(targets(field.getName()), targets(property.getName()))))
                .toList();
    }

    @Nullable
    String missingField(Object value, Given given, DeserializationContext context) {
        for (BeanPropertyDefinition field : fields) {
            String name = field.getName();
            if (!given.properties.contains(name)
                    && !given.ignored.test(name)
                    && !isSetByOthers(name, given)
                    && isZero(field, value, given, context)) {
                return name;
            }
        }
        return null;
    }

    /** For a merge, whose JSON has those names. */
    @Nullable
    String missingParameter(Object value, Collection<String> names, Given given, DeserializationContext context) {
        for (BeanPropertyDefinition parameter : parameters) {
            boolean named = Stream.concat(
                            Stream.of(parameter.getName()),
                            aliases(parameter, context).stream().map(PropertyName::getSimpleName))
                    .anyMatch(name -> names.stream().anyMatch(name::equalsIgnoreCase));
            if (!named
                    && isRequired(parameter)
                    && !given.ignored.test(parameter.getName())
                    && isZero(parameter, value, given, context)) {
                return parameter.getName();
            }
        }
        return null;
    }

    private static List<PropertyName> aliases(BeanPropertyDefinition property, DeserializationContext context) {
        return Objects.requireNonNullElse(
                context.getAnnotationIntrospector().findPropertyAliases(context.getConfig(), property.getMutator()),
                List.of());
    }

    private boolean isSetByOthers(String name, Given given) {
        Set<String> set = new HashSet<>(constructed);
        given.properties.forEach(other -> set.addAll(targets(other)));
        return !targets(name).isEmpty() && set.containsAll(targets(name));
    }

    private boolean isZero(BeanPropertyDefinition property, Object value, Given given, DeserializationContext context) {
        if (RequiredFields.omitsDefaults(value.getClass())) {
            return false;
        } else if (given.type.isInstance(value)) {
            return isZero(property.getAccessor(), value);
        }
        BeanDescription built = context.introspectBeanDescription(context.constructType(value.getClass()));
        String name = property.getName();
        if (RequiredFields.ignores(built.getClassInfo(), name)) {
            return false;
        }
        for (BeanPropertyDefinition shown : built.findProperties()) {
            if (shown.getName().equals(name)) {
                return isRequired(shown) && !IgnoredMethods.putInDoubt(shown) && isZero(shown.getAccessor(), value);
            }
        }
        boolean leftOut = Helpers.fieldsOf(value.getClass())
                .anyMatch(field -> field.getName().equals(name));
        return !leftOut && isZeroInBuilder(property, given);
    }

    private static boolean isZero(@Nullable AnnotatedMember accessor, Object value) {
        if (accessor == null) {
            return false;
        }
        accessor.fixAccess(true);
        return isZero(accessor.getRawType(), accessor.getValue(value));
    }

    private static boolean isZero(Class<?> type, @Nullable Object value) {
        return type.isPrimitive() && ClassUtil.defaultValue(type).equals(value);
    }

    /** A builder's private fields are judged with the methods that set them. */
    private boolean isZeroInBuilder(BeanPropertyDefinition property, Given given) {
        Object builder = given.builder;
        if (builder == null
                || !(property.hasSetter() || property.getField().isPublic() || property.isExplicitlyIncluded())) {
            return false;
        }
        for (Field field : Difference.fields(builder.getClass())) {
            if (targets(property.getName()).contains(field.getName())
                    && isZero(field.getType(), Difference.valueOf(field, builder))) {
                return true;
            }
        }
        return false;
    }
}
