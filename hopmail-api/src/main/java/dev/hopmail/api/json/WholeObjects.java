package dev.hopmail.api.json;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.DeserializationProblemHandler;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.bean.BeanAsArrayDeserializer;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.bean.PropertyValueBuffer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.util.ClassUtil;

/**
 * Checks an object against its JSON once it is read: nothing was invented for a field, setter or builder, and nothing
 * was dropped for a helper. Jackson itself enforces {@link RequiredFields} for constructors.
 */
final class WholeObjects extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;
    private static final String TRUSTS_HELPERS = "trusts helpers";

    /** Writes helpers' values too. */
    private final JsonMapper outside;

    WholeObjects(JsonMapper outside) {
        this.outside = outside;
    }

    /** For JSON that the same code has just written, in which a helper's value cannot be a former field's. */
    static ObjectReader trustingHelpers(ObjectReader reader) {
        return reader.withAttribute(TRUSTS_HELPERS, true);
    }

    /** What the JSON has given so far for the object that is being read. */
    private static final class Given {
        final Class<?> type;
        final Map<String, Method> helpers;
        final Predicate<String> ignored;
        final Set<String> required = new HashSet<>();
        final Map<String, JsonNode> computed = new LinkedHashMap<>();

        Given(Class<?> type, Map<String, Method> helpers, Predicate<String> ignored) {
            this.ignored = ignored;
            this.type = type;
            this.helpers = helpers;
        }

        /** Null unless the innermost object that is being checked has that class. */
        static @Nullable Given to(Class<?> type, DeserializationContext context) {
            return context.getAttribute(Given.class) instanceof Given given && given.type.isAssignableFrom(type)
                    ? given
                    : null;
        }
    }

    private static List<BeanPropertyDefinition> required(BeanDescription bean) {
        return bean.findProperties().stream()
                .filter(field -> !field.hasConstructorParameter()
                        && field.couldDeserialize()
                        && field.getRawPrimaryType().isPrimitive()
                        && Stream.of(field.getField(), field.getGetter(), field.getSetter())
                                .allMatch(member -> member == null || !RequiredFields.isOptional(member)))
                .toList();
    }

    @Override
    public BeanDeserializerBuilder updateBuilder(
            DeserializationConfig config, BeanDescription.Supplier bean, BeanDeserializerBuilder builder) {
        for (BeanPropertyDefinition field : required(bean.get())) {
            SettableBeanProperty property = builder.findProperty(field.getFullName());
            if (property != null) {
                builder.addOrReplaceProperty(new NotedProperty(property, field.getName()), true);
            }
        }
        if (hasPrimitiveParameter(bean.get())) {
            builder.setValueInstantiator(new IgnoringCreator(builder.getValueInstantiator()));
        }
        return builder;
    }

    private static boolean hasPrimitiveParameter(BeanDescription bean) {
        return !Kinds.inJdk(bean.getBeanClass())
                && bean.findProperties().stream()
                        .anyMatch(field -> field.hasConstructorParameter()
                                && field.getRawPrimaryType().isPrimitive());
    }

    /** Supplies the primitives that are ignored where this object is read, which Jackson would find missing. */
    private static final class IgnoringCreator extends ValueInstantiator.Delegating {
        IgnoringCreator(ValueInstantiator creator) {
            super(creator);
        }

        @Override
        public ValueInstantiator createContextual(DeserializationContext context, BeanDescription.Supplier bean) {
            return new IgnoringCreator(delegate().createContextual(context, bean));
        }

        @Override
        public Object createFromObjectWith(
                DeserializationContext context, SettableBeanProperty[] parameters, PropertyValueBuffer values) {
            Given given = Given.to(getValueClass(), context);
            for (SettableBeanProperty parameter : parameters) {
                if (given != null
                        && parameter.getType().isPrimitive()
                        && !values.hasParameter(parameter)
                        && given.ignored.test(parameter.getName())) {
                    values.assignParameter(
                            parameter,
                            ClassUtil.defaultValue(parameter.getType().getRawClass()));
                }
            }
            return super.createFromObjectWith(context, parameters, values);
        }
    }

    @Override
    public ValueDeserializer<?> modifyDeserializer(
            DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> reader) {
        if (!(reader instanceof BeanDeserializerBase fields) || Kinds.inJdk(bean.getBeanClass())) {
            return reader;
        }
        // A delegating creator sets the fields itself, from a value that has its own check.
        List<BeanPropertyDefinition> required =
                fields.getValueInstantiator().canCreateUsingDelegate() ? List.of() : required(bean.get());
        Map<String, Method> helpers = Helpers.of(bean.get());
        return required.isEmpty() && helpers.isEmpty() && !hasPrimitiveParameter(bean.get())
                ? reader
                : new Checked(reader, bean.getBeanClass(), required, helpers, List.of(bean.getClassInfo()));
    }

    /** Passes over the name of the very class, and sets a helper's value aside until the object can compute its own. */
    static final class SpareFields extends DeserializationProblemHandler {
        @Override
        public boolean handleUnknownProperty(
                DeserializationContext context,
                JsonParser parser,
                ValueDeserializer<?> reader,
                Object target,
                String name) {
            Class<?> type = target instanceof Class<?> named ? named : target.getClass();
            if (name.equals(Mapping.SUBCLASS)) {
                return type.getSimpleName().equals(parser.getString());
            }
            Given given = Given.to(type, context);
            return given != null
                    && given.helpers.containsKey(name)
                    && given.computed.putIfAbsent(name, context.readTree(parser)) == null;
        }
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
            Given given = Given.to(target.getClass(), context);
            if (given != null) {
                given.required.add(name);
            }
        }

        @Override
        public void deserializeAndSet(JsonParser parser, DeserializationContext context, Object target) {
            note(context, target);
            super.deserializeAndSet(parser, context, target);
        }

        @Override
        public Object deserializeSetAndReturn(JsonParser parser, DeserializationContext context, Object target) {
            note(context, target);
            return super.deserializeSetAndReturn(parser, context, target);
        }

        @Override
        public void set(DeserializationContext context, Object target, Object value) {
            note(context, target);
            super.set(context, target, value);
        }

        @Override
        public Object setAndReturn(DeserializationContext context, Object target, Object value) {
            note(context, target);
            return super.setAndReturn(context, target, value);
        }
    }

    private final class Checked extends DelegatingDeserializer {
        // The value's class, or its builder's.
        private final Class<?> type;
        private final List<BeanPropertyDefinition> required;
        private final Map<String, Method> helpers;
        // The class, and the member that holds the value.
        private final List<Annotated> ignorers;

        Checked(
                ValueDeserializer<?> reader,
                Class<?> type,
                List<BeanPropertyDefinition> required,
                Map<String, Method> helpers,
                List<Annotated> ignorers) {
            super(reader);
            this.ignorers = ignorers;
            this.type = type;
            this.required = required;
            this.helpers = helpers;
        }

        @Override
        protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> reader) {
            return new Checked(reader, type, required, helpers, ignorers);
        }

        @Override
        public ValueDeserializer<?> createContextual(DeserializationContext context, BeanProperty holder) {
            ValueDeserializer<?> reader = ((Checked) super.createContextual(context, holder))._delegatee;
            List<Annotated> lists = Stream.<Annotated>concat(
                            ignorers.stream(), Stream.ofNullable(holder == null ? null : holder.getMember()))
                    .filter(RequiredFields::listsProperties)
                    .toList();
            return required.isEmpty() && helpers.isEmpty() && lists.isEmpty()
                    ? reader
                    : new Checked(reader, type, required, helpers, lists);
        }

        private boolean isIgnored(String name) {
            return ignorers.stream().anyMatch(annotated -> RequiredFields.ignores(annotated, name));
        }

        /** Jackson sets an id past {@link NotedProperty}. */
        private boolean isObjectId(String name, DeserializationContext context) {
            var id = getObjectIdReader(context);
            return id != null && id.propertyName.hasSimpleName(name);
        }

        @Override
        public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
            // Anything else is read by the class's own factory.
            boolean fromFields = parser.isExpectedStartObjectToken()
                    || parser.hasToken(JsonToken.PROPERTY_NAME)
                    || parser.hasToken(JsonToken.END_OBJECT)
                    || _delegatee instanceof BeanAsArrayDeserializer;
            Object outer = context.getAttribute(Given.class);
            Given given = new Given(type, helpers, this::isIgnored);
            context.setAttribute(Given.class, given);
            Object value;
            try {
                value = super.deserialize(parser, context);
            } finally {
                context.setAttribute(Given.class, outer);
            }
            if (value == null || !fromFields) {
                return value;
            }
            for (BeanPropertyDefinition field : required) {
                if (!given.required.contains(field.getName())
                        && !isIgnored(field.getName())
                        && !isObjectId(field.getName(), context)
                        && isInvented(field, value, context)) {
                    throw MismatchedInputException.from(
                            parser, handledType(), "Missing required property '" + field.getName() + "'");
                }
            }
            if (context.getAttribute(TRUSTS_HELPERS) == null) {
                given.computed.forEach((name, stored) -> checkComputed(parser, value, name, stored));
            }
            return value;
        }

        /** Any value but zero is a default that the class has declared. */
        private boolean isInvented(BeanPropertyDefinition field, Object value, DeserializationContext context) {
            AnnotatedMember accessor = type.isInstance(value) ? field.getAccessor() : built(field, value, context);
            if (accessor == null
                    || !RequiredFields.isRequired(accessor)
                    || RequiredFields.omitsDefaults(value.getClass())) {
                return false;
            }
            accessor.fixAccess(true);
            return ClassUtil.defaultValue(accessor.getRawType()).equals(accessor.getValue(value));
        }

        /** How the value shows what its builder was given, if it does. */
        private static @Nullable AnnotatedMember built(
                BeanPropertyDefinition field, Object value, DeserializationContext context) {
            return context.introspectBeanDescription(context.constructType(value.getClass())).findProperties().stream()
                    .filter(property -> property.getName().equals(field.getName()))
                    .findFirst()
                    .map(BeanPropertyDefinition::getAccessor)
                    .orElse(null);
        }

        /** It may have been a field in the code that stored it, and the next write would drop it. */
        private void checkComputed(JsonParser parser, Object value, String name, JsonNode stored) {
            Method helper = Objects.requireNonNull(helpers.get(name));
            if (ChangingHelpers.mayChange(type, helper)) {
                return;
            }
            // A builder's helper cannot be called on what it built.
            JsonNode own = helper.getDeclaringClass().isInstance(value)
                    ? tree(call(helper, value))
                    : tree(value).path(name);
            if (!same(stored, own, helper)) {
                // Annotations may give it another form. This comes second, since it runs every getter.
                own = Objects.requireNonNullElse(tree(value).get(name), own);
            }
            if (!same(stored, own, helper)) {
                throw MismatchedInputException.from(
                        parser,
                        handledType(),
                        "Property '%s' is %s, but %s has no such field, and its %s() gives %s. To drop it, add @JsonIgnoreProperties(\"%1$s\")"
                                .formatted(
                                        name,
                                        Difference.shortened(stored.toString()),
                                        type.getSimpleName(),
                                        helper.getName(),
                                        Difference.shortened(own.toString())));
            }
        }

        /** A set's order differs from one JVM to the next. */
        private static boolean same(JsonNode stored, JsonNode own, Method helper) {
            boolean unordered = Set.class.isAssignableFrom(helper.getReturnType())
                    || helper.getReturnType() == Collection.class
                    || helper.getGenericReturnType().getTypeName().contains("Set<");
            return unordered ? sameInAnyOrder(stored, own) : new Difference(false).between(stored, own) == null;
        }

        private static boolean sameInAnyOrder(JsonNode stored, JsonNode own) {
            if (stored.isArray() && own.isArray()) {
                List<JsonNode> unmatched = new ArrayList<>(own.values());
                return stored.size() == own.size()
                        && stored.values().stream()
                                .allMatch(element -> unmatched.stream()
                                        .filter(other -> sameInAnyOrder(element, other))
                                        .findFirst()
                                        .map(unmatched::remove)
                                        .orElse(false));
            } else if (stored.isObject() && own.isObject()) {
                return stored.size() == own.size()
                        && stored.properties().stream()
                                .allMatch(entry -> sameInAnyOrder(entry.getValue(), own.path(entry.getKey())));
            }
            return new Difference(false).between(stored, own) == null;
        }

        private JsonNode tree(@Nullable Object value) {
            return outside.readTree(outside.writeValueAsBytes(value));
        }

        private static @Nullable Object call(Method helper, Object value) {
            try {
                helper.setAccessible(true);
                return helper.invoke(value);
            } catch (ReflectiveOperationException e) {
                throw MismatchedInputException.from(
                        (JsonParser) null, value.getClass(), helper + " failed: " + e.getCause());
            }
        }
    }
}
