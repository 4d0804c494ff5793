package dev.hopmail.runtime.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Answer;
import dev.hopmail.api.Step;
import dev.hopmail.api.Turn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A deploy must not count a step that no host would run. */
final class DeclaredStepTest {
    @TempDir
    Path folder;

    public abstract static class Asking extends Sample {
        @Step
        void answered(Turn turn, Answer answer) {}
    }

    public static final class Hiding extends Asking {
        @Step
        void answered(Turn turn, Answer answer, int tries) {}
    }

    public static final class Overloading extends Sample {
        @Step
        void measured(Turn turn, Answer answer) {}

        @Step
        void measured(Turn turn, Answer answer, int tries) {}
    }

    public interface Planning<P> {
        @Step
        default void planned(Turn turn, Answer answer, P plan) {}
    }

    public static final class Planner extends Sample implements Planning<Instant> {}

    public static final class Malformed extends Sample {
        @Step
        void measured(Answer answer) {}
    }

    private List<DeclaredStep> stepsOf(String type) throws IOException {
        byte[] jar = Jars.ofClasses(DeclaredStepTest.class, Sample.class);
        return DeclaredStep.checkedIn(Files.write(folder.resolve("app.jar"), jar), List.of(type));
    }

    @Test
    void aStepHidesAnInheritedOneOfItsName() throws IOException {
        assertThat(stepsOf("Hiding")).map(DeclaredStep::toString).containsExactly("Hiding.answered(Turn, Answer, int)");
    }

    @Test
    void aStepOfAnInterfaceHasTheTypeThatItsAgentGives() throws IOException {
        assertThat(stepsOf("Planner"))
                .map(DeclaredStep::toString)
                .containsExactly("Planner.planned(Turn, Answer, java.time.Instant)");
    }

    @Test
    void aStepThatNoHostCouldRunIsRefused() {
        assertThatThrownBy(() -> stepsOf("Malformed")).hasMessageContaining("must take a Turn");
    }

    @Test
    void twoStepsOfOneNameAreRefused() {
        assertThatThrownBy(() -> stepsOf("Overloading")).hasMessageContaining("Overloading.measured is declared twice");
    }
}
