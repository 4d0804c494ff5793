package dev.hopmail.api.json;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.util.ClassUtil;

/**
 * Judges the getters of transient fields, by their classes alone. One that fills its field from the others is a helper
 * with a cache, which is sent but not stored. One that only shows data that its class has left out, such as a
 * password, is never written. One that may be either is not stored, and refuses to be sent.
 */
final class TransientGetters extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;
    private static final Pattern AFFIX = Pattern.compile("^(m?_|m(?=[A-Z]))?([iI]s(?=[A-Z]))?|_$");

    @Override
    public List<BeanPropertyWriter> changeProperties(
            SerializationConfig config, BeanDescription.Supplier bean, List<BeanPropertyWriter> all) {
        List<BeanPropertyWriter> writers = new ArrayList<>(all);
        for (BeanPropertyDefinition property : bean.get().findProperties()) {
            Field field = fieldOf(bean.getBeanClass(), property).orElse(null);
            if (field == null || (!property.couldDeserialize() && isCache(bean.getBeanClass(), property))) {
                continue;
            }
            if (!property.couldDeserialize() && !builderTakes(config, bean, property)) {
                if (judge(bean.getBeanClass(), property, field) == GetterCode.Verdict.SHOWS) {
                    writers.removeIf(writer -> writer.getName().equals(property.getName()));
                } else {
                    writers.replaceAll(writer -> writer.getName().equals(property.getName())
                            ? new UnclearProperty(writer, writer.getFullName())
                            : writer);
                }
            } else if (areAlike(field.getType(), property.getGetter().getRawType())) {
                // Accessors of another type are the class's way to store the field.
                writers.replaceAll(writer -> writer.getName().equals(property.getName())
                        ? new SettableProperty(writer, writer.getFullName())
                        : writer);
            }
        }
        return writers;
    }

    /** An annotation asks for the value whatever its field is. */
    private static Optional<Field> fieldOf(Class<?> type, BeanPropertyDefinition property) {
        return Helpers.fieldsOf(type)
                .filter(field -> property.hasGetter()
                        && !property.isExplicitlyIncluded()
                        && Modifier.isTransient(field.getModifiers())
                        && isOwnGetter(property, field))
                .findFirst();
    }

    /** A field may have a prefix that its getter lacks, as {@code isAdmin} and {@code mPassword} do. */
    private static boolean isOwnGetter(BeanPropertyDefinition property, Field field) {
        String name = property.getInternalName();
        return field.getName().equalsIgnoreCase(name)
                || (AFFIX.matcher(field.getName()).replaceAll("").equalsIgnoreCase(name)
                        && !property.hasField()
                        && !asksToBeWritten(field)
                        && ClassCode.onlyReturns(property.getGetter().getAnnotated(), field));
    }

    private static boolean asksToBeWritten(Field field) {
        JsonProperty wish = field.getAnnotation(JsonProperty.class);
        return wish != null
                && wish.access() != JsonProperty.Access.WRITE_ONLY
                && !field.isAnnotationPresent(JsonIgnore.class);
    }

    static boolean isCache(Class<?> type, BeanPropertyDefinition property) {
        return fieldOf(type, property)
                .filter(field -> judge(type, property, field) == GetterCode.Verdict.FILLS)
                .isPresent();
    }

    private static GetterCode.Verdict judge(Class<?> type, BeanPropertyDefinition property, Field field) {
        boolean memoized = Supplier.class.isAssignableFrom(field.getType())
                && Modifier.isFinal(field.getModifiers())
                && !areAlike(field.getType(), property.getGetter().getRawType());
        return memoized
                ? GetterCode.Verdict.FILLS
                : GetterCode.judge(type, property.getGetter().getAnnotated(), field);
    }

    private static boolean builderTakes(
            SerializationConfig config, BeanDescription.Supplier bean, BeanPropertyDefinition property) {
        Class<?> builder = config.getAnnotationIntrospector().findPOJOBuilder(config, bean.getClassInfo());
        String name = property.getInternalName().toLowerCase(Locale.ROOT);
        return builder != null
                && Helpers.lineage(builder)
                        .flatMap(owner -> Arrays.stream(owner.getDeclaredMethods()))
                        .anyMatch(method -> method.getParameterCount() == 1
                                && method.getName().toLowerCase(Locale.ROOT).matches("(with|set)?(is)?" + name));
    }

    private static boolean areAlike(Class<?> one, Class<?> other) {
        return one.isAssignableFrom(other) || other.isAssignableFrom(one);
    }

    /** State has no need of it, whichever it is. Nor has a writer with this class as an attribute, which only compares. */
    static final class UnclearProperty extends BeanPropertyWriter {
        UnclearProperty(BeanPropertyWriter property, PropertyName name) {
            super(property, name);
        }

        @Override
        protected BeanPropertyWriter _new(PropertyName name) {
            return new UnclearProperty(this, name);
        }

        @Override
        public void serializeAsProperty(Object bean, JsonGenerator out, SerializationContext context) {
            requireState(context);
        }

        @Override
        public void serializeAsElement(Object bean, JsonGenerator out, SerializationContext context) {
            requireState(context);
        }

        private static void requireState(SerializationContext context) {
            if (context.getAttribute(Values.Use.STATE) == null && context.getAttribute(UnclearProperty.class) == null) {
                throw new IllegalArgumentException("it is transient, but its getter may fill it as a cache. To send it,"
                        + " put @JsonProperty on its getter. To leave it out, put @JsonIgnore there");
            }
        }
    }

    /** It would be read back, so some programs count on keeping it, and others on hiding it. */
    static final class SettableProperty extends BeanPropertyWriter {
        SettableProperty(BeanPropertyWriter property, PropertyName name) {
            super(property, name);
        }

        @Override
        protected BeanPropertyWriter _new(PropertyName name) {
            return new SettableProperty(this, name);
        }

        @Override
        public void serializeAsProperty(Object bean, JsonGenerator out, SerializationContext context) throws Exception {
            requireBlank(get(bean));
            super.serializeAsProperty(bean, out, context);
        }

        @Override
        public void serializeAsElement(Object bean, JsonGenerator out, SerializationContext context) throws Exception {
            requireBlank(get(bean));
            super.serializeAsElement(bean, out, context);
        }

        private void requireBlank(@Nullable Object value) {
            boolean blank = switch (value) {
                case null -> true;
                case Collection<?> elements -> elements.isEmpty();
                case Map<?, ?> map -> map.isEmpty();
                case String text -> text.isEmpty();
                default ->
                    getType().isPrimitive()
                            && value.equals(ClassUtil.defaultValue(getType().getRawClass()));
            };
            if (!blank) {
                throw new IllegalArgumentException("it is transient, but can be set. To keep it, put @JsonProperty on"
                        + " it. To leave it out, put @JsonIgnore on its getter");
            }
        }
    }
}
