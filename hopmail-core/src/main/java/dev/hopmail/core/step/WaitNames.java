package dev.hopmail.core.step;

import dev.hopmail.api.Tags;
import dev.hopmail.client.AgentFilter;

/**
 * The names that waits take among an agent's values and timers.
 *
 * <pre>
 * &#64;wait/ID                    a timer or a value with a {@link StoredWait}
 * &#64;wait/next.COUNT.GROUP      the timer of one of the {@link NextSteps}
 * &#64;wait/all/GROUP/INDEX       an answer that waits for the rest of its group
 * &#64;wait/all/GROUP/context     the group's context
 * tag:hopmail.step.STEP       is there while any wait names that step
 * </pre>
 */
public final class WaitNames {
    private static final String WAIT = "@wait/";
    private static final String GROUP = WAIT + "all/";
    private static final String TAG = Tags.key(AgentFilter.STEP_TAG).name();

    private WaitNames() {}

    /** Takes a question's id, or an effect's, which begins with its agent's name. */
    public static String ofWait(String id) {
        return WAIT + id.substring(id.lastIndexOf('#') + 1);
    }

    public static String ofAnswer(String group, int index) {
        return GROUP + group + "/" + index;
    }

    public static String ofContext(String group) {
        return GROUP + group + "/context";
    }

    public static String ofTag(String step) {
        return TAG + step;
    }

    public static boolean isWait(String name) {
        return name.startsWith(WAIT) && !isOfGroup(name);
    }

    public static boolean isOfGroup(String name) {
        return name.startsWith(GROUP);
    }

    public static boolean isAnswer(String name) {
        return isOfGroup(name) && !name.endsWith("/context");
    }

    public static boolean isTag(String name) {
        return name.startsWith(TAG);
    }

    public static String idOf(String wait) {
        return wait.substring(WAIT.length());
    }

    public static String groupOf(String name) {
        return name.substring(GROUP.length(), name.lastIndexOf('/'));
    }

    public static String stepOf(String tag) {
        return tag.substring(TAG.length());
    }

    public static boolean isReserved(String name) {
        char first = name.isEmpty() ? ' ' : name.charAt(0);
        return first == '@' ? name.startsWith(WAIT) : first == 't' && isTag(name);
    }

    /** Checks a name that a handler is about to write under, and returns it. */
    public static String checkFree(String name) {
        if (isReserved(name)) {
            throw new IllegalArgumentException("the name " + name + " is kept for an agent's waits; choose another");
        }
        return name;
    }
}
