package dev.hopmail.core.step;

import org.jspecify.annotations.Nullable;

/**
 * The steps of empty groups, which are their agents' next turns. Each has a timer that is due at once, and whose name says
 * that it goes before mail and outlasts a retirement. The name counts such steps in a row, so that no hop or reload lets a
 * loop of them keep mail waiting, or keep its agent alive.
 */
public final class NextSteps {
    /** The one after so many has an ordinary timer. */
    private static final int MOST_IN_A_ROW = 64;

    private static final String ID = "next.";
    private static final String TIMER = WaitNames.ofWait(ID);

    private NextSteps() {}

    /** The id of that group's wait. Earlier ones in a row sort first. {@code firing} names the timer of the turn that began it. */
    public static String idOf(String group, @Nullable String firing) {
        int before = firing != null && isTimer(firing)
                ? Integer.parseInt(firing, TIMER.length(), TIMER.length() + 2, 10)
                : 0;
        return before >= MOST_IN_A_ROW ? group : ID + (before < 9 ? "0" : "") + (before + 1) + "." + group;
    }

    public static boolean isTimer(String name) {
        return name.startsWith(TIMER);
    }
}
