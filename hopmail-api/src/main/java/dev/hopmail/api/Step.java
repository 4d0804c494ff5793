package dev.hopmail.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a method of an agent's class that {@link Wait#then} may name. Each call is a turn of its own. The method takes the
 * {@link Turn}, then an {@link Answer}, or a {@code List<Answer>} after {@link Turn#all}, and then the context if it has one.
 *
 * {@snippet :
 * @Step
 * void reserved(Turn turn, Answer answer, Plan plan) {}
 * }
 */
@NeedsLevel(8)
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Step {}
