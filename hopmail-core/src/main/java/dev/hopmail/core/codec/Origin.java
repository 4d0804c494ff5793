package dev.hopmail.core.codec;

import dev.hopmail.api.NeedsLevel;
import java.lang.reflect.AnnotatedElement;

/** What {@link Since} says of an element, or in the API {@link NeedsLevel}. Its {@code format} is 0 if neither marks it. */
record Origin(int format, String earlier) {
    static Origin of(AnnotatedElement element) {
        Since own = element.getAnnotation(Since.class);
        NeedsLevel api = element.getAnnotation(NeedsLevel.class);
        if (own != null) {
            return new Origin(own.value(), own.earlier());
        }
        return api != null ? new Origin(api.value(), api.earlier()) : new Origin(0, "");
    }

    static Origin of(Enum<?> constant) {
        try {
            return of(constant.getDeclaringClass().getField(constant.name()));
        } catch (NoSuchFieldException e) {
            throw new IllegalArgumentException("cannot encode " + constant, e);
        }
    }

    /** Whether some format that is still written lacks it. */
    boolean late() {
        return format > Codec.FIRST_LEVEL;
    }
}
