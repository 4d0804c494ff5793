package dev.hopmail.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.runtime.Jvm;
import java.util.List;
import org.junit.jupiter.api.Test;

class StartCommandTest {
    @Test
    void hostsGetTheTimeToDrainThatTheirOptionsName() {
        assertThat(StartCommand.patience("--label=substation")).hasSeconds(35);
        assertThat(StartCommand.patience("--drain-timeout=2m")).hasSeconds(125);
        assertThat(StartCommand.patience("--drain-timeout", "2m")).hasSeconds(125);
    }

    @Test
    void jvmFlagsAreNotOverridden() {
        assertThat(Jvm.obeying(List.of("-XX:MaxRAMPercentage=80")))
                .containsExactly("-XX:ErgoHeapSizeLimit=0", "-XX:MaxRAMPercentage=80");
        assertThatThrownBy(() -> Jvm.obeying(List.of("--class-path=own.jar")))
                .hasMessageContaining("HOPMAIL_CLASSPATH");
    }
}
