package dev.hopmail.api.json;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.type.TypeFactory;
import tools.jackson.databind.util.AccessPattern;
import tools.jackson.databind.util.ClassUtil;
import tools.jackson.databind.util.Converter;

/** Puts {@link EnumLabels} ahead of each reader that an annotation names for an enum. Jackson shows those to no modifier. */
class EnumReaders extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public @Nullable Object findDeserializer(MapperConfig<?> config, Annotated annotated) {
        return afterMarks(super.findDeserializer(config, annotated), annotated, type -> type);
    }

    @Override
    public @Nullable Object findKeyDeserializer(MapperConfig<?> config, Annotated annotated) {
        return afterMarks(
                super.findKeyDeserializer(config, annotated),
                annotated,
                type -> type.isEnumType() ? type : type.getKeyType());
    }

    @Override
    public @Nullable Object findContentDeserializer(MapperConfig<?> config, Annotated annotated) {
        return afterMarks(super.findContentDeserializer(config, annotated), annotated, JavaType::getContentType);
    }

    @Override
    public @Nullable Object findDeserializationConverter(MapperConfig<?> config, Annotated annotated) {
        return afterMarks(super.findDeserializationConverter(config, annotated), annotated, type -> type);
    }

    @Override
    public @Nullable Object findDeserializationContentConverter(MapperConfig<?> config, AnnotatedMember annotated) {
        return afterMarks(
                super.findDeserializationContentConverter(config, annotated), annotated, JavaType::getContentType);
    }

    /** {@code part} picks what that reader reads from the annotated type. */
    private static @Nullable Object afterMarks(
            @Nullable Object named, Annotated annotated, Function<JavaType, @Nullable JavaType> part) {
        if (!(named instanceof Class<?> readerClass) || annotated.hasAnnotation(JsonSerialize.class)) {
            return named;
        }
        JavaType type = part.apply(
                annotated instanceof AnnotatedMethod setter && setter.getParameterCount() == 1
                        ? setter.getParameterType(0)
                        : annotated.getType());
        EnumLabels labels = type == null ? null : EnumLabels.of(type, true);
        if (labels == null) {
            return named;
        }
        return switch (ClassUtil.createInstance(readerClass, true)) {
            case ValueDeserializer<?> reader -> new Reading(labels, reader);
            case KeyDeserializer reader -> labels.before(reader);
            case Converter<?, ?> converter -> new Converting<>(labels, converter);
            default -> named;
        };
    }

    /** Jackson's delegating class refuses a reader that names no type, as a plain one does not. */
    private static final class Reading extends ValueDeserializer<Object> {
        private final EnumLabels labels;
        private final ValueDeserializer<?> own;

        Reading(EnumLabels labels, ValueDeserializer<?> own) {
            this.labels = labels;
            this.own = own;
        }

        @Override
        public Object deserialize(JsonParser in, DeserializationContext context) {
            Enum<?> constant = labels.read(in, context);
            return constant == null ? own.deserialize(in, context) : constant;
        }

        @Override
        public Object deserializeWithType(JsonParser in, DeserializationContext context, TypeDeserializer types) {
            return own.deserializeWithType(in, context, types);
        }

        @Override
        public void resolve(DeserializationContext context) {
            own.resolve(context);
        }

        @Override
        public ValueDeserializer<?> createContextual(DeserializationContext context, BeanProperty property) {
            return new Reading(labels, own.createContextual(context, property));
        }

        @Override
        public AccessPattern getNullAccessPattern() {
            return own.getNullAccessPattern();
        }

        @Override
        public Object getNullValue(DeserializationContext context) {
            return own.getNullValue(context);
        }

        @Override
        public Object getAbsentValue(DeserializationContext context) {
            return own.getAbsentValue(context);
        }

        @Override
        public Object getEmptyValue(DeserializationContext context) {
            return own.getEmptyValue(context);
        }
    }

    private record Converting<T>(EnumLabels labels, Converter<T, ?> own) implements Converter<T, Object> {
        @Override
        public Object convert(DeserializationContext context, T value) {
            Enum<?> constant = value instanceof String text ? labels.read(text, context) : null;
            return constant == null ? own.convert(context, value) : constant;
        }

        @Override
        public Object convert(SerializationContext context, T value) {
            return own.convert(context, value);
        }

        @Override
        public JavaType getInputType(TypeFactory types) {
            return own.getInputType(types);
        }

        @Override
        public JavaType getOutputType(TypeFactory types) {
            return own.getOutputType(types);
        }
    }
}
