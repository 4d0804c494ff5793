package dev.hopmail.core.depot.leader.effect;

/** Whether a command's next attempt may go. */
sealed interface Verdict {
    Verdict GO = new Go();
    Verdict WAIT = new Wait();

    record Go() implements Verdict {}

    record Wait() implements Verdict {}

    /**
     * It gets no further attempt.
     *
     * @param by what withdraws it, if an attempt is under way
     */
    record Refuse(String why, String by) implements Verdict {
        static Refuse stoppedBy(String obstacle) {
            return new Refuse("stopped by " + obstacle, obstacle);
        }

        static Refuse because(String why) {
            return new Refuse(why, "its depot, since " + why);
        }
    }
}
