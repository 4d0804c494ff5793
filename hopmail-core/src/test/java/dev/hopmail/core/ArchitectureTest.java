package dev.hopmail.core;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.hopmail.core.depot.leader.host.AgentSession;
import org.junit.jupiter.api.Test;

/** The simulator can replay the core only if the core gets everything from its {@code Env}. */
final class ArchitectureTest {
    private static final JavaClasses CORE = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.hopmail.core");

    @Test
    void theCoreDoesNoInputOrOutput() {
        noClasses()
                .should()
                .dependOnClassesThat(resideInAnyPackage(
                        "java.net..", "javax.net..", "java.nio.file..", "java.nio.channels..", "io.netty.."))
                .check(CORE);
        forbid("java\\.io\\.(File|RandomAccessFile|Object(In|Out)putStream).*");
        forbid("java\\.lang\\.(System\\.(in|out|err|getenv|getProperty|exit).*|Process.*|Runtime\\..*)");
    }

    @Test
    void theCoreStartsNoThreadsAndNeverSleeps() {
        forbid("java\\.lang\\.Thread\\.(<init>|start|sleep|of).*|java\\.util\\.Timer\\..*");
        forbid("java\\.util\\.concurrent\\.(Executors|ForkJoinPool|.*ThreadPoolExecutor|locks\\.LockSupport)\\..*");
        forbid("java\\.util\\.concurrent\\.CompletableFuture\\.(orTimeout|completeOnTimeout|delayedExecutor).*");
    }

    @Test
    void theCoreReadsNoRealClockAndDrawsNoUnseededNumber() {
        forbid("java\\.lang\\.System\\.(nanoTime|currentTimeMillis).*|java\\.time\\.(\\w+\\.now|Clock\\.).*");
        forbid("java\\.util\\.(Splittable)?Random\\.<init>\\(\\)|.*\\.(ThreadLocalRandom|SecureRandom)\\..*");
        forbid("java\\.lang\\.Math\\.random.*|java\\.util\\.UUID\\.randomUUID.*");
    }

    @Test
    void itsPackagesFormNoCycle() {
        slices().matching("dev.hopmail.core.(*)..").should().beFreeOfCycles().check(CORE);
    }

    @Test
    void theLeadersPackagesFormNoCycle() {
        // The old formats' rules are a part of the state's.
        slices().matching("..depot.(**)")
                .should()
                .beFreeOfCycles()
                .ignoreDependency(resideInAnyPackage("..depot.state"), resideInAnyPackage("..depot.state.compat"))
                .check(CORE);
    }

    @Test
    void aSessionKnowsNoneOfThePartsThatUseIt() {
        noClasses()
                .that()
                .belongToAnyOf(AgentSession.class)
                .should()
                .transitivelyDependOnClassesThat(describe(
                        "use a session",
                        (JavaClass other) -> !belongToAnyOf(AgentSession.class).test(other)
                                && other.getDirectDependenciesFromSelf().stream()
                                        .anyMatch(use -> use.getTargetClass().isEquivalentTo(AgentSession.class))))
                .check(CORE);
    }

    @Test
    void replicatedStateKnowsNothingOfTheLeader() {
        noClasses()
                .that()
                .resideInAPackage("..depot.state..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("..depot.leader..")
                .check(CORE);
    }

    @Test
    void theRostersStateKnowsNothingOfItsLeader() {
        noClasses()
                .that()
                .resideInAnyPackage("..roster.state..", "..roster.protocol..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("..core.roster", "..roster.placement..")
                .check(CORE);
    }

    @Test
    void hostsClientsDepotsAndSupervisorsKnowOnlyTheRostersProtocol() {
        noClasses()
                .that()
                .resideInAnyPackage("..core.host..", "..core.client..", "..core.depot..", "..core.supervisor..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("..core.roster", "..roster.state..", "..roster.placement..")
                .check(CORE);
    }

    private static void forbid(String members) {
        noClasses()
                .should()
                .accessTargetWhere(describe(
                        "it matches " + members,
                        (JavaAccess<?> access) ->
                                access.getTarget().getFullName().matches(members)))
                .check(CORE);
    }
}
