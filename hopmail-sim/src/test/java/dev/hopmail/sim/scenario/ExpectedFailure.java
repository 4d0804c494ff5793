package dev.hopmail.sim.scenario;

import java.lang.reflect.Method;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Runs a {@link KnownIssue}. */
public final class ExpectedFailure implements InvocationInterceptor {
    /** The simulator and the rigs throw {@link AssertionError} too, so the expected one needs a type of its own. */
    private static final class Shown extends AssertionError {
        private static final long serialVersionUID = 1;

        Shown(AssertionError cause) {
            super(cause.getMessage(), cause);
        }
    }

    /** The assertion that the bug breaks. It must not run the simulator, whose own failures would count as expected. */
    public static void rightBehaviour(Runnable assertion) {
        try {
            assertion.run();
        } catch (AssertionError failure) {
            throw new Shown(failure);
        }
    }

    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        try {
            test.proceed();
        } catch (Shown expected) {
            Assumptions.abort("known issue: " + expected.getMessage());
        }
        throw new AssertionError("this known issue no longer shows: make it a @Test, and update docs/known-issues.md");
    }
}
