package dev.hopmail.api.json;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.bean.BeanAsArrayBuilderDeserializer;
import tools.jackson.databind.deser.bean.BeanAsArrayDeserializer;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.bean.PropertyValueBuffer;
import tools.jackson.databind.deser.impl.ObjectIdReader;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.util.ClassUtil;
import tools.jackson.databind.util.TokenBuffer;

/** Notes what its JSON gives each object, for {@link Primitives} and {@link SpareValues} to judge once it is read. */
final class WholeObjects extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    /** A field that is in doubt is not read, and a stored value of it is an error. */
    @Override
    public List<BeanPropertyDefinition> updateProperties(
            DeserializationConfig config, BeanDescription.Supplier bean, List<BeanPropertyDefinition> properties) {
        return properties.stream()
                .filter(property -> !IgnoredMethods.putInDoubt(property))
                .toList();
    }

    @Override
    public BeanDeserializerBuilder updateBuilder(
            DeserializationConfig config, BeanDescription.Supplier bean, BeanDeserializerBuilder builder) {
        if (Kinds.inJdk(bean.getBeanClass())) {
            return builder;
        }
        ValueInstantiator creator = builder.getValueInstantiator();
        Primitives primitives = new Primitives(bean.get(), creator);
        for (BeanPropertyDefinition source : primitives.sources()) {
            SettableBeanProperty property = builder.findProperty(source.getFullName());
            if (property != null) {
                builder.addOrReplaceProperty(new NotedProperty(property, source.getName()), true);
            }
        }
        ObjectIdReader id = builder.getObjectIdReader();
        if (id != null && id.idProperty != null) {
            builder.setObjectIdReader(ObjectIdReader.construct(
                    id.getIdType(),
                    id.propertyName,
                    id.generator,
                    id.getDeserializer(),
                    builder.findProperty(id.propertyName),
                    id.resolver));
        }
        if (primitives.hasParameters() || creator.canCreateUsingDelegate() || builder.getBuildMethod() != null) {
            List<String> names = Stream.ofNullable(creator.getFromObjectArguments(config))
                    .flatMap(Arrays::stream)
                    .map(SettableBeanProperty::getName)
                    .toList();
            builder.setValueInstantiator(new NotedCreator(creator, names));
        }
        return builder;
    }

    @Override
    public ValueDeserializer<?> modifyDeserializer(
            DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> reader) {
        if (!(reader instanceof BeanDeserializerBase fields) || Kinds.inJdk(bean.getBeanClass())) {
            return reader;
        }
        Primitives primitives = new Primitives(bean.get(), fields.getValueInstantiator());
        Map<String, Method> helpers = Helpers.of(bean.get());
        return !primitives.hasFields() && !primitives.hasParameters() && helpers.isEmpty()
                ? reader
                : new Checked(
                        reader,
                        new Shape(bean.getBeanClass(), primitives, helpers, innerConstructor(bean.getBeanClass())),
                        List.of(bean.getClassInfo()));
    }

    private static @Nullable Constructor<?> innerConstructor(Class<?> type) {
        Class<?>[] outer = {ClassUtil.getOuterClass(type)};
        return Arrays.stream(type.getConstructors())
                .filter(constructor -> Arrays.equals(constructor.getParameterTypes(), outer))
                .findFirst()
                .orElse(null);
    }

    private static final class NotedCreator extends ValueInstantiator.Delegating {
        // As the class has them, since @JsonUnwrapped adds its prefix to the parameters'.
        private final List<String> names;

        NotedCreator(ValueInstantiator creator, List<String> names) {
            super(creator);
            this.names = names;
        }

        @Override
        public ValueInstantiator createContextual(DeserializationContext context, BeanDescription.Supplier bean) {
            return new NotedCreator(delegate().createContextual(context, bean), names);
        }

        // Jackson's base class forgets these two.
        @Override
        public boolean canCreateFromBigInteger() {
            return delegate().canCreateFromBigInteger();
        }

        @Override
        public boolean canCreateFromBigDecimal() {
            return delegate().canCreateFromBigDecimal();
        }

        @Override
        public Object createUsingDefault(DeserializationContext context) {
            return noted(super.createUsingDefault(context), context);
        }

        @Override
        public Object createUsingDelegate(DeserializationContext context, Object value) {
            Given given = Given.to(getValueClass(), context);
            if (given != null) {
                given.delegated = true;
            }
            return super.createUsingDelegate(context, value);
        }

        /** Supplies the primitives that are ignored where this object is read, which Jackson would find missing. */
        @Override
        public Object createFromObjectWith(
                DeserializationContext context, SettableBeanProperty[] parameters, PropertyValueBuffer values) {
            Given given = Given.to(getValueClass(), context);
            for (SettableBeanProperty parameter : parameters) {
                if (given != null
                        && parameter.getType().isPrimitive()
                        && !values.hasParameter(parameter)
                        && given.ignored.test(names.get(parameter.getCreatorIndex()))) {
                    values.assignParameter(
                            parameter,
                            ClassUtil.defaultValue(parameter.getType().getRawClass()));
                }
            }
            return noted(super.createFromObjectWith(context, parameters, values), context);
        }

        private Object noted(Object created, DeserializationContext context) {
            Given given = Given.to(getValueClass(), context);
            if (given != null) {
                given.builder = created;
            }
            return created;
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
                given.properties.add(name);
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

    /** What is known of a class, or of its builder. */
    private record Shape(
            Class<?> type,
            Primitives primitives,
            Map<String, Method> helpers,
            @Nullable Constructor<?> innerConstructor) {}

    private static final class Checked extends DelegatingDeserializer {
        private final Shape shape;
        // The class, and the member that holds the value.
        private final List<Annotated> ignorers;

        Checked(ValueDeserializer<?> reader, Shape shape, List<Annotated> ignorers) {
            super(reader);
            this.shape = shape;
            this.ignorers = ignorers;
        }

        @Override
        protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> reader) {
            return new Checked(reader, shape, ignorers);
        }

        @Override
        public ValueDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty holder) {
            ValueDeserializer<?> reader = ((Checked) super.createContextual(context, holder))._delegatee;
            List<Annotated> lists = Stream.<Annotated>concat(
                            ignorers.stream(), Stream.ofNullable(holder == null ? null : holder.getMember()))
                    .filter(RequiredFields::listsProperties)
                    .toList();
            boolean merged = holder != null && holder.getMetadata().getMergeInfo() != null;
            // Jackson itself finds a constructor's missing parameters.
            return !shape.primitives.hasFields() && shape.helpers.isEmpty() && lists.isEmpty() && !merged
                    ? reader
                    : new Checked(reader, shape, lists);
        }

        private boolean isIgnored(String name) {
            return ignorers.stream().anyMatch(annotated -> RequiredFields.ignores(annotated, name));
        }

        @Override
        public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
            Given given = new Given(shape.type, shape.helpers, this::isIgnored);
            return read(parser, context, given, newInner(parser, context));
        }

        /** Jackson makes an instance of an inner class only for a reader of its own. */
        private @Nullable Object newInner(JsonParser parser, DeserializationContext context) {
            Constructor<?> constructor = shape.innerConstructor;
            if (constructor == null) {
                return null;
            }
            TokenStreamContext place = parser.streamReadContext();
            Object outer = (parser.currentToken().isStructStart() ? place.getParent() : place).currentValue();
            try {
                constructor.setAccessible(true);
                return constructor.getParameterTypes()[0].isInstance(outer) ? constructor.newInstance(outer) : null;
            } catch (ReflectiveOperationException e) {
                return context.handleInstantiationProblem(shape.type, outer, e);
            }
        }

        /** A merge, in which a constructor's missing parameters come from the initial value. */
        @Override
        public @Nullable Object deserialize(JsonParser parser, DeserializationContext context, Object initial) {
            Given given = new Given(shape.type, shape.helpers, this::isIgnored);
            if (!shape.primitives.hasParameters() || !parser.isExpectedStartObjectToken()) {
                return read(parser, context, given, initial);
            }
            TokenBuffer tokens = context.bufferAsCopyOfValue(parser);
            Object value = read(tokens.asParserOnFirstToken(context), context, given, initial);
            if (value != null) {
                var names =
                        context.readTree(tokens.asParserOnFirstToken(context)).propertyNames();
                refuse(shape.primitives.missingParameter(value, names, given, context), parser);
            }
            return value;
        }

        private @Nullable Object read(
                JsonParser parser, DeserializationContext context, Given given, @Nullable Object initial) {
            // Anything else is read by the class's own factory, or refers to an object by its id.
            boolean fromFields = parser.isExpectedStartObjectToken()
                    || parser.hasToken(JsonToken.PROPERTY_NAME)
                    || parser.hasToken(JsonToken.END_OBJECT)
                    || (parser.isExpectedStartArrayToken()
                            && (_delegatee instanceof BeanAsArrayDeserializer
                                    || _delegatee instanceof BeanAsArrayBuilderDeserializer));
            Object outer = context.getAttribute(Given.class);
            context.setAttribute(Given.class, given);
            Object value;
            try {
                value = initial == null
                        ? super.deserialize(parser, context)
                        : super.deserialize(parser, context, initial);
            } finally {
                context.setAttribute(Given.class, outer);
            }
            if (value != null && fromFields && !given.delegated) {
                refuse(shape.primitives.missingField(value, given, context), parser);
                SpareValues.checkLater(value, given, context);
            }
            return value;
        }

        private void refuse(@Nullable String missing, JsonParser parser) {
            if (missing != null) {
                throw MismatchedInputException.from(
                        parser, handledType(), "Missing required property '" + missing + "'");
            }
        }
    }
}
