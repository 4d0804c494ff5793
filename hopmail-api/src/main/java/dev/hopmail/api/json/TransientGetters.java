package dev.hopmail.api.json;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.util.ClassUtil;

/**
 * Judges the getters of transient fields. A value that the stored fields give again is a helper's, as a cache's is. Any
 * other is data that its class has left out, such as a password, so it must not be written.
 */
final class TransientGetters {
    private TransientGetters() {}

    /** An annotation asks for the value whatever its field is. */
    static Optional<Field> fieldOf(Class<?> type, BeanPropertyDefinition property) {
        return Helpers.fieldsOf(type)
                .filter(field -> property.hasGetter()
                        && !property.isExplicitlyIncluded()
                        && Modifier.isTransient(field.getModifiers())
                        && field.getName().equalsIgnoreCase(property.getInternalName()))
                .findFirst();
    }

    /** Guards those that can be set, which are no helpers. */
    static final class Writing extends ValueSerializerModifier {
        private static final long serialVersionUID = 1;

        @Override
        public List<BeanPropertyWriter> changeProperties(
                SerializationConfig config, BeanDescription.Supplier bean, List<BeanPropertyWriter> writers) {
            for (BeanPropertyDefinition property : bean.get().findProperties()) {
                fieldOf(bean.getBeanClass(), property)
                        .filter(_ -> property.couldDeserialize())
                        .ifPresent(field ->
                                writers.replaceAll(writer -> writer.getName().equals(property.getName())
                                        ? new SettableProperty(writer, writer.getFullName(), field)
                                        : writer));
            }
            return writers;
        }
    }

    static boolean mayWrite(BeanPropertyWriter getter, Object bean, SerializationContext context) {
        // The trial writes them all, since a builder may take one.
        return context.getAttribute(TransientGetters.class) != null || comesBack(getter, bean, "");
    }

    /**
     * A setter would read the value back, so some programs count on keeping it, and others on hiding it. Unless it is
     * blank or comes back by itself, either choice could be wrong in silence.
     */
    private static boolean mayWriteSettable(
            BeanPropertyWriter getter, Field field, Object bean, SerializationContext context) throws Exception {
        Object leftOutOfTrial = context.getAttribute(TransientGetters.class);
        if (leftOutOfTrial != null) {
            return !leftOutOfTrial.equals(field);
        }
        Object value = getter.get(bean);
        Class<?> type = getter.getType().getRawClass();
        // Accessors of another type are the class's way to store the field.
        if (value == null
                || !(type.isAssignableFrom(field.getType()) || field.getType().isAssignableFrom(type))
                || (type.isPrimitive() && value.equals(ClassUtil.defaultValue(type)))
                || comesBack(getter, bean, field)) {
            return true;
        }
        throw new IllegalArgumentException("it is transient, but can be set. To keep it, put @JsonProperty on it."
                + " To leave it out, put @JsonIgnore on its getter");
    }

    private static boolean comesBack(BeanPropertyWriter getter, Object bean, Object leftOut) {
        ObjectWriter trial = Values.untypedWriter().withAttribute(TransientGetters.class, leftOut);
        try {
            Object copy = Values.read(trial.writeValueAsBytes(bean), bean.getClass());
            return Arrays.equals(trial.writeValueAsBytes(getter.get(bean)), trial.writeValueAsBytes(getter.get(copy)));
        } catch (Exception _) {
            // It needs what was left out, or nothing shows that it does not.
            return false;
        }
    }

    /** A transient field that has a getter, and a setter or a constructor's parameter. */
    private static final class SettableProperty extends BeanPropertyWriter {
        private final Field field;

        SettableProperty(BeanPropertyWriter property, PropertyName name, Field field) {
            super(property, name);
            this.field = field;
        }

        @Override
        protected BeanPropertyWriter _new(PropertyName name) {
            return new SettableProperty(this, name, field);
        }

        @Override
        public void serializeAsProperty(Object bean, JsonGenerator out, SerializationContext context) throws Exception {
            if (mayWriteSettable(this, field, bean, context)) {
                super.serializeAsProperty(bean, out, context);
            }
        }
    }
}
