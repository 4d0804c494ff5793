package dev.hopmail.api.json;

import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/**
 * What the getters of transient fields gave during one write. A value that the stored fields give again is a helper's, as
 * a cache's is. Any other is data that its class has left out, such as a password, so it must not be written.
 */
final class TransientGetters {
    private final List<@Nullable Object> values = new ArrayList<>();
    private final boolean written;

    TransientGetters(boolean written) {
        this.written = written;
    }

    /** An annotation asks for the value whatever its field is. */
    static boolean isOne(Class<?> type, BeanPropertyDefinition getter) {
        return !getter.isExplicitlyIncluded()
                && Helpers.fieldsOf(type)
                        .anyMatch(field -> Modifier.isTransient(field.getModifiers())
                                && field.getName().equalsIgnoreCase(getter.getInternalName()));
    }

    static @Nullable TransientGetters of(SerializationContext context) {
        return (TransientGetters) context.getAttribute(TransientGetters.class);
    }

    byte[] write(ObjectWriter writer, Object value) {
        return writer.withAttribute(TransientGetters.class, this).writeValueAsBytes(value);
    }

    boolean areWritten() {
        return written;
    }

    void gave(@Nullable Object value) {
        values.add(value);
    }

    /** Whether a value that was read back gives the same. */
    boolean agreeWith(ObjectWriter writer, Object read) {
        if (values.isEmpty()) {
            return true;
        }
        TransientGetters again = new TransientGetters(true);
        try {
            again.write(writer, read);
        } catch (RuntimeException _) {
            // A getter needs what was left out.
            return false;
        }
        return Arrays.deepEquals(values.toArray(), again.values.toArray());
    }
}
