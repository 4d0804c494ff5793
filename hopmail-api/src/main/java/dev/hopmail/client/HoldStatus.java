package dev.hopmail.client;

import java.util.List;

/**
 * How far a hold has got.
 *
 * @param inForce no host can start an attempt at anything that it covers. Until then it is pending
 * @param pendingHosts the covered hosts at which it is not in force yet
 * @param depotsLacking the depots that have not confirmed it. It spreads to them by itself
 * @param rosterHasIt whether the roster has confirmed it, without which it cannot be released
 * @param attempts those that began earlier and may still reach a covered device, as far as their depots have answered
 * @param attemptsOmitted about how many more there are. Placing a hold names a thousand of each depot's, and a list names all
 */
public record HoldStatus(
        Hold hold,
        boolean inForce,
        List<String> pendingHosts,
        List<Integer> depotsLacking,
        boolean rosterHasIt,
        List<OpenAttempt> attempts,
        int attemptsOmitted) {

    /** With no attempt left out. */
    public HoldStatus(
            Hold hold,
            boolean inForce,
            List<String> pendingHosts,
            List<Integer> depotsLacking,
            boolean rosterHasIt,
            List<OpenAttempt> attempts) {
        this(hold, inForce, pendingHosts, depotsLacking, rosterHasIt, attempts, 0);
    }

    /**
     * An attempt that a host was given, and that has had no final answer.
     *
     * @param command the command's id
     * @param host empty if it is not known which host made the attempt
     * @param why says where it may be
     */
    public record OpenAttempt(String agent, String command, String host, String connector, String device, String why) {
        /** Of the id alone, since the digits in a device's name can cancel those of its command's number. */
        @Override
        public int hashCode() {
            return command.hashCode();
        }
    }
}
