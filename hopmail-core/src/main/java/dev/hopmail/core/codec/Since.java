package dev.hopmail.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** A component that older formats lack. From their data it reads as zero, false, empty, null or an enum's first. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Since {
    /** The first {@linkplain Codec#FORMAT format} that has it. */
    int value();
}
