package dev.hopmail.runtime.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.read.ListAppender;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ProcessLogTest {
    private static final Duration LONG = Duration.ofMinutes(1);
    private static final int LINES = 50_000;

    private final CompletableFuture<Void> stalled = new CompletableFuture<>();
    private final CompletableFuture<Void> resumed = new CompletableFuture<>();

    private final ByteArrayOutputStream read = new ByteArrayOutputStream() {
        @Override
        public synchronized void write(byte[] bytes, int offset, int length) {
            stall();
            super.write(bytes, offset, length);
        }
    };

    private void stall() {
        stalled.complete(null);
        resumed.join();
    }

    @Test
    void aStalledReaderCostsTheOldestLinesAndIsToldHowMany() throws InterruptedException {
        QueuedStream stream = new QueuedStream("test", new PrintStream(read, false, UTF_8));
        PrintStream log = new PrintStream(stream, false, UTF_8);
        log.print("half a line");
        stalled.join();

        IntStream.range(0, LINES).forEach(line -> log.println("line " + line));
        assertThat(stream.queue.awaitWritten(Duration.ZERO)).isFalse();
        resumed.complete(null);

        assertThat(stream.queue.awaitWritten(LONG)).isTrue();
        int dropped = (int) stream.queue.droppedLines();
        List<String> lines = read.toString(UTF_8).lines().toList();
        assertThat(read.size()).isLessThan(LogQueue.CAPACITY_BYTES);
        assertThat(dropped).isPositive();
        assertThat(lines.get(0)).isEqualTo("half a line");
        assertThat(lines.get(1)).contains(" " + dropped + " lines were dropped here");
        assertThat(lines.subList(2, lines.size()))
                .isEqualTo(IntStream.range(dropped, LINES)
                        .mapToObj(line -> "line " + line)
                        .toList());
    }

    @Test
    void aThreadThatWasInterruptedStillWaitsForTheLastLines() {
        ProcessLog.queued("test", new PrintStream(read, false, UTF_8)).print("why it ends");
        stalled.join();

        long began = System.nanoTime();
        Thread.currentThread().interrupt();
        ProcessLog.flush();
        boolean stillInterrupted = Thread.interrupted();
        Duration waited = Duration.ofNanos(System.nanoTime() - began);
        resumed.complete(null);

        assertThat(waited).isGreaterThanOrEqualTo(ProcessLog.LAST_LINES_PATIENCE);
        assertThat(stillInterrupted).isTrue();
    }

    @Test
    void soDoesAStalledAppenderOfAnOperatorsOwn() throws InterruptedException {
        LoggerContext context = new LoggerContext();
        context.setMDCAdapter(new LogbackMDCAdapter());
        ListAppender<ILoggingEvent> file = new ListAppender<>() {
            @Override
            protected void append(ILoggingEvent event) {
                stall();
                super.append(event);
            }
        };
        file.start();
        Logger log = context.getLogger("plant");
        log.addAppender(file);
        LogQueue queue = ProcessLog.queueAppenders(context).getFirst();
        log.info("first");
        stalled.join();

        IntStream.range(0, LINES / 10).forEach(line -> log.info("line {}", line));
        resumed.complete(null);

        assertThat(queue.awaitWritten(LONG)).isTrue();
        assertThat(file.list.get(1).getMessage()).startsWith(queue.droppedLines() + " lines were dropped here");
        assertThat(file.list).hasSize(2 + LINES / 10 - (int) queue.droppedLines());
        assertThat(file.list.getLast().getThreadName())
                .isEqualTo(Thread.currentThread().getName());
    }
}
