package dev.hopmail.runtime;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

class TestToolsTest {
    /** It compiles with the rest and ships apart, so such a use would fail only in a release. */
    @Test
    void nothingThatAServerOrAHostRunsUsesFaultInjection() {
        noClasses()
                .that()
                .resideOutsideOfPackage("..runtime.fault..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("..runtime.fault..")
                .check(new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .importPackages("dev.hopmail.runtime"));
    }
}
