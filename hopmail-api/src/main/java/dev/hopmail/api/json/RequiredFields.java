package dev.hopmail.api.json;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.util.ClassUtil;

/**
 * Refuses a message that leaves out a primitive, which would read as false or 0: <code>{}</code> would open a breaker.
 * Jackson enforces {@link #isRequired} for constructors, and this class for fields and setters.
 */
final class RequiredFields extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    /** A primitive, unless its annotations say that it is not always written or that it has a default. */
    static boolean isRequired(AnnotatedMember member) {
        JsonSetter setter = member.getAnnotation(JsonSetter.class);
        JsonProperty property = member.getAnnotation(JsonProperty.class);
        return member.getRawType().isPrimitive()
                && member.getRawType() != void.class
                && !member.hasAnnotation(JsonIgnore.class)
                && (setter == null || setter.nulls() != Nulls.AS_EMPTY)
                && (property == null || property.access() != JsonProperty.Access.WRITE_ONLY)
                && !omitsDefault(member.getAnnotation(JsonInclude.class))
                && !omitsDefaults(member.getDeclaringClass());
    }

    private static boolean omitsDefaults(Class<?> type) {
        return omitsDefault(type.getAnnotation(JsonInclude.class))
                || Mapping.supertypes(type).anyMatch(RequiredFields::omitsDefaults);
    }

    private static boolean omitsDefault(@Nullable JsonInclude include) {
        return include != null
                && (include.value() == JsonInclude.Include.NON_DEFAULT
                        || include.value() == JsonInclude.Include.CUSTOM);
    }

    private static Stream<BeanPropertyDefinition> requiredFields(BeanDescription bean) {
        return omitsDefaults(bean.getBeanClass())
                ? Stream.of()
                : bean.findProperties().stream()
                        .filter(field -> !field.hasConstructorParameter()
                                && field.couldDeserialize()
                                && field.getAccessor() != null
                                && isRequired(field.getAccessor()));
    }

    @Override
    public BeanDeserializerBuilder updateBuilder(
            DeserializationConfig config, BeanDescription.Supplier bean, BeanDeserializerBuilder builder) {
        requiredFields(bean.get()).forEach(field -> {
            SettableBeanProperty property = builder.findProperty(field.getFullName());
            if (property != null) {
                builder.addOrReplaceProperty(new NotedProperty(property, field.getName()), true);
            }
        });
        return builder;
    }

    @Override
    public ValueDeserializer<?> modifyDeserializer(
            DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> reader) {
        if (!(reader instanceof BeanDeserializer)) {
            return reader;
        }
        List<BeanPropertyDefinition> required = requiredFields(bean.get()).toList();
        required.forEach(field -> field.getAccessor().fixAccess(true));
        return required.isEmpty() ? reader : new CompleteObject(reader, required);
    }

    /** The required fields that the JSON has given so far, for each object that is being read. */
    @SuppressWarnings({"unchecked", "IdentityHashMapUsage"})
    private static Map<Object, Set<String>> given(DeserializationContext context) {
        if (context.getAttribute(RequiredFields.class) == null) {
            context.setAttribute(RequiredFields.class, new IdentityHashMap<>());
        }
        return (Map<Object, Set<String>>) context.getAttribute(RequiredFields.class);
    }

    private static final class NotedProperty extends SettableBeanProperty.Delegating {
        private final String name;

        NotedProperty(SettableBeanProperty property, String name) {
            super(property);
            this.name = name;
        }

        @Override
        protected SettableBeanProperty withDelegate(SettableBeanProperty property) {
            return new NotedProperty(property, name);
        }

        private void note(DeserializationContext context, Object target) {
            given(context).computeIfAbsent(target, _ -> new HashSet<>()).add(name);
        }

        @Override
        public void deserializeAndSet(JsonParser parser, DeserializationContext context, Object target) {
            note(context, target);
            super.deserializeAndSet(parser, context, target);
        }

        @Override
        public void set(DeserializationContext context, Object target, Object value) {
            note(context, target);
            super.set(context, target, value);
        }
    }

    private static final class CompleteObject extends DelegatingDeserializer {
        private final List<BeanPropertyDefinition> required;

        CompleteObject(ValueDeserializer<?> reader, List<BeanPropertyDefinition> required) {
            super(reader);
            this.required = required;
        }

        @Override
        protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> reader) {
            return new CompleteObject(reader, required);
        }

        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) {
            // A scalar or an array is read by the class's own factory.
            boolean fromFields = parser.isExpectedStartObjectToken()
                    || parser.hasToken(JsonToken.PROPERTY_NAME)
                    || parser.hasToken(JsonToken.END_OBJECT);
            Object value = super.deserialize(parser, context);
            Set<String> names = given(context).remove(value);
            for (BeanPropertyDefinition field : required) {
                if (fromFields && (names == null || !names.contains(field.getName())) && isZero(field, value)) {
                    throw MismatchedInputException.from(
                            parser, handledType(), "Missing required property '" + field.getName() + "'");
                }
            }
            return value;
        }

        /** Any other value is a default that the class has declared. */
        private static boolean isZero(BeanPropertyDefinition field, Object value) {
            AnnotatedMember accessor = field.getAccessor();
            return ClassUtil.defaultValue(accessor.getRawType()).equals(accessor.getValue(value));
        }
    }
}
