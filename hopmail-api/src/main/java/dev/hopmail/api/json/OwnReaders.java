package dev.hopmail.api.json;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.util.Arrays;
import java.util.stream.Stream;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.util.Converter;

/** A class that declares its own way of being read may take a getter's value, though it has no field or setter for it. */
final class OwnReaders {
    private OwnReaders() {}

    static boolean mayTake(BeanDescription bean, String property) {
        JsonTypeInfo typed = bean.getClassInfo().getAnnotation(JsonTypeInfo.class);
        JsonDeserialize read = bean.getClassInfo().getAnnotation(JsonDeserialize.class);
        return (typed != null && typed.include() == JsonTypeInfo.As.EXISTING_PROPERTY && property.equals(idOf(typed)))
                || (read != null && namesReader(read))
                || Helpers.lineage(bean.getBeanClass())
                        .flatMap(OwnReaders::members)
                        .anyMatch(OwnReaders::takesAnyName);
    }

    private static String idOf(JsonTypeInfo typed) {
        return typed.property().isEmpty() ? String.valueOf(typed.use().getDefaultPropertyName()) : typed.property();
    }

    private static boolean namesReader(JsonDeserialize read) {
        return read.builder() != Void.class
                || read.using() != ValueDeserializer.None.class
                || read.converter() != Converter.None.class;
    }

    private static Stream<AnnotatedElement> members(Class<?> type) {
        return Stream.<AnnotatedElement[]>of(
                        type.getDeclaredConstructors(), type.getDeclaredMethods(), type.getDeclaredFields())
                .flatMap(Arrays::stream);
    }

    private static boolean takesAnyName(AnnotatedElement member) {
        return member.isAnnotationPresent(JsonAnySetter.class)
                || (member instanceof Executable code
                        && (delegates(code)
                                || Arrays.stream(code.getParameters()).anyMatch(OwnReaders::takesAnyName)));
    }

    private static boolean delegates(Executable code) {
        JsonCreator creator = code.getAnnotation(JsonCreator.class);
        return creator != null
                && (creator.mode() == JsonCreator.Mode.DELEGATING
                        || (creator.mode() == JsonCreator.Mode.DEFAULT
                                && code.getParameterCount() == 1
                                && !code.getParameters()[0].isAnnotationPresent(JsonProperty.class)));
    }
}
