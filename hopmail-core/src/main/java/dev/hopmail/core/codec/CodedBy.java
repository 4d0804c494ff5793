package dev.hopmail.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Names the codec of a class that stays encoded while it is passed on, and so has no components to declare. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface CodedBy {
    /** It needs a public constructor without parameters. */
    Class<? extends Codec<?>> value();
}
