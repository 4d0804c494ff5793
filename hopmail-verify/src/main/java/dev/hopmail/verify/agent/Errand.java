package dev.hopmail.verify.agent;

import java.util.List;

/** A message, or a timer's payload: an id that is used once, and what its turn is to do. */
public record Errand(String id, List<Task> tasks) {
    public boolean poisoned() {
        return tasks.stream().anyMatch(task -> task.verb() == Verb.POISON);
    }

    /** The same, without the padding that would swell the evidence. */
    public Errand unpadded() {
        return new Errand(id, Task.unpadded(tasks));
    }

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
        /** A read of a device that stores ids. */
        READ,
        /** Compare the stored {@link Sample} with what was written, and store another. */
        COMPARE,
        /** Start a {@link Flood} to the target. */
        FLOOD,
        /** Drop the steps before the one that the target numbers, which the check has copied. */
        FORGET,
        /** Store as many small values as the target says, which then never change. */
        LADE,
        RETIRE,
        /** Hop now, and again in each of the next arrivals, among the hosts that the target lists. */
        ROAM,
        /** Half of the runs throw, after the tasks before this one. */
        THROW,
        /** Every run throws, so an operator must skip it. */
        POISON,
        SLEEP,
        SPIN,
        /** Sleep in every run, so that a flood fills the mailbox. */
        BLOCK,
        /** Compare the {@link Stock} with what was written, and change it. */
        STORE,
        /** Compare the {@link Filler} that it holds, which gives the message its size, with what was sent. */
        PAD
    }

    /**
     * One call on the turn.
     *
     * @param target an agent, a host, a timer or a device, which is bound to a host if its name ends in {@code @HOST}
     * @param millis a timer's delay, a stall's length, an effect's deadline with 0 for none, a bound on a stored size, or a filler's seed
     * @param then the tasks of the errand that this one sends, or leaves with its timer
     */
    public record Task(Verb verb, String target, int millis, List<Task> then) {
        public static Task of(Verb verb, String target) {
            return new Task(verb, target, 0, List.of());
        }

        public static Task padding(int seed, int size) {
            return new Task(Verb.PAD, Integer.toString(size), seed, List.of(of(Verb.PAD, Filler.text(seed, size))));
        }

        private static List<Task> unpadded(List<Task> tasks) {
            return tasks.stream()
                    .map(task -> new Task(
                            task.verb,
                            task.target,
                            task.millis,
                            task.verb == Verb.PAD ? List.of() : unpadded(task.then)))
                    .toList();
        }
    }
}
