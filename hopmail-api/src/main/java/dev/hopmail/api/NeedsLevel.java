package dev.hopmail.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks what a cluster can use only from that level on, which it reaches by {@code hopmail upgrade finalize}. Until then
 * it refuses to deploy a bundle that names it.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.METHOD, ElementType.CONSTRUCTOR, ElementType.FIELD, ElementType.RECORD_COMPONENT
})
public @interface NeedsLevel {
    /** The first level that has it. */
    int value();

    /** For an enum's constant, the one that a client of an earlier level is given in its place. */
    String earlier() default "";
}
