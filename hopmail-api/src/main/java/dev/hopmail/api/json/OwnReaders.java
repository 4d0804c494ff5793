package dev.hopmail.api.json;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.ser.AnyGetterWriter;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.util.Converter;

/**
 * A reader that a class declares, for itself or for a property, may take any getter's value from the JSON that it is given,
 * at any depth, though no field or setter is named for that.
 */
final class OwnReaders extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;

    /** Whether what is being written will be given to a reader of one of its holders. */
    static boolean enclose(SerializationContext context) {
        return context.getAttribute(OwnReaders.class) != null;
    }

    @Override
    public List<BeanPropertyWriter> changeProperties(
            SerializationConfig config, BeanDescription.Supplier bean, List<BeanPropertyWriter> writers) {
        boolean whole = readsItself(bean.get());
        Set<String> converted = bean.get().findProperties().stream()
                .filter(OwnReaders::isSetAsOtherType)
                .map(BeanPropertyDefinition::getName)
                .collect(Collectors.toSet());
        writers.replaceAll(writer -> !writer.isUnwrapping()
                        && !(writer instanceof AnyGetterWriter)
                        && (whole
                                || converted.contains(writer.getName())
                                || namesReader(writer.getAnnotation(JsonDeserialize.class)))
                ? new Enclosing(writer)
                : writer);
        return writers;
    }

    /** As by a setter or a constructor that takes a tree. */
    private static boolean isSetAsOtherType(BeanPropertyDefinition property) {
        AnnotatedMember in = property.getMutator();
        AnnotatedMember out = property.getAccessor();
        return in != null
                && out != null
                && !out.getType()
                        .equals(in instanceof AnnotatedMethod setter ? setter.getParameterType(0) : in.getType());
    }

    static boolean mayTake(BeanDescription bean, String property) {
        JsonTypeInfo typed = bean.getClassInfo().getAnnotation(JsonTypeInfo.class);
        return (typed != null && typed.include() == JsonTypeInfo.As.EXISTING_PROPERTY && property.equals(idOf(typed)))
                || readsItself(bean);
    }

    private static boolean readsItself(BeanDescription bean) {
        return namesReader(bean.getClassInfo().getAnnotation(JsonDeserialize.class))
                || Helpers.lineage(bean.getBeanClass())
                        .flatMap(OwnReaders::members)
                        .anyMatch(OwnReaders::takesAnyName);
    }

    private static String idOf(JsonTypeInfo typed) {
        return typed.property().isEmpty() ? String.valueOf(typed.use().getDefaultPropertyName()) : typed.property();
    }

    private static boolean namesReader(@Nullable JsonDeserialize read) {
        return read != null
                && (read.builder() != Void.class
                        || read.using() != ValueDeserializer.None.class
                        || read.contentUsing() != ValueDeserializer.None.class
                        || read.converter() != Converter.None.class
                        || read.contentConverter() != Converter.None.class);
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

    /** A property whose JSON may go to such a reader. */
    static class Enclosing extends BeanPropertyWriter {
        private final boolean ownReader;

        private Enclosing(BeanPropertyWriter property) {
            super(property);
            ownReader = true;
        }

        /** A copy, which is read as the original is. */
        Enclosing(BeanPropertyWriter property, PropertyName name) {
            super(property, name);
            ownReader = property instanceof Enclosing original && original.ownReader;
        }

        @Override
        protected BeanPropertyWriter _new(PropertyName name) {
            return new Enclosing(this, name);
        }

        @Override
        public void serializeAsProperty(Object bean, JsonGenerator out, SerializationContext context) throws Exception {
            Object outer = enter(context);
            super.serializeAsProperty(bean, out, context);
            context.setAttribute(OwnReaders.class, outer);
        }

        @Override
        public void serializeAsElement(Object bean, JsonGenerator out, SerializationContext context) throws Exception {
            Object outer = enter(context);
            super.serializeAsElement(bean, out, context);
            context.setAttribute(OwnReaders.class, outer);
        }

        private @Nullable Object enter(SerializationContext context) {
            Object outer = context.getAttribute(OwnReaders.class);
            context.setAttribute(OwnReaders.class, ownReader ? this : outer);
            return outer;
        }
    }
}
