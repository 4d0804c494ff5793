package dev.hopmail.api.json;

import dev.hopmail.api.json.EnumLabels.Place;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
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
        return afterMarks(config, super.findDeserializer(config, annotated), annotated, Place.VALUE);
    }

    @Override
    public @Nullable Object findKeyDeserializer(MapperConfig<?> config, Annotated annotated) {
        return afterMarks(config, super.findKeyDeserializer(config, annotated), annotated, Place.KEY);
    }

    @Override
    public @Nullable Object findContentDeserializer(MapperConfig<?> config, Annotated annotated) {
        return afterMarks(config, super.findContentDeserializer(config, annotated), annotated, Place.CONTENT);
    }

    @Override
    public @Nullable Object findDeserializationConverter(MapperConfig<?> config, Annotated annotated) {
        return afterMarks(config, super.findDeserializationConverter(config, annotated), annotated, Place.VALUE);
    }

    @Override
    public @Nullable Object findDeserializationContentConverter(MapperConfig<?> config, AnnotatedMember annotated) {
        return afterMarks(
                config, super.findDeserializationContentConverter(config, annotated), annotated, Place.CONTENT);
    }

    private static @Nullable Object afterMarks(
            MapperConfig<?> config, @Nullable Object named, Annotated annotated, Place place) {
        JsonSerialize writers = annotated.getAnnotation(JsonSerialize.class);
        if (!(named instanceof Class<?> readerClass) || place.hasWriter(writers)) {
            return named;
        }
        JavaType whole = annotated instanceof AnnotatedMethod setter && setter.getParameterCount() == 1
                ? setter.getParameterType(0)
                : annotated.getType();
        JavaType type = whole.isEnumType() || place == Place.VALUE
                ? whole
                : Place.VALUE.hasWriter(writers)
                        ? null
                        : place == Place.KEY ? whole.getKeyType() : whole.getContentType();
        EnumLabels labels =
                type == null ? null : EnumLabels.of(type.getRawClass(), place == Place.KEY ? place : Place.VALUE, true);
        if (labels == null) {
            return named;
        }
        return switch (ClassUtil.createInstance(readerClass, true)) {
            case ValueDeserializer<?> reader -> new Reading(labels, reader);
            case KeyDeserializer reader -> labels.before(reader);
            // An enum's reader heeds the marks itself, and the converter must get what it reads.
            case Converter<?, ?> converter
            when converter.getInputType(config.getTypeFactory()).isEnumType() -> named;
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

    /** It takes the JSON itself, since the text is lost in some of the types that a converter may take. */
    private record Converting<T>(EnumLabels labels, Converter<T, ?> own) implements Converter<JsonNode, Object> {
        @Override
        public @Nullable Object convert(DeserializationContext context, JsonNode json) {
            Enum<?> constant = json.isString() ? labels.read(json.asString(), context) : null;
            if (constant != null) {
                return constant;
            }
            T value = context.readTreeAsValue(json, own.getInputType(context.getTypeFactory()));
            return value == null ? null : own.convert(context, value);
        }

        @Override
        public Object convert(SerializationContext context, JsonNode json) {
            throw new UnsupportedOperationException("it only reads");
        }

        @Override
        public JavaType getInputType(TypeFactory types) {
            return types.constructType(JsonNode.class);
        }

        @Override
        public JavaType getOutputType(TypeFactory types) {
            return own.getOutputType(types);
        }
    }
}
