package dev.hopmail.api.json;

import java.lang.reflect.Modifier;
import java.util.Arrays;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.ser.BeanPropertyWriter;

/**
 * Judges the getters of transient fields. A value that the stored fields give again is a helper's, as a cache's is. Any
 * other is data that its class has left out, such as a password, so it must not be written.
 */
final class TransientGetters {
    private TransientGetters() {}

    /** An annotation asks for the value whatever its field is. */
    static boolean isOne(Class<?> type, BeanPropertyDefinition getter) {
        return !getter.isExplicitlyIncluded()
                && Helpers.fieldsOf(type)
                        .anyMatch(field -> Modifier.isTransient(field.getModifiers())
                                && field.getName().equalsIgnoreCase(getter.getInternalName()));
    }

    static boolean mayWrite(BeanPropertyWriter getter, Object bean, SerializationContext context) {
        // The trial writes them all, since a builder may take one.
        if (context.getAttribute(TransientGetters.class) != null) {
            return true;
        }
        ObjectWriter trial = Values.untypedWriter().withAttribute(TransientGetters.class, true);
        try {
            Object copy = Values.read(trial.writeValueAsBytes(bean), bean.getClass());
            return Arrays.equals(trial.writeValueAsBytes(getter.get(bean)), trial.writeValueAsBytes(getter.get(copy)));
        } catch (Exception _) {
            // It needs what was left out, or nothing shows that it does not.
            return false;
        }
    }
}
