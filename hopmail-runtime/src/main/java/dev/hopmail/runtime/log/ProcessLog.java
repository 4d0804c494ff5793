package dev.hopmail.runtime.log;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.LoggerFactory;

/** Puts all that a long-running process prints or logs behind queues, so that a reader that stalls stops none of its work. */
public final class ProcessLog {
    static final Duration LAST_LINES_PATIENCE = Duration.ofSeconds(1);
    private static final List<LogQueue> QUEUES = new CopyOnWriteArrayList<>();

    private ProcessLog() {}

    /** Once, before the process starts its work. It covers what agents and libraries print, too. */
    public static void neverBlock() {
        System.setErr(queued("stderr", System.err));
        System.setOut(queued("stdout", System.out));
        if (LoggerFactory.getILoggerFactory() instanceof LoggerContext context) {
            QUEUES.addAll(queueAppenders(context));
        }
        Runtime.getRuntime().addShutdownHook(new Thread(ProcessLog::flush, "last-lines"));
    }

    static PrintStream queued(String name, PrintStream destination) {
        QueuedStream stream = new QueuedStream(name, destination);
        QUEUES.add(stream.queue);
        return new PrintStream(stream, false, destination.charset());
    }

    /** A console appender is left alone, since it writes to a standard stream. */
    static List<LogQueue> queueAppenders(LoggerContext context) {
        IdentityHashMap<Appender<ILoggingEvent>, QueuedAppender> queued = new IdentityHashMap<>();
        for (Logger logger : context.getLoggerList()) {
            List<Appender<ILoggingEvent>> appenders = new ArrayList<>();
            logger.iteratorForAppenders().forEachRemaining(appenders::add);
            appenders.removeIf(ConsoleAppender.class::isInstance);
            for (Appender<ILoggingEvent> appender : appenders) {
                QueuedAppender front = queued.computeIfAbsent(appender, _ -> new QueuedAppender(logger, appender));
                front.start();
                logger.detachAppender(appender);
                logger.addAppender(front);
            }
        }
        return queued.values().stream().map(appender -> appender.queue).toList();
    }

    /** Before the process ends. It waits a second at most, so that a stalled reader cannot keep the process alive. */
    public static void flush() {
        long deadline = System.nanoTime() + LAST_LINES_PATIENCE.toNanos();
        // An interrupt may be the very failure that the last lines report.
        boolean interrupted = Thread.interrupted();
        try {
            // Appenders first, since they may write to a standard stream.
            for (LogQueue queue : QUEUES.reversed()) {
                var _ = queue.awaitWritten(Duration.ofNanos(deadline - System.nanoTime()));
            }
        } catch (InterruptedException _) {
            interrupted = true;
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    /** Since the process started. */
    public static long droppedLines() {
        return QUEUES.stream().mapToLong(LogQueue::droppedLines).sum();
    }

    static String gapNotice(long lines) {
        return lines + " lines were dropped here, because the log's reader did not keep up";
    }
}
