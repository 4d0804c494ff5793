package dev.hopmail.runtime.log;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.UnsynchronizedAppenderBase;

/** An appender from an operator's own Logback file, behind a {@link LogQueue}. Its disk or its collector can hang too. */
final class QueuedAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
    private static final int EVENT_BYTES = 256;
    private static final int STACK_TRACE_BYTES = 8 << 10;

    final LogQueue queue;
    private final Appender<ILoggingEvent> destination;

    QueuedAppender(Logger logger, Appender<ILoggingEvent> destination) {
        this.destination = destination;
        queue = new LogQueue(
                "log-" + destination.getName(),
                lines -> destination.doAppend(
                        new LoggingEvent(Logger.FQCN, logger, Level.WARN, ProcessLog.gapNotice(lines), null, null)));
        setContext(logger.getLoggerContext());
        setName(destination.getName());
    }

    @Override
    protected void append(ILoggingEvent event) {
        event.prepareForDeferredProcessing();
        // A pattern may name the calling class or line, which only this thread knows.
        var _ = event.getCallerData();
        int size = EVENT_BYTES
                + String.valueOf(event.getFormattedMessage()).length()
                + (event.getThrowableProxy() == null ? 0 : STACK_TRACE_BYTES);
        queue.add(size, 1, () -> destination.doAppend(event));
    }
}
