package dev.hopmail.core.log;

import java.util.List;

/**
 * One member's account of its log.
 *
 * @param leader empty if it knows of none
 * @param mapVersion a leader whose map is older than this changes no members
 * @param appendedBytes since the member started
 * @param waitingFor why the group cannot commit, naming the members, or empty
 * @param knownLoss why this unverified member is known to lack what it may have promised, or empty
 * @param unheard the voters that a leader has not heard lately
 * @param halt why the group serves nothing until a restore, naming the witness, or empty
 */
public record LogStatus(
        long term,
        String leader,
        boolean verified,
        List<String> voters,
        List<String> learners,
        long mapVersion,
        long restoreStamp,
        long lastIndex,
        long appliedIndex,
        long appendedBytes,
        String waitingFor,
        String knownLoss,
        List<String> unheard,
        String halt) {
    static final String DISK_FAILS = " has stopped until its disk works again: ";

    public boolean diskFails() {
        return waitingFor.contains(DISK_FAILS);
    }
}
