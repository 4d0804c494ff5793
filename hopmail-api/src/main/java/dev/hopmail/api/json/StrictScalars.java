package dev.hopmail.api.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.util.Calendar;
import java.util.Date;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.jdk.NumberDeserializers;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.deser.std.FromStringDeserializer;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.ext.jdk8.OptionalDoubleDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalIntDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalLongDeserializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.ArrayType;
import tools.jackson.databind.type.ReferenceType;
import tools.jackson.databind.util.ClassUtil;

/** Refuses JSON that Jackson would turn into another value: {@code ""} into 0, 2 into true, 200 into the byte -56. */
final class StrictScalars extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;
    private static final Set<Class<?>> WHOLE_TYPES = Set.of(
            Short.class,
            Integer.class,
            Long.class,
            BigInteger.class,
            OptionalInt.class,
            OptionalLong.class,
            AtomicInteger.class,
            AtomicLong.class,
            Year.class,
            Month.class);

    private enum Rule {
        BOOLEAN("true or false"),
        BYTE("a whole number from -128 to 127"),
        WHOLE("a whole number"),
        FLOAT("a number that a float can hold"),
        DOUBLE("a number that a double can hold"),
        DECIMAL("a number"),
        TEXT("a string"),
        ZONE("a zone's name or an offset"),
        CHARACTER("a string of one character"),
        // A number could be seconds, milliseconds, days or 20270106.
        SPELLED("a string in the type's standard form");

        final String expected;

        Rule(String expected) {
            this.expected = expected;
        }

        static @Nullable Rule of(Class<?> declared) {
            Class<?> type = declared.isPrimitive() ? ClassUtil.wrapperType(declared) : declared;
            if (WHOLE_TYPES.contains(type)) {
                return WHOLE;
            } else if (type == Double.class || type == OptionalDouble.class) {
                return DOUBLE;
            } else if (ZoneId.class.isAssignableFrom(type)) {
                return ZONE;
            } else if (type == UUID.class
                    || type == Date.class
                    || type == Calendar.class
                    || (type.getPackageName().equals("java.time") && !type.isEnum())) {
                return SPELLED;
            }
            return switch (type.getName()) {
                case "java.lang.Boolean", "java.util.concurrent.atomic.AtomicBoolean" -> BOOLEAN;
                case "java.lang.Byte" -> BYTE;
                case "java.lang.Float" -> FLOAT;
                case "java.math.BigDecimal" -> DECIMAL;
                case "java.lang.String" -> TEXT;
                case "java.lang.Character" -> CHARACTER;
                default -> null;
            };
        }

        boolean allows(JsonParser parser) {
            JsonToken token = parser.currentToken();
            if (token == JsonToken.VALUE_STRING) {
                return this == TEXT || allowsText(parser.getString());
            } else if (token == JsonToken.VALUE_NUMBER_INT || token == JsonToken.VALUE_NUMBER_FLOAT) {
                return allowsNumber(parser, token == JsonToken.VALUE_NUMBER_INT);
            }
            return this == BOOLEAN || (token != JsonToken.VALUE_TRUE && token != JsonToken.VALUE_FALSE);
        }

        private boolean allowsNumber(JsonParser parser, boolean whole) {
            return switch (this) {
                case BOOLEAN, TEXT, ZONE, CHARACTER, SPELLED -> false;
                case BYTE -> WHOLE.allowsNumber(parser, whole) && parser.getIntValue() <= Byte.MAX_VALUE;
                case WHOLE ->
                    whole || parser.getDecimalValue().stripTrailingZeros().scale() <= 0;
                case FLOAT ->
                    parser.getFloatValue() == 0 ? isZero(parser.getString()) : Float.isFinite(parser.getFloatValue());
                case DOUBLE ->
                    parser.getDoubleValue() == 0
                            ? isZero(parser.getString())
                            : Double.isFinite(parser.getDoubleValue());
                case DECIMAL -> true;
            };
        }

        private boolean allowsText(String text) {
            if (this == CHARACTER) {
                return text.length() == 1;
            } else if (text.isBlank() || text.strip().equals("null")) {
                return false;
            }
            try {
                return switch (this) {
                    case BYTE -> Integer.parseInt(text.strip()) <= Byte.MAX_VALUE;
                    case FLOAT -> holds(Float.parseFloat(text), text);
                    case DOUBLE -> holds(Double.parseDouble(text), text);
                    case SPELLED -> !isNumber(text);
                    default -> true;
                };
            } catch (NumberFormatException e) {
                return false;
            }
        }

        private static boolean isNumber(String text) {
            String bare = text.strip();
            for (int i = bare.charAt(0) == '-' || bare.charAt(0) == '+' ? 1 : 0; i < bare.length(); i++) {
                if (!Character.isDigit(bare.charAt(i)) && bare.charAt(i) != '.') {
                    return false;
                }
            }
            return true;
        }

        private static boolean holds(double value, String text) {
            return value == 0 ? isZero(text) : !Double.isInfinite(value) || text.endsWith("Infinity");
        }

        private static boolean isZero(String number) {
            return number.equals("0.0") || new BigDecimal(number).signum() == 0;
        }

        void check(JsonParser parser, Class<?> type) {
            if (!allows(parser)) {
                String found =
                        parser.hasToken(JsonToken.VALUE_STRING) ? '"' + parser.getString() + '"' : parser.getString();
                throw MismatchedInputException.from(
                        parser,
                        type,
                        type.getSimpleName() + " takes " + expected + ", not " + Difference.shortened(found));
            }
        }
    }

    /** Jackson shows its readers for optional numbers to no modifier, but it does show a module's. */
    static SimpleModule module() {
        return new SimpleModule("scalars")
                .addDeserializer(Number.class, new AnyNumber())
                .addDeserializer(OptionalInt.class, new OptionalIntDeserializer())
                .addDeserializer(OptionalLong.class, new OptionalLongDeserializer())
                .addDeserializer(OptionalDouble.class, new OptionalDoubleDeserializer())
                .setDeserializerModifier(new StrictScalars());
    }

    @Override
    public ValueDeserializer<?> modifyReferenceDeserializer(
            DeserializationConfig config,
            ReferenceType type,
            BeanDescription.Supplier bean,
            ValueDeserializer<?> reader) {
        return modifyDeserializer(config, bean, reader);
    }

    @Override
    public ValueDeserializer<?> modifyDeserializer(
            DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> reader) {
        Rule rule = Rule.of(bean.getBeanClass());
        if (rule == null && reader instanceof FromStringDeserializer) {
            rule = Rule.TEXT;
        }
        return rule == null ? reader : new Checked(reader, rule, bean.getBeanClass());
    }

    /** A whole number must be spelled as it is written, or "1" and "01" would be one key. */
    @Override
    public KeyDeserializer modifyKeyDeserializer(DeserializationConfig config, JavaType type, KeyDeserializer reader) {
        Rule rule = Rule.of(type.getRawClass());
        if (rule == null || !Number.class.isAssignableFrom(type.getRawClass())) {
            return reader;
        }
        boolean whole = rule == Rule.BYTE || rule == Rule.WHOLE;
        return new KeyDeserializer() {
            @Override
            public Object deserializeKey(String text, DeserializationContext context) {
                Object key = reader.deserializeKey(text, context);
                if (whole ? !text.equals(String.valueOf(key)) : !rule.allowsText(text)) {
                    throw MismatchedInputException.from(
                            context.getParser(),
                            type,
                            "a key must be " + rule.expected + " in its plain form, not " + Difference.shortened(text));
                }
                return key;
            }
        };
    }

    @Override
    public ValueDeserializer<?> modifyArrayDeserializer(
            DeserializationConfig config, ArrayType type, BeanDescription.Supplier bean, ValueDeserializer<?> reader) {
        // Jackson reads these arrays' elements itself.
        Class<?> element = type.getContentType().getRawClass();
        Rule rule = element.isPrimitive() ? Rule.of(element) : null;
        return rule == null ? reader : new Checked(reader, rule, type.getRawClass());
    }

    private static final class Checked extends DelegatingDeserializer {
        private final Rule rule;
        private final Class<?> type;

        Checked(ValueDeserializer<?> reader, Rule rule, Class<?> type) {
            super(reader);
            this.rule = rule;
            this.type = type;
        }

        @Override
        protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> reader) {
            return new Checked(reader, rule, type);
        }

        @Override
        public ValueDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty property) {
            ValueDeserializer<?> checked = super.createContextual(context, property);
            boolean ownFormat = property != null && property.getAnnotation(JsonFormat.class) != null;
            return ownFormat && (rule == Rule.SPELLED || rule == Rule.BOOLEAN) ? checked.getDelegatee() : checked;
        }

        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) {
            if (type.isArray()) {
                return _delegatee.deserialize(new CheckedParser(parser, rule, type.componentType()), context);
            }
            rule.check(parser, type);
            boolean wholeWithPoint = rule == Rule.WHOLE && parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT);
            return _delegatee.deserialize(wholeWithPoint ? new CheckedParser(parser, rule, type) : parser, context);
        }
    }

    private static final class CheckedParser extends JsonParserDelegate {
        private final Rule rule;
        private final Class<?> type;

        CheckedParser(JsonParser parser, Rule rule, Class<?> type) {
            super(parser);
            this.rule = rule;
            this.type = type;
        }

        @Override
        public JsonToken nextToken() {
            JsonToken token = delegate.nextToken();
            rule.check(delegate, type);
            return token;
        }

        // Jackson's own goes by way of a double, which rounds 9007199254740993.0.
        @Override
        public long getValueAsLong() {
            try {
                return getDecimalValue().longValueExact();
            } catch (ArithmeticException e) {
                throw MismatchedInputException.from(delegate, type, getString() + " is too large for a long");
            }
        }
    }

    /** Reads a number whose class is not declared: a fraction is a {@code Double}, unless that would drop digits. */
    private static final class AnyNumber extends ValueDeserializer<Number> {
        @Override
        public Number deserialize(JsonParser parser, DeserializationContext context) {
            if (!parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
                Rule.DECIMAL.check(parser, Number.class);
                return (Number) NumberDeserializers.NumberDeserializer.instance.deserialize(parser, context);
            }
            double near = Double.parseDouble(parser.getString());
            BigDecimal exact = parser.getDecimalValue();
            return Double.isFinite(near) && BigDecimal.valueOf(near).compareTo(exact) == 0
                    ? Double.valueOf(near)
                    : exact;
        }
    }
}
