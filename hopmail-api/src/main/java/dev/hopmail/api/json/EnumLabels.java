package dev.hopmail.api.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonKey;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.DelegatingSerializer;
import tools.jackson.databind.util.Converter;

/** An enum whose constants are written as their {@code toString()}. Those that differ from their names get {@link EnumMarks}. */
final class EnumLabels {
    enum Place {
        VALUE,
        KEY,
        CONTENT;

        /** Whether that annotation names a writer for what stands here. */
        boolean hasWriter(@Nullable JsonSerialize named) {
            return named != null
                    && switch (this) {
                        case VALUE -> namesOne(named.using(), named.converter());
                        case KEY -> namesOne(named.keyUsing(), Converter.None.class);
                        case CONTENT -> namesOne(named.contentUsing(), named.contentConverter());
                    };
        }

        private static boolean namesOne(Class<?> serializer, Class<?> converter) {
            return serializer != ValueSerializer.None.class || converter != Converter.None.class;
        }
    }

    private final Class<?> type;
    private final Map<String, Enum<?>> byName = new LinkedHashMap<>();
    private final Map<String, Enum<?>> byLabel = new HashMap<>();
    private final Map<Enum<?>, Long> marks = new HashMap<>();
    /** Its annotations say what a text without a mark means, unless it is the name of a constant that has a label now. */
    private final boolean customised;

    private EnumLabels(Class<?> type) {
        this.type = type;
        customised = Mapping.isCustomised(type);
        for (Enum<?> constant : (Enum<?>[]) type.getEnumConstants()) {
            byName.put(constant.name(), constant);
            byLabel.put(constant.toString(), constant);
        }
        if (!areDistinct((Enum<?>[]) type.getEnumConstants())) {
            byLabel.clear();
            byLabel.putAll(byName);
        }
        Arrays.stream(type.getFields())
                .filter(field -> field.isAnnotationPresent(JsonProperty.class))
                .forEach(field -> {
                    byLabel.values().remove(byName.remove(field.getName()));
                    byName.remove(field.getAnnotation(JsonProperty.class).value());
                    byLabel.remove(field.getAnnotation(JsonProperty.class).value());
                });
        byLabel.forEach((label, constant) -> {
            if (!label.equals(constant.name())) {
                marks.put(constant, EnumMarks.of(constant, label));
            }
        });
    }

    static boolean areDistinct(Enum<?>[] constants) {
        return Arrays.stream(constants)
                        .map(Enum::toString)
                        .filter(text -> text != null)
                        .distinct()
                        .count()
                == constants.length;
    }

    /** Gives null for any other type, and for an enum whose annotations choose its form in that place. */
    static @Nullable EnumLabels of(Class<?> raw, Place place) {
        // A constant with a body has a class of its own.
        Class<?> type = raw.isAnonymousClass() ? raw.getSuperclass() : raw;
        return type.isEnum() && !Kinds.inJdk(type) && !choosesItsForm(type, place) ? new EnumLabels(type) : null;
    }

    /** Whether it is an enum with a constant that is written there as a label other than its name. */
    static boolean hasLabels(Class<?> type, Place place) {
        EnumLabels labels = of(type, place == Place.KEY ? place : Place.VALUE);
        return labels != null && !labels.marks.isEmpty();
    }

    private static boolean choosesItsForm(Class<?> type, Place place) {
        return place.hasWriter(type.getAnnotation(JsonSerialize.class))
                || Stream.concat(Arrays.stream(type.getDeclaredFields()), Arrays.stream(type.getDeclaredMethods()))
                        .flatMap(member -> Arrays.stream(member.getAnnotations()))
                        .anyMatch(each -> (each instanceof JsonValue form && form.value())
                                || (each instanceof JsonKey key && key.value() && place == Place.KEY))
                || Mapping.supertypes(type).anyMatch(parent -> choosesItsForm(parent, place));
    }

    private List<Enum<?>> marked(String text, LongPredicate present) {
        return byName.values().stream()
                .filter(constant -> present.test(EnumMarks.of(constant, text)))
                .toList();
    }

    private @Nullable Enum<?> read(JsonParser in, DeserializationContext context) {
        return in.hasToken(JsonToken.VALUE_STRING) ? read(in.getString(), context) : null;
    }

    /** Gives null if the text is no constant's. */
    private @Nullable Enum<?> read(String text, DeserializationContext context) {
        Enum<?> labelled = byLabel.get(text);
        if (context.getAttribute(SpareValues.class) instanceof SpareValues reading
                && !reading.enums().isEmpty()) {
            if (reading.enums().contains(marks.getOrDefault(labelled, 0L))) {
                return labelled;
            }
            List<Enum<?>> meant = marked(text, reading.enums()::contains);
            // A text that is no name leaves a mark, so the enum has been renamed or copied.
            if (meant.isEmpty() && !byName.containsKey(text)) {
                meant = marked(text, reading.enums()::containsOfAnyEnum);
            }
            if (meant.size() > 1) {
                return context.reportInputMismatch(
                        meant.getFirst().getDeclaringClass(),
                        "\"%s\" stood for both %s and %s in enums that had other names; give this one its old name",
                        text,
                        meant.getFirst().name(),
                        meant.getLast().name());
            } else if (!meant.isEmpty()) {
                return meant.getFirst();
            }
        }
        Enum<?> named = byName.get(text);
        if (customised && !marks.containsKey(named)) {
            return null;
        }
        if (named != null && labelled != null && !named.equals(labelled)) {
            return context.reportInputMismatch(
                    type,
                    "\"%s\" is the label of %s.%s and the name of another constant; say which with @JsonProperty",
                    text,
                    type.getSimpleName(),
                    labelled.name());
        }
        return labelled == null ? named : labelled;
    }

    static final class Writing extends ValueSerializerModifier {
        private static final long serialVersionUID = 1;

        private volatile boolean labelsMet;

        byte[] write(ObjectWriter writer, Object value) {
            if (!labelsMet) {
                byte[] json = writer.writeValueAsBytes(value);
                if (!labelsMet) {
                    return json;
                }
            }
            EnumMarks marks = new EnumMarks();
            return marks.after(writer.withAttribute(EnumMarks.class, marks).writeValueAsBytes(value));
        }

        @Override
        public ValueSerializer<?> modifyEnumSerializer(
                SerializationConfig config, JavaType type, BeanDescription.Supplier bean, ValueSerializer<?> plain) {
            return marking(type, Place.VALUE, plain);
        }

        private ValueSerializer<?> marking(JavaType type, Place place, ValueSerializer<?> plain) {
            EnumLabels labels = of(type.getRawClass(), place);
            if (labels == null || labels.marks.isEmpty()) {
                return plain;
            }
            labelsMet = true;
            return labels.new Marking(plain, place);
        }

        @Override
        public ValueSerializer<?> modifyKeySerializer(
                SerializationConfig config, JavaType type, BeanDescription.Supplier bean, ValueSerializer<?> plain) {
            return marking(type, Place.KEY, plain);
        }
    }

    private final class Marking extends DelegatingSerializer {
        private final Place place;

        Marking(ValueSerializer<?> plain, Place place) {
            super(plain);
            this.place = place;
        }

        @Override
        public ValueSerializer<?> createContextual(SerializationContext context, @Nullable BeanProperty property) {
            UndeclaredForms.checkWrite(context.getConfig(), type, place, property);
            return super.createContextual(context, property);
        }

        @Override
        protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> plain) {
            return new Marking(plain, place);
        }

        @Override
        public @Nullable ValueSerializer<?> withFormatOverrides(SerializationConfig config, JsonFormat.Value format) {
            ValueSerializer<?> changed = getDelegatee().withFormatOverrides(config, format);
            return changed == null ? null : new Marking(changed, place);
        }

        @Override
        public void serialize(Object constant, JsonGenerator out, SerializationContext context) {
            mark(constant, context);
            super.serialize(constant, out, context);
        }

        @Override
        public void serializeWithType(
                Object constant, JsonGenerator out, SerializationContext context, TypeSerializer types) {
            mark(constant, context);
            super.serializeWithType(constant, out, context, types);
        }

        private void mark(Object constant, SerializationContext context) {
            Long mark = marks.get(constant);
            if (mark != null && context.getAttribute(EnumMarks.class) instanceof EnumMarks written) {
                written.add(mark);
            }
        }
    }

    static final class Reading extends ValueDeserializerModifier {
        private static final long serialVersionUID = 1;

        @Override
        public ValueDeserializer<?> modifyEnumDeserializer(
                DeserializationConfig config,
                JavaType type,
                BeanDescription.Supplier bean,
                ValueDeserializer<?> plain) {
            EnumLabels labels = of(type.getRawClass(), Place.VALUE);
            return labels == null ? plain : labels.new Resolving(plain);
        }

        @Override
        public KeyDeserializer modifyKeyDeserializer(
                DeserializationConfig config, JavaType type, KeyDeserializer plain) {
            EnumLabels labels = of(type.getRawClass(), Place.KEY);
            return labels == null ? plain : labels.before(plain);
        }
    }

    private KeyDeserializer before(KeyDeserializer plain) {
        return new KeyDeserializer() {
            @Override
            public Object deserializeKey(String key, DeserializationContext context) {
                Enum<?> constant = read(key, context);
                return constant == null ? plain.deserializeKey(key, context) : constant;
            }
        };
    }

    private final class Resolving extends DelegatingDeserializer {
        Resolving(ValueDeserializer<?> plain) {
            super(plain);
        }

        @Override
        protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> plain) {
            return new Resolving(plain);
        }

        @Override
        public Object deserialize(JsonParser in, DeserializationContext context) {
            Enum<?> constant = read(in, context);
            return constant == null ? super.deserialize(in, context) : constant;
        }
    }
}
