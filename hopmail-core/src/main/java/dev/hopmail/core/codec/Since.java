package dev.hopmail.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * A component, an alternative or an enum's constant that older formats lack. From their data a component reads as zero,
 * false, empty, null or an enum's first.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
    /** The first {@linkplain Codec#FORMAT format} that has it. */
    int value();

    /** For a constant, the one that stands in for it in an answer to a caller of an older format. */
    String earlier() default "";
}
