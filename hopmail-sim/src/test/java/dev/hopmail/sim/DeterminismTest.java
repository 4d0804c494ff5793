package dev.hopmail.sim;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.api.Test;

/** One unseeded byte can change the length of a frame, and from then on the whole story. */
final class DeterminismTest {
    private static final String UNREPEATABLE = String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode).*",
            "java\\.time\\.(\\w+\\.now|Clock\\.system|InstantSource\\.system).*",
            "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
            ".*\\.(ThreadLocalRandom|SecureRandom)\\..*",
            "java\\.util\\.random\\.RandomGenerator\\.(getDefault|of).*",
            "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
            "java\\.lang\\.(Strict)?Math\\.random.*",
            "java\\.util\\.UUID\\.randomUUID.*",
            "java\\.lang\\.ref\\..*|java\\.util\\.WeakHashMap\\..*");

    @Test
    void neitherTheSimulatorNorItsTestsReadARealClockOrDrawAnUnseededNumber() {
        noClasses()
                .should()
                .accessTargetWhere(describe(
                        "it differs from run to run",
                        (JavaAccess<?> access) ->
                                access.getTarget().getFullName().matches(UNREPEATABLE)))
                .check(new ClassFileImporter().importPackages("dev.hopmail.sim"));
    }
}
