package dev.hopmail.verify.agent;

import java.util.List;

/** A message, or a timer's payload: an id that is used once, and what its turn is to do. */
public record Errand(String id, List<Task> tasks) {
    public enum Verb {
        SEND,
        CREATE,
        HOP,
        SET_TIMER,
        CANCEL_TIMER,
        /** An effect on a device that stores ids. */
        OPERATE,
        /** An effect on a device that stores none. */
        OPERATE_PLAIN,
        RETIRE
    }

    /**
     * One call on the turn.
     *
     * @param target an agent, a host, a timer or a device
     * @param millis a timer's delay, or an effect's deadline with 0 for none
     * @param then the tasks of the errand that this one sends, or leaves with its timer
     */
    public record Task(Verb verb, String target, int millis, List<Task> then) {
        public static Task of(Verb verb, String target) {
            return new Task(verb, target, 0, List.of());
        }
    }
}
