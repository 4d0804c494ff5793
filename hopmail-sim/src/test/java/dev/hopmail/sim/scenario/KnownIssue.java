package dev.hopmail.sim.scenario;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * A test of an open bug, which ends by asserting the right behaviour in {@link ExpectedFailure#rightBehaviour}. It is
 * reported as skipped while that assertion fails. It fails if anything else does, or if it passes.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Test
@ExtendWith(ExpectedFailure.class)
public @interface KnownIssue {}
