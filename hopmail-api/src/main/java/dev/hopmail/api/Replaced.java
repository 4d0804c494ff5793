package dev.hopmail.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a call that is kept for bundles that a cluster has already stored. From that level on, the cluster refuses to deploy a
 * bundle that makes it.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.METHOD, ElementType.CONSTRUCTOR})
public @interface Replaced {
    /** The first level that has its replacement. */
    int level();

    /** What to write instead, for the refusal. */
    String by();
}
