package dev.hopmail.api.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.DelegatingSerializer;

/** Has Jackson try {@link InstantText} first, since times took half of a typical record's coding. */
final class QuickInstants {
    private QuickInstants() {}

    static SimpleModule module() {
        return new SimpleModule("instants").setSerializerModifier(new Writing()).setDeserializerModifier(new Reading());
    }

    private static boolean hasOwnFormat(@Nullable BeanProperty property, MapperConfig<?> config) {
        return property != null
                && !config.getDefaultPropertyFormat(Instant.class)
                        .equals(property.findPropertyFormat(config, Instant.class));
    }

    private static final class Writing extends ValueSerializerModifier {
        private static final long serialVersionUID = 1;

        @Override
        public ValueSerializer<?> modifySerializer(
                SerializationConfig config, BeanDescription.Supplier bean, ValueSerializer<?> general) {
            return bean.getBeanClass() == Instant.class ? new Writer(general) : general;
        }
    }

    private static final class Writer extends DelegatingSerializer {
        Writer(ValueSerializer<?> general) {
            super(general);
        }

        @Override
        protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> general) {
            return new Writer(general);
        }

        @Override
        public ValueSerializer<?> createContextual(SerializationContext context, @Nullable BeanProperty property) {
            ValueSerializer<?> quick = super.createContextual(context, property);
            return hasOwnFormat(property, context.getConfig()) ? quick.getDelegatee() : quick;
        }

        @Override
        public @Nullable ValueSerializer<?> withFormatOverrides(SerializationConfig config, JsonFormat.Value format) {
            return _delegatee.withFormatOverrides(config, format);
        }

        @Override
        public void serialize(Object value, JsonGenerator out, SerializationContext context) {
            String text = InstantText.of((Instant) value);
            if (text == null) {
                super.serialize(value, out, context);
            } else {
                out.writeString(text);
            }
        }
    }

    private static final class Reading extends ValueDeserializerModifier {
        private static final long serialVersionUID = 1;

        @Override
        public ValueDeserializer<?> modifyDeserializer(
                DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> general) {
            return bean.getBeanClass() == Instant.class ? new Reader(general) : general;
        }
    }

    private static final class Reader extends DelegatingDeserializer {
        Reader(ValueDeserializer<?> general) {
            super(general);
        }

        @Override
        protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> general) {
            return new Reader(general);
        }

        @Override
        public ValueDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty property) {
            ValueDeserializer<?> quick = super.createContextual(context, property);
            return hasOwnFormat(property, context.getConfig()) ? quick.getDelegatee() : quick;
        }

        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) {
            Instant instant = parser.hasToken(JsonToken.VALUE_STRING) ? InstantText.parse(parser.getString()) : null;
            return instant != null ? instant : super.deserialize(parser, context);
        }
    }
}
