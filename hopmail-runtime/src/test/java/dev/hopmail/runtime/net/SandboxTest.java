package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

class SandboxTest {
    private static final Logger LOG = LoggerFactory.getLogger(SandboxTest.class);

    @Test
    void itCoversTheThreadsThatItsOwnStartAndNoOthers() throws InterruptedException {
        Sandbox sandbox = new Sandbox();
        IllegalStateException bug = new IllegalStateException("planted");
        AtomicBoolean logs = new AtomicBoolean(true);
        sandbox.start(
                        "parent",
                        () -> Thread.ofPlatform().start(() -> {
                            logs.set(LOG.isErrorEnabled());
                            Halt.because(bug);
                        }))
                .join();
        for (Thread child : sandbox.threads()) {
            child.join();
        }
        assertThat(logs).isFalse();
        assertThat(sandbox.failure()).isSameAs(bug);

        assertThat(LOG.isErrorEnabled()).isTrue();
        assertThat(Sandbox.failHere(bug)).isFalse();
    }
}
