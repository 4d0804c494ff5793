package dev.hopmail.runtime;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.classic.spi.StackTraceElementProxy;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import dev.hopmail.api.Limits;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Logs to standard error, at the level in {@code HOPMAIL_LOG}, unless the program has a Logback file of its own. It is
 * code because parsing XML would slow every host's start.
 */
public final class LogSetup extends ContextAwareBase implements Configurator {
    // The level is for Hopmail, agents and their libraries. These would drown them.
    private static final List<String> OWN_LIBRARIES = List.of(
            "io.netty",
            "io.javalin",
            "org.eclipse.jetty",
            "io.micrometer",
            "com.digitalpetri",
            "org.apache.kafka",
            "com.hivemq");

    @Override
    public ExecutionStatus configure(LoggerContext context) {
        if (System.getProperty("logback.configurationFile") != null
                || LogSetup.class.getResource("/logback.xml") != null
                || LogSetup.class.getResource("/logback-test.xml") != null) {
            return ExecutionStatus.INVOKE_NEXT_IF_ANY;
        }
        LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
        encoder.setCharset(StandardCharsets.UTF_8);
        encoder.setLayout(new Line());
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setContext(context);
        appender.setTarget("System.err");
        appender.setEncoder(encoder);
        appender.start();
        context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
        String level = System.getProperty("hopmail.log", System.getenv("HOPMAIL_LOG"));
        context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.toLevel(level, Level.INFO));
        OWN_LIBRARIES.forEach(library -> context.getLogger(library).setLevel(Level.WARN));
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    /** Messages quote peers and users, who must not be able to forge a line or drive a terminal. */
    private static String plain(String message) {
        return message.replaceAll("\\p{Cc}", " ");
    }

    /** An exception whose messages are plain and short, down to its last cause. */
    private record PlainThrowable(IThrowableProxy thrown) implements IThrowableProxy {
        static @Nullable IThrowableProxy of(@Nullable IThrowableProxy thrown) {
            return thrown == null ? null : new PlainThrowable(thrown);
        }

        @Override
        public String getMessage() {
            return plain(Limits.shortenDetail(String.valueOf(thrown.getMessage())));
        }

        @Override
        public String getClassName() {
            return thrown.getClassName();
        }

        @Override
        public StackTraceElementProxy[] getStackTraceElementProxyArray() {
            return thrown.getStackTraceElementProxyArray();
        }

        @Override
        public int getCommonFrames() {
            return thrown.getCommonFrames();
        }

        @Override
        public @Nullable IThrowableProxy getCause() {
            return of(thrown.getCause());
        }

        @Override
        public IThrowableProxy[] getSuppressed() {
            return Arrays.stream(thrown.getSuppressed())
                    .map(PlainThrowable::new)
                    .toArray(IThrowableProxy[]::new);
        }

        @Override
        public boolean isCyclic() {
            return thrown.isCyclic();
        }
    }

    static final class Line extends LayoutBase<ILoggingEvent> {
        @Override
        public String doLayout(ILoggingEvent event) {
            String pairs = Objects.requireNonNullElse(event.getKeyValuePairs(), List.of()).stream()
                    .map(pair -> " " + pair)
                    .collect(Collectors.joining());
            String message = plain(event.getFormattedMessage() + pairs);
            String trace = ThrowableProxyUtil.asString(PlainThrowable.of(event.getThrowableProxy()));
            return Instant.ofEpochMilli(event.getTimeStamp()) + " " + event.getLevel() + " [" + event.getThreadName()
                    + "] " + message + "\n" + trace;
        }
    }
}
