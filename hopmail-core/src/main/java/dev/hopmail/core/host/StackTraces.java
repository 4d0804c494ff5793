package dev.hopmail.core.host;

import java.util.Objects;

/** A failure's stack trace for operators, short enough to be logged with the agent. */
final class StackTraces {
    private static final int CAUSES = 5;
    private static final int FRAMES = 20;
    private static final int LINE_CHARS = 300;

    private StackTraces() {}

    /** Its class and message. Users' code may throw even here. */
    static String headline(Throwable thrown) {
        try {
            return Objects.requireNonNull(thrown.toString());
        } catch (Throwable second) {
            return unprintable(thrown, second);
        }
    }

    static String unprintable(Throwable thrown, Throwable second) {
        return thrown.getClass().getName() + ", which threw "
                + second.getClass().getName() + " when asked for its message";
    }

    /** What follows the failure's own message. Each cause is cut by itself, since the last is often the telling one. */
    static String of(Throwable thrown) {
        StringBuilder trace = new StringBuilder();
        Throwable each = thrown;
        for (int depth = 0; each != null && depth < CAUSES; depth++, each = each.getCause()) {
            if (depth > 0) {
                line(trace, "Caused by: " + each);
            }
            StackTraceElement[] frames = each.getStackTrace();
            for (int i = 0; i < Math.min(frames.length, FRAMES); i++) {
                // From here down it is Hopmail calling the handler.
                if (frames[i].getClassName().equals(Job.class.getName())) {
                    break;
                }
                line(trace, "\tat " + frames[i]);
            }
        }
        return trace.toString();
    }

    private static void line(StringBuilder trace, String line) {
        trace.append('\n').append(line, 0, Math.min(line.length(), LINE_CHARS));
    }
}
