package dev.hopmail.verify.agent;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One turn, as its agent wrote it down.
 *
 * @param number counts from 0
 * @param nonce drawn afresh by each run of a handler, so it tells the run that committed from those that did not
 * @param millis when it ran, by the machine's clock
 * @param subject the id of the errand or effect, or the host of a hop
 * @param detail the sender, the timer's name, the receiver of returned mail, or how it arrived or ended
 * @param inline whether the handler ran on the host's network thread
 * @param bundled whether its code came from a deployed bundle
 * @param copy the step that a mortal agent sent for safekeeping
 */
public record Step(
        int number,
        int nonce,
        long millis,
        long incarnation,
        String host,
        boolean inline,
        boolean bundled,
        Cause cause,
        String subject,
        String detail,
        List<Act> acts,
        @Nullable Step copy) {
    /** Follows the status of an outcome that gave this cause. */
    public static final String UNTIMED = ": its depot has restarted";

    /** The same for a command that was refused because it had waited, and the roster was silent. */
    public static final String UNCHECKED = " holds could not be checked";

    public enum Cause {
        MAIL,
        TIMER,
        ARRIVAL,
        HOP_FAILED,
        OUTCOME,
        RETURNED,
        COPY,
        READING
    }

    /**
     * A task that was done.
     *
     * @param effect the id that an effect or a read was given, how a comparison ended, the first host of a tour, or else empty
     * @param due when its timer falls due, or its effect's deadline, by its host's clock, in milliseconds since 1970, or else 0
     * @param setAt when that was set, by the machine's clock, which no fault moves and Hopmail does not supply
     * @param host the one that its effect or read named
     */
    public record Act(
            Errand.Verb verb,
            String target,
            String effect,
            long due,
            long setAt,
            @Nullable String host) {
        public Act(Errand.Verb verb, String target, String effect, long due, long setAt) {
            this(verb, target, effect, due, setAt, null);
        }
    }

    /** How its command or read ended. */
    public String ending() {
        return detail.replace(UNTIMED, "").replace(UNCHECKED, "");
    }

    /** The id on whatever the act with that index puts out. */
    public String token(String agent, int act) {
        return token(agent, number, nonce, act);
    }

    static String token(String agent, int number, int nonce, int act) {
        return agent + " " + number + " " + nonce + " " + act;
    }
}
