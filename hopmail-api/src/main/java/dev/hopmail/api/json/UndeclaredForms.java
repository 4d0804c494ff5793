package dev.hopmail.api.json;

import dev.hopmail.api.json.EnumLabels.Place;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.exc.InvalidDefinitionException;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.util.ClassUtil;
import tools.jackson.databind.util.Converter;

/**
 * Refuses an enum that is written as its labels and read by a user's own reader. That reader never sees {@link EnumMarks}, so it
 * could pick another constant once the labels have changed.
 */
final class UndeclaredForms extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    /** Only a write shows which enum stands behind an interface. */
    static void checkWrite(MapperConfig<?> config, Class<?> labelled, Place place, @Nullable BeanProperty property) {
        checkOwnReader(config, labelled, place);
        AnnotatedMember member = property == null ? null : property.getMember();
        if (property != null && member != null) {
            Class<?> holder = member.getDeclaringClass();
            JsonDeserialize ofHolder = holder.getAnnotation(JsonDeserialize.class);
            if (seesText(config, property.getAnnotation(JsonDeserialize.class), property.getType(), labelled, place)
                    || (ofHolder != null && readsWhole(config, ofHolder, holder, labelled))) {
                throw refusal(config, labelled);
            }
        }
    }

    /** The reader that the enum itself names, or an interface of it. */
    static void checkOwnReader(MapperConfig<?> config, Class<?> labelled, Place place) {
        if (namesOwnReader(config, labelled, labelled, place)) {
            throw refusal(config, labelled);
        }
    }

    private static boolean namesOwnReader(MapperConfig<?> config, Class<?> type, Class<?> labelled, Place place) {
        JsonDeserialize read = type.getAnnotation(JsonDeserialize.class);
        return (read != null
                        && (place == Place.KEY
                                ? read.keyUsing() != KeyDeserializer.None.class
                                : readsWhole(config, read, labelled, labelled)))
                || Mapping.supertypes(type).anyMatch(parent -> namesOwnReader(config, parent, labelled, place));
    }

    /** A value may have been written before its class named a reader. */
    @Override
    public List<BeanPropertyDefinition> updateProperties(
            DeserializationConfig config, BeanDescription.Supplier bean, List<BeanPropertyDefinition> properties) {
        for (BeanPropertyDefinition property : properties) {
            AnnotatedMember member = property.getPrimaryMember();
            if (member != null && !Place.VALUE.hasWriter(member.getAnnotation(JsonSerialize.class))) {
                JavaType whole = property.getPrimaryType();
                checkRead(config, member, whole, whole, Place.VALUE);
                checkRead(config, member, whole, whole.getKeyType(), Place.KEY);
                checkRead(config, member, whole, whole.getContentType(), Place.CONTENT);
            }
        }
        return properties;
    }

    private static void checkRead(
            MapperConfig<?> config, AnnotatedMember member, JavaType whole, @Nullable JavaType part, Place place) {
        if (part != null
                && !place.hasWriter(member.getAnnotation(JsonSerialize.class))
                && seesText(config, member.getAnnotation(JsonDeserialize.class), whole, part.getRawClass(), place)
                && EnumLabels.hasLabels(part.getRawClass(), place)) {
            throw refusal(config, part.getRawClass());
        }
    }

    private static boolean seesText(
            MapperConfig<?> config, @Nullable JsonDeserialize read, JavaType whole, Class<?> labelled, Place place) {
        if (read == null) {
            return false;
        } else if (readsWhole(config, read, whole.getRawClass(), labelled)) {
            return true;
        } else if (place == Place.KEY) {
            return read.keyUsing() != KeyDeserializer.None.class;
        }
        JavaType content = whole.getContentType();
        return content != null
                && (read.contentUsing() != ValueDeserializer.None.class
                        || takesOther(config, read.contentConverter(), content.getRawClass(), labelled));
    }

    private static boolean readsWhole(MapperConfig<?> config, JsonDeserialize read, Class<?> whole, Class<?> labelled) {
        return read.using() != ValueDeserializer.None.class || takesOther(config, read.converter(), whole, labelled);
    }

    /** A converter from the very type that was written gets constants, which Hopmail has read by their marks. */
    private static boolean takesOther(MapperConfig<?> config, Class<?> converter, Class<?> written, Class<?> labelled) {
        if (converter == Converter.None.class) {
            return false;
        }
        JavaType input =
                ((Converter<?, ?>) ClassUtil.createInstance(converter, true)).getInputType(config.getTypeFactory());
        boolean sameType = input.hasRawClass(written) && (!input.isContainerType() || holds(input, labelled));
        return !sameType && !input.hasRawClass(labelled);
    }

    private static boolean holds(JavaType container, Class<?> labelled) {
        return container.getBindings().getTypeParameters().stream()
                .anyMatch(part -> part.hasRawClass(labelled) || holds(part, labelled));
    }

    private static InvalidDefinitionException refusal(MapperConfig<?> config, Class<?> labelled) {
        return InvalidDefinitionException.from(
                (JsonParser) null,
                "the enum " + labelled.getSimpleName()
                        + " is written as its toString(), and a deserializer or converter of"
                        + " yours reads that, so a changed label could be read as another constant. Declare its stored form:"
                        + " @JsonValue on toString() keeps the present one",
                config.constructType(labelled));
    }
}
