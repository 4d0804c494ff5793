package dev.hopmail.runtime.net;

import dev.hopmail.runtime.log.ProcessLog;
import org.slf4j.LoggerFactory;

/** The end of a process whose own code has failed. Its peers cope with a crash, but not with a wrong answer. */
public final class Halt {
    /** EX_SOFTWARE. */
    public static final int STATUS = 70;

    /** EX_TEMPFAIL, which service managers take as a reason to restart. */
    public static final int RESTART_STATUS = 75;

    private static volatile Runnable onOrderlyEnd = () -> {};

    private Halt() {}

    public static void onOrderlyEnd(Runnable action) {
        onOrderlyEnd = action;
    }

    /** This process is about to end because it was told to, so that is no crash. */
    public static void orderly() {
        onOrderlyEnd.run();
    }

    /** It returns only on a thread of a {@link Sandbox}, which fails in the process's place. */
    public static void because(Throwable bug) {
        if (Sandbox.failHere(bug)) {
            return;
        }
        try {
            LoggerFactory.getLogger(Halt.class)
                    .error("stopping, because {} failed", Thread.currentThread().getName(), bug);
        } finally {
            now(STATUS);
        }
    }

    /** Ends the process without its shutdown hooks, once its last lines are written. */
    public static void now(int status) {
        try {
            ProcessLog.flush();
        } finally {
            Runtime.getRuntime().halt(status);
        }
    }
}
