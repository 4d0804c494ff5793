package dev.hopmail.api.json;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedParameter;

/** Which fields JSON must give. A missing primitive would read as false or 0: <code>{}</code> would open a breaker. */
final class RequiredFields {
    private RequiredFields() {}

    static boolean isRequired(AnnotatedMember member) {
        return member.getRawType().isPrimitive() && member.getRawType() != void.class && !isOptional(member);
    }

    /** Whether its annotations say that its property is not always written and read, or has a default. */
    static boolean isOptional(AnnotatedMember member) {
        JsonSetter setter = member.getAnnotation(JsonSetter.class);
        return member.hasAnnotation(JsonIgnore.class)
                || (setter != null && setter.nulls() == Nulls.AS_EMPTY)
                || isOneWay(member.getAnnotation(JsonProperty.class))
                || omitsDefault(member.getAnnotation(JsonInclude.class))
                || omitsDefaults(member.getDeclaringClass());
    }

    /** Whether a constructor's parameter of that name stands for a field that is never written. */
    static boolean isLeftOut(AnnotatedParameter parameter, String name) {
        Class<?> type = parameter.getDeclaringClass();
        JsonIgnoreProperties ignored = type.getAnnotation(JsonIgnoreProperties.class);
        return (ignored != null && List.of(ignored.value()).contains(name))
                || Helpers.fieldsOf(type)
                        .anyMatch(field ->
                                field.getName().equals(name) && (Helpers.isLeftOut(field) || isMappedApart(field)));
    }

    /** A parameter's own {@code @JsonProperty} hides that of its field or getter, which decides what is written. */
    private static boolean isMappedApart(Field field) {
        Class<?> type = field.getDeclaringClass();
        Stream<Method> getters = Helpers.gettersOf(type)
                .filter(getter -> Helpers.propertyOf(getter).equalsIgnoreCase(field.getName()));
        return !type.isRecord()
                && Stream.<AnnotatedElement>concat(Stream.of(field), getters)
                        .map(member -> member.getAnnotation(JsonProperty.class))
                        .filter(Objects::nonNull)
                        .anyMatch(property -> isOneWay(property)
                                || !List.of("", field.getName()).contains(property.value()));
    }

    private static boolean isOneWay(@Nullable JsonProperty property) {
        return property != null
                && (property.access() == JsonProperty.Access.WRITE_ONLY
                        || property.access() == JsonProperty.Access.READ_ONLY);
    }

    /** Whether a class, or the member that holds its value, lists properties to leave out or to keep. */
    static boolean listsProperties(Annotated annotated) {
        return annotated.hasAnnotation(JsonIgnoreProperties.class)
                || annotated.hasAnnotation(JsonIncludeProperties.class);
    }

    /** Whether such a list leaves the property out of writing or of reading. */
    static boolean ignores(Annotated annotated, String name) {
        JsonIgnoreProperties ignored = annotated.getAnnotation(JsonIgnoreProperties.class);
        JsonIncludeProperties included = annotated.getAnnotation(JsonIncludeProperties.class);
        return (ignored != null && List.of(ignored.value()).contains(name))
                || (included != null && !List.of(included.value()).contains(name));
    }

    static boolean omitsDefaults(Class<?> type) {
        return omitsDefault(type.getAnnotation(JsonInclude.class))
                || Mapping.supertypes(type).anyMatch(RequiredFields::omitsDefaults);
    }

    private static boolean omitsDefault(@Nullable JsonInclude include) {
        return include != null
                && (include.value() == JsonInclude.Include.NON_DEFAULT
                        || include.value() == JsonInclude.Include.CUSTOM);
    }
}
