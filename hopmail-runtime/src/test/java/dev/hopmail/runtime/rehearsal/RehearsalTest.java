package dev.hopmail.runtime.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.runtime.net.ProcessHooks;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.slf4j.LoggerFactory;

@EnabledOnOs(OS.LINUX)
@Timeout(300)
class RehearsalTest {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    private final ListAppender<ILoggingEvent> logged = new ListAppender<>() {
        @Override
        protected void append(ILoggingEvent event) {
            // Earlier tests may have left threads that still log.
            if (Thread.currentThread().getThreadGroup().getName().equals("sandbox")) {
                super.append(event);
            }
        }
    };
    private List<String> openBefore = List.of();

    @BeforeEach
    void watch() throws IOException {
        // The JDK keeps a socket of its own from its first use of any.
        SocketChannel.open().close();
        openBefore = socketsAndPollers();
        logged.start();
        root.addAppender(logged);
    }

    @AfterEach
    void itHasLoggedNothingAndLeftNothingOpen() throws IOException {
        root.detachAppender(logged);
        assertThat(logged.list).isEmpty();
        assertThat(socketsAndPollers()).hasSizeLessThanOrEqualTo(openBefore.size());
    }

    private static Rehearsal begin(ProcessHooks hooks, int level) {
        return new Rehearsal(new PrivateCluster.Model(hooks, Tuning.DEFAULT, level), 0);
    }

    @Test
    void itPlaysToItsEndWithAllThatALeaderCommonlyDoes() throws InterruptedException {
        Rehearsal rehearsal = begin(ProcessHooks.none(), Release.CURRENT.newest());
        assertEnds(rehearsal);
        assertThat(rehearsal.sandbox().failure()).isNull();
        assertThat(rehearsal.finished()).isTrue();
        assertThat(List.of(
                        Counter.MESSAGES_EXPRESS,
                        Counter.MESSAGES_PREVIEWED,
                        Counter.HOPS_BETWEEN_DEPOTS,
                        Counter.POINTERS_FOLLOWED,
                        Counter.ADDRESS_PAGES,
                        Counter.LANES_FORGOTTEN,
                        Counter.AGENTS_RECOVERED,
                        Counter.EFFECTS_CONFIRMED))
                .allMatch(counter -> rehearsal.count(counter) > 0);
        assertThat(rehearsal.count(Counter.TURNS_FAILED)).isZero();
    }

    @Test
    void itRunsAtTheLevelBeforeAndStopsWhenToldTo() throws InterruptedException {
        Rehearsal rehearsal = begin(ProcessHooks.none(), Release.CURRENT.oldest());
        while (rehearsal.running() && rehearsal.count(Counter.HOPS) == 0) {
            Thread.sleep(10);
        }
        rehearsal.stop();
        assertEnds(rehearsal);
        assertThat(rehearsal.sandbox().failure()).isNull();
        assertThat(rehearsal.count(Counter.TURNS_FAILED)).isZero();
    }

    /** Outside a sandbox, this would halt the JVM. */
    @Test
    void aBugInEveryLeaderEndsOnlyTheRehearsal() throws InterruptedException {
        IllegalStateException bug = new IllegalStateException("planted");
        Rehearsal rehearsal = begin(new Buggy(bug), Release.CURRENT.newest());
        assertEnds(rehearsal);
        assertThat(rehearsal.sandbox().failure()).isSameAs(bug);
        assertThat(rehearsal.finished()).isFalse();
    }

    private static final class Buggy extends ProcessHooks {
        private final RuntimeException bug;

        Buggy(RuntimeException bug) {
            super(() -> {});
            this.bug = bug;
        }

        @Override
        public ProcessHooks apart() {
            return new Buggy(bug);
        }

        @Override
        public Observer observer(@Nullable Path trace) {
            return new Observer() {
                @Override
                public void turnCommitted(String agent, long incarnation, long turn, String host, byte[] note) {
                    throw bug;
                }
            };
        }
    }

    private static void assertEnds(Rehearsal rehearsal) throws InterruptedException {
        boolean ended = rehearsal.awaitEnd(PATIENCE);
        List<Thread> left = rehearsal.sandbox().threads();
        rehearsal.stop();
        assertThat(ended).as("the end of %s", left).isTrue();
    }

    /** Not jars, which stay open once a class has been loaded from them. */
    private static List<String> socketsAndPollers() throws IOException {
        List<String> open = new ArrayList<>();
        try (Stream<Path> files = Files.list(Path.of("/proc/self/fd"))) {
            for (Path file : files.toList()) {
                try {
                    open.add(Files.readSymbolicLink(file).toString());
                } catch (NoSuchFileException _) {
                    // It has been closed meanwhile.
                }
            }
        }
        open.removeIf(name -> !name.startsWith("socket:") && !name.startsWith("anon_inode:"));
        return open;
    }
}
